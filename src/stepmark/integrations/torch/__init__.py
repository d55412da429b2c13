"""`torch.distributed` and torchdata in a Stepmark job. docs/pytorch.md describes their use."""

from stepmark.integrations.torch.loader import TorchLoader
from stepmark.integrations.torch.rendezvous import init_process_group

__all__ = ["TorchLoader", "init_process_group"]
