"""The interface between a worker and its input."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol, TypeVar

from stepmark.data.order.sampler_version import get_sampler_version
from stepmark.quorum.file_lists import FileList, ListingProbe, ListingTotals

BatchT = TypeVar("BatchT", covariant=True)

UNKNOWN_STEP_COUNT = 2**62
FindOrigin = Callable[[object], str | None]
"""Returns the initial key path of an object of the state that a restore refills, or else None."""


class EndOfInput(Exception):
    """fetch_batch has found, on every rank, that the previous batch was the last."""


class FileListStore(Protocol):
    """The file lists that the control record fixes for a launch."""

    def find_list(self, key: str, needs_sizes: bool = False) -> FileList | None: ...

    def add_list(self, key: str, file_list: FileList) -> FileList:
        """Return the list that is committed for key, which is file_list unless it had one."""

    def list_spares(self, probe: ListingProbe, rank_count: int) -> tuple[ListingTotals, ...]:
        """Return the largest totals of the other machines. rank_count ranks open the dataset."""


@dataclass(frozen=True)
class InputContext:
    """What a worker provides to its input in one generation.

    Attributes:
        cache_directory: Machine-local, survives restarts, and may be shared by several ranks.
        all_gather: A collective: every rank must call it the same number of times.
        report_progress: Takes (label, done, total), which estimate the work of all ranks.
        reference_batches: compute_batch_digest of the batches that followed the checkpoint when
            they first ran. Empty if none are known, or if the user has accepted other input.
        is_input_changed: The user has accepted input that differs from the checkpoint's, so
            digests in the cursor may no longer apply.
        saved_dataset: The "dataset" fingerprint of the checkpoint. Empty for a new job.
        is_recovery: An earlier generation of this launch has opened a file dataset.
        is_local: The input is opened outside worker.steps, so indexing uses no collective.
        sampler_version: The version of the record order with which the job started.
        saved_fingerprint: The checkpoint's result of get_fingerprint. Empty for a new job.
        accepted_changes: The arguments of --allow-change that apply to the checkpoint.
        check_dataset_consent: Refuses a stale --allow-change dataset. A source without that
            fingerprint calls it before it accepts other data.
        create_origin_finder: Its result is valid until the state changes.
        job_ranks: The job's rank for each `rank`, if only some of its ranks take part.
        file_lists: None outside a worker.
        is_own_checkpoint: This launch has committed the checkpoint.
        is_last_snapshot: In get_cursor, returns whether the loop stops or ends with this snapshot.
    """

    rank: int
    world_size: int
    cache_directory: Path
    all_gather: Callable[[bytes], list[bytes]]
    report_progress: Callable[[str, int, int], None]
    reference_batches: tuple[int, ...] = ()
    is_input_changed: bool = False
    saved_dataset: str = ""
    is_recovery: bool = False
    is_local: bool = False
    sampler_version: int = field(default_factory=get_sampler_version)
    saved_fingerprint: Mapping[str, str] = field(default_factory=dict)
    accepted_changes: Collection[str] = ()
    check_dataset_consent: Callable[[], None] = lambda: None
    create_origin_finder: Callable[[], FindOrigin] | None = None
    job_ranks: tuple[int, ...] = ()
    file_lists: FileListStore | None = None
    is_own_checkpoint: bool = False
    is_last_snapshot: Callable[[], bool] = lambda: False


class BatchSource(Protocol[BatchT]):
    """A resumable sequence of batches for one rank."""

    def open(self, context: InputContext) -> None:
        """Prepare the input. Every rank calls this collective once in each generation."""

    def get_fingerprint(self) -> dict[str, str]:
        """Return the named settings that must be equal between ranks and on resume."""

    def get_step_count(self) -> int:
        """Return the job's total number of steps, which is the same on all ranks.

        An input that finds its end by reading returns an upper bound, such as UNKNOWN_STEP_COUNT,
        until start or fetch_batch has found that no batch follows.
        """

    def start(self, step: int, cursor: object) -> None:
        """Seek to `step`. `cursor` is what get_cursor returned there, or None for a new job."""

    def fetch_batch(self) -> BatchT:
        """Invalidate the previous batch and return the next one, or raise EndOfInput."""

    def get_cursor(self) -> object:
        """Return the position after the last returned batch as plain data; None before start."""

    def close(self) -> None:
        """Invalidate the last batch and stop prefetching. The source may be opened again."""
