"""Lets a ModelCheckpoint choose the same file name when its step runs again."""

import json
import os
from contextlib import suppress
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
        self._trainer, self._callbacks = trainer, list_checkpoint_callbacks(trainer)
        for callback in self._callbacks:
            callback.file_exists = self._reserve_path
        self._paths: dict[str, None] = {}
        self._remove_file = trainer.strategy.remove_checkpoint
        trainer.strategy.remove_checkpoint = self._remove_checkpoint

    def add_earlier_paths(self, job_id: int) -> None:
        """A collective. Call it in step 0: the initial state must be the same in every process."""
        if self._callbacks:
            paths = self._list_earlier_paths(job_id) if self._trainer.is_global_zero else None
            self._paths.update(dict.fromkeys(self._trainer.strategy.broadcast(paths)))

    def remove_listing(self, job_id: int) -> None:
        """Call it once the final checkpoint has committed."""
        if self._callbacks and self._trainer.is_global_zero:
            with suppress(FileNotFoundError):
                self._callbacks[0]._fs.rm_file(self._get_listing_path(job_id))

    def state_dict(self) -> dict[str, Any]:
        return {"paths": list(self._paths)}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        self._paths = dict.fromkeys(saved["paths"])

    def _get_listing_path(self, job_id: int) -> str:
        return f"{self._callbacks[0].dirpath}/.stepmark-{job_id:x}.json"

    def _list_earlier_paths(self, job_id: int) -> list[str]:
        """A failure before the first commit repeats step 0, which finds the job's own files."""
        first, listing_path = self._callbacks[0], self._get_listing_path(job_id)
        with suppress(FileNotFoundError, ValueError):  # No step has followed a torn write.
            return list(json.loads(first._fs.cat_file(listing_path)))
        paths = [path for each in self._callbacks for path in each._fs.find(each.dirpath)]
        first._fs.makedirs(first.dirpath, exist_ok=True)
        first._fs.pipe_file(listing_path, json.dumps(paths).encode())
        return paths

    def _list_names(self, path: str) -> list[str]:
        return [callback._fs._strip_protocol(path) for callback in self._callbacks]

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
