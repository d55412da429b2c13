"""Passes the numbers that a framework logs on rank 0 to the job's metrics."""

import time
from collections import Counter, defaultdict
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from stepmark.errors import UsageError
from stepmark.protocol.metric_records import MetricRecord
from stepmark.worker.metric_values import convert_metrics
from stepmark.worker.step_loop import StepLoop
from stepmark.worker.worker import Worker


class MetricForwarder:
    """The hooks around the steps run in every process, but their values are committed once.

    Those of the start hooks belong to step 0, and those of the end hooks to the last step.
    """

    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._loop: StepLoop[Any] | None = None
        self._early_values: list[dict[str, int | float]] = []
        self._call_counts: dict[str, Counter[int]] = defaultdict(Counter)
        """By a record of this step, how often each logger has got it."""

    def log_numbers(self, values: Mapping[str, Any], logger_id: int | None = None) -> None:
        """Omit what is no metric, such as a text, an image or the framework's own `step`.

        A record that each of several loggers gets in one step counts once.
        """
        numbers: dict[str, int | float] = {}
        for name, value in values.items() if self._worker.rank == 0 else ():
            with suppress(UsageError):
                numbers |= convert_metrics({name: value})
        if not numbers:
            return
        if logger_id is not None:
            counts = self._call_counts[repr(numbers)]
            is_repeated = counts[logger_id] < max(counts.values(), default=0)
            counts[logger_id] += 1
            if is_repeated:
                return
        if self._loop is None:
            self._early_values.append(numbers)
        elif self._loop.in_step:
            self._worker.log(numbers)
        elif self._loop.is_frozen:
            self._loop.final_metrics.append(MetricRecord(self._loop.step - 1, time.time(), numbers))

    def attach_loop(self, loop: StepLoop[Any]) -> None:
        """Call it at the start of this process's first step, and with `logger_id` of each."""
        self._call_counts.clear()
        if self._loop is None:
            self._loop = loop
            for numbers in self._early_values if loop.in_step and loop.step == 0 else ():
                self._worker.log(numbers)
