"""Checks the promises from what reaches disks and workers, and from what is reported as saved.

It shares the record's data types with the production code, and none of its decisions.
"""

import math
from collections import defaultdict

import msgspec
from msgspec.structs import replace

from stepmark.protocol.worker import WorkerDirective
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import (
    NO_VERSION,
    Checkpoint,
    ControlRecord,
    FragmentId,
    ObjectKey,
    StoredObject,
    Version,
)
from tests.simulation import job
from tests.simulation.event_loop import Disk, EventLoop
from tests.simulation.manifest_checker import ManifestChecker
from tests.simulation.sharing_model import assemble_part, list_shared_objects
from tests.simulation.violations import Violation, require

MAX_SEGMENTS_PER_RANK = 40
MAX_REMOVAL_AGE_SECONDS = 10.0
MAX_CORRUPTION_AGE_SECONDS = 45.0
"""A leader that proposes an object must know of damage that is older than these."""


def get_step(record: ControlRecord | None) -> int:
    return record.checkpoints[-1].step if record and record.checkpoints else 0


def _encode_content(record: ControlRecord, process_ids: dict[int, int] | None = None) -> bytes:
    """Without process_ids, equal for a record and its write-backs."""
    version = Version(0, record.version.sequence)
    record = replace(record, version=version).replace_index(next_attempt=0, open_attempts=())
    record = record.replace_index(adopted_attempt=None)
    record = record.replace_index(outputs=dict(sorted(record.outputs.items())))
    record = replace(record, member_process_ids=process_ids or {}, other_process_ids=())
    return msgspec.msgpack.encode(record, enc_hook=tuple)  # For SpooledParts.


class Checker:
    def __init__(self, loop: EventLoop, world_size: int, step_count: int, keep_count: int) -> None:
        self.newest: ControlRecord | None = None
        """The highest version that a coordinator has reported as committed."""
        self.synced: dict[Version, ControlRecord] = {}
        self.manifests = ManifestChecker()
        self.stored: dict[ObjectKey, StoredObject] = {}
        """Every object that an agent has finished uploading."""
        self.live_objects: dict[ObjectKey, StoredObject] = {}
        self.write_times: dict[tuple[int, FragmentId], float] = {}
        self.max_record_bytes = 0
        """In the resolved form, without the timeline and storage_nodes, which have other bounds."""
        self.accepts_lost_output = False
        self.start_steps: dict[int, int] = {}
        """By generation."""
        self.requested_rollbacks: set[int] = set()
        self.permitted_counts = {world_size}
        """Those to which an operator has asked to resize the job."""
        self._loop = loop
        self._world_size, self._step_count, self._keep_count = world_size, step_count, keep_count
        self._encoded: dict[Version, tuple[bytes, bytes]] = {}
        self._sync_nodes: dict[bytes, set[int]] = defaultdict(set)
        self._committed_contents: dict[int, bytes] = {}
        self._first_commits: dict[int, ControlRecord] = {}
        self._last_commits: dict[int, ControlRecord] = {}
        self._running_commits: dict[int, ControlRecord] = {}
        """The last before the outcome. The workers may outlive that, and even a rollback."""
        self._contents: dict[ObjectKey, bytes] = {}
        self._replacement_times: dict[StoredObject, float] = {}
        """When an agent had stored the new fragments of each."""
        self._prepare_times: dict[tuple[int, int], float] = {}
        self._loss_times: dict[tuple[int, FragmentId], float] = {}
        self._removal_times: dict[tuple[int, FragmentId], float] = {}
        """The losses that show without a read of the data."""
        self._read_back_times: dict[tuple[int, int], float] = {}
        self._proposal_times: dict[tuple[int, int], float] = {}
        self._adoption_times: dict[int, float] = {}
        """By generation: when its write-back was committed with an adopted attempt."""
        self._corrupted_buffers: dict[int, tuple[object, object]] = {}
        """By the id of a corrupted content: that content, and what the worker wrote."""
        self._checked_manifests: set[tuple[int, int]] = set()
        self._collected_keys: set[ObjectKey] = set()
        self._checked_keys: set[ObjectKey] = set()
        self._sessions: set[tuple[int, int]] = set()
        self._returned_ranks: dict[int, set[int]] = defaultdict(set)
        """By the worker count."""
        self._buffer_steps: dict[tuple[int, int], dict[int, int]] = defaultdict(dict)
        """By generation and rank, and then by buffer index: the step that the worker wrote."""
        self._set_steps: dict[int, int] = defaultdict(int)
        """By generation: the newest step that was logged as a local set or as a commit."""

    def get_reference(self, record: ControlRecord) -> job.ReferenceRun:
        """Return the failure-free run that is resized where record says."""
        return job.compute_reference_run(self._world_size, self._step_count, record.index.resizes)

    def observe_sync(self, before: AcceptorState, after: AcceptorState) -> None:
        require(
            after.promised_generation >= before.promised_generation
            and after.accepted >= before.accepted
            and (
                after.accepted == before.accepted
                or after.accepted.generation >= before.promised_generation
            ),
            "fencing",
            f"a node that promised {before.promised_generation} accepted {after.accepted}",
        )
        if (version := after.accepted) == NO_VERSION:
            return
        if version not in self.synced:
            record = decode_envelope(after.encoded_record, ControlRecord)
            self.synced[version] = record = self.manifests.observe_accepted_record(record)
            self._encoded[version] = (after.encoded_record, _encode_content(record))
        encoded, content = self._encoded[version]
        require(encoded == after.encoded_record, "newest", f"{version} has two contents")
        self._sync_nodes[content].add(after.node_id)

    def observe_access(self, disk: Disk, generation: int) -> None:
        promised = disk.state.promised_generation
        if generation < promised:
            raise Violation("fencing", f"generation {generation} was served after {promised}")

    def observe_worker_directive(self, before: WorkerDirective, after: WorkerDirective) -> None:
        require(after.generation >= before.generation, "fencing", "a worker's generation fell")
        is_reused = before.assignment and after.generation != before.generation
        require(not is_reused, "fencing", "a worker process outlived its generation")

    def observe_fragment(self, disk: Disk, fragment: FragmentId, content: bytes) -> None:
        self.write_times[disk.state.node_id, fragment] = self._loop.now
        self.observe_intact(disk, fragment)
        if self._contents.setdefault(fragment.key, content) != content:
            raise Violation("durable", f"{fragment.key} was written with two contents")

    def observe_stored(self, stored: StoredObject) -> None:
        self.stored[stored.key] = stored
        self._prepare_times[stored.key[:2]] = self._loop.now

    def observe_replacement(self, stored: StoredObject) -> None:
        self._replacement_times[stored] = self._loop.now

    def observe_upload_end(self, at_start: object, at_end: object) -> None:
        is_same = self._get_written_content(at_start) is self._get_written_content(at_end)
        require(is_same, "buffer", "a buffer was overwritten during its upload")

    def observe_set_event(self, generation: int, step: int) -> None:
        self._set_steps[generation] = max(self._set_steps[generation], step)

    def observe_snapshot(self, generation: int, rank: int, buffer_index: int, step: int) -> None:
        """A failure during the write must find the logged set, or a newer one, in other buffers."""
        steps, set_step = self._buffer_steps[generation, rank], self._set_steps[generation]
        if steps.pop(buffer_index, None) == set_step:
            world_size = self._running_commits[generation].world_size
            ranks = (self._buffer_steps[generation, r].values() for r in range(world_size))
            newest_step = max(set(steps.values()).intersection(*ranks), default=0)
            require(newest_step > set_step, "buffer", f"step {step} overwrote the newest set")
        steps[buffer_index] = step

    def observe_buffer_corruption(self, before: object, after: object) -> None:
        self._corrupted_buffers[id(after)] = (after, self._get_written_content(before))

    def observe_read_back(
        self, attempt: tuple[int, int], fragments: tuple[FragmentId, ...]
    ) -> None:
        if any(fragment.key[:2] == attempt for fragment in fragments):
            self._read_back_times[attempt] = self._loop.now

    def observe_proposal(self, record: ControlRecord) -> None:
        for stored in (*record.iterate_objects(), *list_shared_objects(record)):
            self._proposal_times.setdefault(stored.key[:2], self._loop.now)
        for added in record.checkpoints[-1:]:  # An adoption may upload nothing under its own key.
            attempt = (added.generation, added.attempt)
            self._proposal_times.setdefault(attempt, self._loop.now)
            self._prepare_times.setdefault(attempt, self._adoption_times.get(added.generation, 0.0))

    def get_proposal_time(self, key: ObjectKey) -> float:
        return self._proposal_times[key[:2]]

    def observe_intact(self, disk: Disk, fragment: FragmentId) -> None:
        self._loss_times.pop((disk.state.node_id, fragment), None)
        self._removal_times.pop((disk.state.node_id, fragment), None)

    def observe_loss(self, disk: Disk, fragment: FragmentId, is_silent: bool = False) -> None:
        self._loss_times.setdefault((disk.state.node_id, fragment), self._loop.now)
        if not is_silent:
            self._removal_times.setdefault((disk.state.node_id, fragment), self._loop.now)

    def observe_deletion(self, disk: Disk, fragment: FragmentId) -> None:
        self._collected_keys.add(fragment.key)
        if fragment.key in self.live_objects:
            raise Violation("collection", f"node {disk.state.node_id} deleted live {fragment}")
        is_adopted = self.newest and fragment.key[:2] == self.newest.index.adopted_attempt
        require(not is_adopted, "collection", f"{fragment} was deleted after its adoption")

    def observe_session(self, generation: int, rank: int) -> None:
        is_first = (generation, rank) not in self._sessions
        require(is_first, "fencing", f"rank {rank} ran twice in generation {generation}")
        self._sessions.add((generation, rank))

    def observe_start(
        self, generation: int, rank: int, world_size: int, step: int, state: int
    ) -> None:
        self.start_steps[generation] = step
        # Between the two, the generation may have committed its predecessor's local snapshots.
        first, last = self._first_commits.get(generation), self._running_commits.get(generation)
        earlier = [
            self._get_kept_step(r, last) for g, r in self._last_commits.items() if g < generation
        ]
        require(
            step == get_step(last) >= self._get_kept_step(first, last) >= max(earlier, default=0),
            "newest",
            f"generation {generation} starts at step {step}, after commits of {earlier}",
        )
        saved_states = self.get_reference(self._running_commits[generation]).states[step]
        is_equal = state == job.reshard_states(saved_states, world_size)[rank]
        require(is_equal, "exactly_once", f"rank {rank} restored a wrong state at step {step}")

    def observe_step(self, generation: int, world_size: int, step: int) -> None:
        """A rollback may restore the count of workers that have outlived the outcome."""
        records = (self._running_commits[generation], self._last_commits[generation])
        expected = {len(self.get_reference(record).start_states[step]) for record in records}
        require(world_size in expected, "resize", f"step {step} ran with {world_size} workers")

    def observe_set_upload(self, set_generation: int, generation: int) -> None:
        later = [other for other in self.start_steps if set_generation < other < generation]
        require(not later, "fencing", f"a set of generation {set_generation} outlived {later}")

    def observe_return(self, generation: int, rank: int, state: int) -> None:
        states = self.get_reference(self._running_commits[generation]).start_states[-1]
        is_equal = state == states[rank]
        require(is_equal, "exactly_once", f"rank {rank} returned with a wrong state")
        self._returned_ranks[len(states)].add(rank)

    def observe_commit_event(self, generation: int, step: int) -> None:
        is_committed = get_step(self._last_commits.get(generation)) == step
        require(is_committed, "durable", f"step {step} was logged as saved without a commit")

    def observe_commit(self, record: ControlRecord) -> None:
        content = _encode_content(record)
        for voters in filter(None, (record.voters, record.membership.next_voters)):
            count = len(self._sync_nodes[content].intersection(voters))
            message = f"{record.version} is committed, but synced on {count} of {len(voters)}"
            require(2 * count > len(voters), "durable", message)
        self._check_history(record, content)
        self._check_adoption(record)
        objects = {stored.key: stored for stored in record.iterate_objects()}
        objects |= {stored.key: stored for stored in list_shared_objects(record)}
        for key in sorted(objects.keys() - self._checked_keys):
            self._check_redundancy(objects[key], key[:2])
        self.manifests.observe_commit(record, objects)
        if self.newest is None or record.version > self.newest.version:
            for key in objects.keys() & self.live_objects.keys() if self._replacement_times else ():
                self._check_replacement(self.live_objects[key], objects[key])
            self.newest, self.live_objects = record, objects
            is_intact = self._collected_keys.isdisjoint(objects)
            require(is_intact, "collection", f"{record.version} names a collected object")
        for checkpoint in record.checkpoints:
            self._check_checkpoint(checkpoint, self.get_reference(record))
        self._check_new_manifest(record)
        self._checked_keys.update(objects)
        self._check_output(record)
        self._check_bounds(record, len(_encode_content(record, record.member_process_ids)))
        if record.finished:
            world_size = len(self.get_reference(record).start_states[-1])
            is_done = len(self._returned_ranks[world_size]) == world_size
            require(is_done, "complete", f"finished with {self._returned_ranks} returned")
            require(get_step(record) == self._step_count, "complete", "finished before the end")

    def _get_written_content(self, content: object) -> object:
        return self._corrupted_buffers.get(id(content), (None, content))[1]

    def _get_damage_deadlines(self, attempt: tuple[int, int]) -> tuple[float, float]:
        """Return the times before which attempt must find a corruption, and a removal."""
        prepare_time, proposal_time = self._prepare_times[attempt], self._proposal_times[attempt]
        read_back_time = self._read_back_times.get(attempt, prepare_time)
        return (
            max(prepare_time, proposal_time - MAX_CORRUPTION_AGE_SECONDS),
            max(prepare_time, read_back_time, proposal_time - MAX_REMOVAL_AGE_SECONDS),
        )

    def _check_history(self, record: ControlRecord, content: bytes) -> None:
        generation, sequence = record.version
        is_same = self._committed_contents.setdefault(sequence, content) == content
        require(is_same, "newest", f"sequence {sequence} was committed with two contents")
        self._first_commits.setdefault(generation, record)
        self._last_commits[generation] = record
        if not record.outcome:
            self._running_commits[generation] = record
        pairs = [(r, record) for g, r in self._last_commits.items() if g < generation]
        pairs += [(record, r) for g, r in self._first_commits.items() if g > generation]
        for earlier, later in pairs:
            if earlier.version.sequence > later.version.sequence:
                raise Violation("newest", f"{later.version} lost the commit of {earlier.version}")
        if self.newest and record.version > self.newest.version:
            kept_step = self._get_kept_step(self.newest, record)
            require(get_step(record) >= kept_step, "newest", "the saved step fell")
            self._check_resizes(self.newest, record)

    def _check_adoption(self, record: ControlRecord) -> None:
        """No commit may have let a node delete the attempt, and no later step may have run."""
        previous, adopted = self.newest, record.index.adopted_attempt
        if adopted is None or previous is None or record.version <= previous.version:
            return
        self._adoption_times.setdefault(record.version.generation, self._loop.now)
        (generation, attempt), index = adopted, previous.index
        is_open = previous.version.generation == generation and (
            attempt >= index.next_attempt or attempt in index.open_attempts
        )
        require(is_open or index.adopted_attempt == adopted, "adoption", f"{adopted} was resolved")
        later = [other for other in self.start_steps if other > generation]
        require(not later, "adoption", f"{adopted} outlived the generations {later}")

    def _get_kept_step(self, earlier: ControlRecord | None, later: ControlRecord | None) -> int:
        """Return the step of earlier, unless an operator has rolled the job back before later."""
        if earlier is None or later is None:
            return get_step(earlier)
        targets = {step for _, step in later.archive.rollbacks[len(earlier.archive.rollbacks) :]}
        return min({get_step(earlier), *(targets & self.requested_rollbacks)})

    def _check_resizes(self, earlier: ControlRecord, later: ControlRecord) -> None:
        """Only a rollback removes a resize, and only an operator's command adds one."""
        rollbacks = later.archive.rollbacks[len(earlier.archive.rollbacks) :]
        kept = tuple(r for r in earlier.index.resizes if all(r.step < s for _, s in rollbacks))
        resizes = later.index.resizes
        require(resizes[: len(kept)] == kept, "resize", f"{kept} became {resizes}")
        for resize in resizes[len(kept) :]:
            require(resize.new_count in self.permitted_counts, "resize", f"{resize} is unpermitted")

    def _check_new_manifest(self, record: ControlRecord) -> None:
        """Check the objects of earlier attempts that the newest manifest names."""
        added = record.get_newest_checkpoint()
        if (
            added is None
            or (attempt := (added.generation, added.attempt)) in self._checked_manifests
        ):
            return
        self._checked_manifests.add(attempt)
        _, removal_deadline = self._get_damage_deadlines(attempt)
        outputs = (s for s in record.iterate_output_objects() if s.key not in self._checked_keys)
        for stored in (*added.list_objects(), *outputs):
            if stored.key[:2] <= attempt:  # A later key is of a repair, with a time of its own.
                self._check_redundancy(stored, attempt)
        for previous in record.checkpoints[-2:-1]:
            is_independent = set(previous.list_objects()).isdisjoint(added.list_objects())
            require(is_independent, "independent", f"step {added.step} shares an object")
        for stored in () if self.accepts_lost_output else record.iterate_output_objects():
            present_count = sum(
                self._removal_times.get((node_id, fragment), math.inf) >= removal_deadline
                for fragment, node_id in stored.list_fragments()
            )
            require(present_count >= stored.data_count, "durable", f"{stored.key} is unreadable")

    def _check_redundancy(self, stored: StoredObject, attempt: tuple[int, int]) -> None:
        """A holder may fail while the commit is in flight, but not long before it is proposed."""
        loss_deadline, removal_deadline = self._get_damage_deadlines(attempt)
        distinct_count = len(set(stored.holders))
        require(distinct_count > stored.data_count, "durable", f"{stored} has no redundancy")
        for fragment, node_id in stored.list_fragments():
            if (node_id, fragment) not in self.write_times:
                raise Violation("durable", f"{fragment} was never synced on its holder")
            if self._loss_times.get((node_id, fragment), math.inf) < loss_deadline:
                raise Violation("durable", f"{fragment} was damaged before a read-back was due")
            if self._removal_times.get((node_id, fragment), math.inf) < removal_deadline:
                raise Violation("durable", f"{fragment} was missing before it was proposed")
        is_equal = job.compute_digest(self._contents[stored.key]) == stored.digest
        require(is_equal, "durable", f"{stored.key} does not match its digest")

    def _check_replacement(self, before: StoredObject, after: StoredObject) -> None:
        """Each new holder must have read its fragment back since it was written."""
        if before == after:
            return
        require(after in self._replacement_times, "durable", f"no agent has stored {after}")
        is_distinct = len(set(after.holders)) == len(before.holders)
        require(is_distinct, "durable", f"{after} has fewer holders than {before}")
        for fragment, node_id in set(after.list_fragments()).difference(before.list_fragments()):
            if (node_id, fragment) not in self.write_times:
                raise Violation("durable", f"{fragment} was never synced on its new holder")
            if self._loss_times.get((node_id, fragment), math.inf) < self._replacement_times[after]:
                raise Violation("durable", f"{fragment} was damaged before its read-back")

    def _check_checkpoint(self, checkpoint: Checkpoint, reference: job.ReferenceRun) -> None:
        step, part_count = checkpoint.step, len(checkpoint.parts)
        require(
            part_count == len(reference.states[step]),
            "complete",
            f"step {step} has {part_count} parts",
        )
        for rank, part in enumerate(checkpoint.parts):
            data = self._contents[part.base.key]
            if part.delta:
                data = data[: job.SLOW_BLOCK_BYTES] + self._contents[part.delta.key]
            data = assemble_part(data, part, checkpoint.get_shared_contents(rank), self._contents)
            content = job.compute_digest(data) == part.digest and job.decode_part(data)
            if not content or content[:2] != (rank, step):
                raise Violation("complete", f"step {step} lacks the part of rank {rank}")
            if (content.state, content.cursor) != (reference.states[step][rank], step):
                raise Violation("exactly_once", f"step {step} was saved as {content}")

    def _check_output(self, record: ControlRecord) -> None:
        reference = self.get_reference(record)
        for rank, size in enumerate(reference.output_sizes[get_step(record)]):
            segments = record.outputs.get(rank, ())
            output = b"".join(self._contents[s.stored.key][: s.size] for s in segments)
            if output != reference.outputs[rank][:size]:
                raise Violation("output", f"rank {rank} in {record.version} is no prefix")

    def _check_bounds(self, record: ControlRecord, size: int) -> None:
        self.max_record_bytes = max(self.max_record_bytes, size - len(record.diagnostics.timeline))
        segment_count = max(map(len, record.outputs.values()), default=0)
        node_ids = {
            *record.voters,
            *record.membership.next_voters,
            *record.membership.witnesses,
            *record.membership.next_witnesses,
        }
        node_ids.update(record.storage_nodes)
        node_ids.update(node for stored in record.iterate_objects() for node in stored.holders)
        require(
            sum(not (c.pinned or c.is_milestone) for c in record.checkpoints) <= self._keep_count
            and segment_count <= MAX_SEGMENTS_PER_RANK
            and record.membership.node_names.keys() == node_ids,
            "bounded",
            f"{len(record.checkpoints)} checkpoints, {segment_count} segments of one rank "
            f"and {len(record.membership.node_names)} names for {len(node_ids)} nodes",
        )
