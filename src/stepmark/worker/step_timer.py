"""Divides the time of each step into compute, input and exchange."""

import threading
import time

from stepmark.protocol.progress import StepTotals


class StepTimer:
    """Create it on the thread that runs the job. Snapshot pauses belong to no step."""

    def __init__(self) -> None:
        self.totals = StepTotals()
        self._cpu_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._lock = threading.Lock()
        self._start_time = self._input_seconds = self._blocked_seconds = 0.0
        self._exchange_seconds = self._earlier_exchange_seconds = 0.0

    def begin_step(self) -> None:
        self._start_time = time.perf_counter()
        self._earlier_exchange_seconds = self._exchange_seconds

    def end_input(self) -> None:
        self._input_seconds = self._measure_work_seconds()

    def end_step(self) -> float:
        """Return the seconds in collectives since the previous step ended."""
        with self._lock:
            compute_seconds = max(0.0, self._measure_work_seconds() - self._input_seconds)
            exchange_seconds, self._exchange_seconds = self._exchange_seconds, 0.0
        totals = self.totals
        self.totals = StepTotals(
            totals.step_count + 1,
            totals.compute_seconds + compute_seconds,
            totals.input_seconds + self._input_seconds,
            totals.exchange_seconds + exchange_seconds - self._earlier_exchange_seconds,
        )
        return exchange_seconds

    def add_collective(self, seconds: float) -> None:
        with self._lock:
            self._exchange_seconds += seconds

    def begin_background_collective(self) -> None:
        with self._lock:
            self._blocked_seconds = self._read_blocked_seconds()

    def end_background_collective(self) -> None:
        """Count the time that the job's thread was blocked since a collective began or ended.

        DistributedDataParallel waits inside backward(), in C++, where no call can be timed. Every
        such wait ends with a collective, and compute that overlaps one uses CPU time.
        """
        with self._lock:
            previous, self._blocked_seconds = self._blocked_seconds, self._read_blocked_seconds()
            self._exchange_seconds += max(0.0, self._blocked_seconds - previous)

    def _read_blocked_seconds(self) -> float:
        return time.perf_counter() - time.clock_gettime(self._cpu_clock)

    def _measure_work_seconds(self) -> float:
        exchange_seconds = self._exchange_seconds - self._earlier_exchange_seconds
        return max(0.0, time.perf_counter() - self._start_time - exchange_seconds)
