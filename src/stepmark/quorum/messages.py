"""Messages between coordinators and storage nodes. Any may be lost, repeated or reordered."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from stepmark.quorum.fragment_batches import FragmentBatch
from stepmark.quorum.lineage import NO_LINEAGE, Lineage
from stepmark.quorum.record import NO_VERSION, FragmentId, ObjectKey, StoredObject, Version
from stepmark.transport.sockets import Address


class KernelId(NamedTuple):
    boot_id: str
    clock_offset: int | None
    """The wall clock minus the monotonic one, in nanoseconds. None with --failure-domain.

    Virtual machines from one memory image share boot_id, but each sets its clock separately.
    """


class NodeInfo(Struct, frozen=True, array_like=True, gc=False):
    """Facts about one process. process_id is random, and new each time the process starts."""

    process_id: int
    launch_id: int
    name: str
    machine: str
    failure_domain: str
    address: Address
    pid: int = 0
    data_dir: str = ""
    has_target: bool = True
    """False if the process only serves a stored job."""
    job_id: int = 0
    """The job that its run directory belonged to when it started; 0 if there was none."""
    join_digest: int = 0
    coordinator_address: Address | None = None
    """Where its launcher runs a coordinator, or would. None in a local cluster."""
    kernel_id: KernelId | None = None
    """Of a `node` command's storage node."""
    is_copy: bool = False
    """Its run directory is a copy, so the record's archive is that of the original."""
    shares_archive: bool = False
    """Its run directory is a copy, whose original still exists and has written its --archive."""

    @property
    def is_in_local_cluster(self) -> bool:
        """The nodes of `stepmark run` share one host, but each is named as a machine."""
        return self.machine == self.name


class StorageReport(Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    """A node's durable state. It serves as heartbeat, pre-vote, promise and acknowledgement."""

    info: NodeInfo
    counter: int
    node_id: int
    job_id: int
    confirmed: bool
    promised_generation: int
    promised_to: int
    accepted: Version
    probe: int
    leader_is_silent: bool
    disk_error: str = ""
    """Why the node cannot write its state, or cannot read its disk."""
    missing_keys: tuple[ObjectKey, ...] = ()
    is_witness: bool = False
    shutdown_version: Version = NO_VERSION
    capacity_bytes: int = 0
    """The free space of the disk, plus what the node's fragments use."""
    unreadable_keys: tuple[ObjectKey, ...] = ()
    """Unlike the fragments of missing_keys, these may become readable again."""
    refuses_fragments: bool = False
    """The disk is full, or has recently failed to store a fragment."""
    wiped_fragments: tuple[tuple[int, ObjectKey], ...] = ()
    """An earlier identity of this disk and a key, for each of its fragments that is gone."""
    lineage: Lineage = NO_LINEAGE
    """Of the last commit that the node has applied, or of the record that it started with."""
    has_committed_outcome: bool = False
    """The record of `accepted` has an outcome, and the node knows it to be committed."""
    voter_count: int = 0
    """Of the record of `lineage`, if the node is one of its voters."""
    founded_job_id: int = 0
    """This process ran before that job's first write, so it has no old image of the job."""
    newest_object: StoredObject | None = None
    """Of the newest checkpoint in the record that the node started with, until the next commit."""
    can_read_disk: bool = True
    """It stays true while only writes fail."""
    process_ids: tuple[int, ...] = ()
    confirmed_sequence: int | None = None
    """Both are those of AcceptorState until the process is confirmed."""
    catalogs: tuple[bytes, ...] = ()
    """The digests of the recent catalogs of which the node has synced every file."""
    is_catching_up: bool = False
    """The process has not yet compared its fragments with the manifests of a commit."""
    received: Version = NO_VERSION
    """The record that the node is syncing, or `accepted`. It is no vote: it prevents a resend."""
    has_backup: bool = False
    """The process has completed a BackUpDirectory."""
    file_system_id: int = 0
    """Equal for the nodes that share the free space of capacity_bytes. 0 if it is unknown."""

    @property
    def has_stored_process_id(self) -> bool:
        """Until it has, no record may name the process."""
        return self.confirmed or self.info.process_id in self.process_ids

    @property
    def disk_is_healthy(self) -> bool:
        return not self.disk_error

    def is_confirmed_for(self, job_id: int) -> bool:
        """Whether the process is known not to run on an old disk image of job_id."""
        return self.confirmed or self.founded_job_id == job_id


class CatalogOffer(Struct, frozen=True, array_like=True):
    """Asks a node to hold the files of the catalog that the record of `version` names."""

    version: Version
    digest: bytes
    source: Address | None = None
    """A peer that has them."""
    is_direct: bool = False
    """The node may request them from the sender."""


class StorageDirective(Struct, frozen=True, tag=True, omit_defaults=True):
    """Asks for a promise of generation, and is the leader's heartbeat and commit notice."""

    job_id: int
    generation: int
    coordinator_id: int
    probe: int
    active: bool
    """False while the sender lacks a quorum, so that it does not hold off other candidates."""
    committed: Version = NO_VERSION
    confirmed_process_id: int = 0
    """The recipient, once it has reported a commit that began after its start, or a later write."""
    founder_process_id: int = 0
    """The recipient, while no node has been sent a record of job_id."""
    offer: CatalogOffer | None = None


class WriteRecord(Struct, frozen=True, tag=True):
    """Asks a node to store a record, and to pass it on to relay_targets."""

    job_id: int
    coordinator_id: int
    version: Version
    committed: Version
    encoded_record: bytes
    relay_targets: tuple[Address, ...] = ()


class WriteManifests(Struct, frozen=True, tag=True):
    """Gives a node the new files of a catalog, and asks it to pass them on to relay_targets."""

    job_id: int
    offer: CatalogOffer
    contents: tuple[bytes, ...]
    relay_targets: tuple[Address, ...] = ()


class ReadManifests(Struct, frozen=True, tag=True):
    job_id: int
    digests: tuple[bytes, ...]
    process_id: int = 0
    """Of a storage node that asks the leader."""


class ManifestContents(Struct, frozen=True, tag=True):
    """The first batch of the requested files that the sender has."""

    contents: tuple[bytes, ...]


class BackUpDirectory(Struct, frozen=True, tag=True):
    """Asks a node to keep its files, because the record may have run on another disk since."""

    is_late: bool = False
    """The disk has only missed a launch, which is routine. It keeps one such backup."""


class ReadRecord(Struct, frozen=True, tag=True):
    pass


class RecordContent(Struct, frozen=True, tag=True):
    encoded_record: bytes


class ConfirmFragments(Struct, frozen=True, tag=True):
    """Asks a node to check fragments on its disk. A repetition asks for the progress."""

    generation: int
    attempt: int
    fragments: tuple[FragmentBatch, ...]
    """Read in full and compared with their checksums."""
    presence_only: tuple[FragmentBatch, ...] = ()
    """Checked only for their name and size."""
    round_number: int = 0
    """Each round checks the disk again."""


class FragmentsConfirmed(Struct, frozen=True, tag=True):
    generation: int
    attempt: int
    node_id: int
    process_id: int
    lost: tuple[FragmentId, ...] | None
    """The fragments that are missing or corrupt; None while the check runs."""
    read_count: int = 0
    """Grows as long as the disk answers."""
    round_number: int = 0
    unreadable: tuple[FragmentId, ...] = ()
    check_seconds: float = 0.0
    """How long the check has taken, without the pauses of the node's process."""


RelayedWrite = WriteRecord | WriteManifests
MessageToStorage = (
    StorageDirective
    | RelayedWrite
    | ReadRecord
    | ReadManifests
    | ManifestContents
    | ConfirmFragments
    | BackUpDirectory
)
RELAY_FAN_OUT = 16
LARGE_WRITE_FAN_OUT = 4
LARGE_WRITE_BYTES = 256 << 10
"""From this size on, the copies that a sender's link carries take longer than further hops."""


def split_relay_targets(write: RelayedWrite, target_count: int) -> list[slice]:
    """Split targets into at most RELAY_FAN_OUT groups. The first of a group relays to the rest."""
    contents = (write.encoded_record,) if isinstance(write, WriteRecord) else write.contents
    is_large = sum(map(len, contents)) >= LARGE_WRITE_BYTES
    size = max(1, -(-target_count // (LARGE_WRITE_FAN_OUT if is_large else RELAY_FAN_OUT)))
    return [slice(start, start + size) for start in range(0, target_count, size)]


def send_through_tree(
    send: Callable[[int, object], None], write: RelayedWrite, reports: Iterable[StorageReport]
) -> None:
    """A write grows with the cluster, so a copy for each node would be quadratic.

    Witnesses have no port, and are left out.
    """
    targets = sorted((r for r in reports if not r.is_witness), key=lambda r: r.info.name)
    addresses = tuple(report.info.address for report in targets)
    for group in split_relay_targets(write, len(addresses)):
        send(targets[group][0].info.process_id, replace(write, relay_targets=addresses[group][1:]))
