"""Divides the time of each step into compute, input and exchange."""

import threading
import time

from stepmark.protocol.process import read_stat_fields
from stepmark.protocol.progress import StepLog, StepTotals
from stepmark.worker.step_logger import StepLogger


class StepTimer:
    """Create it on the thread that runs the job. Snapshot pauses belong to no step."""

    def __init__(self) -> None:
        self.totals = StepTotals()
        self.last_step_seconds = 0.0
        self.thread_id = threading.get_ident()
        self._native_thread_id = threading.get_native_id()
        self._cpu_clock = time.pthread_getcpuclockid(self.thread_id)
        self._idle_seconds = self._idle_end_time = 0.0
        self._lock = threading.Lock()
        self._start_time = self._input_seconds = self._blocked_seconds = 0.0
        self._exchange_seconds = self._earlier_exchange_seconds = 0.0
        self._logger: StepLogger | None = None

    def restart_log(self, step: int, rank: int) -> StepLog | None:
        """Call it at each checkpoint's snapshot. Return the log since the previous call."""
        logger, self._logger = self._logger, StepLogger(step)
        return logger.create_log(has_step_seconds=rank == 0) if logger else None

    def begin_step(self) -> None:
        self._start_time = time.perf_counter()
        self._earlier_exchange_seconds, self._idle_seconds = self._exchange_seconds, 0.0

    def end_input(self) -> None:
        self._input_seconds = self._measure_work_seconds()

    def end_step(self, overlaps_checkpoint: bool = False) -> float:
        """Return the seconds in collectives since the previous step ended."""
        with self._lock:
            compute_seconds = max(0.0, self._measure_work_seconds() - self._input_seconds)
            exchange_seconds, self._exchange_seconds = self._exchange_seconds, 0.0
        self.last_step_seconds = time.perf_counter() - self._start_time
        own_seconds = exchange_seconds - self._earlier_exchange_seconds
        step = StepTotals(1, compute_seconds, self._input_seconds, own_seconds, self._idle_seconds)
        if self._logger:
            self._logger.add_step(step.work_seconds, own_seconds, overlaps_checkpoint)
        self.totals = self.totals.add_totals(step)
        return exchange_seconds

    def add_collective(self, seconds: float) -> None:
        with self._lock:
            self._exchange_seconds += seconds

    def add_idle_interval(self, start_time: float, end_time: float) -> None:
        """Those of several groups may overlap."""
        with self._lock:
            self._idle_seconds += max(0.0, end_time - max(start_time, self._idle_end_time))
            self._idle_end_time = max(end_time, self._idle_end_time)

    def read_cpu_seconds(self) -> float:
        """Return the CPU time of the job's thread."""
        return time.clock_gettime(self._cpu_clock)

    def is_blocked_since(self, cpu_seconds: float) -> bool:
        """Whether the job's thread has neither run since that reading nor waits for a core."""
        return (
            self.read_cpu_seconds() == cpu_seconds
            and read_stat_fields(self._native_thread_id)[0] != b"R"
            and self.read_cpu_seconds() == cpu_seconds
        )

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
        return time.perf_counter() - self.read_cpu_seconds()

    def _measure_work_seconds(self) -> float:
        exchange_seconds = self._exchange_seconds - self._earlier_exchange_seconds
        return max(0.0, time.perf_counter() - self._start_time - exchange_seconds)
