"""`torch.distributed` and torchdata in a Stepmark job. docs/pytorch.md describes their use."""

# The first optimizer imports this, which takes over a second. A spare can do it in advance.
import torch._dynamo  # noqa: F401

from stepmark.integrations.torch.loader import TorchLoader
from stepmark.integrations.torch.rendezvous import init_process_group

__all__ = ["TorchLoader", "init_process_group"]
