"""Opens the machine's gate while this rank waits for a slower one. See journal/gated-uploads.md."""

import math
import select
import threading
import time
from collections import defaultdict, deque

from stepmark.exchange.waiting import Waiter
from stepmark.protocol.gate import Gate
from stepmark.worker.step_timer import StepTimer

SILENCE_MILLISECONDS = 10
"""A shorter wait is a part of the exchange itself."""
HISTORY_STEPS = 16
MINIMUM_HISTORY_STEPS = 3
GUARD_QUANTILE = 0.2
GUARD_SECONDS = 0.05
"""The gate closes this long before that quantile of a wait's end, so that queued data can drain."""
OVERDUE_FACTOR = 1.25
"""A wait that has lasted this much longer than any recent one is for a straggler."""
LEASE_SECONDS = 1.0
"""A rank that works closes the gate for this long, plus twice its last step."""
MAX_COLLECTIVE_INDEX = 1023


def close_gate(gate: Gate, timer: StepTimer) -> None:
    gate.close_between(0.0, time.monotonic() + LEASE_SECONDS + 2 * timer.last_step_seconds)


class GatingWaiter(Waiter):
    """Observes the collectives of one group.

    A collective's history has the times at which its last wait ended, each from the end of the
    group's previous collective, which all ranks leave at about the same time.
    """

    def __init__(self, gate: Gate, timer: StepTimer) -> None:
        self._gate, self._timer = gate, timer
        self._histories: dict[int, deque[float]] = defaultdict(lambda: deque(maxlen=HISTORY_STEPS))
        self._step = self._index = 0
        self._origin_time = self._wake_time = time.monotonic()

    def begin_collective(self, step: int) -> None:
        self._index = min(self._index + 1, MAX_COLLECTIVE_INDEX) if step == self._step else 0
        self._step, self._wake_time = step, time.monotonic()

    def wait_for_peers(self, poller: "select.poll") -> None:
        """On another thread than the job's, as under DDP, the job may be computing meanwhile."""
        is_job_thread = threading.get_ident() == self._timer.thread_id
        cpu_seconds = 0.0 if is_job_thread else self._timer.read_cpu_seconds()
        if poller.poll(SILENCE_MILLISECONDS):
            return
        guard_start, guard_end = self._predict_end()
        has_event = False
        while not has_event:
            earlier_cpu_seconds, cpu_seconds = cpu_seconds, self._timer.read_cpu_seconds()
            is_idle = is_job_thread or self._timer.is_blocked_since(earlier_cpu_seconds)
            if is_idle:
                self._gate.close_between(guard_start, guard_end)
            else:
                close_gate(self._gate, self._timer)
            start_time = time.monotonic()
            has_event = bool(poller.poll(None if is_job_thread else SILENCE_MILLISECONDS))
            self._wake_time = time.monotonic()
            if is_idle:
                self._timer.add_idle_interval(start_time, self._wake_time)
        close_gate(self._gate, self._timer)

    def end_collective(self) -> None:
        self._histories[self._index].append(self._wake_time - self._origin_time)
        self._origin_time = time.monotonic()

    def _predict_end(self) -> tuple[float, float]:
        """Return the interval in which the last rank is likely to arrive."""
        offsets = sorted(self._histories[self._index])
        if len(offsets) < MINIMUM_HISTORY_STEPS:
            return math.inf, math.inf
        earliest = offsets[int(GUARD_QUANTILE * len(offsets))] - GUARD_SECONDS
        return self._origin_time + earliest, self._origin_time + OVERDUE_FACTOR * offsets[-1]
