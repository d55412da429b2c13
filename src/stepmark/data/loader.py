"""The loader: batches as a pure function of (dataset, seed, step, rank)."""

from collections.abc import Callable, Iterator
from contextlib import closing, nullcontext
from pathlib import Path
from typing import Protocol

import msgspec

from stepmark.data.arguments import check_integer
from stepmark.data.batch import Batch
from stepmark.data.batch_reader import BatchReader, Schedule
from stepmark.data.batch_size import BatchSize
from stepmark.data.compositions import (
    AnyDataset,
    MixedDataset,
    PackedDataset,
    check_dataset,
    list_inner_datasets,
)
from stepmark.data.cursor import Cursor, adapt_cursor, decode_cursor, record_period, restore_windows
from stepmark.data.generated import check_versions
from stepmark.data.opening import check_packing_options, has_user_code, open_source
from stepmark.data.order.streams import (
    Position,
    ReadSettings,
    RecordSource,
)
from stepmark.data.order.window_memory import DEFAULT_MAX_WINDOW_BYTES, WindowMemory
from stepmark.data.prefetch import DEFAULT_DEPTH
from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.data.shares import compare_listings, compare_shares
from stepmark.data.source import InputContext
from stepmark.data.transforms import Transform
from stepmark.errors import MismatchError, UsageError

MAX_PREFETCH = 65536


class _Worker(Protocol):
    rank: int
    world_size: int

    def all_gather(self, value: bytes) -> list[bytes]: ...


class Loader:
    """Gives each record to exactly one rank in each epoch, with no padding and no dropping.

    Args:
        batch_size: Records per rank and step. The job then keeps its number of workers.
        global_batch_size: Records per step of all ranks together, instead of `batch_size`. The
            ranks' batches, concatenated, are the same with any number of workers that divides
            `stream_count`.
        stream_count: A divisor of `global_batch_size`. By default every divisor up to 1,024 divides
            it, and a resume keeps the job's.
        seed: Keys the shuffle and the transform's generator.
        epochs: Passes over the dataset. None repeats it until `max_steps` or worker.finish().
        prefetch: Batches that a background thread keeps ready; 0 reads in the calling thread. By
            default, only file datasets are read ahead. A positive number also moves `transform`,
            `tokenize`, a GeneratedDataset's function and your own dataset to that thread, so they
            must share no mutable object with the steps or with another loader.
        shuffle: If False, each rank or stream reads ascending ids, from its own ranges.
        transform: Called as transform(record, rng), where `rng` is keyed by (seed, epoch, record
            id). `Batch.records` is then the list of its results.
        skip_steps: Steps of the data order to omit at the start. `Batch.step` still starts at 0.
        skip_world_size: The number of workers that ran the skipped steps. With `batch_size`,
            `skip_steps` needs it, and it must equal this job's.
        max_steps: An upper limit on the step count.
        shuffle_blocks: Blocks whose records are mixed in memory. The default is usually 64 for
            each rank, or 256 for all ranks together with `global_batch_size`.
        max_window_bytes: The memory in which a rank holds blocks, for all streams and file
            datasets, except inside your own dataset. A new job's default is 512 MiB. Blocks that
            do not fit are read several times, in the same record order.
        skip_malformed: Omits a record with invalid JSON or UTF-8 from its batch and logs it,
            instead of raising DataError. No other batch changes, so a resume may turn it on.
    """

    def __init__(
        self,
        dataset: AnyDataset,
        batch_size: int | None = None,
        seed: int = 0,
        epochs: int | None = 1,
        prefetch: int | None = None,
        shuffle: bool = True,
        transform: Transform | None = None,
        skip_steps: int = 0,
        max_steps: int | None = None,
        shuffle_blocks: int | None = None,
        *,
        global_batch_size: int | None = None,
        stream_count: int | None = None,
        skip_world_size: int | None = None,
        max_window_bytes: int | None = None,
        skip_malformed: bool = False,
    ) -> None:
        check_dataset(dataset)
        if transform is not None and not callable(transform):
            raise UsageError(f"transform must be a function of (record, rng), got {transform!r}")
        self._dataset = dataset
        self._batch_size = BatchSize(batch_size, global_batch_size, stream_count)
        self._max_window_bytes = _check_optional_count("max_window_bytes", max_window_bytes)
        self._skip_world_size = _check_optional_count("skip_world_size", skip_world_size)
        self._seed = check_integer("seed", seed, -(2**63), 2**128 - 1)
        self._epochs = _check_optional_count("epochs", epochs)
        self._prefetch = (
            None if prefetch is None else check_integer("prefetch", prefetch, 0, MAX_PREFETCH)
        )
        self._shuffle = bool(shuffle)
        self._transform = transform
        self._skip_steps = check_integer("skip_steps", skip_steps, 0)
        self._max_steps = None if max_steps is None else check_integer("max_steps", max_steps, 0)
        self._shuffle_blocks = _check_optional_count("shuffle_blocks", shuffle_blocks)
        self._skip_malformed = bool(skip_malformed)
        check_packing_options(dataset, epochs, skip_steps)
        self._schedule: Schedule | None = None
        self._reader: BatchReader | None = None
        self._is_started = False
        self._batch: Batch | None = None

    def __iter__(self) -> Iterator[Batch]:
        """Read the whole dataset from its start, for evaluation. No other rank takes part."""
        context = _create_local_context(0, 1, lambda value: [value])
        yield from self._iterate_batches(self._create_schedule(context))

    def iterate_share(self, worker: _Worker) -> Iterator[Batch]:
        """Like iter(loader), but divided between the ranks, which must all call it.

        The call is a collective, which checks that the ranks have the same dataset and arguments.
        Every rank gets the same number of batches. The last ones may be short or empty.
        """
        context = _create_local_context(worker.rank, worker.world_size, worker.all_gather)
        # The replay check's stored digests do not cover these collectives.
        unverified = getattr(worker, "unverified", nullcontext)
        with unverified():
            compare_listings(context, self._dataset)
        schedule = self._create_schedule(context)
        settings = self._describe_settings(schedule) | {
            "seed": str(schedule.settings.seed),  # Without a shuffle, it keys only the transform.
            "step count": str(schedule.count_steps(self._create_first_cursor(schedule))),
        }
        with unverified():
            compare_shares(context, self._dataset, settings)
        return self._iterate_batches(schedule)

    def count_steps(self, worker: _Worker) -> int:
        """Return the job's number of steps, such as to size a schedule before worker.steps.

        It assumes that the job has had these arguments and this dataset since step 0.
        """
        is_packed = self._epochs is not None and isinstance(self._dataset, PackedDataset)
        if is_packed or (self._epochs is None and self._max_steps is None):
            raise UsageError(
                f"the step count of a {type(self._dataset).__name__} with epochs={self._epochs} "
                f"and max_steps={self._max_steps} is unknown; pass epochs=None and max_steps"
            )
        context = _create_local_context(worker.rank, worker.world_size, worker.all_gather)
        schedule = self._create_schedule(context)
        return schedule.count_steps(self._create_first_cursor(schedule))

    @property
    def prefetched_count(self) -> int:
        """The number of batches that are ready and have not been handed out."""
        return self._reader.prefetcher.ready_count if self._reader and self._is_started else 0

    def open(self, context: InputContext) -> None:
        if self._skip_steps and not self._batch_size.is_global:
            self._check_skip_world_size(context.world_size)
        self.close()
        self._schedule, self._reader = self._create_schedule(context), None  # A phase may reuse it.

    def get_fingerprint(self) -> dict[str, str]:
        return self._describe_settings(self._get_schedule())

    def get_step_count(self) -> int:
        """Until start, it is the count of a job whose input has never changed."""
        if self._reader:
            return self._reader.step_count
        schedule = self._get_schedule()
        return schedule.count_steps(self._create_first_cursor(schedule))

    def start(self, step: int, cursor: object) -> None:
        schedule = self._get_schedule()
        source, settings = schedule.source, schedule.settings
        step_count = schedule.count_steps(self._create_first_cursor(schedule))
        if cursor is None:
            self._check_skip_steps(source)
        if cursor is None and not 0 <= step <= step_count:
            raise MismatchError(
                f"cannot start at step {step}: the loader has {step_count} steps with "
                f"epochs={self._epochs} and max_steps={self._max_steps}"
            )
        self.close()
        saved = decode_cursor(cursor, step, source, settings, self.get_fingerprint())
        if cursor is not None:
            datasets = filter(has_user_code, list_inner_datasets(self._dataset))
            check_versions(datasets, settings.context.accepted_changes)
        saved = restore_windows(saved, source, settings)
        first_position = Position() if cursor is None and not step else saved.position
        adapted = adapt_cursor(saved, source, settings, self._skip_steps)
        self._reader = BatchReader(
            schedule, record_period(adapted, first_position, source, settings)
        )
        self._is_started = True

    def fetch_batch(self) -> Batch:
        self._invalidate_batch()
        if self._reader is None or not self._is_started:
            raise UsageError("fetch_batch was called before start or after close")
        self._batch = self._reader.fetch_batch()
        return self._batch

    def get_cursor(self) -> object:
        return msgspec.to_builtins(self._reader.get_cursor()) if self._reader else None

    def close(self) -> None:
        self._invalidate_batch()
        if self._reader and self._is_started:
            self._reader.close()
        self._is_started = False

    def _describe_settings(self, schedule: Schedule) -> dict[str, str]:
        return {
            "dataset": schedule.source.fingerprint,
            "seed": str(self._seed),
            **self._batch_size.describe_settings(schedule.settings),
            "shuffle": str(self._shuffle),
            "shuffle_blocks": str(self._shuffle_blocks),
            "skip_steps": str(self._skip_steps),
            "sampler_version": str(schedule.settings.context.sampler_version),
        }

    def _create_schedule(self, context: InputContext) -> Schedule:
        seed = self._seed if self._shuffle else None
        batch_size, stream_count = self._batch_size.divide_batch(context)
        settings = ReadSettings(
            context,
            batch_size,
            seed,
            self._shuffle_blocks,
            self._epochs,
            self._skip_malformed,
            self._transform is not None or isinstance(self._dataset, MixedDataset | PackedDataset),
            DEFAULT_DEPTH if self._prefetch is None and get_rules_version() < 3 else self._prefetch,
            stream_count,
            dataset_count=len(list(list_inner_datasets(self._dataset))),
            memory=WindowMemory(self._max_window_bytes or DEFAULT_MAX_WINDOW_BYTES),
        )
        source = open_source(self._dataset, settings)
        # The windows of an earlier job's mix are large, so the default limit would make it slow.
        if self._max_window_bytes or get_rules_version() >= 4:
            window_bytes = sum(inner.window_bytes for inner in source.list_epoch_sources())
            settings.memory.limits_rank_windows = window_bytes > settings.memory.max_bytes
        # A cursor includes the skipped steps, in the batches and epochs of their time.
        if context.saved_fingerprint.get("skip_steps") != str(self._skip_steps):
            self._check_skip_steps(source)
        return Schedule(source, settings, self._max_steps, self._transform, self._seed)

    def _check_skip_world_size(self, world_size: int) -> None:
        defect = "skip_steps may continue a job that had another number of workers"
        if self._skip_world_size == world_size or not (
            self._skip_world_size or apply_rule(4, defect)
        ):
            return
        raise UsageError(
            f"with batch_size, skip_steps={self._skip_steps} omits the records of another job's "
            f"steps only if that job also had {world_size} workers; got "
            f"skip_world_size={self._skip_world_size}. If it had, pass "
            f"skip_world_size={world_size}. Otherwise run with its number of workers, or start "
            "at an epoch's beginning with another seed. With global_batch_size in both jobs, "
            "the numbers may differ."
        )

    def _check_skip_steps(self, source: RecordSource) -> None:
        total = self._epochs and source.count_steps(Position(), self._epochs)
        if total is not None and self._skip_steps > total:
            raise UsageError(
                f"skip_steps={self._skip_steps} exceeds the {total} steps of epochs={self._epochs}"
            )

    def _create_first_cursor(self, schedule: Schedule) -> Cursor:
        cursor = Cursor(0, Position(), 0, schedule.source.order_digest)
        return adapt_cursor(cursor, schedule.source, schedule.settings, self._skip_steps)

    def _iterate_batches(self, schedule: Schedule) -> Iterator[Batch]:
        with closing(BatchReader(schedule, self._create_first_cursor(schedule))) as reader:
            while reader.next_step < reader.step_count:
                yield reader.fetch_batch()

    def _get_schedule(self) -> Schedule:
        if self._schedule is None:
            raise UsageError("the loader is not open; worker.steps(state, loader) opens it")
        return self._schedule

    def _invalidate_batch(self) -> None:
        if self._batch is not None:
            self._batch.invalidate()
            self._batch = None


def get_packed_epochs(source: object) -> str:
    """Return a Loader's `epochs` if its step count does not reflect it, or else an empty string."""
    if isinstance(source, Loader) and isinstance(source._dataset, PackedDataset):
        return str(source._epochs)
    return ""


def _check_optional_count(name: str, value: int | None) -> int | None:
    return None if value is None else check_integer(name, value, 1)


def _create_local_context(
    rank: int, world_size: int, all_gather: Callable[[bytes], list[bytes]]
) -> InputContext:
    return InputContext(rank, world_size, Path(), all_gather, lambda *_: None, is_local=True)
