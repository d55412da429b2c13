"""What an agent's state machine asks of its I/O layer."""

from dataclasses import dataclass
from typing import Literal

from stepmark.agent.buffer_content import BufferContent, BufferIndex
from stepmark.protocol.actions import Publish
from stepmark.protocol.agent import (
    ArchiveTask,
    Placement,
    Restore,
    Rewrite,
    Seal,
    SharingPlan,
    Snapshot,
)
from stepmark.protocol.worker import WorkerDirective
from stepmark.quorum.record import StoredObject


@dataclass(frozen=True)
class StartSeal:
    """Digest the buffer. It may overlap an upload, and is answered by handle_upload_done."""

    snapshot: Snapshot
    buffer_index: int


@dataclass(frozen=True)
class StartUnitListing:
    """Compute the ids of a sealed part's units. It is answered, and may fail, as a StartUpload."""

    snapshot: Snapshot
    seal: Seal
    buffer_index: int
    stride: int
    includes_pages: bool = True
    disk_index: int | None = None


@dataclass(frozen=True)
class StartUpload:
    """Answered by handle_upload_done, also after a Cancel, once its I/O has ended.

    It fails unless every byte that it stores matches seal.
    """

    snapshot: Snapshot
    seal: Seal
    rank: int
    buffer_index: int
    placement: Placement
    delta_base: StoredObject | None
    sharing: SharingPlan | None = None
    output_placement: Placement | None = None
    """Replaces placement for the output, which outlasts the speeds that placement may follow."""
    disk_index: int | None = None
    """The file from which to fill the buffer first, unless it matches seal."""


@dataclass(frozen=True)
class StartRestore:
    """Verify the buffer, after filling it if `download`. Answered by handle_restore_done.

    A download may also overwrite the buffer at workspace_index. It first tries the file at
    disk_index.
    """

    restore: Restore
    buffer_index: int
    download: bool
    disk_index: int | None = None

    @property
    def workspace_index(self) -> int:
        return 0 if self.buffer_index else 1


@dataclass(frozen=True)
class StartVerification:
    """Compare the buffer's first size bytes with digest. Answered by handle_verification_done."""

    buffer_index: int
    size: int
    digest: bytes


@dataclass(frozen=True)
class StartSave:
    """Copy the buffer to a file. Answered by handle_eviction_done, soon even if the disk hangs."""

    buffer_index: int
    disk_index: int
    content: BufferContent


@dataclass(frozen=True)
class StartRelease:
    """Free the buffer's memory, which leaves zeros. Answered by handle_eviction_done."""

    buffer_index: int


@dataclass(frozen=True)
class StartRewrite:
    """Answered by handle_rewrite_done."""

    rewrite: Rewrite
    placement: Placement


@dataclass(frozen=True)
class StartArchiveTask:
    """Answered by handle_archive_done. It only reads the buffer, which may change meanwhile."""

    task: ArchiveTask
    buffer_index: int | None


@dataclass(frozen=True)
class CancelTransfer:
    task: Literal["upload", "restore", "rewrite", "archive", "eviction"]


@dataclass(frozen=True)
class KillWorker:
    """Answered by handle_worker_exit. The I/O layer then has a new worker process."""


AgentAction = (
    Publish
    | WorkerDirective
    | BufferIndex
    | StartSeal
    | StartUnitListing
    | StartUpload
    | StartRestore
    | StartVerification
    | StartSave
    | StartRelease
    | StartRewrite
    | StartArchiveTask
    | CancelTransfer
    | KillWorker
)
