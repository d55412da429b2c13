"""Messages between coordinators, and between a coordinator and commands or launchers."""

from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from stepmark.protocol.agent import Holder
from stepmark.protocol.config import Role
from stepmark.protocol.text import OTHER_ARCHIVE_ADVICE
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.non_finite import NonFiniteValue
from stepmark.quorum.record import ControlRecord, Drain, LostVariable
from stepmark.transport.sockets import Address

JobState = Literal[
    "starting", "waiting", "recovering", "running", "finished", "stopped", "failed", "interrupted"
]
FINAL_STATES = ("finished", "stopped", "failed")
ELECTION_MESSAGE = "electing a leader"


class CoordinatorReport(Struct, frozen=True, tag=True):
    info: NodeInfo
    counter: int
    agent_count: int
    job_id: int = 0
    has_quorum: bool = False
    may_create: bool = False
    """It would create a job on empty nodes, so no other coordinator may report their data lost."""
    stop_requested: bool = False
    requested_drains: tuple[Drain, ...] = ()
    join_addresses: tuple[Address, ...] = ()
    """The first hosts of its --join, if its machine is one of them."""
    job_join_digest: int = 0
    """Of the --join in the job's record. The sender's machine may have joined through another."""
    is_stable: bool = False
    """It leads a running launch that has its agents, so the standbys need no reports."""
    generation: int = 0
    """The one that it leads with a quorum."""
    may_confirm_probe: bool = False
    """A quorum has reported within the failure timeout, so commands should wait for its reply."""

    @property
    def is_listed(self) -> bool:
        """Whether its launcher never stops it."""
        return bool(self.join_addresses)


class CoordinatorList(Struct, frozen=True, tag=True):
    coordinators: tuple[Address, ...]
    job_id: int = 0


class Referral(Struct, frozen=True, tag=True, tag_field="kind"):
    """Answers a StatusRequest or a RecordRequest on a machine that runs no coordinator."""

    coordinators: tuple[Address, ...]
    """Those that were live within failure_timeout."""
    job_id: int = 0
    failure_timeout: float = 0.0


class NodeStatus(Struct, frozen=True):
    role: Role
    name: str
    machine: str
    pid: int
    data_dir: str
    address: Address
    rank: int | None = None
    leader: bool = False
    voter: bool = False
    failure_domain: str = ""
    disk_error: str = ""
    launch_id: int = 0
    snapshot_location: str = ""
    """Of an agent: "memory", or "disk" if it keeps only one snapshot buffer in memory."""
    snapshot_disk_error: str = ""
    """Why that disk holds no snapshots."""
    is_copy: bool = False


class RankTimes(Struct, frozen=True):
    """The mean seconds of a recent step."""

    rank: int
    machine: str
    compute_seconds: float
    input_seconds: float
    exchange_seconds: float

    @property
    def work_seconds(self) -> float:
        return self.compute_seconds + self.input_seconds


class SlowMachine(Struct, frozen=True):
    machine: str
    rank: int
    """The machine's slowest."""
    delay_seconds: float
    """By how much that rank's work per step exceeds the median rank's."""
    delay_fraction: float
    """The delay's share of a step."""
    is_heavy_rank: bool
    """The rank was as slow on another machine."""


class TimeProfile(Struct, frozen=True):
    step_seconds: float
    median_rank: RankTimes
    slowest_machines: tuple[SlowMachine, ...]
    ranks: tuple[RankTimes, ...]


class LostTime(Struct, frozen=True):
    seconds: float
    active_seconds: float
    by_cause: dict[str, float]
    by_machine: dict[str, float]


LossCause = Literal["voters", "manifests", "fragments"]
"""What the live storage nodes lack, so that the job cannot resume without other disks."""


class ArchiveStatus(Struct, frozen=True):
    url: str
    step: int | None
    age_seconds: float | None
    """Since the commit of that step."""
    error: str
    is_abandoned: bool
    """The job has ended without a complete archive."""
    is_active: bool = True
    """False if the newest launch has no --archive."""
    named_code: tuple[str, ...] = ()
    """That of the newest checkpoint."""

    def describe_abandonment(self) -> str:
        is_conflict = self.error.endswith(OTHER_ARCHIVE_ADVICE)
        advice = "" if is_conflict else ", remove the cause, and run the job again"
        return (
            f"the archive {self.url} is not up to date: {self.error}. Keep the run directories, "
            f"which hold the result{advice}"
        )


class PrestartStatus(Struct, frozen=True):
    setup_seconds: float = 0.0
    """The longest time before a rank's first collective. --prestart takes it out of a recovery."""
    agent_count: int = 0
    """Of the agents that have --prestart."""
    ready_count: int = 0
    """Of those whose standby or spare has run the set-up as far as it can."""
    errors: dict[str, str] = field(default_factory=dict)
    """By agent: why it has no such process in this generation. At most 16 are listed."""


class JobStatus(Struct, frozen=True, tag=True, tag_field="kind", kw_only=True):
    """docs/status.md describes the fields."""

    state: JobState
    message: str = ""
    generation: int = 0
    step: int = 0
    step_count: int | None = None
    committed_step: int = 0
    workers: int = 0
    seconds_left: float | None = None
    last_commit_age_seconds: float | None = None
    checkpoint_interval_seconds: float | None = None
    snapshot_interval_seconds: float | None = None
    redundancy: int | None = None
    newest_redundancy: int | None = None
    """Like redundancy, but without the older checkpoints."""
    loss: LossCause | None = None
    intact_step: int | None = None
    parity_count: int = 1
    fragments_per_domain: int = 1
    storage_nodes_per_disk: int | None = None
    waiting_for_ranks: tuple[int, ...] = ()
    failure_count: int = 0
    failures_by_machine: dict[str, int] = field(default_factory=dict)
    lost_time: LostTime | None = None
    dead_machines: tuple[str, ...] = ()
    quarantined: dict[str, float] = field(default_factory=dict)
    """The remaining seconds of each machine."""
    record_sequence: int = 0
    is_leader: bool = False
    has_quorum: bool = False
    hears_leader: bool = False
    """Another coordinator has recently reported a quorum, so its reply is worth waiting for."""
    failure_timeout: float = 0.0
    has_readers: bool = False
    draining: tuple[str, ...] = ()
    drained: tuple[str, ...] = ()
    drain_error: str = ""
    """Why the data of the draining machines cannot be moved."""
    signalled_count: int = 0
    """The machines that got SIGTERM and are not drained yet. No redundancy counts them."""
    is_evacuating: bool = False
    """Data is moving from machines that got SIGTERM, whatever the state."""
    has_recent_notice: bool = False
    """The leader waits for further notices, or for a report of each other machine."""
    released_launchers: tuple[tuple[str, int], ...] = ()
    """After an outcome: the machine and launch id of those that may exit after their SIGTERM."""
    extra_agents: tuple[str, ...] | None = None
    """The names of those that the launchers must run. None changes nothing."""
    needed_machines: tuple[str, ...] = ()
    needed_data_machines: tuple[str, ...] = ()
    """They got SIGTERM, and hold data that the job needs. Empty if all machines got it."""
    drains: tuple[Drain, ...] = ()
    coordinators: tuple[Address, ...] = ()
    appointed_coordinators: tuple[Address, ...] = ()
    """Where a coordinator must run. Empty unless a leader names them for a running launch."""
    successors: tuple[Address, ...] = ()
    counters: dict[str, float] = field(default_factory=dict)
    nodes: tuple[NodeStatus, ...] = ()
    profile: TimeProfile | None = None
    unsaved_variables: tuple[str, ...] = ()
    process_local: tuple[str, ...] = ()
    lost_variables: tuple[LostVariable, ...] = ()
    non_finite: tuple[NonFiniteValue, ...] = ()
    archive: ArchiveStatus | None = None
    skipped_milestone_count: int = 0
    refused_spares: dict[str, str] = field(default_factory=dict)
    """Why each of these agents cannot take a rank."""
    prestart: PrestartStatus = field(default_factory=PrestartStatus)
    ended_launch_ids: tuple[int, ...] = ()
    """After an outcome: the launchers whose live coordinators would not start the job again."""
    job_id: int = 0
    join_digest: int = 0
    foreign_machines: tuple[str, ...] = ()
    """They have this job's --join, but their directories belong to another job."""
    superseded_launch_ids: tuple[int, ...] = ()
    """If not empty, a final state applies only to these launchers: the others are a new launch."""
    confirmed_client_ids: tuple[int, ...] = ()
    """The leader proposed its committed outcome after it had received these clients' commands."""
    finished_launch_ids: tuple[int, ...] = ()
    """finished: the launchers that took part. The command of any other one has run no step."""
    is_refusal: bool = False
    """failed: the launch was never accepted, so the job is as it was."""

    def add_archive(self, record: ControlRecord, unix_time: float, error: str = "") -> "JobStatus":
        """error is that of a copy which the leader is still retrying."""
        state = record.archive
        is_abandoned = state.is_final and bool(state.final_error)
        age_seconds = None if state.step is None else unix_time - state.unix_time
        error = state.final_error if is_abandoned else error
        options = record.launch.options  # Those from an archive have no workers and no URL.
        is_active = not (options and options.workers) or bool(options.archive_destination)
        named_code = newest.named_code if (newest := record.get_newest_checkpoint()) else ()
        archive = ArchiveStatus(
            state.url, state.step, age_seconds, error, is_abandoned, is_active, named_code
        )
        return replace(
            self,
            archive=archive if state.url else None,
            skipped_milestone_count=record.index.skipped_milestone_count,
        )

    def add_variables(self, record: ControlRecord) -> "JobStatus":
        """The unsaved variables of an earlier launch are left out: they may be declared now."""
        checkpoint = record.get_launch_checkpoint()
        return replace(
            self,
            unsaved_variables=checkpoint.unsaved_variables if checkpoint else (),
            process_local=checkpoint.process_local if checkpoint else (),
            lost_variables=record.diagnostics.lost_variables,
            non_finite=record.list_non_finite_values(),
        )


class StatusRequest(Struct, frozen=True, tag=True):
    include_nodes: bool = True
    job_id: int = 0
    sender: Address | None = None
    runs_coordinator: bool = False
    join_digest: int = 0
    """These four describe a launcher that searches for a coordinator."""


class Command(Struct, frozen=True, tag=True):
    """An idempotent operator request, repeated until its effect shows in the status.

    checkpoint: commit a checkpoint at or after `step`.
    pin, unpin, rollback: apply to the retained checkpoint of `step`. A rollback applies only
    while `newest_step` is the newest checkpoint's, so that a repeat discards nothing more.
    lease: retain the checkpoint of `step` for some seconds more.
    read: keep the nodes up for some seconds more, also if the job ends.
    """

    action: Literal["stop", "checkpoint", "drain", "pin", "unpin", "rollback", "lease", "read"]
    step: int = 0
    newest_step: int = 0
    machine: str = ""
    is_forced: bool = False
    """drain: the machine is being terminated, so the job stops if it cannot go on without it."""
    launch_id: int = 0
    """drain: the launcher that got SIGTERM. With 0, any that runs on machine when this arrives."""
    generation: int = 0
    """The newest that the sender knows. The request ends with the launch of that generation."""
    edit_id: int = 0
    """pin, unpin, rollback: random. The record lists it once the edit is committed."""
    previous_edit_id: int = 0
    """The edit applies only while this is the record's last one."""
    job_id: int = 0
    """Only that job obeys it. 0 while no job exists."""
    client_id: int = 0
    """Random. It identifies a reader, and appears in JobStatus.confirmed_client_ids unless 0."""
    is_last: bool = False
    """read: the read has ended."""


class RecordRequest(Struct, frozen=True, tag=True):
    pass


class RecordReply(Struct, frozen=True, tag=True, tag_field="kind"):
    """The newest record that the coordinator has committed; empty if there is none."""

    encoded_record: bytes
    holders: tuple[Holder, ...]
    has_quorum: bool = False
    coordinators: tuple[Address, ...] = ()
    timeline: bytes = b""
    """Unlike the record's, it extends to the present."""
    job_id: int = 0
    join_digest: int = 0
    hears_leader: bool = False
    failure_timeout: float = 0.0
