"""A framework's loop whose end hook never returns on rank 0. Its argument is a marker's path."""

import threading
from pathlib import Path

import torch

from stepmark.data.step_range import RangeSource
from stepmark.worker.loop_options import LoopOptions
from stepmark.worker.worker import open_loop


def train(worker):
    model = torch.nn.PReLU(init=0)
    loop = open_loop(worker, {"model": model}, RangeSource(range(5)), LoopOptions())
    while not loop.is_at_end():
        loop.begin_step()
        model.weight.data += 1
        loop.end_step()
    loop.freeze_state(lambda: {"model": model})
    model.weight.data *= 2
    if worker.rank == 0:
        Path(worker.args[0]).touch()
        threading.Event().wait()
    loop.close()
