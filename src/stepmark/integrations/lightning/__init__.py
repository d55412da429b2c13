"""PyTorch Lightning's Trainer in a Stepmark job. docs/lightning.md describes its use."""

from stepmark.integrations.versions import check_version

check_version("lightning", ("2.6",))  # Another release may lack the private names imported below.

from stepmark.integrations.lightning.trainer import Trainer  # noqa: E402

__all__ = ["Trainer"]
