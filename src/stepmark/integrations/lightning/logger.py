"""Passes what Lightning's loggers get to the job's metrics."""

from collections.abc import Callable, Mapping
from typing import Any

from lightning.pytorch.loggers.logger import DummyLogger

from stepmark.integrations.metric_forwarder import MetricForwarder


class PlaceholderLogger(DummyLogger):
    """Without any logger, Lightning would not compute the values for one."""

    def __init__(self, directory: str) -> None:
        super().__init__()
        self._directory = directory

    @property
    def save_dir(self) -> str:
        return self._directory

    @property
    def log_dir(self) -> str:
        return self._directory


class LoggerObserver:
    def __init__(self, forwarder: MetricForwarder) -> None:
        self._forwarder = forwarder
        self._is_in_call = False

    def observe_loggers(self, trainer: Any) -> None:
        """Call it again after an assignment to `trainer.loggers`."""
        trainer.loggers = trainer.loggers or [PlaceholderLogger(trainer.default_root_dir)]
        for logger in trainer.loggers:
            method = logger.log_metrics
            method = method.method if type(method) is _ObservedMethod else method
            vars(logger)["log_metrics"] = _ObservedMethod(self, method)

    def call_method(self, method: Callable[..., Any], *args: Any, **options: Any) -> Any:
        if self._is_in_call:  # One logger delegates to another.
            return method(*args, **options)
        metrics: Mapping[str, Any] = args[0] if args else options.get("metrics", {})
        self._forwarder.log_numbers(metrics, logger_id=id(method))
        self._is_in_call = True
        try:
            return method(*args, **options)
        finally:
            self._is_in_call = False


class _ObservedMethod:
    def __init__(self, observer: LoggerObserver, method: Callable[..., Any]) -> None:
        self._observer, self.method = observer, method

    def __call__(self, *args: Any, **options: Any) -> Any:
        return self._observer.call_method(self.method, *args, **options)

    def __reduce__(self) -> Any:
        """A copy or pickle of the logger gets its plain method."""
        return self.method.__reduce__()
