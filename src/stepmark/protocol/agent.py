"""Messages between coordinators and agents.

Both directions carry complete state and are repeated, so loss and reordering do no harm.
A leader holds many of each struct with gc=False. They form no cycles, so collections skip them.
"""

import math
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from stepmark.protocol.archive import (
    ArchiveResult,
    ArchiveTaskId,
    ArchiveWork,
)
from stepmark.protocol.file_lists import FileListRequest, FirstInput, SpareListing
from stepmark.protocol.launch import LaunchRequirements
from stepmark.protocol.packing import MemoryReport
from stepmark.protocol.prestart import JobOutlook, PrestartReport
from stepmark.protocol.progress import NOT_WAITING, Progress, StepLog, StepTimes
from stepmark.quorum.file_lists import FileList, ListingProbe, ListingTotals
from stepmark.quorum.launch_options import LaunchOptions
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.non_finite import NonFiniteValue
from stepmark.quorum.record import (
    Extent,
    ObjectKey,
    OutputSegment,
    Part,
    Share,
    SharedContent,
    SharedReference,
    StoredObject,
)
from stepmark.transport.sockets import Address

EXTERNAL_KILL = "killed"
"""The error type of a worker that another process or the kernel has ended."""


class Holder(Struct, frozen=True, array_like=True, gc=False):
    node_id: int
    name: str
    address: Address | None
    """None while the node is unreachable."""
    disk_is_healthy: bool = True


class Placement(Struct, frozen=True, array_like=True, gc=False):
    """Live storage nodes, in order of preference. Any of them may hold an object together."""

    candidates: tuple[Holder, ...]
    parity_count: int
    local_node_id: int = 0
    bytes_per_second: float | None = None
    """The highest rate of each rank that overloads no candidate."""
    alternates: dict[int, tuple[Holder, ...]] = {}
    """By a candidate's node_id, other nodes of its domain. They are used if too few accept."""
    max_data_count: int = 8
    borrowed_count: int = 0
    """So many last candidates are outside the set of holders. They replace only failed nodes."""


class Assignment(Struct, frozen=True, array_like=True, gc=False):
    rank: int
    world_size: int
    peer_addresses: dict[int, Address]
    start_step: int | None
    """None when no checkpoint exists."""
    environment: dict[str, str]
    input_fingerprint: dict[str, str]
    restart_worker: bool = False
    checkpoint_generation: int | None = None
    reference: bytes = b""
    """The reference digests of this rank's part."""
    is_recovery: bool = False
    """This launch has committed the checkpoint."""
    lost_variables: tuple[str, ...] = ()
    """The names in the record. The rank refuses to resume unless it declares them."""
    accepted_changes: tuple[str, ...] = ()
    """The arguments of --allow-change, until the launch's first commit."""
    may_precede_input: bool = False
    """The checkpoint is not known to have input_fingerprint, as after a rollback."""
    options: LaunchOptions = LaunchOptions()
    has_file_lists: bool = False
    """An earlier generation of this launch has opened a dataset."""
    saved_world_size: int = 0
    """The checkpoint's, if that is not world_size. The worker then reads the parts itself."""
    output_size: int = 0
    """Of this rank's committed output."""

    @property
    def needs_part(self) -> bool:
        """Whether the agent must load the rank's part into a buffer."""
        return self.start_step is not None and not self.saved_world_size


class ProvisionalAssignment(Struct, frozen=True, array_like=True, gc=False):
    """What an agent is assigned, and must restore, if the recovery's commit succeeds."""

    assignment: Assignment
    part_digest: bytes


class Restore(Struct, frozen=True, array_like=True, gc=False):
    rank: int
    step: int
    part: Part
    holders: tuple[Holder, ...]
    contents: tuple[SharedContent, ...] = ()
    """The content of each reference in part.shared."""

    def has_same_objects(self, other: "Restore") -> bool:
        return (self.part, self.contents) == (other.part, other.contents)


class ManifestSlice(Struct, frozen=True, array_like=True):
    """Consecutive parts of a checkpoint, and consecutive shares of each shared content."""

    parts: tuple[Part, ...]
    shared: tuple[SharedContent, ...]


class Resharding(Struct, frozen=True, array_like=True):
    """Takes the place of a Restore. The ranks exchange their slices of the manifest."""

    job_id: int
    manifest: ManifestSlice
    holders: tuple[Holder, ...]
    """Of the whole checkpoint."""


class Permit(Struct, frozen=True, array_like=True):
    """Allows one snapshot. An attempt is resolved once a directive no longer has its permit."""

    attempt: int
    due: bool = False
    hold: bool = False
    """Stay at the boundary after the snapshot."""
    local: bool = False
    """Keep a snapshot that the job has not requested in memory, and upload nothing."""
    gated_seconds: float = 0.0
    """If not 0, upload while ranks wait, and otherwise only to finish within this time.

    If it becomes 0 during the upload, the rest is sent at once.
    """
    cost_seconds: float = 0.0
    """The leader's estimate of a checkpoint's whole delay, or 0 if it has measured none."""


class LocalSnapshot(Struct, frozen=True, array_like=True, gc=False):
    """A sealed snapshot that an agent holds, with its reference digests and uncommitted output."""

    rank: int
    generation: int
    attempt: int
    step: int
    work_seconds: float


class FragmentReplacement(Struct, frozen=True, array_like=True):
    numbers: tuple[int, ...]
    targets: tuple[Holder, ...]
    """In order of preference. Each may take one of the fragments."""
    may_copy: bool
    """Their holders can still send them, in fewer bytes than the object has."""


class Rewrite(Struct, frozen=True, array_like=True):
    """Store the concatenation of the sources' first `sizes` bytes as a new object."""

    key: ObjectKey
    sources: tuple[StoredObject, ...]
    sizes: tuple[int, ...]
    holders: tuple[Holder, ...]
    archive_url: str | None
    output_offset: int = 0
    """Of an output segment that is imported."""
    replacement: FragmentReplacement | None = None
    """If set, the source keeps its key and its other fragments. `key` then only fences writes."""
    bytes_per_second: float | None = None
    """Of the object. Its holders exceed this rate only while their ranks wait."""


class ArchiveTask(Struct, frozen=True):
    task_id: ArchiveTaskId
    url: str
    epoch: int
    work: ArchiveWork
    holders: tuple[Holder, ...]


class ContentPlan(Struct, frozen=True, array_like=True):
    """A rank's view of content that it has in common with other ranks."""

    content_index: int
    unit_ranges: tuple[Extent, ...]
    """Ranges of indexes of the rank's units, whose concatenation is the content."""
    share_size: int
    share_index: int | None
    """The share that this rank uploads."""
    key_number: int
    delta_base: StoredObject | None = None
    ids_digest: bytes = b""
    """If set, the rank stores those units itself unless their ids have this digest."""


class SharingPlan(Struct, frozen=True, array_like=True):
    stride: int
    """The mean number of blocks in a unit."""
    contents: tuple[ContentPlan, ...] | None
    """None requests the ids of the part's units."""
    includes_pages: bool = True


class AgentDirective(Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    generation: int
    sequence: int = 0
    record_sequence: int = 0
    job_id: int = 0
    assignment: Assignment | None = None
    restore: Restore | None = None
    """Without an assignment, a request to preload the part."""
    permit: Permit | None = None
    committed_attempt: int = 0
    local_attempt: int = 0
    """The last attempt whose snapshot every rank is known to hold without a commit."""
    local_snapshot: LocalSnapshot | None = None
    """An earlier generation's snapshot, to upload for the permit's attempt."""
    placement: Placement | None = None
    delta_base: StoredObject | None = None
    """A fully redundant base that the next part may refer to."""
    rewrite: Rewrite | None = None
    spare_buffer_size: int | None = None
    """Set for a spare: the bytes to touch in advance in each buffer."""
    is_last: bool = False
    """The leader is starting the next generation. Only restores go on during that election."""
    paced_placement: Placement | None = None
    """Replaces placement for an upload that the ranks do not wait for."""
    sharing: SharingPlan | None = None
    """For the permit's attempt. The upload of a part whose seal has a sample waits for it."""
    archive_task: ArchiveTask | None = None
    next_permit: Permit | None = None
    """For a snapshot during the upload of permit. It is uploaded only once it replaces permit."""
    requirements: LaunchRequirements | None = None
    """None until the launch has fixed them."""
    file_lists: dict[str, FileList] = {}
    """Of the launch. Only those whose sizes the agent has requested have them."""
    listing_probes: tuple[ListingProbe, ...] = ()
    spare_totals: dict[str, tuple[ListingTotals, ...]] = {}
    """The result of each finished probe of this generation."""
    launch_generation: int = 0
    """0 until ranks are assigned: an older replay failure must bar a commit of local snapshots."""
    has_deadline: bool = False
    """Disks may be deleted soon, so uploads and rewrites run at full speed."""
    resharding: Resharding | None = None
    is_resize_pending: bool = False
    """No step may run, because the job's worker count is not yet that of the assignment."""
    keeps_placements: bool = False
    """The placements are left out, because a directive that the agent has reported had them."""
    outlook: JobOutlook = JobOutlook()
    bounds_memory: bool = False
    """Keep one snapshot buffer in memory, because the machine takes another rank."""
    provisional: ProvisionalAssignment | None = None
    """The worker may restore its state, and must then wait for an equal assignment."""

    def restore_placements(self, previous: "AgentDirective") -> "AgentDirective":
        if not self.keeps_placements:
            return self
        return replace(self, placement=previous.placement, paced_placement=previous.paced_placement)

    def is_permitted(self, snapshot: "Snapshot") -> bool:
        attempts = [permit.attempt for permit in (self.permit, self.next_permit) if permit]
        return snapshot.generation == self.generation and snapshot.attempt in attempts

    @property
    def read_generation(self) -> int:
        """A storage node that has promised the next generation refuses a read of this one."""
        return self.generation + self.is_last

    @property
    def worker_assignment(self) -> Assignment | None:
        return self.provisional.assignment if self.provisional else self.assignment

    @property
    def has_group(self) -> bool:
        """Whether the ranks are assigned."""
        return self.assignment is not None or self.spare_buffer_size is not None


class Snapshot(Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    """A filled buffer. The part is its first part_size bytes.

    Bytes output_offset to output_size of the rank's output are at output_start in the buffer.
    """

    generation: int
    attempt: int
    step: int
    part_size: int
    output_start: int
    output_offset: int
    output_size: int
    held: bool
    final: bool
    input_fingerprint: dict[str, str]
    pause_seconds: float = 0.0
    digest_pause_seconds: float = 0.0
    """The pause for the reference digests of this worker's previous snapshot; 0 for its first."""
    cost_seconds: float = 0.0
    work_seconds: float = 0.0
    """The rank's usual time per step outside collectives."""
    background_seconds: float = 0.0
    """How long the copy went on after the pause."""
    error: str | None = None
    """Why the buffer does not hold the state of the boundary. The attempt is then aborted."""
    local: bool = False
    local_cost_seconds: float = 0.0
    has_reference_step: bool = True
    environment: dict[str, str] = {}
    """Set only when a later generation uploads the snapshot."""
    named_code: tuple[str, ...] = ()
    unsaved_variables: tuple[str, ...] = ()
    process_local: tuple[str, ...] = ()
    needs_trial: bool = False
    """It omits a hook, attribute or local without which the job has never resumed."""
    non_finite: tuple[NonFiniteValue, ...] = ()
    step_log: StepLog | None = None
    """Of the steps after this worker's previous snapshot that was not local."""

    @property
    def output_end(self) -> int:
        return self.output_start + self.output_size - self.output_offset

    @property
    def buffer_size(self) -> int:
        return max(self.part_size, self.output_end)


class Seal(Struct, frozen=True, array_like=True):
    part_digest: bytes
    output_digest: bytes = b""
    sample: bytes = b""
    """Of the part's block digests. Empty if the part is not compared with those of other ranks."""
    body_digest: bytes = b""


class PreparedPart(Struct, frozen=True, array_like=True, gc=False):
    """The objects that a part names: uploaded for this attempt, or reused from the record."""

    digest: bytes
    base: StoredObject
    delta: StoredObject | None = None
    changed_blocks: bytes = b""
    output: OutputSegment | None = None
    sent_bytes: int = 0
    stored_bytes: int = 0
    shared: tuple[SharedReference, ...] = ()
    shared_digests: tuple[bytes, ...] = ()
    """For each reference, the combined digests of its shares, as this rank's buffer has them."""
    shares: tuple[tuple[int, int, Share], ...] = ()
    """Each share that this rank stored, after the index of its content and its own index."""
    is_compressed: bool = False
    gated_bytes: int = 0

    def list_objects(self) -> list[StoredObject]:
        objects = (self.base, self.delta, self.output and self.output.stored)
        shared = [stored for _, _, share in self.shares for stored in share.list_objects()]
        return [stored for stored in objects if stored] + shared


class Upload(Struct, frozen=True, array_like=True, gc=False):
    snapshot: Snapshot
    prepared: PreparedPart | None = None
    error: str | None = None
    seal: Seal | None = None
    unit_ids: bytes = b""
    """Reported only from their request until the plan arrives."""


class RewriteResult(Struct, frozen=True, array_like=True):
    key: ObjectKey
    stored: StoredObject | None
    error: str | None = None
    is_source_damaged: bool = False
    """Otherwise the error is an outage, or a fault of the agent or of the cluster."""


class Failure(Struct, frozen=True, tag=True):
    generation: int
    cause: Literal["exit", "exception", "input", "exchange", "fatal", "replay"]
    step: int
    message: str
    peer_rank: int = NOT_WAITING
    error_type: str = ""
    """The exception's class, or how the process ended."""
    input_fingerprint: dict[str, str] = {}
    """With an input error, if the input was open."""
    location: str = ""
    """The file name and line that raised the exception."""


class StoreOutage(Struct, frozen=True, tag=True):
    """The worker's remote reads fail with error. It is empty once they succeed again."""

    generation: int
    error: str


class AgentReport(Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    info: NodeInfo
    counter: int
    generation: int
    directive_sequence: int
    job_id: int
    record_sequence: int
    """The highest committed record that this agent has heard of."""
    worker_is_ready: bool
    environment: dict[str, str] | None
    load_error: str | None
    last_rank: int | None
    part_digests: tuple[bytes, ...]
    """Parts that are in the agent's buffers or being downloaded."""
    restoring: bool
    progress: Progress
    stalled_seconds: float
    load_seconds: float = math.inf
    """How long the last worker took to start and import the job."""
    progress_text: str = ""
    failure: Failure | None = None
    upload: Upload | None = None
    transferred_bytes: int = 0
    snapshot_age_seconds: float = 0.0
    reference: bytes = b""
    """The digests of the steps that followed the upload's snapshot."""
    local_snapshots: tuple[LocalSnapshot, ...] = ()
    rewrite: RewriteResult | None = None
    idle_seconds: float = math.inf
    """The time since the worker or its descendants last used a CPU."""
    steal_fraction: float = 0.0
    """The share of the machine's CPU time that its hypervisor has withheld in the last 30 s."""
    step_times: StepTimes | None = None
    store_error: str = ""
    archive_result: ArchiveResult | None = None
    archive_progress: int = 0
    """It changes while the archive task makes progress."""
    next_upload: Upload | None = None
    """The snapshot of the directive's next_permit."""
    rewrite_progress: int = 0
    """It changes while the rewrite makes progress."""
    retries_import: bool = False
    """load_error may be transient, and does not fail the job yet."""
    options: LaunchOptions = LaunchOptions()
    """Of the agent's command."""
    file_list_requests: tuple[FileListRequest, ...] = ()
    spare_listing: SpareListing | None = None
    first_input: FirstInput | None = None
    has_restored: bool = False
    """A buffer holds the verified part of the assignment, so its objects are read no more."""
    memory: MemoryReport | None = None
    """None in a local cluster."""
    restore_error: str = ""
    """Why the download of the part is being retried."""
    suspended_seconds: float = math.inf
    """If progress.suspended, the part of stalled_seconds since the worker was last seen to run."""
    prestart: PrestartReport = PrestartReport()
    is_memory_bounded: bool = False
    """Only one snapshot buffer is in memory, and the other snapshots are on the local disk."""
    snapshot_disk_error: str = ""
    """With is_memory_bounded, why the disk has no snapshots."""
    upload_fraction: float = 0.0
    """With a permit that holds: of the upload's planned bytes, those that are sent."""

    def has_local_snapshot(self, snapshot: Snapshot) -> bool:
        """Whether a recovery could commit snapshot."""
        key = (snapshot.generation, snapshot.attempt)
        return any((local.generation, local.attempt) == key for local in self.local_snapshots)
