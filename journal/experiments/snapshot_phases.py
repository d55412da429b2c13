"""Times what a snapshot adds to one rank's steps, in ms. It also runs on release 0.2.0.

taskset -c 0,1 python snapshot_phases.py arrays|adam late|early [--profile] [--without-CHANGE]

With "early", a step updates the state before its computation, so nothing is copied after the pause.
"""

import cProfile
import gc
import hashlib
import os
import pstats
import statistics
import sys
import time
from collections import defaultdict
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np

from stepmark.parts.shared_buffer import SharedBuffer, prefault_in_background
from stepmark.state import digests
from stepmark.state.loop_state import LoopState
from stepmark.worker import background_copy
from stepmark.worker.background_copy import BackgroundCopier

SNAPSHOT_COUNT = 6
WORK_BLOCK = bytes(1 << 20)
THREAD_COUNT = len(os.sched_getaffinity(0))
durations, profile = defaultdict(list), cProfile.Profile()


def read_blocked_seconds():
    """Return a clock that runs while this thread waits for the GIL or for a kernel lock."""
    _, runnable_nanoseconds, _ = Path("/proc/thread-self/schedstat").read_text().split()
    return time.perf_counter() - time.thread_time() - int(runnable_nanoseconds) / 1e9


@contextmanager
def measure_phase(name, read_clock=time.perf_counter):
    if "--profile" in sys.argv and name in ("pause", "digests") and durations[name]:
        profile.enable()
    start_time = read_clock()
    yield
    durations[name].append(1e3 * (read_clock() - start_time))
    if name != "capture":
        profile.disable()


def create_arrays():
    """The benchmark's state."""
    weights = np.random.default_rng(0).lognormal(size=300)
    arrays = [np.arange(int(size), dtype=np.uint64) for size in 5e7 * weights / weights.sum()]

    def update_state():
        for array in arrays:
            array ^= np.uint64(0x0101010101010101)

    return {"arrays": arrays}, update_state


def create_adam():
    """GPT-2's 148 tensors at half its width: 400 MB with Adam's moments and the gradients."""
    import torch._dynamo

    gc.freeze()  # As a worker does after its imports.
    torch.set_num_threads(1)
    layers = [torch.nn.TransformerEncoderLayer(384, 6, 1536) for _ in range(12)]
    embeddings = [torch.nn.Embedding(count, 384) for count in (8192, 1024)]
    model = torch.nn.Sequential(*embeddings, *layers, torch.nn.LayerNorm(384))
    for parameter in model.parameters():
        parameter.grad = torch.ones_like(parameter)
    optimizer = torch.optim.Adam(model.parameters(), fused=True)
    optimizer.step()
    return {"model": model, "optimizer": optimizer}, optimizer.step


def run_step(update_state, name):
    if "early" in sys.argv:
        update_state()
    with measure_phase(f"blocked_{name}", read_blocked_seconds):
        for _ in range(1200 if len(durations["pause"]) == 1 and name == "1" else 400):
            hashlib.sha256(WORK_BLOCK)
    if "early" not in sys.argv:
        with measure_phase(f"update_{name}"):
            update_state()


def disable_changes():
    write_tracking = sys.modules[background_copy.WriteTracker.__module__]
    if "--without-scan" in sys.argv:
        scan_pages = write_tracking.WriteTracker._scan_pages
        write_tracking.WriteTracker._scan_pages = lambda *a: [] if a[-1] else scan_pages(*a)
    if "--without-small-arrays" in sys.argv:
        background_copy.LARGE_ARRAY_BYTES = digests.LARGE_ARRAY_BYTES = 1 << 20
    if "--without-merging" in sys.argv:
        write_tracking._MAX_GAP_BYTES = -1
    if "--without-gil-release" in sys.argv:
        write_tracking._RELEASE_GIL_BYTES = sys.maxsize


def main():
    disable_changes()
    state, update_state = create_adam() if "adam" in sys.argv else create_arrays()
    with measure_phase("constructor"):
        loop_state = LoopState(state, "", lambda _: False)
    size = loop_state.capture_snapshot(None).size_bytes + (1 << 20)
    shared_buffer = SharedBuffer(os.memfd_create("snapshot"))
    with measure_phase("blocked_by_prefault", read_blocked_seconds):
        prefault_in_background([shared_buffer], size)
        while shared_buffer.prefaulted_size < size:
            hashlib.sha256(WORK_BLOCK)
    buffer, copier = shared_buffer.get_view(size), BackgroundCopier(THREAD_COUNT, True)
    next(loop_state.wrap_batches(iter([0])))
    for _ in range(SNAPSHOT_COUNT):
        with measure_phase("pause"):
            with measure_phase("capture"):
                capture = loop_state.capture_snapshot(None)
            copier.write_snapshot(capture, buffer, False, size)
            del capture
            copier.call_when_copied(lambda error: error and print(error))
        run_step(update_state, "1")
        with measure_phase("digests"):
            copier.end_step()
            start_digests = partial(loop_state.start_digests, THREAD_COUNT, ())
            if not copier.digest_in_background(start_digests, len):
                loop_state.compute_digests(THREAD_COUNT, ())
        run_step(update_state, "2")
        copier.end_step()
    run_step(update_state, "quiet")
    (capture := loop_state.capture_snapshot(None)).write_into(buffer, THREAD_COUNT)
    resumed = LoopState(state, "", lambda _: False)
    with measure_phase("restore"):
        resumed.restore_snapshot(buffer[: capture.size_bytes], THREAD_COUNT)
    with measure_phase("first_batch"):
        next(resumed.wrap_batches(iter([0])))
    source = np.ones(size, np.uint8)
    for _ in range(4):
        with measure_phase("plain_copy"):
            np.copyto(np.frombuffer(buffer, np.uint8), source)
    for name in ("pause", "blocked_1", "digests"):
        durations[f"first_{name}"] = durations[name][:1]
    print(*(f"{name}={statistics.median(d[1:] or d):.1f}" for name, d in durations.items()))
    if "--profile" in sys.argv:
        pstats.Stats(profile).strip_dirs().sort_stats("cumulative").print_stats(45)


if __name__ == "__main__":
    main()
