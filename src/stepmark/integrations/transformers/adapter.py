"""Runs a Trainer's epochs inside a StepLoop. See journal/framework-loops.md.

A step is one optimizer update with its logging, evaluation and callbacks. An epoch's last step also
has `on_epoch_end` and the next `on_epoch_begin`, so a resume repeats and omits no callback.
"""

import functools
import time
from collections.abc import Collection, Iterator, Mapping
from dataclasses import replace
from typing import Any

import torch
from accelerate.data_loader import DataLoaderShard  # type: ignore[import-untyped]
from torch.utils.data import IterableDataset
from transformers import BatchEncoding

from stepmark.data.arguments import check_strings
from stepmark.data.rules import get_rules_version
from stepmark.errors import UsageError
from stepmark.integrations.metric_forwarder import MetricForwarder
from stepmark.integrations.torch.loader import TorchLoader
from stepmark.integrations.torch.loader_variables import ITERATOR_NAME
from stepmark.integrations.torch.stateful_copy import create_stateful_loader
from stepmark.integrations.torch.window_loader import WindowLoader
from stepmark.integrations.transformers.best_model import BestModel, forget_missing_checkpoint
from stepmark.integrations.transformers.refusals import (
    check_loader,
    check_train_call,
    check_trainer,
)
from stepmark.integrations.transformers.trainer_state import UNVERIFIED_KEYS, SavedTrainer
from stepmark.worker.loop_options import LoopOptions
from stepmark.worker.worker import Worker, open_loop

_PENDING_NAME = "pending updates"
"""An attribute of the trainer, with the microbatches of each update that a stop left unapplied."""
_BatchCopy = tuple[bool, dict[Any, torch.Tensor]]
"""Whether it was a BatchEncoding, and its items. A stored class would need --trust-archive."""


def attach_trainer(
    worker: Worker,
    trainer: Any,
    state: Mapping[str, Any] | None = None,
    *,
    unverified_keys: Collection[str] = (),
    process_local: Collection[str] = (),
    loader_process_local: Collection[str] = (),
) -> None:
    """Make `trainer.train()` resume from Stepmark's checkpoints. Every rank calls it before that.

    Args:
        trainer: A `transformers.Trainer`, or an instance of a subclass.
        state: Further objects that the steps change in place, by key.
        unverified_keys: As in `worker.steps`.
        process_local: As in `worker.steps`.
        loader_process_local: The `process_local` of the training data's `TorchLoader`.
    """
    check_trainer(trainer, worker.world_size)
    check_strings("loader_process_local", loader_process_local)
    options = LoopOptions(unverified_keys, process_local)
    options = replace(options, unverified_keys=(*UNVERIFIED_KEYS, *unverified_keys))
    TrainerAdapter(worker, trainer, dict(state or {}), options, loader_process_local)


class TrainerAdapter:
    """Replaces methods on the instance, so that it works with any subclass."""

    def __init__(
        self,
        worker: Worker,
        trainer: Any,
        job_state: dict[str, Any],
        options: LoopOptions,
        loader_process_local: Collection[str],
    ) -> None:
        self._worker, self._trainer, self._job_state = worker, trainer, job_state
        self._options, self._loader_process_local = options, loader_process_local
        self._best_model: BestModel | None = None
        self._ended_loader: DataLoaderShard | None = None
        self._updates: list[list[Any]] = []
        """The microbatches of the current step's remaining updates. The last is its own."""
        self._update_copy: list[_BatchCopy] | None = None
        """The current update as it was read, because a training step may change its batches."""
        self._metrics = MetricForwarder(worker)
        overrides: dict[str, Any] = {
            "train": self._train,
            "_inner_training_loop": self._run_training,
            "_init_training_state": self._skip_own_epochs,
            "_finalize_training": self._run_epochs,
            "_save_checkpoint": self._save_checkpoint,
            "_load_best_model": self._load_best_model,
            "log": self._log_values,
            # The Trainer's own resume starts an epoch at a batch. These are its other effects.
            "get_resumed_dataloader": lambda loader, batch_count: loader,
            "_load_rng_state": lambda checkpoint: None,
        }
        self._originals = {name: getattr(trainer, name) for name in overrides}
        vars(trainer).update(overrides)

    def _train(self, resume_from_checkpoint: Any = None, *args: Any, **options: Any) -> Any:
        check_train_call(resume_from_checkpoint, args[0] if args else options.get("trial"))
        return self._originals["train"](resume_from_checkpoint, *args, **options)

    def _run_training(self, *args: Any, **options: Any) -> Any:
        check_train_call(options["resume_from_checkpoint"], options["trial"])
        self._ignored_keys = options["ignore_keys_for_eval"]
        # It concerns only the Trainer's own resume, through which the adapter enters an epoch.
        self._trainer.args.ignore_data_skip = False
        if self._trainer.args.load_best_model_at_end:
            self._best_model = BestModel(self._trainer, self._originals["_load_best_model"])
            self._job_state["best_model"] = self._best_model.module
        return self._originals["_inner_training_loop"](*args, **options)

    def _skip_own_epochs(self, *args: Any) -> tuple[int, int]:
        """The Trainer's loop over the epochs cannot begin inside one without `on_epoch_begin`."""
        self._originals["_init_training_state"](*args)
        return self._trainer.state.num_train_epochs, 0

    def _save_checkpoint(self, *args: Any, **options: Any) -> None:
        self._originals["_save_checkpoint"](*args, **options)
        if self._best_model:
            self._best_model.record_checkpoint()

    def _load_best_model(self) -> None:
        assert self._best_model
        self._best_model.load_weights()

    def _log_values(self, *args: Any, **options: Any) -> None:
        entry_count = len(self._trainer.state.log_history)
        self._originals["log"](*args, **options)
        for entry in self._trainer.state.log_history[entry_count:]:
            self._metrics.log_numbers(entry)

    def _run_epochs(self, trial: None, sample_count: int, start_time: float) -> Any:
        trainer = self._trainer
        self._loader = trainer.callback_handler.train_dataloader
        self._source = self._create_source()
        self._call_epoch_begin()
        self._saved = saved = SavedTrainer(trainer, self._job_state, tuple(self._originals))
        self._loop = open_loop(
            self._worker, saved.state, self._source, self._options, saved.framework_objects
        )
        saved.apply()
        if trainer.state.global_step < self._source.read_count and self._loop.is_continued:
            self._source.add_empty_step()
            self._loop.update_step_count()
        # The Trainer divides the counts of all steps by the time since then.
        self._start_time = start_time - saved.state["trainer_runtime"]
        if self._best_model:
            self._best_model.check_availability()
        while self._updates or not self._loop.is_at_end():
            self._run_epoch()
        self._loop.freeze_state(lambda: {"model": trainer.model})
        if not self._best_model:
            forget_missing_checkpoint(trainer)
        result = self._originals["_finalize_training"](trial, sample_count, self._start_time)
        self._loop.close()
        return result

    def _create_source(self) -> WindowLoader:
        trainer, loader = self._trainer, self._loader
        check_loader(loader)
        if type(loader) is DataLoaderShard:
            self._draws_seed = loader.base_dataloader.generator is None
            loader.base_dataloader = create_stateful_loader(loader.base_dataloader)
            loader.use_stateful_dataloader = True
        else:
            loader = create_stateful_loader(loader)
            self._draws_seed = loader.generator is None
        process_local = list(self._loader_process_local)
        if not isinstance(loader.dataset, IterableDataset):
            # A seek runs the sampler from the epoch's start, inside a wrapper that would differ.
            process_local.append(ITERATOR_NAME)
        epochs, max_steps = trainer.state.num_train_epochs, trainer.state.max_steps
        batches = TorchLoader(loader, epochs, process_local=process_local)
        return WindowLoader(batches, trainer.args.gradient_accumulation_steps, lambda: max_steps)

    def _run_epoch(self) -> None:
        trainer, state = self._trainer, self._saved.state
        if not self._updates:
            batches = self._loop.begin_step().records
            self._updates = [batches] if batches else []
            if not state["is_in_epoch"]:
                self._updates[:0] = self._pop_pending_updates()
        epoch, batch_index = self._source.locate_step(self._get_update_index())
        self._metrics.attach_loop(self._loop)
        if not state["is_in_epoch"]:  # A finished job has been extended.
            trainer.control.should_training_stop, state["is_in_epoch"] = False, True
            self._call_epoch_begin()
        if not batch_index and self._draws_seed:
            torch.empty((), dtype=torch.int64).random_()  # As iter(loader) does without Stepmark.
        trainer._run_epoch(
            model=trainer.model_wrapped,
            epoch=epoch,
            train_dataloader=self._iterate_microbatches(),
            steps_in_epoch=len(self._loader),
            num_update_steps_per_epoch=self._source.epoch_steps,
            trial=None,
            ignore_keys_for_eval=self._ignored_keys,
            start_time=self._start_time,
            resume_from_checkpoint="stepmark",
            epochs_trained=epoch,
            steps_trained_in_current_epoch=batch_index,
        )
        self._end_epoch(epoch)

    def _iterate_microbatches(self) -> Iterator[Any]:
        """The Trainer asks for an update's microbatches once the previous update is complete."""
        while True:
            self._mark_last_update()
            if len(self._updates[0]) > 1:
                self._update_copy = _copy_update(self._updates[0])
            yield from self._updates[0]
            self._end_update()
            if not self._updates:
                self._end_step()
                self._updates = [self._loop.begin_step().records]

    def _end_epoch(self, epoch: int) -> None:
        trainer, next_index = self._trainer, self._get_update_index() + 1
        update_count = self._source.get_window_count()
        if trainer.control.should_training_stop or next_index >= update_count:
            self._saved.state["is_in_epoch"] = False
            self._save_pending_updates()
            if self._source.read_count < update_count:
                self._worker.finish()
        elif self._source.locate_step(next_index)[0] == epoch:
            raise UsageError(
                f"a callback has set should_epoch_stop inside epoch {epoch}, which is not "
                "supported; shorten the dataset, or set should_training_stop"
            )
        else:
            self._end_update()
            self._call_epoch_begin()
        self._ended_loader = None
        if not self._updates:
            self._end_step()

    def _mark_last_update(self) -> None:
        """As in a plain run, `gather_for_metrics` then drops the padding of an epoch's end."""
        is_last = not self._source.locate_step(self._get_update_index() + 1)[1]
        if is_last and type(self._loader) is DataLoaderShard and get_rules_version() >= 6:
            # A copy leaves the checked loader unchanged. Accelerate's reference to it is weak.
            self._ended_loader = marker = object.__new__(type(self._loader))
            vars(marker).update(vars(self._loader))
            marker.begin()
            marker.end_of_dataloader = True

    def _get_update_index(self) -> int:
        return self._source.read_count - len(self._updates)

    def _end_update(self) -> None:
        update_count = self._get_update_index() + 1
        if (global_step := self._trainer.state.global_step) != update_count:
            raise UsageError(
                f"the Trainer has read the batches of {update_count} updates, but its "
                f"global_step is {global_step}; get_batch_samples must read num_batches batches"
            )
        self._updates, self._update_copy = self._updates[1:], None

    def _save_pending_updates(self) -> None:
        is_applied = self._trainer.state.global_step > self._get_update_index()
        copies = [self._update_copy, *map(_copy_update, self._updates[1:])][is_applied:]
        self._updates, self._update_copy = [], None
        if copies and all(copies):
            vars(self._trainer)[_PENDING_NAME] = copies

    def _pop_pending_updates(self) -> list[list[Any]]:
        """As after the Trainer's own resume, an interrupted update starts again."""
        trainer = self._trainer
        updates = [
            [BatchEncoding(items) if is_encoding else items for is_encoding, items in copies]
            for copies in vars(trainer).pop(_PENDING_NAME, [])
        ]
        if trainer.state.global_step + len(updates) < self._get_update_index():
            raise UsageError(
                f"the job cannot continue after step {self._loop.step}: it stopped inside an "
                f"update, at global_step {trainer.state.global_step}, and the checkpoint lacks "
                "its batches. Stop in on_step_end instead of on_substep_end, and start a new "
                "job from the result of `stepmark export --weights`"
            )
        if updates:
            trainer.model_wrapped.zero_grad()
        return updates

    def _end_step(self) -> None:
        self._saved.state["trainer_runtime"] = time.time() - self._start_time
        self._saved.collect()
        self._loop.end_step()

    def _call_epoch_begin(self) -> None:
        trainer = self._trainer
        handler = trainer.callback_handler
        trainer.control = handler.on_epoch_begin(trainer.args, trainer.state, trainer.control)


def _copy_update(batches: list[Any]) -> list[_BatchCopy] | None:
    """Return None for other batches than those of tensors, which could fail a checkpoint."""
    if not all(map(_has_only_tensors, batches)):
        return None
    clone_tensor = functools.cache(torch.clone)  # Several keys may share a tensor.
    return [
        (type(batch) is BatchEncoding, {key: clone_tensor(value) for key, value in batch.items()})
        for batch in batches
    ]


def _has_only_tensors(batch: Any) -> bool:
    return type(batch) in (dict, BatchEncoding) and all(
        type(value) is torch.Tensor and not value.requires_grad for value in batch.values()
    )
