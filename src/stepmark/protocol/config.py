"""Settings of a job, and of one of its processes."""

import math
import os
import sys
from collections.abc import Iterable
from typing import Literal

import xxhash
from msgspec import Struct, msgpack

from stepmark.errors import UsageError
from stepmark.protocol.address_file import read_addresses
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import Address

Role = Literal["storage", "coordinator", "agent"]
ProcessRole = Literal[Role, "relay"]
EVENT_LOG_NAME = "events.jsonl"
MINIMUM_VOTERS = 3
MAX_COORDINATORS = 9
MAX_DATA_FRAGMENTS, MAX_PARITY_FRAGMENTS = 32, 8
ABSENCE_TIMEOUTS = 3
"""A node keeps its vote and its fragments for this many failure timeouts, to allow a restart."""
DISK_FILE_COUNT = 2
"""For the last committed part and the newest local snapshot."""
SPEED_SAMPLE_SECONDS = 1.5
OUTPUT_SEGMENT_BYTES = 1 << 20
"""A rank's last output segment is rewritten with each checkpoint until it has this size."""


class JobConfig(Struct, frozen=True, kw_only=True):
    """docs/commands.md describes the options that set these fields."""

    target: str | None = None
    """None serves the stored job without running it."""
    args: tuple[str, ...] = ()
    workers: int = 0
    storage_nodes: int = 5
    coordinator_count: int = 3
    create: bool = False
    create_deadline: float | None = None
    """The Unix time at which `create` expires."""
    archive_url: str | None = None
    archive_step: int | None = None
    """With archive_url, the checkpoint that the job is created from."""
    trust_archive: bool = False
    """Lets an imported checkpoint name any class or function. It is off because the resume would
    run them: turn it on if nobody else can write to the archive. See journal/archive-trust.md.
    """
    archive_destination: str | None = None
    archive_seconds: float = 3600.0
    archive_timeout: float = 3600.0
    milestone_steps: int | None = None
    """None keeps the value of the job's last launch, and 0 means no milestones."""
    checkpoint_steps: int | None = None
    checkpoint_seconds: float | None = None
    local_snapshots: bool = True
    snapshot_seconds: float | None = None
    snapshot_buffers: int = 3
    """2 saves one state of memory, but then every rank downloads its part after a machine is
    lost. 1 keeps the other snapshots on the disk, which a machine does by itself when it is short
    of memory. Choose them to leave memory to other programs. See journal/local-snapshots.md and
    journal/disk-snapshots.md.
    """
    seconds_between_failures: float = 10_800.0
    keep_checkpoints: int | None = None
    """None keeps the value of the job's last launch. Use ControlRecord.get_keep_count."""
    failure_timeout: float = 5.0
    step_timeout: float | None = None
    restart_limit: int = 3
    allowed_changes: tuple[str, ...] = ()
    accept_bare_majority: bool = False
    """Starts a job after disks were lost while it was down. It is off because one old disk image
    could then hide a commit: turn it on only if none was restored. See journal/control-record.md.
    """
    accept_lost_output: bool = False
    """Commits checkpoints although earlier output cannot be read. It is off because the job would
    end with a gap in its output: turn it on to keep the state. See journal/verified-commits.md.
    """
    accept_global_local_rank: bool = False
    """Lets a job on many machines read LOCAL_RANK. It is off because the value is the global rank:
    turn it on if no work for each machine depends on it. See journal/rank-variables.md.
    """
    replay_check: bool = True
    trial_restore_seconds: float | None = 60.0
    continue_after: int | None = None
    stop_at_step: int | None = None
    data_fragments: int | None = None
    """None follows the parity. 1 replicates, which needs no decoding but nearly doubles C; see
    journal/coding.md.
    """
    parity_fragments: int | None = None
    """None keeps the value of the job's last launch, and 0 follows the number of storage nodes."""
    upload_bytes_per_second: float | None = None
    """None derives it from the measured cost; see journal/upload-pacing.md."""
    background_copy: bool = True
    pack_ranks: bool = True
    """Whether this machine may start extra agents. See journal/packed-ranks.md."""
    prestart: bool = False
    """Standbys and spares run the job's set-up in advance, which takes it out of each recovery. It
    is off because each rank then holds its initial state twice, and because that code runs beside
    the job: turn it on if the set-up takes more than a few seconds, and changes nothing that the
    running job reads. See journal/prestart.md.
    """
    speed_sample_seconds: float = SPEED_SAMPLE_SECONDS
    """It has no option. The simulator shortens it, as it does the steps."""
    scrub_seconds: float = 600.0
    trace_state: bool = False
    """Digests the whole state at every step, so only `stepmark check` turns it on."""

    def get_best_interval(self, cost_seconds: float) -> float:
        """Return the checkpoint interval that loses the least time."""
        return math.sqrt(2 * cost_seconds * self.seconds_between_failures)

    def is_milestone(self, step: int) -> bool:
        return step > 0 and self.find_next_milestone(step - 1) == step

    def find_next_milestone(self, step: int) -> int:
        """Return the first milestone after step, or sys.maxsize if the job has none.

        stop_at_step counts as one, because no later step may commit before it.
        """
        interval, stop_step = self.milestone_steps, self.stop_at_step or 0
        milestone = step - step % interval + interval if interval else sys.maxsize
        return min(milestone, stop_step) if stop_step > step else milestone

    @property
    def uses_local_snapshots(self) -> bool:
        """With a fixed checkpoint interval, only if they have an interval too."""
        is_automatic = not (self.checkpoint_steps or self.checkpoint_seconds)
        return self.local_snapshots and (is_automatic or self.snapshot_seconds is not None)

    @property
    def heartbeat_seconds(self) -> float:
        """Frequent in a small job for live progress; bounded in total in a large one."""
        return min(self.failure_timeout / 6, max(0.2, self.workers / 600))

    @property
    def retry_seconds(self) -> float:
        return self.failure_timeout / 6


class AgentMemory(Struct, frozen=True):
    """Descriptors of memory files. The launcher holds them, so they outlive the agent."""

    buffers: tuple[int, ...]
    index: int
    digests: int
    disk_files: tuple[int, ...] = ()
    """Unlinked files in the run directory, for snapshots. Empty if they could not be created."""


class GateDescriptors(Struct, frozen=True):
    """Shared by the storage node, agents and workers of a machine."""

    memory: int
    event: int
    slot: int = 0
    """The index of the agent on its machine."""


class RelayEndpoint(Struct, frozen=True):
    address: Address
    """On the loopback interface."""
    credentials: Credentials
    """With a random token, which only the processes of one launcher know."""


class NodeConfig(Struct, frozen=True, kw_only=True):
    role: ProcessRole
    name: str
    machine: str
    failure_domain: str
    launch_id: int
    address: Address
    listener_descriptor: int
    data_dir: str
    run_dir: str
    coordinators: tuple[Address, ...]
    """The first hosts of --join. read_coordinators returns where the coordinators are now."""
    credentials: Credentials
    job: JobConfig
    copy_threads: int = 1
    agent_count: int = 1
    """The number of ranks that the launcher's regular agents can run."""
    memory: AgentMemory | None = None
    gate: GateDescriptors | None = None
    relay: RelayEndpoint | None = None
    """None in a local cluster, where each node counts as a machine and is its own relay."""
    witnesses: tuple[tuple[str, str], ...] = ()
    """The name and the data directory of each witness that this process also runs."""
    args_fingerprint: str = ""
    """The launcher computes it once for all workers, because that is slow."""
    job_id: int = 0
    """See NodeInfo."""
    coordinator_address: Address | None = None
    """See NodeInfo."""
    join_index: int | None = None
    """Of a coordinator whose machine is one of `coordinators`."""
    address_file: int | None = None
    """The descriptor that read_coordinators reads. A local cluster has none."""
    lease_marker: str | None = None
    """See DirectoryLease.marker_path."""
    is_copy: bool = False
    """See LaunchInfo."""
    shares_archive: bool = False
    """See NodeInfo."""
    retains_format: bool = False
    """The node only applies an edit, which must not convert a directory of the last release."""

    def owns_run_directory(self) -> bool:
        """A node may outlive its suspended launcher's directory, whose path another job gets."""
        return self.lease_marker is None or os.path.exists(self.lease_marker)

    def read_coordinators(self) -> tuple[Address, ...]:
        """Return the addresses that the launcher knows now, which may be none. It never blocks."""
        return self.coordinators if self.address_file is None else read_addresses(self.address_file)

    def list_shared_descriptors(self) -> tuple[int, ...]:
        """Return those that a node and an agent's workers inherit, apart from `memory`."""
        gate = self.gate
        shared = (self.address_file, *((gate.memory, gate.event) if gate else ()))
        return (self.listener_descriptor, *(each for each in shared if each is not None))


def digest_join_list(coordinators: Iterable[Address]) -> int:
    return xxhash.xxh3_64_intdigest(msgpack.encode(sorted(coordinators)))


def split_target(target: str) -> tuple[str, str]:
    """Return the file or module, and the function name."""
    location, _, name = target.rpartition(":")
    if not location or not name.isidentifier():
        raise UsageError(f"target {target!r} must be FILE.py:FUNCTION or MODULE:FUNCTION")
    return location, name
