"""Converts serialized states to safetensors, on several cores if that pays.

The conversion holds the GIL for about 25 us per tensor. See journal/command-timings.md.
"""

import multiprocessing
import os
import signal
import threading
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor

from stepmark.errors import StepmarkError
from stepmark.state import encode_safetensors, read_state
from stepmark.state.snapshot.format import HEADER

MINIMUM_TOTAL_STRUCTURE_BYTES = 4 << 20
"""About 2 s of conversion. Less does not repay the start of the processes."""
MAX_STATE_TO_STRUCTURE_RATIO = 100
"""Above it, two copies through a pipe cost more than the conversion."""


class StateConverter:
    """Thread-safe. A process starts only when a state is sent to it."""

    def __init__(self, state_count: int) -> None:
        self._state_count = state_count
        self._executor = ProcessPoolExecutor(
            len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn"), _follow_parent
        )

    def convert_state(self, state: memoryview) -> bytes:
        _, _, _, structure_size, _ = HEADER.unpack_from(state)
        if (
            structure_size * self._state_count < MINIMUM_TOTAL_STRUCTURE_BYTES
            or len(state) > MAX_STATE_TO_STRUCTURE_RATIO * structure_size
        ):
            return _convert_state(state)
        try:
            return self._executor.submit(_convert_state, bytes(state)).result()
        except BrokenExecutor as error:
            raise StepmarkError(f"a process that converts states was killed: {error}") from error

    def close(self) -> None:
        self._executor.shutdown()


def _convert_state(state: bytes | memoryview) -> bytes:
    return encode_safetensors(read_state(memoryview(state)))


def _follow_parent() -> None:
    """Leave Ctrl-C to the command, and exit if the command is killed."""

    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent
        parent.join()
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
