"""A worker's request for one of the launch's file lists, and the reply."""

from msgspec import Struct

from stepmark.quorum.file_lists import FileList, ListingProbe, ListingTotals


class FileListRequest(Struct, frozen=True, tag=True):
    key: str
    needs_sizes: bool = False
    proposal: FileList | None = None
    """It is recorded unless the launch has a list for key. The reply waits for that commit."""
    generation: int = 0
    """In which the proposal was made. Before its assignment, a worker can only compare one."""
    probe: ListingProbe | None = None
    """Requests the largest totals of the other machines instead."""


class FileListReply(Struct, frozen=True, tag=True):
    file_list: FileList | None
    spare_totals: tuple[ListingTotals, ...] = ()


class SpareListing(Struct, frozen=True, tag=True):
    """A worker's answers to the probes of a directive, by their keys."""

    generation: int
    totals: dict[str, ListingTotals]


class FirstInput(Struct, frozen=True, tag=True):
    """Rank 0 sends it once it has opened the input of a job that has no checkpoint."""

    generation: int
    fingerprint: dict[str, str]
