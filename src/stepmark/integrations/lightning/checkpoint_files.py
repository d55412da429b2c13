"""Lets a ModelCheckpoint choose the same file name when its step runs again."""

import operator
import os
import zipfile
from contextlib import suppress
from functools import partial
from typing import Any

import torch
import xxhash
from lightning.pytorch.callbacks import ModelCheckpoint

from stepmark.state import compute_state_digests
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
    Each checkpoint has that id too, which tells the job's files after a rollback from its end.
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
        self._stamp = f"stepmark job {self._owner_id.decode()};"
        self._dump_checkpoint = trainer._checkpoint_connector.dump_checkpoint
        trainer._checkpoint_connector.dump_checkpoint = self._dump_with_stamp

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
            with suppress(FileNotFoundError):  # Release 0.5.0 listed earlier runs' files there.
                callback._fs.rm_file(f"{callback.dirpath}/.stepmark-{self._owner_id.decode()}.json")
            with suppress(OSError):  # Another job has claims.
                callback._fs.rmdir(directory)

    def _claim_path(self, callback: Any, name: str) -> bool:
        filesystem, directory = callback._fs, _get_claim_directory(callback)
        relative_name = name.removeprefix(filesystem._strip_protocol(callback.dirpath))
        claim_path = f"{directory}/{xxhash.xxh3_128_hexdigest(os.fsencode(relative_name))}"
        while not filesystem.exists(claim_path):
            if filesystem.exists(name) and not self._is_own_file(filesystem, name):
                return False
            filesystem.makedirs(directory, exist_ok=True)
            # Another job may create the claim, or remove the empty directory.
            with suppress(FileExistsError, FileNotFoundError):
                filesystem.pipe_file(claim_path, self._owner_id, mode="create")
        with suppress(FileNotFoundError):
            return bool(filesystem.cat_file(claim_path) == self._owner_id)
        return False

    def _dump_with_stamp(self, *args: Any, **options: Any) -> Any:
        return self._dump_checkpoint(*args, **options) | {"written_by": self._stamp}

    def _is_own_file(self, filesystem: Any, name: str) -> bool:
        """One of release 0.5.0 has no stamp, but the weights that its step has computed again."""
        with suppress(Exception), filesystem.open(name, "rb") as file:  # It may be any file.
            archive = zipfile.ZipFile(file)
            pickled = archive.read(next(n for n in archive.namelist() if n.endswith("/data.pkl")))
            if b"stepmark job " in pickled:
                return self._stamp.encode() in pickled
            file.seek(0)
            saved, trainer = torch.load(file, weights_only=True), self._trainer
            # WeightAveraging has put the average under the usual key.
            saved_weights = saved.get("current_model_state", saved["state_dict"])
            weights = dict(saved_weights), dict(trainer.lightning_module.state_dict())
            is_equal = operator.eq(*map(compute_state_digests, weights))
            return bool(is_equal and saved["global_step"] == trainer.global_step)
        return False

    def _remove_checkpoint(self, path: str) -> None:
        for callback in self._callbacks:
            self._paths.pop(callback._fs._strip_protocol(path), None)
        self._remove_file(path)


def _get_claim_directory(callback: Any) -> str:
    return f"{callback.dirpath}/.stepmark-claims"
