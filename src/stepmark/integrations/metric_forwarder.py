"""Passes the numbers that a framework logs on rank 0 to the job's metrics."""

import time
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from stepmark.errors import UsageError
from stepmark.protocol.metric_records import MetricRecord
from stepmark.worker.metric_values import convert_metrics
from stepmark.worker.step_loop import StepLoop
from stepmark.worker.worker import Worker, get_session


class MetricForwarder:
    """The hooks around the steps run in every process, but their values are committed once.

    Those of the start hooks belong to step 0, and those of the end hooks to the last step.
    """

    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._loop: StepLoop[Any] | None = None
        self._early_values: list[dict[str, int | float]] = []

    def log_numbers(self, values: Mapping[str, Any]) -> None:
        """Omit what is no metric, such as a text, an image or the framework's own `step`."""
        numbers: dict[str, int | float] = {}
        for name, value in values.items() if self._worker.rank == 0 else ():
            with suppress(UsageError):
                numbers |= convert_metrics({name: value})
        if not numbers:
            return
        if self._loop is None:
            self._early_values.append(numbers)
        elif self._loop.in_step:
            self._worker.log(numbers)
        elif self._loop.is_frozen:
            session = get_session(self._worker)
            record = MetricRecord(session.step - 1, time.time(), numbers)
            session.machine.output.append_metrics(record)

    def attach_loop(self, loop: StepLoop[Any]) -> None:
        """Call it at the start of this process's first step. A later call has no effect."""
        if self._loop is None:
            self._loop = loop
            for numbers in self._early_values if loop.in_step and loop.step == 0 else ():
                self._worker.log(numbers)
