"""The loader: batches as a pure function of (dataset, seed, step, rank)."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from dataclasses import dataclass
from typing import Any

import numpy as np

from stepmark.data.arguments import check_integer
from stepmark.data.batch import Batch
from stepmark.data.epoch_reader import EpochReader
from stepmark.data.file_dataset import FileDataset
from stepmark.data.generated import Dataset, compute_layout
from stepmark.data.global_draws import GENERATOR_NAMES, record_draws
from stepmark.data.layout import IntArray, Layout, divide_up
from stepmark.data.order import SAMPLER_VERSION, compute_rank_range
from stepmark.data.permutation import create_record_generators
from stepmark.data.prefetch import Prefetcher
from stepmark.data.source import InputContext
from stepmark.errors import DataError, MismatchError, UsageError

Transform = Callable[[Any, np.random.Generator], Any]

MAX_PREFETCH = 65536
_SYNCHRONOUS = "synchronous"


@dataclass(frozen=True)
class _Schedule:
    """The division of an opened dataset into this rank's steps."""

    layout: Layout
    positions: range
    steps_per_epoch: int
    step_count: int
    window_blocks: int


class Loader:
    """Gives each record to exactly one rank in each epoch, with no padding and no dropping.

    Args:
        batch_size: Records per rank and step.
        prefetch: Batches that a background thread keeps ready; 0 reads in the calling thread.
        transform: Called in prefetch as transform(record, rng), where `rng` is keyed by (seed,
            epoch, record id). `Batch.records` is then the list of its results. If it draws from a
            global generator for the first batch, nothing is prefetched.
        skip_steps: Steps of the data order to omit at the start. `Batch.step` still starts at 0.
        max_steps: An upper limit on the step count.
        shuffle_blocks: Blocks whose records are mixed in memory. The default is 4 to 64, chosen
            to fit in 32 MiB.
    """

    def __init__(
        self,
        dataset: FileDataset[Any] | Dataset,
        batch_size: int,
        seed: int = 0,
        epochs: int = 1,
        prefetch: int = 8,
        shuffle: bool = True,
        transform: Transform | None = None,
        skip_steps: int = 0,
        max_steps: int | None = None,
        shuffle_blocks: int | None = None,
    ) -> None:
        if not isinstance(dataset, FileDataset | Dataset):
            raise UsageError(
                "dataset must be a Stepmark dataset such as JsonlDataset, or have the methods "
                f"get_shard_sizes, get_fingerprint and read_records; got {type(dataset).__name__}"
            )
        if transform is not None and not callable(transform):
            raise UsageError(f"transform must be a function of (record, rng), got {transform!r}")
        self._dataset = dataset
        self._batch_size = check_integer("batch_size", batch_size, 1)
        self._seed = check_integer("seed", seed, -(2**63), 2**128 - 1)
        self._epochs = check_integer("epochs", epochs, 1)
        self._prefetch = check_integer("prefetch", prefetch, 0, MAX_PREFETCH)
        self._shuffle = bool(shuffle)
        self._transform = transform
        self._skip_steps = check_integer("skip_steps", skip_steps, 0)
        self._max_steps = None if max_steps is None else check_integer("max_steps", max_steps, 0)
        self._shuffle_blocks = (
            None if shuffle_blocks is None else check_integer("shuffle_blocks", shuffle_blocks, 1)
        )
        self._schedule: _Schedule | None = None
        self._prefetcher: Prefetcher[tuple[Batch, set[str]]] | None = None
        self._is_synchronous = False
        """The transform or dataset draws from a global generator, so it must run between steps."""
        self._watched_names: frozenset[str] = frozenset()
        """The global generators that no step is known to draw from."""
        self._batch: Batch | None = None
        self._next_step: int | None = None

    @property
    def prefetched_count(self) -> int:
        """The number of batches that are ready and have not been handed out."""
        prefetcher = self._prefetcher
        return 0 if prefetcher is None else prefetcher.ready_count

    def open(self, context: InputContext) -> None:
        self.close()
        self._schedule = self._next_step = None
        dataset = self._dataset
        layout = (
            dataset.open(context) if isinstance(dataset, FileDataset) else compute_layout(dataset)
        )
        if layout.record_count == 0:
            raise DataError(f"the dataset has no records ({layout.fingerprint})")
        steps_per_epoch = divide_up(layout.record_count, context.world_size * self._batch_size)
        step_count = self._epochs * steps_per_epoch - self._skip_steps
        if step_count < 0:
            raise UsageError(
                f"skip_steps={self._skip_steps} exceeds the {self._epochs * steps_per_epoch} "
                f"steps of epochs={self._epochs}"
            )
        self._schedule = _Schedule(
            layout,
            compute_rank_range(layout.record_count, context.rank, context.world_size),
            steps_per_epoch,
            step_count if self._max_steps is None else min(step_count, self._max_steps),
            self._shuffle_blocks or layout.choose_window_blocks(),
        )

    def get_fingerprint(self) -> dict[str, str]:
        schedule = self._get_schedule()
        return {
            "dataset": schedule.layout.fingerprint,
            "seed": str(self._seed),
            "batch_size": str(self._batch_size),
            "shuffle": str(self._shuffle),
            "shuffle_blocks": str(self._shuffle_blocks),
            "skip_steps": str(self._skip_steps),
            "sampler_version": str(SAMPLER_VERSION),
        }

    def get_step_count(self) -> int:
        return self._get_schedule().step_count

    def start(self, step: int, cursor: object) -> None:
        schedule = self._get_schedule()
        if cursor not in (None, step, [step, _SYNCHRONOUS]):
            raise MismatchError(f"the saved input cursor {cursor!r} does not match step {step}")
        if not 0 <= step <= schedule.step_count:
            raise MismatchError(
                f"cannot start at step {step}: the loader has {schedule.step_count} steps with "
                f"epochs={self._epochs} and max_steps={self._max_steps}"
            )
        self.close()
        self._next_step = step
        self._set_synchronous(isinstance(cursor, list))
        cancelled = threading.Event()
        self._start_prefetcher(self._generate_batches(step, cancelled), cancelled)

    def fetch_batch(self) -> Batch:
        self._invalidate_batch()
        if self._prefetcher is None or self._next_step is None:
            raise UsageError("fetch_batch was called before start or after close")
        if self._next_step == self.get_step_count():
            raise UsageError(f"fetch_batch was called after all {self._next_step} steps")
        batch, drawn_names = self._prefetcher.fetch_item()
        self._batch = self._handle_draws(batch, drawn_names) if drawn_names else batch
        self._next_step += 1
        return self._batch

    def get_cursor(self) -> object:
        return [self._next_step, _SYNCHRONOUS] if self._is_synchronous else self._next_step

    def close(self) -> None:
        self._invalidate_batch()
        if self._prefetcher is not None:
            self._prefetcher.close()
            self._prefetcher = None

    def __iter__(self) -> Iterator[Batch]:
        raise UsageError("a Loader is not iterable; use `for batch in worker.steps(state, loader)`")

    def _get_schedule(self) -> _Schedule:
        if self._schedule is None:
            raise UsageError("the loader is not open; worker.steps(state, loader) opens it")
        return self._schedule

    def _invalidate_batch(self) -> None:
        if self._batch is not None:
            self._batch.invalidate()
            self._batch = None

    def _set_synchronous(self, is_synchronous: bool) -> None:
        has_user_code = self._transform is not None or not isinstance(self._dataset, FileDataset)
        self._is_synchronous = is_synchronous
        self._watched_names = (
            GENERATOR_NAMES if has_user_code and not is_synchronous else frozenset()
        )

    def _start_prefetcher(
        self, batches: Iterator[tuple[Batch, set[str]]], cancelled: threading.Event
    ) -> None:
        self._prefetcher = Prefetcher(
            batches, 0 if self._is_synchronous else self._prefetch, cancelled
        )

    def _handle_draws(self, batch: Batch, drawn_names: set[str]) -> Batch:
        """Find out whether the loader or a concurrent step drew, and start the next batches."""
        self.close()
        cancelled = threading.Event()
        if batch.step == 0 or not self._prefetch:  # No step ran at the same time.
            self._set_synchronous(True)
            self._start_prefetcher(self._generate_batches(batch.step + 1, cancelled), cancelled)
            return batch
        batches = self._generate_batches(batch.step, cancelled)
        batch, own_names = next(batches)
        if own_names:
            raise UsageError(
                f"the loader's transform or dataset drew from the global generator of "
                f"{min(own_names)} for step {batch.step}. It runs ahead of the steps, so a resume "
                "would not repeat that draw; use the transform's rng argument, or pass prefetch=0"
            )
        self._watched_names -= drawn_names
        self._start_prefetcher(batches, cancelled)
        return batch

    def _generate_batches(
        self, first_step: int, cancelled: threading.Event
    ) -> Iterator[tuple[Batch, set[str]]]:
        """Yield each batch with the watched generators that changed. End after such a change."""
        schedule = self._get_schedule()
        shuffle_seed = self._seed if self._shuffle else None
        reader = EpochReader(schedule.layout, shuffle_seed, schedule.window_blocks, cancelled)
        for step in range(first_step, schedule.step_count):
            epoch, epoch_step = divmod(step + self._skip_steps, schedule.steps_per_epoch)
            request = epoch, schedule.positions, epoch_step * self._batch_size, self._batch_size
            # The retries of a file system's client may draw from `random`.
            result = reader.read_range(*request) if isinstance(self._dataset, FileDataset) else None
            with record_draws(self._watched_names) as drawn_names:
                ids, records = result or reader.read_range(*request)
                if (transform := self._transform) is not None:
                    records = self._transform_records(transform, records, ids, epoch, cancelled)
            yield Batch(step, epoch, ids, records), drawn_names
            if drawn_names:
                return

    def _transform_records(
        self,
        transform: Transform,
        records: Any,
        ids: IntArray,
        epoch: int,
        cancelled: threading.Event,
    ) -> list[Any]:
        if len(records) != len(ids):
            raise DataError(f"the dataset returned {len(records)} records for {len(ids)} ids")
        results: list[Any] = []
        generators = create_record_generators(self._seed, epoch, ids)
        for record, rng in zip(records, generators, strict=True):
            if cancelled.is_set():
                raise CancelledError
            try:
                results.append(transform(record, rng))
            except Exception as error:
                error.add_note(f"in transform of record id {ids[len(results)]}, epoch {epoch}")
                raise
        return results
