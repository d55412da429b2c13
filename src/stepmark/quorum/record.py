"""The content of the control record.

Invariants:
- One version has one content.
- `version.sequence` never decreases from one committed record to the next.
- The record names every live object, through its catalog in the replicated form.
- An object that a committed record has retired is never named again, so it may be deleted at any
  later time, unless `archive.source_keys` or `index.restoring_keys` lists it.
- No fragment of a live object is deleted, on any node, so a repair may change its holders.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import cached_property
from itertools import chain
from operator import attrgetter
from typing import Literal, NamedTuple, Self

from msgspec import Struct, field
from msgspec.structs import force_setattr, replace

from stepmark.quorum.coordinators import CoordinatorSet
from stepmark.quorum.electorate import Electorate
from stepmark.quorum.failure_log import FailureLog
from stepmark.quorum.file_lists import FileList
from stepmark.quorum.launch_options import MAX_KEEP_COUNT, MIN_KEEP_COUNT, LaunchOptions
from stepmark.quorum.non_finite import NonFiniteValue
from stepmark.quorum.speeds import Speeds


class Version(NamedTuple):
    generation: int
    sequence: int


NO_VERSION = Version(0, 0)
MAX_BASE_CHECKPOINTS = 2
"""Checkpoints alternate between two bases, so an older one seldom has a useful base."""


class ObjectKey(NamedTuple):
    generation: int
    attempt: int
    rank: int
    """For a share: the rank that uploaded it, plus a multiple of the world size."""
    kind: Literal["part", "share", "output"]


class FragmentId(NamedTuple):
    key: ObjectKey
    data_count: int
    number: int


class StoredObject(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """Immutable bytes. holders[i] is the node that stores fragment i; any data_count suffice.

    An object without holders is still in the archive that the job was created from.
    """

    key: ObjectKey
    size: int
    digest: bytes
    data_count: int
    holders: tuple[int, ...]
    archive_suffix: str = ""
    """In an archive: what follows the digest in the name of its file."""
    replaced_count: int = 0
    """The fragments that repairs have given to other holders. The former ones may keep theirs."""

    def replace_holders(self, holders_by_number: Mapping[int, int]) -> Self:
        holders = tuple(holders_by_number.get(n, node) for n, node in enumerate(self.holders))
        count = self.replaced_count + len(holders_by_number)
        return replace(self, holders=holders, replaced_count=count)

    def list_fragments(self) -> list[tuple[FragmentId, int]]:
        return [
            (FragmentId(self.key, self.data_count, number), holder)
            for number, holder in enumerate(self.holders)
        ]


class ObjectSummary(NamedTuple):
    """Lets a commit skip the objects of a checkpoint that it does not change."""

    attempts: frozenset[tuple[int, int]]
    """The generation and the attempt of each key."""
    layouts: frozenset[tuple[int, tuple[int, ...]]]
    """Each distinct pair of data_count and holders."""
    node_ids: frozenset[int]
    bytes_by_attempt: dict[tuple[int, int], int]
    """With parity."""
    replaced_bytes: int
    """Of the fragments that repairs have replaced, which their former holders may still have."""

    @property
    def stored_bytes(self) -> int:
        return sum(self.bytes_by_attempt.values())


def summarize_objects(objects: Iterable[StoredObject]) -> ObjectSummary:
    layouts, sizes = set(), defaultdict[tuple[int, int], int](int)
    replaced_bytes = 0
    for key, stored in {stored.key: stored for stored in objects}.items():
        data_count, holders = layout = stored.data_count, stored.holders
        layouts.add(layout)
        sizes[key[:2]] += stored.size * len(holders) // data_count if holders else 0
        if stored.replaced_count:
            replaced_bytes += stored.size * stored.replaced_count // data_count
    node_ids = frozenset[int]().union(*(holders for _, holders in layouts))
    return ObjectSummary(
        frozenset(sizes), frozenset(layouts), node_ids, dict(sizes), replaced_bytes
    )


class Share(Struct, frozen=True, array_like=True, gc=False):
    """What one rank stored: base, overlaid with the blocks in delta that changed_blocks marks."""

    size: int
    digest: bytes
    base: StoredObject
    delta: StoredObject | None = None
    changed_blocks: bytes = b""

    def list_objects(self) -> list[StoredObject]:
        return [self.base] if self.delta is None else [self.base, self.delta]

    def map_objects(self, convert: Callable[[StoredObject], StoredObject]) -> Self:
        base, delta = convert(self.base), self.delta and convert(self.delta)
        is_same = base is self.base and delta is self.delta
        return self if is_same else replace(self, base=base, delta=delta)


SharedContent = tuple[Share, ...]
"""Bytes that several ranks hold: the concatenation of its shares."""
Extent = tuple[int, int]
"""A start and an exclusive end."""


class SharedReference(Struct, frozen=True, array_like=True):
    """The concatenation of these extents of a part is Checkpoint.shared[content_index]."""

    content_index: int
    extents: tuple[Extent, ...]


class Part(Share, frozen=True, array_like=True, gc=False):
    """One rank's snapshot. size and digest cover all of it; base and delta leave out `shared`."""

    output_size: int = 0
    unused: tuple[tuple[int, int], ...] = ()
    """Format version 1 has digests here that cover neither state nor batches."""
    reference: bytes = b""
    """The digests of the steps after the boundary. Empty in an unverified manifest."""
    shared: tuple[SharedReference, ...] = ()
    is_compressed: bool = False
    """Whether base is a zlib stream. There is then no delta."""


class OutputSegment(Struct, frozen=True, array_like=True, gc=False):
    """The first `size` bytes of `stored` are a rank's output from `offset` on."""

    offset: int
    size: int
    stored: StoredObject

    @property
    def is_gap(self) -> bool:
        """Whether the bytes were lost before they were archived. `stored` then names nothing."""
        return not self.stored.data_count


def create_gap(rank: int, start: int, end: int) -> OutputSegment:
    stored = StoredObject(ObjectKey(0, -1, rank, "output"), end - start, b"", 0, ())
    return OutputSegment(start, end - start, stored)


def describe_gap(segment: OutputSegment) -> str:
    rank, end = segment.stored.key.rank, segment.offset + segment.size
    return (
        f"the output of rank {rank}, bytes {segment.offset} to {end}, "
        "was lost before it was archived"
    )


class Checkpoint(Struct, frozen=True, omit_defaults=True, dict=True):
    """The manifest of the restore point that follows `step` completed steps."""

    step: int
    generation: int
    attempt: int
    unix_time: float
    parts: tuple[Part, ...]
    pinned: bool = False
    shared: tuple[SharedContent, ...] = ()
    unsaved_variables: tuple[str, ...] = ()
    """The undeclared variables outside the state that the loop of any rank has changed."""
    process_local: tuple[str, ...] = ()
    """The job's declarations. Empty unless there are unsaved_variables."""
    is_milestone: bool = False
    """The cluster retains it until it is archived, and an archive for good."""
    environment: dict[str, str] = field(default_factory=dict)
    """The fingerprints of the program that wrote it."""
    input_fingerprint: dict[str, str] = field(default_factory=dict)
    """Empty if a format before version 4 did not keep it."""
    named_code: tuple[str, ...] = ()
    """The classes and functions for which a resume from its archive needs --trust-archive."""
    retired_output_sizes: tuple[int, ...] = ()
    """Of the ranks from len(parts) on, which the job had before a resize."""
    non_finite: tuple[NonFiniteValue, ...] = ()
    """Where the values of the steps so far have stopped being finite."""

    @cached_property
    def output_sizes(self) -> tuple[int, ...]:
        """By rank, including the retired ones."""
        return (*(part.output_size for part in self.parts), *self.retired_output_sizes)

    @cached_property
    def max_part_size(self) -> int:
        return max(part.size for part in self.parts)

    @cached_property
    def newest_object(self) -> StoredObject | None:
        return max(self.list_objects(), key=attrgetter("key"), default=None)

    def get_output_size(self, rank: int) -> int:
        return self.output_sizes[rank] if rank < len(self.output_sizes) else 0

    @property
    def is_verified(self) -> bool:
        """Whether a resume can be compared with the step that followed."""
        return all(part.reference for part in self.parts)

    def list_objects(self) -> list[StoredObject]:
        shares = chain(self.parts, *self.shared)
        return [stored for share in shares for stored in (share.base, share.delta) if stored]

    @cached_property
    def object_summary(self) -> ObjectSummary:
        return summarize_objects(self.list_objects())

    def map_objects(self, convert: Callable[[StoredObject], StoredObject]) -> Self:
        shared = tuple(tuple(s.map_objects(convert) for s in content) for content in self.shared)
        return replace(self, parts=tuple(p.map_objects(convert) for p in self.parts), shared=shared)

    def replace_objects(self, replacements: Mapping[ObjectKey, StoredObject]) -> Self:
        return self.map_objects(lambda stored: replacements.get(stored.key, stored))

    def get_shared_contents(self, rank: int) -> tuple[SharedContent, ...]:
        """Return the content of each reference in the rank's part."""
        return tuple(self.shared[reference.content_index] for reference in self.parts[rank].shared)


class Outcome(Struct, frozen=True):
    """Why the launches in launch_ids ended. A later launch clears it unless it is blocking."""

    state: Literal["finished", "stopped", "failed"]
    message: str = ""
    blocking: bool = False
    launch_ids: tuple[int, ...] = ()
    reached_step: int = 0
    """stopped: the completed steps, if a failure has prevented their commit."""
    original_launch_ids: tuple[int, ...] | None = None
    """Of the launch that reached this outcome, if a later one has ended without a step."""
    refusal: str = ""
    """Why that later launch was refused. The other fields still describe the job."""
    is_interrupted: bool = False
    """stopped: the job's last accepted launch had no outcome, so it is stored as interrupted."""

    def get_original_launch_ids(self) -> tuple[int, ...]:
        return self.launch_ids if self.original_launch_ids is None else self.original_launch_ids

    def get_job_state(self) -> Literal["finished", "stopped", "failed", "interrupted"]:
        return "interrupted" if self.is_interrupted else self.state

    def get_launch_outcome(self) -> "Outcome":
        """Return the result of the commands in launch_ids."""
        return Outcome("failed", self.refusal, False, self.launch_ids) if self.refusal else self


INTERRUPTED_OUTCOME = Outcome("stopped", is_interrupted=True)


class LostVariable(Struct, frozen=True):
    """A recovery went on without the variable's value, first from the checkpoint of `step`."""

    name: str
    step: int
    is_declared: bool = False
    """Under release 0.3.0 or 0.4.0, the job has since listed it in process_local."""


class Resize(Struct, frozen=True, array_like=True):
    """The steps from `step` on run with new_count workers, and its checkpoint has not changed.

    The counts are equal if a launch had the permission to change the count, and did not need it.
    """

    step: int
    old_count: int
    new_count: int


class Location(NamedTuple):
    machine: str
    failure_domain: str


class Drain(Struct, frozen=True, array_like=True):
    """The nodes of one launcher on one machine leave the job."""

    machine: str
    launch_id: int
    is_forced: bool
    """The launcher got SIGTERM. Its storage node may leave with a vote."""
    is_complete: bool = False
    generation: int = 0
    """In which it was recorded or completed."""

    @property
    def launcher(self) -> tuple[str, int]:
        return self.machine, self.launch_id


MAX_RECORDED_LEADERS = 1024


class ArchiveState(Struct, frozen=True, omit_defaults=True):
    """What a job knows of the archive that it writes."""

    url: str = ""
    step: int | None = None
    """Of the newest checkpoint at url. None if the job has rolled that checkpoint back."""
    unix_time: float = 0.0
    """When that checkpoint was committed."""
    elapsed_seconds: float = 0.0
    """The failure log's clock at the start of its copy."""
    is_final: bool = False
    """The copy that follows the job's outcome has ended, with final_error if it has failed."""
    final_error: str = ""
    """Without is_final, the copy is being repeated, and is abandoned if cleared_outcome returns."""
    origin: tuple[int, Version, int] | None = None
    """The job id, the version and the step of the archive that the job was created from."""
    rollbacks: tuple[tuple[int, int], ...] = ()
    """For each rollback, the sequence of the last record before it, and its target step."""
    version_vector: dict[int, int] = field(default_factory=dict)
    """By the launch id of each recent leader, the sequence of the last record that it changed."""
    origin_digest: bytes = b""
    """Of the checkpoint that origin names."""
    published_sequence: int = 0
    """The sequence in the last record that the job has written to url, or 0."""
    source_keys: tuple[ObjectKey, ...] = ()
    """Objects that the record has retired, and that stay on disk while the copy reads them."""
    confirmed_urls: tuple[str, ...] = ()
    """The --archive of each launch that has committed a step since the last of rollbacks."""
    rollback_output_sizes: dict[int, tuple[int, ...]] = field(default_factory=dict)
    """By the sequence of each recent rollback, those of its target, which an archive may lack."""

    def __post_init__(self) -> None:
        """Format version 3 shows only that some record was written. A rollback may clear step."""
        has_record = self.step is not None or (self.rollbacks and self.unix_time)
        if has_record and not self.published_sequence:
            force_setattr(self, "published_sequence", 1)

    def is_descendant_of(self, other: Self) -> bool:
        """Copies of a run directory share a job id and sequences, but no later launch id.

        A full vector has dropped its oldest entries. The newest entry of other must remain.
        """
        vector, others = self.version_vector, other.version_vector
        oldest = min(vector.values()) if len(vector) >= MAX_RECORDED_LEADERS else 0
        oldest = min(oldest, max(others.values(), default=0))
        return all(vector.get(key, -1) >= value for key, value in others.items() if value >= oldest)

    def add_write(self, launch_id: int, sequence: int) -> Self:
        vector = self.version_vector | {launch_id: sequence}
        if len(vector) > MAX_RECORDED_LEADERS:
            del vector[min(vector, key=vector.__getitem__)]
        return replace(self, version_vector=vector)


class CatalogReference(Struct, frozen=True, array_like=True):
    digest: bytes
    newest_object: StoredObject | None
    """Of the newest checkpoint. It helps to detect a disk from a copy of the job."""


class MembershipSection(Struct, frozen=True, omit_defaults=True, kw_only=True):
    """The nodes that vote and store."""

    voters: tuple[int, ...] = ()
    next_voters: tuple[int, ...] = ()
    """Not empty during a membership change, which needs a quorum of both sets."""
    witnesses: tuple[int, ...] = ()
    next_witnesses: tuple[int, ...] = ()
    parity_count: int = 1
    holder_groups: tuple[tuple[int, ...], ...] = ()
    """Disjoint sets of storage nodes, each for whole objects. Empty if all nodes form one set."""
    node_names: dict[int, str] = field(default_factory=dict)
    node_locations: dict[int, Location] = field(default_factory=dict)
    """Where each node of node_names has last reported from."""
    former_names: tuple[str, ...] = ()
    """Those that node_names has dropped last, other than by `stepmark drain`."""
    displaced_names: dict[int, str] = field(default_factory=dict)
    """The earlier name of each renamed node that may lack fragments, as an older clone does."""
    drains: tuple[Drain, ...] = ()
    coordinators: CoordinatorSet = field(default_factory=CoordinatorSet)


class LaunchSection(Struct, frozen=True, omit_defaults=True, kw_only=True):
    """The newest launch: what it has fixed, and how it has ended."""

    world_size: int = 0
    """It differs from ControlRecord.get_worker_count while the launch tries a resize."""
    first_generation: int = 0
    """The first generation of the newest launch."""
    is_resume: bool = False
    """An earlier launch has created the job. Before version 7, it is always False."""
    launch_ids: tuple[int, ...] = ()
    """Of the launchers that take part in it."""
    allowed_changes: tuple[str, ...] = ()
    """Its arguments of --allow-change. A survivor of an earlier launch may have others."""
    options: LaunchOptions | None = None
    """Of the newest launch that has fixed its options."""
    environment: dict[str, str] | None = None
    """The fingerprints of the newest launch. None until it has fixed them and its options."""
    file_lists: dict[str, FileList] = field(default_factory=dict)
    """Of the datasets that the newest launch has opened."""
    running_generation: int = 0
    """The only generation whose local snapshots may be committed. 0 after a planned end."""
    trial_step: int | None = None
    """The step from which the trial restore resumed, once there has been one."""
    finished: bool = False
    """Every rank's function has returned after the newest checkpoint."""
    outcome: Outcome | None = None
    cleared_outcome: Outcome | None = None
    """Of the previous launch, until the newest one has completed a step."""
    cleared_options: LaunchOptions | None = None
    """Of the previous launch, for as long. A refusal puts them back."""


class IndexSection(Struct, frozen=True, omit_defaults=True, kw_only=True):
    """The objects that the job retains, the attempts that may add some, and its archive."""

    checkpoints: tuple[Checkpoint, ...] = ()
    outputs: dict[int, tuple[OutputSegment, ...]] = field(default_factory=dict)
    accepted_lost_keys: tuple[ObjectKey, ...] = ()
    """Of the output segments whose loss --accept-lost-output has accepted."""
    environment: dict[str, str] = field(default_factory=dict)
    input_fingerprint: dict[str, str] = field(default_factory=dict)
    input_step: int = 0
    """The checkpoints from this step on are known to have input_fingerprint."""
    next_attempt: int = 0
    open_attempts: tuple[int, ...] = ()
    adopted_attempt: tuple[int, int] | None = None
    """The generation and number of an earlier attempt that is open too. A write-back sets it."""
    open_rewrites: tuple[tuple[int, int], ...] = ()
    """The generation and attempt of each long rewrite. No later generation fences or retires it."""
    restoring_keys: tuple[ObjectKey, ...] = ()
    """Objects that a repair has replaced, and that stay on disk while the ranks restore."""
    leased_steps: tuple[int, ...] = ()
    """Of the checkpoints that commands are reading, for a coordinator that restarts."""
    edit_ids: tuple[int, ...] = ()
    """Of the newest pins, unpins and rollbacks, in their order."""
    skipped_milestone_count: int = 0
    """The milestones that were not retained, because the storage nodes had no room."""
    archive: ArchiveState = field(default_factory=ArchiveState)
    archive_url: str | None = None
    resizes: tuple[Resize, ...] = ()


class DiagnosticsSection(Struct, frozen=True, omit_defaults=True, kw_only=True):
    """The job's failures and speeds. They affect scheduling, but never a result."""

    failure_log: FailureLog = field(default_factory=FailureLog)
    failure_count: int = 0
    machine_loss_count: int = 0
    """Of the failures that ended a running generation, those that lost a rank's memory."""
    speeds: Speeds = field(default_factory=Speeds)
    rank_peak_megabytes: tuple[int, ...] = ()
    """The projected peak memory of each rank, so that any leader can pack the ranks."""
    timeline: bytes = b""
    """For reports. It is encoded, so no content of it can make the record unreadable."""
    lost_variables: tuple[LostVariable, ...] = ()


class ControlRecord(Struct, frozen=True, omit_defaults=True):
    """Each section has one writer in coordinator/writers. The Proposer writes the other fields."""

    job_id: int
    version: Version
    membership: MembershipSection = field(default_factory=MembershipSection)
    launch: LaunchSection = field(default_factory=LaunchSection)
    index: IndexSection = field(default_factory=IndexSection)
    diagnostics: DiagnosticsSection = field(default_factory=DiagnosticsSection)
    member_process_ids: dict[int, int] = field(default_factory=dict)
    """For each member, the only process that may vote as a confirmed one."""
    other_process_ids: tuple[tuple[int, int], ...] = ()
    """The node id and last process id of each recent storage node without a vote, oldest first."""
    storage_nodes: tuple[int, ...] = ()
    """All of them, with or without a vote. A majority has synced every file of the catalog."""
    catalog: CatalogReference | None = None
    """Only in the replicated form. That has no outputs, and of the checkpoints only the newest,
    without its parts. quorum/manifests/catalog.py converts between the forms.
    """

    @property
    def voters(self) -> tuple[int, ...]:
        return self.membership.voters

    @property
    def world_size(self) -> int:
        return self.launch.world_size

    @property
    def finished(self) -> bool:
        return self.launch.finished

    @property
    def outcome(self) -> Outcome | None:
        return self.launch.outcome

    @property
    def checkpoints(self) -> tuple[Checkpoint, ...]:
        return self.index.checkpoints

    @property
    def outputs(self) -> dict[int, tuple[OutputSegment, ...]]:
        return self.index.outputs

    @property
    def archive(self) -> ArchiveState:
        return self.index.archive

    def replace_membership(self, **changes: object) -> Self:
        return replace(self, membership=replace(self.membership, **changes))

    def replace_launch(self, **changes: object) -> Self:
        return replace(self, launch=replace(self.launch, **changes))

    def replace_index(self, **changes: object) -> Self:
        return replace(self, index=replace(self.index, **changes))

    def replace_diagnostics(self, **changes: object) -> Self:
        return replace(self, diagnostics=replace(self.diagnostics, **changes))

    def get_keep_count(self) -> int:
        """Return --keep-checkpoints. Before version 4, only the retained checkpoints show it."""
        if self.launch.options and self.launch.options.keep_checkpoints:
            return self.launch.options.keep_checkpoints
        count = sum(not (c.pinned or c.is_milestone) for c in self.checkpoints)
        return min(max(MIN_KEEP_COUNT, count), MAX_KEEP_COUNT)

    def list_electorates(self) -> list[Electorate]:
        current = Electorate(self.voters, self.membership.witnesses)
        if not self.membership.next_voters:
            return [current]
        return [current, Electorate(self.membership.next_voters, self.membership.next_witnesses)]

    def get_members(self) -> set[int]:
        return {
            *self.voters,
            *self.membership.next_voters,
            *self.membership.witnesses,
            *self.membership.next_witnesses,
        }

    def get_location(self, node_id: int) -> Location:
        """Before format 4, only the node's name tells its machine."""
        if location := self.membership.node_locations.get(node_id):
            return location
        machine = self.membership.node_names[node_id].partition("/")[0]
        return Location(machine, machine)

    def get_last_edit_id(self) -> int:
        return self.index.edit_ids[-1] if self.index.edit_ids else 0

    def get_newest_checkpoint(self) -> Checkpoint | None:
        return self.checkpoints[-1] if self.checkpoints else None

    def get_worker_count(self) -> int:
        """Return the committed count, with which the job resumes unless it is resized."""
        newest, resizes = self.get_newest_checkpoint(), self.index.resizes
        if newest and resizes and resizes[-1].step >= newest.step:
            return resizes[-1].new_count
        return len(newest.parts) if newest and newest.parts else self.world_size

    def needs_resharding(self) -> bool:
        """Whether the launch's ranks are not those of the newest checkpoint."""
        return bool(self.checkpoints) and len(self.checkpoints[-1].parts) != self.world_size

    def list_resizes_before(self, step: int) -> tuple[Resize, ...]:
        """Return those that have led to the checkpoint of step."""
        return tuple(resize for resize in self.index.resizes if resize.step < step)

    def get_launch_checkpoint(self) -> Checkpoint | None:
        """Return the newest checkpoint if the newest launch has committed it."""
        newest = self.get_newest_checkpoint()
        return newest if newest and newest.generation >= self.launch.first_generation > 0 else None

    def get_committed_step(self) -> int:
        return self.checkpoints[-1].step if self.checkpoints else 0

    def list_non_finite_values(self) -> tuple[NonFiniteValue, ...]:
        """Return the newest checkpoint's, with is_kept derived from the retained checkpoints."""
        values = self.checkpoints[-1].non_finite if self.checkpoints else ()
        if self.catalog or not values:  # The replicated form lacks the older checkpoints.
            return values
        steps = {None, *(checkpoint.step for checkpoint in self.checkpoints)}
        return tuple(replace(value, is_kept=value.kept_step in steps) for value in values)

    def get_reached_step(self) -> int:
        return max(self.get_committed_step(), self.outcome.reached_step if self.outcome else 0)

    def iterate_objects(self) -> Iterator[StoredObject]:
        """Yield every live object. A base that several checkpoints share is yielded for each."""
        if self.catalog:
            raise RuntimeError(f"the objects of {self.version} are in its manifest files")
        for checkpoint in reversed(self.checkpoints):
            yield from checkpoint.list_objects()
        yield from self.iterate_output_objects()

    def find_newest_object(self) -> StoredObject | None:
        if self.catalog:
            return self.catalog.newest_object
        return self.checkpoints[-1].newest_object if self.checkpoints else None

    def iterate_output_objects(self) -> Iterator[StoredObject]:
        for segments in self.outputs.values():
            for segment in segments:
                if not segment.is_gap:
                    yield segment.stored

    def list_output_gaps(self) -> list[OutputSegment]:
        return [s for segments in self.outputs.values() for s in segments if s.is_gap]

    def list_base_checkpoints(self) -> tuple[Checkpoint, ...]:
        """Return the checkpoints whose objects the next one may reuse, oldest first."""
        return self.checkpoints[-1 - MAX_BASE_CHECKPOINTS : -1]

    def find_reusable_objects(self) -> set[StoredObject]:
        """Return the objects that the next checkpoint's parts may name without an upload.

        Consecutive checkpoints share none, so one damaged object leaves a checkpoint intact.
        """
        older = {s for older in self.list_base_checkpoints() for s in older.list_objects()}
        attempts = {key for c in self.list_base_checkpoints() for key in c.object_summary.attempts}
        if not older or attempts.isdisjoint(self.checkpoints[-1].object_summary.attempts):
            return older
        return older.difference(self.checkpoints[-1].list_objects())

    def is_attempt_resolved(self, generation: int, attempt: int) -> bool:
        """Whether no later record can name an object of attempt unless this one does."""
        if (generation, attempt) in self.index.open_rewrites:
            return False
        if generation != self.version.generation:
            is_adopted = (generation, attempt) == self.index.adopted_attempt
            return generation < self.version.generation and not is_adopted
        return attempt < self.index.next_attempt and attempt not in self.index.open_attempts

    def may_adopt_attempt(self, generation: int, attempt: int) -> bool:
        """Whether no later generation has run, and no node may have deleted attempt's objects."""
        is_running = generation == self.version.generation == self.launch.running_generation
        return is_running and not self.is_attempt_resolved(generation, attempt)

    def truncate_history(self, step: int) -> "ControlRecord":
        """Drop the checkpoints after step, the output that only they include, and the resizes."""
        kept = tuple(checkpoint for checkpoint in self.checkpoints if checkpoint.step <= step)
        outputs = {
            rank: truncate_output(segments, kept[-1].get_output_size(rank) if kept else 0)
            for rank, segments in self.outputs.items()
        }
        record = self.replace_index(
            checkpoints=kept, outputs=outputs, resizes=self.list_resizes_before(step)
        )
        return record.adopt_fingerprints(kept[-1]) if kept else record

    def adopt_fingerprints(self, checkpoint: Checkpoint) -> "ControlRecord":
        """Return the record with the fingerprints of checkpoint, for a resume from it."""
        record = self.replace_index(environment=checkpoint.environment or self.index.environment)
        if not (fingerprint := checkpoint.input_fingerprint):
            return record
        is_same = fingerprint == self.index.input_fingerprint
        input_step = min(self.index.input_step, checkpoint.step) if is_same else checkpoint.step
        return record.replace_index(input_fingerprint=fingerprint, input_step=input_step)

    def replace_objects(self, replacements: Mapping[ObjectKey, StoredObject]) -> "ControlRecord":
        attempts = {(key.generation, key.attempt) for key in replacements}
        checkpoints = tuple(
            c if attempts.isdisjoint(c.object_summary.attempts) else c.replace_objects(replacements)
            for c in self.checkpoints
        )
        outputs = {
            rank: tuple(
                replace(segment, stored=replacements.get(segment.stored.key, segment.stored))
                for segment in segments
            )
            for rank, segments in self.outputs.items()
        }
        return self.replace_index(checkpoints=checkpoints, outputs=outputs)


def truncate_output(segments: tuple[OutputSegment, ...], size: int) -> tuple[OutputSegment, ...]:
    if not segments or segments[-1].offset < segments[-1].offset + segments[-1].size <= size:
        return segments
    return tuple(
        replace(segment, size=min(segment.size, size - segment.offset))
        for segment in segments
        if segment.offset < size
    )


def has_quorum(record: ControlRecord, confirmed_by_node: Mapping[int, bool]) -> bool:
    return all(electorate.has_quorum(confirmed_by_node) for electorate in record.list_electorates())


def has_majority(record: ControlRecord, nodes: Collection[int]) -> bool:
    return all(electorate.has_majority(nodes) for electorate in record.list_electorates())
