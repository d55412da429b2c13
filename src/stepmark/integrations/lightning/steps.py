"""Runs the optimizer updates of one call of `fit` as the job's steps."""

from collections import deque
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from torch.utils.data import IterableDataset

from stepmark.data.rules import get_rules_version
from stepmark.data.source import EndOfInput
from stepmark.errors import UsageError
from stepmark.integrations.lightning.job_state import declare_state
from stepmark.integrations.metric_forwarder import MetricForwarder
from stepmark.integrations.torch import TorchLoader
from stepmark.integrations.torch.batch_reader import get_length
from stepmark.integrations.torch.loader_components import has_own_order
from stepmark.integrations.torch.window_loader import WindowLoader
from stepmark.worker.loop_options import LoopOptions
from stepmark.worker.worker import Worker, open_loop

_UNBOUNDED_BATCH_COUNT = 10**12
"""Bounds a job without max_epochs, which `should_stop` or max_steps ends."""
_PENDING_NAME = "pending batches"
"""The position and value of each microbatch that a stop inside an update has left unapplied."""


class CurrentWindow:
    """Lightning's training loader. It has the length of an epoch, but only this step's batches."""

    def __init__(self, loader: Any, batch_limit: int | float) -> None:
        self.loader = loader
        self.batches: deque[Any] = deque()
        length = get_length(loader)
        if length is None and not isinstance(batch_limit, int):
            raise UsageError(
                "the training loader has no __len__; pass limit_train_batches, the number of "
                "batches that every rank reads in each epoch"
            )
        self._length = int(batch_limit) if length is None else length

    def __len__(self) -> int:
        return self._length

    def __iter__(self) -> Iterator[Any]:
        while True:
            yield self.batches.popleft()


class FitSteps:
    """A step lasts from one update's first batch to the next one's, with every hook between."""

    def __init__(
        self,
        worker: Worker,
        trainer: Any,
        window: CurrentWindow,
        metrics: MetricForwarder,
        own_state: dict[str, Any],
        options: LoopOptions,
    ) -> None:
        """Restore the newest checkpoint into the Trainer."""
        self._worker, self._trainer, self._window, self._metrics = worker, trainer, window, metrics
        self._in_step = False
        self._positions: deque[tuple[int, int]] = deque()
        job = declare_state(worker, trainer)
        if shared_keys := job.state.keys() & own_state.keys():
            raise UsageError(f"state has the Trainer's own keys {sorted(shared_keys)}; rename them")
        own_state.update(job.state)  # The job may assign to its keys in a step.
        self._checkpoint_files = job.state["checkpoint_files"]
        self._monitors = job.state["logged"].monitors
        self._source = self._create_source(options)
        options = replace(
            options,
            unverified_keys=[*options.unverified_keys, *job.unverified_keys],
            process_local=[*options.process_local, *job.process_local],
        )
        self._loop = open_loop(worker, own_state, self._source, options, job.framework_objects)
        self._attributes, self._streams = job.attributes, job.streams
        self._holder_fields = vars(job.state["trainer"])
        for attributes in self._attributes:
            attributes.apply()
        if _PENDING_NAME in self._holder_fields and self._loop.is_continued:
            self._source.add_empty_step()
            self._loop.update_step_count()

    def begin_step(self) -> bool:
        """End the current step and begin the next. Return False if the job has no further one."""
        self._end_step()
        if self._loop.is_at_end():
            return False
        try:
            batch = self._loop.begin_step()
        except EndOfInput:
            return False
        self._in_step = True
        epoch, first_index = self._source.locate_step(batch.step)
        batches = [((epoch, i), value) for i, value in enumerate(batch.records, first_index)]
        for position, value in (*self._holder_fields.pop(_PENDING_NAME, ()), *batches):
            self._positions.append(position)
            self._window.batches.append(value)
        self._metrics.attach_loop(self._loop)
        self._monitors.reset_changed_callbacks()
        return True

    def prepare_batch(self) -> bool:
        """Call it before Lightning fetches a batch. Return False if there is none."""
        if not (self._window.batches or self.begin_step()):
            return False
        fit_loop = self._trainer.fit_loop
        epoch, index = self._trainer.current_epoch, fit_loop.batch_idx + 1
        if (epoch, index) != (position := self._positions.popleft()):
            raise UsageError(
                f"Lightning asks for batch {index} of epoch {epoch}, but the next one is batch "
                f"{position[1]} of epoch {position[0]}. A job cannot skip "
                "the rest of an epoch, as by returning -1 from on_train_batch_start"
            )
        return True

    def end_training(self) -> None:
        """Call it before `on_train_end`. A resume of the finished job continues from here."""
        if self._in_step and self._loop.step + 1 < self._source.get_step_count():
            self._worker.finish()
        if batches := self._window.batches:
            self._holder_fields[_PENDING_NAME] = list(zip(self._positions, batches, strict=True))
        self._end_step()
        self._loop.freeze_state(lambda: {"model": self._trainer.lightning_module})

    def close(self) -> None:
        """Call it after the last hook. It returns once the final checkpoint has committed."""
        self._loop.close()
        self._checkpoint_files.release_claims()

    def _end_step(self) -> None:
        if self._in_step:
            self._in_step = False
            self._streams.reset_positions()
            for attributes in self._attributes:
                attributes.collect()
            self._loop.update_step_count()
            self._loop.end_step()

    def _create_source(self, options: LoopOptions) -> WindowLoader:
        trainer, loader = self._trainer, self._window.loader
        batch_count = trainer.num_training_batches
        epochs = trainer.max_epochs
        # Lightning reads nothing after an epoch's last batch. A stream may rewind only at its end.
        stops_at_length = get_rules_version() >= 5 and not isinstance(
            loader.dataset, IterableDataset
        )
        source = TorchLoader(
            loader,
            _UNBOUNDED_BATCH_COUNT // batch_count if epochs == -1 else epochs,
            max_batches=batch_count,
            endless=stops_at_length or batch_count != get_length(loader),
            process_local=[*options.process_local, *_list_seekable_names(loader)],
        )
        return WindowLoader(source, trainer.accumulate_grad_batches, self._compute_max_steps)

    def _compute_max_steps(self) -> int | None:
        """With manual optimization, a batch may take any number of optimizer steps."""
        trainer = self._trainer
        if trainer.max_steps == -1 or not trainer.lightning_module.automatic_optimization:
            return None
        # A step whose last batch is None has made no update, so max_steps does not count it.
        skipped_count = trainer.fit_loop.epoch_loop._batches_that_stepped - trainer.global_step
        return int(trainer.max_steps + max(0, skipped_count))


def _list_seekable_names(loader: Any) -> list[str]:
    """The iterator of PyTorch's own sampler follows from the epoch, so a resume may seek in it."""
    return [] if has_own_order(loader) else ["iterator"]
