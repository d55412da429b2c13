"""Times snapshots beside large constants, and state digests. See journal/checked-variables.md."""

import statistics
import time

import numpy as np
import pandas as pd
import torch
import xxhash

from stepmark.state.loop_state import LoopState
from tests.unit.state.helpers import track_state


def measure_milliseconds(function, *arguments):
    durations = []
    for _ in range(7):
        start = time.perf_counter()
        function(*arguments)
        durations.append(1000 * (time.perf_counter() - start))
    return f"{statistics.median(durations):.1f} ms (first {durations[0]:.1f})"


def measure_captures(label, loop_state, start):
    startup = 1000 * (time.perf_counter() - start)
    capture = measure_milliseconds(loop_state.capture_snapshot, None)
    size = loop_state.capture_snapshot(None).size_bytes
    print(f"{label}: startup {startup:.0f} ms, capture {capture}, {size} bytes")
    yield


def run_loop(label, state, constant):
    start = time.perf_counter()
    loop_state = LoopState(state, "", lambda name: name == "__main__")
    for _ in loop_state.wrap_batches(measure_captures(label, loop_state, start)):
        assert constant is not None
    if state:
        unchecked = track_state(state)
        size = unchecked.capture_snapshot(None).size_bytes
        print("  without variables:", measure_milliseconds(unchecked.capture_snapshot, 0), size)
        for count in (1, 2, 4):
            digests = measure_milliseconds(loop_state.compute_digests, count, ())
            print(f"  digests on {count} threads: {digests}")


def create_model(width, depth):
    return torch.nn.Sequential(*[torch.nn.Linear(width, width) for _ in range(depth)])


class Node:
    def __init__(self):
        self.children = {}


def create_trie():
    root = Node()
    for word in np.random.default_rng(0).integers(26, size=(50_000, 6)).tolist():
        node = root
        for letter in word:
            node = node.children.setdefault(letter, Node())
    return root


def create_data():
    return np.random.default_rng(0).random(50_000_000)


print("XXH3 of 400 MB:", measure_milliseconds(xxhash.xxh3_64_intdigest, create_data()))
run_loop("state of 400 MB in 25 arrays", np.split(create_data(), 25), 0)
run_loop("state of 10,000 tensors", [torch.rand(256) for _ in range(10_000)], 0)
run_loop("state of 5,000 submodules", [create_model(16, 5000)], 0)
run_loop("constant array of 400 MB", {}, create_data())
run_loop("frozen model of 400 MB", {}, create_model(1000, 100))
run_loop("table of 50,000 pairs", {}, {(str(i), str(-i)): i for i in range(50_000)})
run_loop("list of 1M dicts", {}, [{"text": str(i), "label": i} for i in range(1_000_000)])
run_loop("DataFrame of 5M rows", {}, pd.DataFrame({"a": np.arange(5_000_000), "b": 1.0, "c": "x"}))
run_loop("trie of 50,000 words", {}, create_trie())
