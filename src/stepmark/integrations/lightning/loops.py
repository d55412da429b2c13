"""Lightning's loops, with the job's step boundaries.

Every process runs `fit` from its start up to the first batch. The checkpoint is then restored in
place, and the loops go on from the boundary at which it was taken. So none of Lightning's own
logic for restarts runs.
"""

from collections.abc import Callable
from typing import Any

from lightning.pytorch.loops.fit_loop import _FitLoop
from lightning.pytorch.loops.training_epoch_loop import _TrainingEpochLoop
from lightning.pytorch.trainer.connectors.data_connector import (
    _DataLoaderSource,
    _process_dataloader,
    _request_dataloader,
)
from lightning.pytorch.trainer.states import RunningStage, TrainerFn

from stepmark.errors import UsageError
from stepmark.integrations.lightning.steps import CurrentWindow, FitSteps
from stepmark.integrations.torch.stateful_copy import create_stateful_loader


class _EndOfSteps(Exception):
    """Unlike StopIteration, it leaves the epoch without a call of the hooks for its end."""


class EpochLoop(_TrainingEpochLoop):
    steps: FitSteps
    is_continued = False
    """Whether the next run continues a restored epoch."""

    def reset(self) -> None:
        if not self.is_continued:
            super().reset()
        self.is_continued = False

    def advance(self, data_fetcher: Any) -> None:
        if not self.steps.prepare_batch():
            raise _EndOfSteps
        super().advance(data_fetcher)

    def _broadcast_sigterm_tensor(self) -> None:
        """Stepmark handles SIGTERM, so no batch needs this collective."""


class FitLoop(_FitLoop):
    epoch_loop: EpochLoop

    def __init__(self, trainer: Any, open_steps: Callable[[CurrentWindow], FitSteps]) -> None:
        super().__init__(trainer, trainer.min_epochs, trainer.max_epochs)
        self.epoch_loop = EpochLoop(trainer, trainer.min_steps, trainer.max_steps)
        self.steps: FitSteps | None = None
        self._open_steps = open_steps

    def setup_data(self) -> None:
        trainer = self.trainer
        if self._combined_loader is None and trainer.limit_train_batches != 0:
            loader = _request_dataloader(self._data_source)
            loader = _process_dataloader(trainer, TrainerFn.FITTING, RunningStage.TRAINING, loader)
            self._window = CurrentWindow(
                create_stateful_loader(loader), trainer.limit_train_batches
            )
            self._data_source = _DataLoaderSource(self._window, self._data_source.name)
        super().setup_data()

    def run(self) -> None:
        super().run()
        if self.steps is None:
            raise UsageError(
                "fit has no step to run; check max_epochs, max_steps, limit_train_batches and the "
                "length of the training loader"
            )

    def on_advance_start(self) -> None:
        super().on_advance_start()
        if self.steps is None:
            self.steps = self.epoch_loop.steps = self._open_steps(self._window)
            if not self.steps.begin_step():
                raise StopIteration
            self._continue_epoch()

    def advance(self) -> None:
        try:
            super().advance()
        except _EndOfSteps:
            raise StopIteration from None

    def on_run_end(self) -> None:
        if self.steps:
            self.steps.end_training()
        super().on_run_end()

    def _continue_epoch(self) -> None:
        trainer, progress = self.trainer, self.epoch_progress
        if progress.current.completed == progress.current.ready:  # A finished job is extended.
            trainer.should_stop = False
            if self.epoch_loop.batch_progress.is_last_batch:
                super().on_advance_start()
                return
            for tracker in (progress.current, progress.total):
                tracker.processed -= 1  # type: ignore[attr-defined]
                tracker.completed -= 1
        self.epoch_loop.is_continued = True
        if trainer.current_epoch and (progress_bar := trainer.progress_bar_callback):
            progress_bar.on_train_epoch_start(trainer, trainer.lightning_module)
