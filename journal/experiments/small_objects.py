"""Compares the CPU time of a million small objects with pickle's. See journal/small-objects.md."""

import gc
import pickle
import time

from stepmark.state.loop_state import LoopState

COUNT = 1_000_000
STATES = {
    "dicts": lambda: [{"id": i, "text": f"record {i:020}", "score": i / 7} for i in range(COUNT)],
    "tuples": lambda: [(i, str(i), i / 7) for i in range(COUNT)],
    "strings": lambda: [f"record {i}" for i in range(COUNT)],
    "nested lists": lambda: [[i, [i / 7, str(i)]] for i in range(COUNT)],
    "one dict": lambda: {str(i): i for i in range(COUNT)},
}


def measure_seconds(function, *arguments):
    durations = []
    for _ in range(3):
        result, start = None, time.process_time()
        result = function(*arguments)
        durations.append(time.process_time() - start)
    return sorted(durations)[1], result


def create_loop_state(state):
    return LoopState(state, "", lambda _: False)


def take_snapshot(loop_state):
    capture = loop_state.capture_snapshot(None)
    capture.write_into(buffer := memoryview(bytearray(capture.size_bytes)), 1)
    return buffer


def restore_snapshot(buffer):
    loop_state = create_loop_state(state := {"rows": []})
    loop_state.restore_snapshot(buffer, 1)
    next(loop_state.wrap_batches(iter([0])))
    return state


def compare_with_pickle(name, rows):
    loop_state = create_loop_state(state := {"rows": []})
    state["rows"] = rows
    dump, pickled = measure_seconds(pickle.dumps, state)
    load = measure_seconds(pickle.loads, pickled)[0]
    snapshot, buffer = measure_seconds(take_snapshot, loop_state)
    digest = measure_seconds(loop_state.compute_digests, 1, ())[0]
    restore, restored = measure_seconds(restore_snapshot, buffer)
    assert restored == state
    print(
        f"{name}, {len(buffer) / 1e6:.0f} MB: dumps {dump:.2f} s, snapshot {snapshot:.2f} s, "
        f"digest {digest:.2f} s, loads {load:.2f} s, restore {restore:.2f} s",
        flush=True,
    )


gc.disable()  # Collections would slow only pickle.
for name, create_rows in STATES.items():
    compare_with_pickle(name, create_rows())
