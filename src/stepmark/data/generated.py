"""Datasets whose records come from a function of their ids."""

import os
import threading
import weakref
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, Protocol, runtime_checkable

import numpy as np
import xxhash

from stepmark.data.arguments import check_integer
from stepmark.data.global_draws import call_user_code
from stepmark.data.layout import (
    MAX_BLOCK_COUNT,
    DatasetLayout,
    IntArray,
    RecordReader,
    compute_starts,
    divide_up,
)
from stepmark.data.lock_waits import describe_lock_wait
from stepmark.data.rules import get_rules_version
from stepmark.errors import MismatchError, UsageError

MAX_RECORD_COUNT = 2**40
MAX_SHARD_COUNT = 2**22
_MIN_BLOCK_RECORDS = 1024
_LOCK_TIMEOUT_SECONDS = 60.0
_LOCK_ATTEMPT_COUNT = 10
"""The timeout is divided into attempts, so that a pause of the process uses up only one."""

_generated_datasets = weakref.WeakValueDictionary[int, "GeneratedDataset"]()


@runtime_checkable
class Dataset(Protocol):
    """The protocol for a user's own dataset. Ids number the records of all shards from 0."""

    def get_shard_sizes(self) -> Sequence[int] | IntArray:
        """Return the record count of each shard."""

    def get_fingerprint(self) -> str:
        """Return a short string that changes whenever the records do."""

    def read_records(self, ids: IntArray) -> Any:
        """Return the records with these ids, in order. `ids` may be empty.

        Its result must depend only on `ids`.
        """


class GeneratedDataset:
    """Records computed by `generate(ids)`, a pure vectorised function of an int64 array.

    Pass either `shard_sizes`, or `record_count` and optionally `shard_count`. `version` enters the
    fingerprint: change it whenever the records change. Without one, a resume with other code or
    arguments needs `--allow-change dataset`.
    """

    def __init__(
        self,
        generate: Callable[[IntArray], Any],
        *,
        record_count: int | None = None,
        shard_count: int | None = None,
        shard_sizes: Sequence[int] | IntArray | None = None,
        version: str = "",
    ) -> None:
        if not callable(generate):
            raise UsageError(f"generate must be a function of an id array, got {generate!r}")
        if shard_sizes is None:
            total = check_integer("record_count", record_count, 0, MAX_RECORD_COUNT)
            count = 1 if shard_count is None else shard_count
            count = check_integer("shard_count", count, 1, MAX_SHARD_COUNT)
            shard_sizes = total // count + (np.arange(count) < total % count)
        elif record_count is not None or shard_count is not None:
            raise UsageError("shard_sizes cannot be combined with record_count or shard_count")
        self._shard_sizes = _check_shard_sizes(shard_sizes)
        self._generate = generate
        self._version = version
        _generated_datasets[id(self)] = self

    def get_shard_sizes(self) -> IntArray:
        return self._shard_sizes

    def get_fingerprint(self) -> str:
        return f"generated {self._version}".rstrip()

    def read_records(self, ids: IntArray) -> Any:
        return self._generate(ids)


def check_versions(datasets: Iterable[Dataset], accepted_changes: Collection[str]) -> None:
    """Refuse a changed program unless a `version` states that the generated records are the same.

    Each of `datasets` that is no GeneratedDataset may wrap any that this process has. Before
    version 3 of the input rules, a `version` did not have to cover the code and arguments.
    """
    if "dataset" in accepted_changes or {"code", "args"}.isdisjoint(accepted_changes):
        return
    is_version_used = get_rules_version() >= 3
    for dataset in datasets:
        candidates = [dataset] if isinstance(dataset, GeneratedDataset) else None
        for generated in candidates or _generated_datasets.values():
            if not (generated._version and is_version_used):
                advice = ' Later changes do not need it with GeneratedDataset(..., version="1").'
                raise MismatchError(
                    "a change of code or arguments may change the records of a GeneratedDataset. "
                    "With --allow-change dataset, the job continues with the ids that remain in "
                    f"its epoch.{advice if is_version_used else ''}"
                )


def _check_shard_sizes(shard_sizes: Sequence[int] | IntArray) -> IntArray:
    sizes = np.asarray(shard_sizes)
    if sizes.ndim != 1 or not 0 < len(sizes) <= MAX_SHARD_COUNT or sizes.dtype.kind not in "iu":
        raise UsageError(
            f"shard_sizes must be a sequence of 1 to {MAX_SHARD_COUNT} integers, "
            f"got shape {sizes.shape} and dtype {sizes.dtype}"
        )
    check_integer(f"shard_sizes[{sizes.argmin()}]", sizes.min(), 0)
    check_integer("the sum of shard_sizes", int(sizes.sum(dtype=float)), 0, MAX_RECORD_COUNT)
    return sizes.astype("<i8")


def compute_layout(dataset: Dataset, min_block_records: int = _MIN_BLOCK_RECORDS) -> DatasetLayout:
    """Divide the shards of `dataset` into blocks."""
    sizes = _check_shard_sizes(dataset.get_shard_sizes())
    shard_starts = compute_starts(sizes)
    record_count = int(shard_starts[-1])
    block_records = max(min_block_records, divide_up(record_count, MAX_BLOCK_COUNT))
    block_counts = -(-sizes // block_records)
    first_blocks = compute_starts(block_counts)
    block_starts = np.arange(first_blocks[-1] + 1) * block_records
    block_starts[:-1] += np.repeat((shard_starts - first_blocks * block_records)[:-1], block_counts)
    block_starts[-1] = record_count
    return DatasetLayout(
        fingerprint=(
            f"{dataset.get_fingerprint()}: {record_count} records in {len(sizes)} shards, "
            f"digest {xxhash.xxh3_64_hexdigest(sizes.tobytes())}"
        ),
        block_starts=block_starts,
        block_bytes=0,
        create_reader=lambda cancelled: _create_reader(dataset),
        shard_starts=shard_starts,
    )


class _SharedReader:
    """Serializes the reads of a dataset, because two loaders would race on its file offset."""

    def __init__(self, dataset: Dataset) -> None:
        self._dataset = dataset
        self._lock = threading.RLock()
        self._process_id, self._owner = os.getpid(), threading.current_thread()

    def read_records(self, ids: IntArray) -> Any:
        is_locked = self._acquire_lock()
        self._owner = threading.current_thread()
        try:
            return self._dataset.read_records(ids)
        finally:
            if is_locked:
                self._lock.release()

    def _acquire_lock(self) -> bool:
        """The owner thread may be absent after a fork, or blocked on a lock of the caller."""
        if os.getpid() != self._process_id:
            return False
        timeout = _LOCK_TIMEOUT_SECONDS / _LOCK_ATTEMPT_COUNT
        attempt_count, previous = 0, None
        while attempt_count < _LOCK_ATTEMPT_COUNT:
            if self._lock.acquire(timeout=timeout):
                return True
            current = describe_lock_wait(self._owner)
            is_blocked = current is not None and current == previous
            attempt_count, previous = attempt_count + 1 if is_blocked else 0, current
        raise UsageError(
            f"a loader waits for another loader's call of {type(self._dataset).__name__}"
            f".read_records, which has been blocked on a lock for {_LOCK_TIMEOUT_SECONDS:g} s; "
            "create a dataset for each loader"
        )


_shared_readers = weakref.WeakValueDictionary[tuple[int, int], _SharedReader]()
"""By process id and dataset id."""


def _create_reader(dataset: Dataset) -> RecordReader:
    reader = _shared_readers.setdefault((os.getpid(), id(dataset)), _SharedReader(dataset))
    return lambda ids, segments: call_user_code(reader.read_records, ids.copy())
