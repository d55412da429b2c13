"""The protocol on a storage node's port. A Refusal ends the connection.

write: WriteFragment, <- Accepted, raw bytes, FragmentEnd, <- Accepted (verified and synced)
       A gated write also gets Credit messages between the two Accepted, and an awaited one
       UploadProgress messages.
read:  ReadFragment, <- FragmentHeader, <- raw bytes
range: ReadRange, <- FragmentHeader, <- raw bytes, or the digests of their blocks
verify: VerifyObjects, <- an ObjectHealth for each object. The connection then ends.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from stepmark.protocol.agent import Holder
from stepmark.quorum.record import FragmentId, ObjectKey, StoredObject

CREDIT_BYTES = 512 << 10
MIN_WINDOW_SIZE = 3
DRAIN_BYTES_PER_SECOND = 100e6


def compute_window_size(open_seconds: float) -> float:
    """Return how many chunks of CREDIT_BYTES may be in transit to a machine, and from it.

    Whatever is still queued after open_seconds delays the exchange. See journal/short-commits.md.
    """
    return MIN_WINDOW_SIZE + max(0.0, open_seconds) * DRAIN_BYTES_PER_SECOND / CREDIT_BYTES


class WriteFragment(Struct, frozen=True, tag=True):
    job_id: int
    fragment: FragmentId
    size: Annotated[int, Meta(ge=0)]
    is_gated: bool = False
    is_awaited: bool = False
    """The job waits for the commit, so the node reads the fragment back at once."""
    repair_key: ObjectKey | None = None
    """Of the rewrite that replaces a fragment of an older object."""

    @property
    def fenced_key(self) -> ObjectKey:
        return self.repair_key or self.fragment.key


class UploadProgress(Struct, frozen=True, tag=True):
    upload_seconds: float
    """How long the upload that the node's own machine is sending will take in all, or 0."""


class Credit(Struct, frozen=True, tag=True):
    """For these seconds, the node can receive the bytes before end without delaying a rank.

    It has received all but CREDIT_BYTES of them. With 0 seconds it only acknowledges those.
    """

    end: int
    seconds: float


class FragmentEnd(Struct, frozen=True, tag=True):
    digest: int


class ReadFragment(Struct, frozen=True, tag=True):
    job_id: int
    generation: int | None
    """None for a reader of committed data, which belongs to no generation."""
    fragment: FragmentId
    bytes_per_second: float | None = None
    """The node sends faster only while its ranks wait."""


class ReadRange(Struct, frozen=True, tag=True):
    """The fragment's digest does not cover a range, so the reader must verify it."""

    job_id: int
    generation: int | None
    fragment: FragmentId
    offset: Annotated[int, Meta(ge=0)]
    size: Annotated[int, Meta(gt=0)]
    as_digests: bool = False
    """Send only the digest of each block, counted from offset."""


class CheckFragment(Struct, frozen=True, tag=True):
    """Asks the node to scrub a fragment that a reader found corrupt. It has no reply."""

    job_id: int
    fragment: FragmentId


class VerifyObjects(Struct, frozen=True, tag=True):
    """Asks the node to read every fragment of these objects from their holders."""

    job_id: int
    objects: tuple[StoredObject, ...]
    holders: tuple[Holder, ...]
    timeout_seconds: Annotated[float, Meta(gt=0, le=3600)]


class ObjectHealth(Struct, frozen=True, tag=True):
    stored: StoredObject
    redundancy: int
    """How many more fragments may be lost. It is negative if the object cannot be read."""
    problems: list[str]
    unreachable_count: int = 0
    """The fragments that could not be read, and that are not known to be damaged."""

    @property
    def is_lost(self) -> bool:
        return self.redundancy + self.unreachable_count < 0


class FragmentHeader(Struct, frozen=True, tag=True):
    fragment: FragmentId
    size: Annotated[int, Meta(ge=0)]
    digest: int


class Accepted(Struct, frozen=True, tag=True):
    pass


class Refusal(Struct, frozen=True, tag=True):
    reason: Literal["fenced", "catching_up", "other_job", "lost", "unreadable", "write_failed"]
    message: str


class RefusedError(OSError):
    def __init__(self, refusal: Refusal) -> None:
        super().__init__(f"{refusal.reason}: {refusal.message}")
        self.reason = refusal.reason


FragmentRequest = WriteFragment | ReadFragment | ReadRange | CheckFragment | VerifyObjects
