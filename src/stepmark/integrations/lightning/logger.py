"""Passes Lightning's metrics to Worker.log."""

from collections.abc import Mapping
from typing import Any

from lightning.pytorch.loggers.logger import DummyLogger

from stepmark.worker.metric_values import RESERVED_NAMES
from stepmark.worker.worker import Worker


class JobLogger(DummyLogger):
    """Logs on rank 0, like Lightning's own loggers."""

    def __init__(self, worker: Worker) -> None:
        super().__init__()
        self._worker = worker
        self._in_step = False
        self._early_metrics: list[dict[str, Any]] | None = []
        """Those from before the first step of this process, or None once that has begun."""

    def log_metrics(self, metrics: Mapping[str, Any], step: int | None = None) -> None:
        """The job's own step, rank and time identify a value, so Lightning's are dropped."""
        if self._in_step and self._worker.rank == 0:
            self._worker.log({n: v for n, v in metrics.items() if n not in RESERVED_NAMES})
        elif self._early_metrics is not None:
            self._early_metrics.append(dict(metrics))

    def begin_step(self, step: int) -> None:
        """The hooks before the first batch run in every process, but count only for step 0."""
        early_metrics, self._early_metrics, self._in_step = self._early_metrics, None, True
        for metrics in early_metrics if early_metrics and step == 0 else ():
            self.log_metrics(metrics)

    def end_step(self) -> None:
        self._in_step = False
