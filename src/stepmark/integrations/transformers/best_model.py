"""`load_best_model_at_end` without files, which a rank loses when it moves to another machine."""

import copy
import os
from collections.abc import Callable
from typing import Any

import torch

from stepmark.errors import UsageError
from stepmark.state.torch.pretrained import described_models


class SavedWeights(torch.nn.Module):
    """Stands in the state for a copy of a model. Its state_dict is empty until a best save."""

    __slots__ = ("weights",)  # A snapshot would also save an entry of `vars` as an attribute.

    def state_dict(self) -> dict[str, Any]:  # type: ignore[override]
        return self.weights

    def load_state_dict(self, weights: dict[str, Any]) -> None:  # type: ignore[override]
        self.weights = weights


class BestModel:
    """Created before Accelerate wraps the model.

    Attributes:
        module: Has the weights of the best checkpoint so far.
    """

    def __init__(self, trainer: Any, load_from_files: Callable[[], None]) -> None:
        self._trainer, self._load_from_files = trainer, load_from_files
        self.module = _create_empty_copy(trainer.model)
        described_models[self.module] = trainer.model

    def check_availability(self) -> None:
        """Call it after the restore. The option may have been off at the best save."""
        path = self._trainer.state.best_model_checkpoint
        if path and not self.module.state_dict() and not os.path.isdir(path):
            raise UsageError(
                f"load_best_model_at_end was off when the Trainer saved its best checkpoint, and "
                f"{path} does not exist on this machine; copy it there, or omit the option"
            )

    @torch.no_grad()
    def record_checkpoint(self) -> None:
        """Call it after the Trainer has written a checkpoint."""
        trainer, saved = self._trainer, self.module.state_dict()
        if trainer.state.best_global_step != (step := trainer.state.global_step):
            return
        weights = trainer.model.state_dict()
        if _describe_layout(weights) == _describe_layout(saved):
            for name, value in weights.items():
                is_tensor = torch.is_tensor(value)
                saved[name] = saved[name].copy_(value) if is_tensor else copy.deepcopy(value)
        else:
            self.module.load_state_dict(copy.deepcopy(weights))  # Tied weights stay tied.
        trainer.state.best_model_checkpoint = os.path.join(
            trainer.args.output_dir, f"checkpoint-{step}"
        )

    def load_weights(self) -> None:
        if weights := self.module.state_dict():
            self._trainer.model.load_state_dict(weights)
        else:
            self._load_from_files()
        forget_missing_checkpoint(self._trainer)


def forget_missing_checkpoint(trainer: Any) -> None:
    """The end of `train` reads that directory, which may be on another machine."""
    if not os.path.isdir(trainer.state.best_model_checkpoint or ""):
        trainer.state.best_model_checkpoint = None


def _create_empty_copy(model: Any) -> SavedWeights:
    """Checkpoints of release 0.5.0 have a whole copy, and need its class name and submodules."""
    root: SavedWeights = type(type(model).__qualname__, (SavedWeights,), {})()
    root.load_state_dict({})
    for name, module in model.named_modules():
        parent_name, _, key = name.rpartition(".")
        if name:
            root.get_submodule(parent_name)._modules[key] = torch.nn.Module()
        root.get_submodule(name).training = module.training
    return root


def _describe_layout(weights: dict[str, Any]) -> dict[str, object]:
    """It includes which tensors are tied."""
    first_names: dict[int, str] = {}
    return {
        name: torch.is_tensor(value)
        and (value.shape, value.dtype, first_names.setdefault(value.data_ptr(), name))
        for name, value in weights.items()
    }
