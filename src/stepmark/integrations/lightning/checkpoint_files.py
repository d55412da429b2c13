"""Lets a ModelCheckpoint choose the same file name when its step runs again."""

import os
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint


def list_checkpoint_callbacks(trainer: Any) -> list[Any]:
    return [callback for callback in trainer.callbacks if isinstance(callback, ModelCheckpoint)]


def set_default_directories(trainer: Any) -> None:
    """Lightning's default is below the logger's version, which is another one in each process."""
    for callback in list_checkpoint_callbacks(trainer):
        if callback.dirpath is None:
            callback.dirpath = os.path.join(trainer.default_root_dir, "checkpoints")


class CheckpointFiles:
    """The files that preceded the job, and those of its applied steps.

    ModelCheckpoint appends a version to the name of any file that exists. With this list in place
    of the disk, a repeated step replaces its own file, and never one of another run.
    """

    def __init__(self, trainer: Any) -> None:
        callbacks, paths = list_checkpoint_callbacks(trainer), []
        for callback in callbacks:
            callback.file_exists = self._reserve_path
            if trainer.is_global_zero:
                paths += callback._fs.find(callback.dirpath)
        self._earlier_paths = trainer.strategy.broadcast(paths)
        self._paths: dict[str, None] = {}
        self._file_systems = [callback._fs for callback in callbacks]
        self._remove_file = trainer.strategy.remove_checkpoint
        trainer.strategy.remove_checkpoint = self._remove_checkpoint

    def add_earlier_paths(self) -> None:
        """Call it in step 0. The initial state must be the same in every process."""
        self._paths.update(dict.fromkeys(self._earlier_paths))

    def state_dict(self) -> dict[str, Any]:
        return {"paths": list(self._paths)}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        self._paths = dict.fromkeys(saved["paths"])

    def _list_names(self, path: str) -> list[str]:
        return [file_system._strip_protocol(path) for file_system in self._file_systems]

    def _reserve_path(self, path: str, _trainer: object) -> bool:
        """Return whether it was taken. The caller writes the first path that was not."""
        names = self._list_names(path)
        is_taken = any(name in self._paths for name in names)
        self._paths.update(dict.fromkeys(names))
        return is_taken

    def _remove_checkpoint(self, path: str) -> None:
        for name in self._list_names(path):
            self._paths.pop(name, None)
        self._remove_file(path)
