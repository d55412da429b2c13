"""Lets a ModelCheckpoint choose the same file name when its step runs again."""

import os
from contextlib import suppress
from functools import partial
from typing import Any

import xxhash
from lightning.pytorch.callbacks import ModelCheckpoint

from stepmark.worker.worker import Worker, get_session


def list_checkpoint_callbacks(trainer: Any) -> list[Any]:
    return [callback for callback in trainer.callbacks if isinstance(callback, ModelCheckpoint)]


def set_default_directories(trainer: Any) -> None:
    """Lightning's default is below the logger's version, which is another one in each process."""
    for callback in list_checkpoint_callbacks(trainer):
        if callback.dirpath is None:
            callback.dirpath = os.path.join(trainer.default_root_dir, "checkpoints")


class CheckpointFiles:
    """The files of the job's applied steps, and its claims on file names.

    ModelCheckpoint appends a version to the name of any file that exists. A repeated step must
    replace its own file instead, and never one of another run. So the job claims each name, before
    its first write and until the job ends, by the exclusive creation of a file with the job's id.
    """

    def __init__(self, worker: Worker, trainer: Any) -> None:
        self._trainer = trainer
        self._owner_id = b"%x" % get_session(worker).link.directive.job_id
        # When a step runs again, other jobs may have written files since its first time.
        self._broadcast = worker.unverified()(trainer.strategy.broadcast)
        self._callbacks = list_checkpoint_callbacks(trainer)
        for callback in self._callbacks:
            callback.file_exists = partial(self._reserve_path, callback)
        self._paths: dict[str, None] = {}
        self._remove_file = trainer.strategy.remove_checkpoint
        trainer.strategy.remove_checkpoint = self._remove_checkpoint

    def state_dict(self) -> dict[str, Any]:
        return {"paths": list(self._paths)}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        self._paths = dict.fromkeys(saved["paths"])

    def _reserve_path(self, callback: Any, path: str, _trainer: object) -> bool:
        """A collective. Return whether `path` is taken. The caller writes the first that is not."""
        if (name := callback._fs._strip_protocol(path)) in self._paths:
            return True
        is_claimed = self._trainer.is_global_zero and self._claim_path(callback, name)
        if is_claimed := self._broadcast(is_claimed):
            self._paths[name] = None
        return not is_claimed

    def release_claims(self) -> None:
        """Call it once the final checkpoint has committed."""
        for callback in self._callbacks if self._trainer.is_global_zero else ():
            for path in callback._fs.find(directory := _get_claim_directory(callback)):
                with suppress(FileNotFoundError):
                    if callback._fs.cat_file(path) == self._owner_id:
                        callback._fs.rm_file(path)
            with suppress(OSError):  # Another job has claims.
                callback._fs.rmdir(directory)

    def _claim_path(self, callback: Any, name: str) -> bool:
        filesystem, directory = callback._fs, _get_claim_directory(callback)
        relative_name = name.removeprefix(filesystem._strip_protocol(callback.dirpath))
        claim_path = f"{directory}/{xxhash.xxh3_128_hexdigest(os.fsencode(relative_name))}"
        while not filesystem.exists(claim_path):
            if filesystem.exists(name):
                return False
            filesystem.makedirs(directory, exist_ok=True)
            # Another job may create the claim, or remove the empty directory.
            with suppress(FileExistsError, FileNotFoundError):
                filesystem.pipe_file(claim_path, self._owner_id, mode="create")
        with suppress(FileNotFoundError):
            return bool(filesystem.cat_file(claim_path) == self._owner_id)
        return False

    def _remove_checkpoint(self, path: str) -> None:
        for callback in self._callbacks:
            self._paths.pop(callback._fs._strip_protocol(path), None)
        self._remove_file(path)


def _get_claim_directory(callback: Any) -> str:
    return f"{callback.dirpath}/.stepmark-claims"
