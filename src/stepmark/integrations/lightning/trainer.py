"""The Trainer that a job creates in place of Lightning's."""

from collections.abc import Collection
from typing import Any

import lightning
from lightning.pytorch.trainer.states import TrainerFn

from stepmark.errors import UsageError
from stepmark.integrations.lightning.checkpoint_files import set_default_directories
from stepmark.integrations.lightning.environment import configure_ranks, prepare_data
from stepmark.integrations.lightning.logger import LoggerObserver
from stepmark.integrations.lightning.loops import FitLoop
from stepmark.integrations.lightning.options import check_options
from stepmark.integrations.lightning.steps import CurrentWindow, FitSteps
from stepmark.integrations.metric_forwarder import MetricForwarder
from stepmark.worker.loop_options import LoopOptions
from stepmark.worker.worker import Worker


class Trainer(lightning.Trainer):
    """A `lightning.Trainer` whose `fit` resumes from the job's newest checkpoint, bit for bit.

    One step of the job is one optimizer update, with the validation and the hooks that follow it.
    The other keyword arguments are Lightning's.

    Args:
        worker: The argument of the job's function.
        state: A dict of further values that a step changes. `fit` adds the Trainer's to it.
        unverified_keys: As for `worker.steps`.
        process_local: As for `worker.steps`, and for the TorchLoader of the training data.
        save_variables: As for `worker.steps`.
    """

    fit_loop: FitLoop

    def __init__(
        self,
        worker: Worker,
        *,
        state: dict[str, Any] | None = None,
        unverified_keys: Collection[str] = (),
        process_local: Collection[str] = (),
        save_variables: bool = True,
        **arguments: Any,
    ) -> None:
        if not isinstance(worker, Worker):
            raise UsageError(f"worker must be a stepmark.Worker, got {type(worker).__name__}")
        if not isinstance(state, dict | None):
            raise UsageError(f"state must be a dict, got {type(state).__name__}")
        earlier_names = set(vars(self))
        self._options = LoopOptions(unverified_keys, process_local, save_variables)
        super().__init__(**configure_ranks(worker, arguments))
        self._worker, self._own_state = worker, {} if state is None else state
        self._metrics = MetricForwarder(worker)
        self._logger_observer = LoggerObserver(self._metrics)
        self._logger_observer.observe_loggers(self)
        self.fit_loop = FitLoop(self, self._open_steps)
        vars(self._data_connector)["prepare_data"] = self._prepare_run
        # Lightning's handler would run a collective on SIGTERM, and end the job as a failure.
        vars(self._signal_connector)["register_signal_handlers"] = lambda: None
        # `self.log(..., sync_dist=True)` calls it, possibly with a clock reading.
        vars(self.strategy)["reduce"] = worker.unverified()(self.strategy.reduce)
        self._library_names = {*vars(self), "_library_names", "_last_val_time"} - earlier_names

    @property
    def train_dataloader(self) -> Any:
        """The whole loader, so that a hook which iterates over it takes no batch from a step."""
        window = super().train_dataloader
        return None if window is None else window.loader

    def _read_job_attributes(self) -> dict[str, Any]:
        """Return those that a subclass or a hook has added."""
        return {n: value for n, value in vars(self).items() if n not in self._library_names}

    def fit(
        self,
        model: Any,
        train_dataloaders: Any = None,
        val_dataloaders: Any = None,
        datamodule: Any = None,
        ckpt_path: Any = None,
        weights_only: bool | None = None,
    ) -> None:
        """Return once the final checkpoint has committed."""
        if ckpt_path is not None or self.ckpt_path is not None:
            raise UsageError(
                f"ckpt_path={ckpt_path or self.ckpt_path!r} is not supported, because Stepmark "
                "resumes the job. To begin with that file's weights, use load_from_checkpoint"
            )
        if self.fit_loop.steps:
            raise UsageError("fit was called twice on one Trainer; pass a larger max_epochs")
        super().fit(model, train_dataloaders, val_dataloaders, datamodule, None, weights_only)
        if steps := self.fit_loop.steps:
            steps.close()

    def _run(self, model: Any, ckpt_path: Any = None, weights_only: bool | None = None) -> Any:
        """For a fit, Lightning may have chosen the file of OnExceptionCheckpoint or of Slurm."""
        is_fit = self.state.fn is TrainerFn.FITTING
        return super()._run(model, None if is_fit else ckpt_path, weights_only)

    def _prepare_run(self) -> None:
        """Lightning calls it after it has attached the module's callbacks, and before `setup`."""
        check_options(self)
        self._logger_observer.observe_loggers(self)
        set_default_directories(self)
        prepare_data(self._worker, self)

    def _open_steps(self, window: CurrentWindow) -> FitSteps:
        return FitSteps(self._worker, self, window, self._metrics, self._own_state, self._options)
