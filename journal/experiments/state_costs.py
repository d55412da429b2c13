"""Prints the CPU time of worker.steps' setup, a snapshot and a restore, for one kind of state.

Usage: python state_costs.py arrays|gpt2|dicts|instances|table. It also runs on release 0.2.0.
"""

import dataclasses
import statistics
import sys
import time

import numpy as np

from stepmark.state.loop_state import LoopState


@dataclasses.dataclass
class Record:
    index: int
    scores: list[float]


class Sampler:
    def __init__(self):
        self.table, self.position = {f"word {index}": [index] for index in range(100_000)}, 0

    def state_dict(self):
        return self.position

    def load_state_dict(self, position):
        self.position = position


def create_gpt2():
    import torch
    import transformers

    torch.set_num_threads(1)
    model = transformers.GPT2LMHeadModel(transformers.GPT2Config())
    optimizer = torch.optim.Adam(model.parameters())
    scheduler = transformers.get_cosine_schedule_with_warmup(optimizer, 10, 100)
    return {"model": model, "optimizer": optimizer, "scheduler": scheduler}


def run_step(state):
    if "model" in state:
        for parameter in state["model"].parameters():
            parameter.grad = parameter.detach()
        state["optimizer"].step()
        state["scheduler"].step()
        state["optimizer"].zero_grad()


CREATORS = {
    "arrays": lambda: {f"layer {index}": np.ones(170_000) for index in range(300)},
    "gpt2": create_gpt2,
    "dicts": lambda: {"rows": [{"id": index, "score": index / 7} for index in range(1_000_000)]},
    "instances": lambda: {"rows": [Record(index, [0.5]) for index in range(50_000)]},
    "table": lambda: {"sampler": Sampler()},
}


def start_loop(state, buffer=None):
    start_time = time.process_time()
    loop_state = LoopState(state, "", lambda _: False)
    if buffer:
        loop_state.restore_snapshot(buffer, 1)
    next(loop_state.wrap_batches(iter([0])))
    return loop_state, time.process_time() - start_time


def measure_costs(create_state):
    loop_state, start_seconds = start_loop(state := create_state())
    run_step(state)
    buffer, pauses = (
        memoryview(bytearray(b"\1") * (loop_state.capture_snapshot(0).size_bytes + 9999)),
        [],
    )
    for _ in range(5):
        start_time = time.process_time()
        (capture := loop_state.capture_snapshot(0)).write_into(buffer, 1)
        pauses.append(time.process_time() - start_time)
    seconds = start_seconds, statistics.median(pauses), start_loop(create_state(), buffer)[1]
    template = "start {:.0f} ms, pause {:.0f} ms, resume {:.0f} ms, {:.2f} MB"
    print(template.format(*(1000 * value for value in seconds), capture.size_bytes / 1e6))


if __name__ == "__main__":
    measure_costs(CREATORS[sys.argv[1]])
