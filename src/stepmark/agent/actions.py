"""What an agent's state machine asks of its I/O layer."""

from dataclasses import dataclass
from typing import Literal

from stepmark.agent.buffer_content import BufferIndex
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


@dataclass(frozen=True)
class StartRestore:
    """Verify the buffer, after filling it if `download`. Answered by handle_restore_done.

    A download fills buffer 0 or 1, and may overwrite the other too.
    """

    restore: Restore
    buffer_index: int
    download: bool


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
    task: Literal["upload", "restore", "rewrite", "archive"]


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
    | StartRewrite
    | StartArchiveTask
    | CancelTransfer
    | KillWorker
)
