"""Lets the harness request a checkpoint at a step, and hold the last rank at a breakpoint.

It wraps `fetch_batch` of each batch source, so it adds no frame between a program and its worker.
Its changing values are in files, where a restore cannot reach them.
"""

import functools
import json
import os
import sys
import time
from importlib.machinery import PathFinder, SourceFileLoader
from pathlib import Path

DIRECTORY = Path(os.environ["PROGRAM_CONTROL_DIRECTORY"])
POLL_SECONDS = 0.01


def read_control():
    return json.loads((DIRECTORY / "control.json").read_text())


def apply_control(worker, source, batch):
    is_range = isinstance(batch, int)
    step, epoch = (source.get_cursor() - 1, 0) if is_range else (batch.step, batch.epoch)
    if step >= read_control()["breakpoint_step"]:
        position = {"pid": os.getpid(), "step": step, "epoch": epoch}
        (DIRECTORY / "position.tmp").write_text(json.dumps(position))
        (DIRECTORY / "position.tmp").replace(DIRECTORY / "position.json")
        while step >= read_control()["breakpoint_step"]:
            time.sleep(POLL_SECONDS)
    if step + 1 == read_control()["checkpoint_step"]:
        worker.request_checkpoint()


def wrap_fetch_batch(fetch_batch):
    @functools.wraps(fetch_batch)
    def fetch_controlled_batch(*args, **kwargs):
        batch = fetch_batch(*args, **kwargs)
        worker = sys.controlled_worker
        # A program may iterate over another Loader itself, for evaluation.
        is_step = sys._getframe(1).f_globals["__name__"].startswith("stepmark.worker.")
        if is_step and worker.rank == worker.world_size - 1:
            apply_control(worker, args[0], batch)
        return batch

    return fetch_controlled_batch


def wrap_worker_constructor(constructor):
    @functools.wraps(constructor)
    def register_worker(worker, *args, **kwargs):
        constructor(worker, *args, **kwargs)
        sys.controlled_worker = worker  # A global of this module would count as the job's variable.

    return register_worker


class PatchingLoader(SourceFileLoader):
    def exec_module(self, module):
        super().exec_module(module)
        for value in vars(module).values():
            if isinstance(value, type) and value.__module__ == module.__name__:
                if "fetch_batch" in vars(value):
                    value.fetch_batch = wrap_fetch_batch(value.fetch_batch)
                if value.__name__ == "Worker":
                    value.__init__ = wrap_worker_constructor(value.__init__)


class PatchingFinder:
    def find_spec(self, name, path, target=None):
        if name.startswith("stepmark.") and (spec := PathFinder.find_spec(name, path)):
            spec.loader = PatchingLoader(name, spec.origin)
            return spec


sys.meta_path.insert(0, PatchingFinder())
