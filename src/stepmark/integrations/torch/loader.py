"""Lets a torchdata StatefulDataLoader take the place of stepmark.Loader."""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial
from types import FunctionType, ModuleType
from typing import Any

import msgspec
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.data.arguments import check_integer, check_strings
from stepmark.data.batch import Batch
from stepmark.data.rules import get_rules_version
from stepmark.data.source import EndOfInput, FindOrigin, InputContext
from stepmark.errors import UsageError
from stepmark.integrations.torch.batch_reader import LoaderBatchReader, get_length
from stepmark.integrations.torch.compat.endless_epochs import RELEASED_DEFAULTS
from stepmark.integrations.torch.compat.released_cursors import ReleasedCursorResume
from stepmark.integrations.torch.epoch_length import EpochLength
from stepmark.integrations.torch.loader_components import list_loop_generators
from stepmark.integrations.torch.loader_cursor import LoaderCursor, compute_first_step
from stepmark.integrations.torch.loader_resume import LoaderResume
from stepmark.integrations.torch.prepared_loader import synchronize_seed, unwrap_loader
from stepmark.integrations.torch.variable_monitors import VariableMonitor


class TorchLoader:
    """The batches of a StatefulDataLoader, for `worker.steps`.

    `batch.records` is what the loader yields, and `batch.ids` is empty. An epoch lasts as long as
    the longest rank's; on a rank that has run out, `batch.records` is None.

    Args:
        loader: This rank's share of the data.
        epochs: Passes over loader. Each starts with `set_epoch` on its sampler and dataset.
        max_batches: An upper bound of this rank's batches in one epoch. Default: `len(loader)`.
        endless: End each epoch after max_batches, although loader has further batches.
        process_local: Variables of the loader that a new process may start afresh, such as
            `"dataset.cache"`. A resume reproduces every other one, or is refused with its name.
    """

    def __init__(
        self,
        loader: Any,
        epochs: int = 1,
        *,
        max_batches: int | None = None,
        endless: bool = False,
        process_local: Collection[str] = (),
    ) -> None:
        self._wrapper, loader = loader, unwrap_loader(loader)
        if not isinstance(loader, StatefulDataLoader):
            raise UsageError(
                "loader must be a torchdata.stateful_dataloader.StatefulDataLoader, "
                f"got {type(loader).__name__}"
            )
        if not loader.in_order:
            raise UsageError("a loader with in_order=False cannot resume; pass in_order=True")
        check_strings("process_local", process_local)
        self._loader = loader
        self._is_endless = endless
        self._process_local = tuple(process_local)
        self._epochs = check_integer("epochs", epochs, 1)
        if max_batches is None and (max_batches := get_length(loader)) is None:
            raise UsageError(
                "the loader's dataset or sampler has no __len__; pass max_batches, an upper "
                "bound of this rank's batches in one epoch"
            )
        self._max_batches = check_integer("max_batches", max_batches, 0)
        self._epoch_steps = self._total_length = 0
        self._batch: Batch | None = None
        self._reader: LoaderBatchReader | None = None
        self._is_reading = False

    def open(self, context: InputContext) -> None:
        self._context = context
        synchronize_seed(self._wrapper, context)
        self._epoch_steps = max(map(int, context.all_gather(b"%d" % self._max_batches)))
        length = get_length(self._loader.dataset) or 0
        self._total_length = sum(map(int, context.all_gather(b"%d" % length)))
        monitor = VariableMonitor(self._loader, self._process_local, context.create_origin_finder)
        if get_rules_version() >= 3:
            monitor.check_process_copies()
        monitor.digest_records(partial(context.report_progress, "digesting the dataset's rows"))
        monitor.records.digest_whole_files(context)
        monitor.report_expensive_variables()
        self._reader = LoaderBatchReader(
            self._loader, monitor, self._epochs, self._epoch_steps, self._is_endless
        )
        self._epoch_length = EpochLength(self._reader, context)

    def get_fingerprint(self) -> dict[str, str]:
        return {
            "loader": "torchdata 1",
            "batch_size": str(self._loader.batch_size),
            "num_workers": str(self._loader.num_workers),
            "dataset_lengths": str(self._total_length),
            "steps_per_epoch": str(self._epoch_steps),
        }

    def get_step_count(self) -> int:
        if self._reader:
            return compute_first_step(self._reader.cursor, self._epochs)
        return self._epochs * self._epoch_steps

    def start(self, step: int, cursor: Any) -> None:
        if not cursor:
            return
        reader, cursor = self._get_reader(), RELEASED_DEFAULTS | cursor
        if step == 0:
            reader.cursor.seeds = cursor["seeds"]
            reader.cursor.order_seed = cursor.get("order_seed")
            reader.cursor.discard_count = cursor["discard_count"]
        elif "changes" in cursor:
            LoaderResume(
                reader, step, msgspec.convert(cursor, LoaderCursor), self._context
            ).run_attempts()
        else:
            ReleasedCursorResume(reader, step, cursor, self._context).run_attempts()

    def save_generators(self) -> Callable[[], None]:
        """Return a function that resets the loader's generators to their present states."""
        generators = list_loop_generators(self._loader)
        states = [generator.get_state() for generator in generators]

        def restore_generators() -> None:
            for generator, state in zip(generators, states, strict=True):
                generator.set_state(state)

        return restore_generators

    def fetch_batch(self, is_local: bool = False) -> Batch:
        # With is_local, this rank's own loader ends an epoch, which takes no collective.
        self._invalidate_batch()
        has_step = bool if is_local else self._epoch_length.has_step
        with self._use_reader() as reader:
            self._batch = reader.find_next_batch(self._report_excess_batches, has_step)
        if self._batch is None:
            raise EndOfInput
        return self._batch

    def ignore_excess_batches(self) -> None:
        # A framework that ends each epoch by count calls it after `open`.
        self._get_reader().ignores_excess = True

    @contextmanager
    def activate_pass(self) -> Iterator[None]:
        with self._use_reader() as reader, reader.activate_pass():
            yield

    def get_cursor(self) -> object:
        if self._reader is None:
            return None
        with self._use_reader() as reader:
            return reader.save_cursor()

    def list_verified_objects(
        self, create_origin_finder: Callable[[], FindOrigin] | None = None
    ) -> list[object]:
        """Return the objects whose changes a resume reproduces, or refuses by name.

        Before `open`, `create_origin_finder` keeps the search out of the state's objects.
        """
        # The check of the loop's variables follows code to modules that the loader does not use.
        code_types = (type, FunctionType, ModuleType)
        monitor = self._reader.monitor if self._reader else None
        monitor = monitor or VariableMonitor(
            self._loader, self._process_local, create_origin_finder
        )
        return [value for value in monitor.objects if not issubclass(type(value), code_types)]

    def close(self) -> None:
        self._invalidate_batch()
        if self._reader:
            self._reader.close()

    @contextmanager
    def _use_reader(self) -> Iterator[LoaderBatchReader]:
        """Whatever changes the dataset outside this block is a step."""
        reader = self._get_reader()
        if self._is_reading or reader.cursor.has_step_writes:
            yield reader
            return
        reader.cursor.has_step_writes = reader.monitor.step_writes.has_changed()
        self._is_reading = True
        try:
            yield reader
        finally:
            self._is_reading = False
        reader.monitor.step_writes.end_read()

    def _get_reader(self) -> LoaderBatchReader:
        if self._reader is None:
            raise UsageError("the loader is not open; worker.steps(state, loader) opens it")
        return self._reader

    def _report_excess_batches(self, done: int, total: int) -> None:
        self._context.report_progress("discarding batches of an endless loader", done, total)

    def _invalidate_batch(self) -> None:
        if self._batch:
            self._batch.invalidate()
