"""Repair of damaged objects, compaction of output, and import from an archive.

All three are one operation: an agent reads objects and stores them again under a new key, and
a commit then replaces the old objects with the new one.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.compaction import apply_merge, find_segments_to_merge
from stepmark.coordinator.checkpoint.confirmation import HolderConfirmation
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.repair_scope import choose_repair_scope
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import is_loss_accepted
from stepmark.coordinator.scheduling.spares import LARGE_JOB_RANKS
from stepmark.coordinator.tasks import TaskScheduler
from stepmark.errors import StepmarkError
from stepmark.protocol.agent import Holder, Rewrite
from stepmark.quorum.record import NO_VERSION, ControlRecord, ObjectKey, StoredObject

IMPORT_FAILURE_LIMIT = 3
"""Of the reads that find one object of the archive missing or damaged."""
STALL_TIMEOUTS = 6
"""A task without progress then goes to another agent. Each stall doubles this for its object."""
WRITE_INTERVAL_SECONDS_PER_RANK = 200e-6
"""A write costs the leader time for each rank, so finished tasks wait this long for the others."""
AVOID_TIMEOUTS = 120
"""For this long after a failed task, an agent gets one only if all others have failed too."""

Plan = tuple[tuple[StoredObject, ...], tuple[int, ...]]
"""The sources of a rewrite, and the bytes to take from each."""


@dataclass
class _Task:
    rewrite: Rewrite
    stored: StoredObject | None = None
    confirmation: HolderConfirmation | None = None
    is_ready: bool = False
    is_source_damaged: bool = False


class Rewrites:
    def __init__(
        self, context: CoordinatorContext, generation: int, allocate_attempt: Callable[[], int]
    ) -> None:
        self.has_garbage = False
        self.redundancy: int | None = None
        self.lacks_fragments = False
        """Whether the newest checkpoint, or output that the job still needs, is unreadable."""
        self.import_count = 0
        self.last_error = ""
        """Of the last task, while there is more to do."""
        self.is_urgent = False
        """Without the leaving nodes, an object keeps under half of its redundancy, rounded down."""
        self._context = context
        self._generation = generation
        self._allocate_attempt = allocate_attempt
        self._plans: list[Plan] = []
        self._has_deadline = False
        self._first_ready_time: float | None = None
        self._is_write_due = False
        self._confirmations: dict[int, HolderConfirmation] = {}
        """By attempt."""
        self._live_keys: set[ObjectKey] = set()
        self._planned_for: tuple[object, ...] = ()
        self._planned_checkpoints: object = None
        self._planned_version = NO_VERSION
        self._proposed_keys: set[ObjectKey] = set()
        """The pending write replaces them, so they need no further task."""
        self._scheduler = TaskScheduler[ObjectKey, _Task](
            STALL_TIMEOUTS * context.config.failure_timeout, 2 * context.config.retry_seconds
        )
        self._damage_counts: Counter[ObjectKey] = Counter()
        self._agent_failure_times: dict[int, float] = {}
        self._successful_agents: set[int] = set()

    @property
    def is_evacuating(self) -> bool:
        """Whether objects are leaving nodes that got SIGTERM, and the last task has not failed."""
        return (
            self._has_deadline and bool(self.tasks or self._proposed_keys) and not self.last_error
        )

    @property
    def tasks(self) -> Mapping[int, _Task]:
        """By the process id of the agent."""
        return self._scheduler.running

    def plan_tasks(
        self,
        record: ControlRecord,
        storage: StorageMap,
        recently_absent: Collection[int],
        leaving_nodes: Set[int] = frozenset(),
    ) -> None:
        """The disks of leaving_nodes may be deleted soon."""
        if record.version != self._planned_version:
            self._planned_version, self._proposed_keys = record.version, set()
        content = (record.outputs, record.index.accepted_lost_keys)
        inputs = (
            *content,
            record.launch,
            record.membership,
            storage,
            recently_absent,
            leaving_nodes,
        )
        # A comparison of the checkpoints would decode those that have just been spooled.
        if record.checkpoints is self._planned_checkpoints and self._planned_for == inputs:
            return
        self._planned_checkpoints, self._planned_for = record.checkpoints, inputs

        def is_repairable(stored: StoredObject) -> bool:
            """A drain also waits for objects with more than parity_count parity fragments."""
            is_redundant = storage.has_full_redundancy(stored, recently_absent)
            if is_redundant and not storage.has_unusable_holder(stored, recently_absent):
                return False
            return storage.may_be_readable(record, stored) if stored.holders else not record.outcome

        keys = [source.key for task in self.tasks.values() for source in task.rewrite.sources]
        nodes = self._context.registry.storage
        scope = choose_repair_scope(record, nodes, keys, is_repairable, storage.is_intact)
        examined = record.replace_index(checkpoints=scope.checkpoints)
        objects = {stored.key: stored for stored in examined.iterate_objects()}
        self._live_keys = set(objects)
        for task in self.tasks.values():
            if self._has_live_sources(task):  # A holder may have returned, or moved.
                holders = _resolve_holders(record, storage, task.rewrite.sources)
                task.rewrite = replace(task.rewrite, holders=holders)
        self._scheduler.retain_items(objects)
        for key in self._damage_counts.keys() - self._live_keys:
            del self._damage_counts[key]
        objects = _omit_intact_duplicates(objects.values(), storage)
        redundancies = {key: storage.get_reported_redundancy(s) for key, s in objects.items()}
        lost_output = {
            key
            for key, stored in objects.items()
            if key.kind == "output"
            and redundancies[key] < 0
            and stored.holders
            and storage.is_lost(stored)
        }
        ignored = {key for key in lost_output if is_loss_accepted(self._context, record, key)}
        counted = [r for key, r in redundancies.items() if key not in ignored]
        counted += map(storage.get_reported_redundancy, scope.samples)
        self.redundancy = min(counted, default=None)
        newest = record.replace_index(checkpoints=record.checkpoints[-1:])
        self.lacks_fragments = (self.redundancy or 0) < 0 and any(
            stored.holders and redundancies.get(stored.key, 0) < 0 and stored.key not in ignored
            for stored in newest.iterate_objects()
        )
        self.import_count = sum(not stored.holders for stored in objects.values())
        damaged = list(filter(is_repairable, objects.values()))
        damaged.sort(key=lambda stored: (redundancies[stored.key], stored.key.kind))
        self._has_deadline = any(not leaving_nodes.isdisjoint(s.holders) for s in damaged)
        self.is_urgent = self._has_deadline and (
            min(map(storage.get_redundancy, damaged)) < storage.tolerance.domain_loss_count // 2
        )
        if self._has_deadline:
            _sort_by_urgency(damaged, examined, storage)
        self._plans = [((stored,), (stored.size,)) for stored in damaged]
        for segments in () if self.import_count or record.outcome else record.outputs.values():
            if merged := find_segments_to_merge(segments, lost_output):
                self._plans.append((tuple(s.stored for s in merged), tuple(s.size for s in merged)))
        if not self._plans:
            self.last_error = ""

    def advance_tasks(
        self,
        now: float,
        record: ControlRecord,
        storage: StorageMap,
        spares: Sequence[int],
        ranks: Collection[int],
    ) -> None:
        """spares and ranks are the process ids that may get a task, in order of preference."""
        for process_id, task in list(self.tasks.items()):
            if error := self._advance_task(now, record, process_id, task):
                self._record_failure(now, record, process_id, error)
        self._schedule_write(now, record)
        self._confirmations = {
            task.rewrite.key.attempt: task.confirmation
            for task in self.tasks.values()
            if task.confirmation
        }
        if self.tasks:
            self._cancel_stalled_task(now, [*spares, *ranks])
        if not self._plans or not storage.can_store():
            return
        agent_count = len(self._context.registry.agents) or len(spares)
        limit = agent_count if self.import_count or self._has_deadline else max(2, agent_count // 8)
        agents = self._choose_agents(now, spares, ranks)
        busy = {source.key for task in self.tasks.values() for source in task.rewrite.sources}
        busy |= self._proposed_keys
        due_plans = (
            (sources, sizes)
            for sources, sizes in self._plans
            if all(s.key not in busy and self._scheduler.is_due(now, s.key) for s in sources)
        )
        for process_id, (sources, sizes) in self._scheduler.match_agents(due_plans, agents, limit):
            busy.update(source.key for source in sources)
            key = ObjectKey(self._generation, self._allocate_attempt(), *sources[0].key[2:])
            holders = _resolve_holders(record, storage, sources)
            segments = record.outputs.get(key.rank, ())
            offset = next((s.offset for s in segments if s.stored == sources[0]), 0)
            # The archive may have moved. The digests refuse the objects of another one.
            url = record.index.archive_url and (
                self._context.config.archive_url or record.index.archive_url
            )
            rewrite = Rewrite(key, sources, sizes, holders, url, offset)
            self._scheduler.start_task(now, process_id, sources[0].key, _Task(rewrite))

    def update_record(
        self, record: ControlRecord, keys_in_use: Set[ObjectKey] = frozenset()
    ) -> ControlRecord:
        """Apply the finished tasks that retire none of keys_in_use. The caller must propose it."""
        replacements: dict[ObjectKey, StoredObject] = {}
        for process_id, task in list(self.tasks.items()) if self._is_write_due else ():
            if not task.is_ready or task.stored is None:
                continue
            if any(source.key in keys_in_use for source in task.rewrite.sources):
                continue
            self._scheduler.end_task(process_id)
            self._first_ready_time = None
            self._proposed_keys.update(source.key for source in task.rewrite.sources)
            self._agent_failure_times.pop(process_id, None)
            self.last_error = ""
            self.has_garbage = True
            if len(task.rewrite.sources) == 1:
                replacements[task.rewrite.sources[0].key] = task.stored
            else:
                record = apply_merge(record, task.rewrite, task.stored)
            key, source_count = task.stored.key, len(task.rewrite.sources)
            self._context.log_event("rewrite", rank=key.rank, kind=key.kind, sources=source_count)
        return record.replace_objects(replacements) if replacements else record

    def find_confirmation(self, attempt: int) -> HolderConfirmation | None:
        return self._confirmations.get(attempt)

    def handle_write_proposed(self) -> None:
        self.has_garbage = False

    def list_open_attempts(self) -> list[int]:
        return [task.rewrite.key.attempt for task in self.tasks.values()]

    def _schedule_write(self, now: float, record: ControlRecord) -> None:
        """The wait ends before the presence checks expire."""
        ready_count = sum(task.is_ready for task in self.tasks.values())
        self._first_ready_time = (self._first_ready_time or now) if ready_count else None
        seconds = WRITE_INTERVAL_SECONDS_PER_RANK * record.world_size
        seconds = min(seconds, self._context.config.failure_timeout / 2)
        is_overdue = now - (self._first_ready_time or now) >= seconds
        is_small = record.world_size < LARGE_JOB_RANKS
        self._is_write_due = is_small or is_overdue or ready_count == len(self.tasks)

    def _choose_agents(self, now: float, spares: Sequence[int], ranks: Iterable[int]) -> list[int]:
        """A task slows a rank, so ranks help only if no spare works or an object is at risk."""
        start_time = now - AVOID_TIMEOUTS * self._context.config.failure_timeout
        failure_times = {key: t for key, t in self._agent_failure_times.items() if t > start_time}
        self._agent_failure_times = failure_times
        agents = [key for key in spares if key not in failure_times]
        if not agents or self.redundancy == 0 or self.is_urgent:
            agents += (key for key in ranks if key not in failure_times)
        return agents or sorted([*spares, *ranks], key=failure_times.__getitem__)

    def _cancel_stalled_task(self, now: float, agents: Iterable[int]) -> None:
        """Without another agent, the task goes on: it may only be slow."""
        for process_id, task in self.tasks.items():
            if task.confirmation is None and (
                error := self._scheduler.describe_stall(now, process_id)
            ):
                if all(agent in self.tasks for agent in agents):
                    self.last_error = self._describe_error(process_id, error)
                else:
                    self._scheduler.double_timeout(task.rewrite.sources[0].key)
                    self._end_failed_task(now, process_id, error)
                return

    def _describe_error(self, process_id: int, error: str) -> str:
        report = self._context.registry.find_agent(process_id)
        return f"{report.info.name}: {error}" if report else error

    def _has_live_sources(self, task: _Task) -> bool:
        return self._live_keys.issuperset(source.key for source in task.rewrite.sources)

    def _advance_task(
        self, now: float, record: ControlRecord, process_id: int, task: _Task
    ) -> str | None:
        report, key = self._context.registry.find_agent(process_id), task.rewrite.key
        if not self._has_live_sources(task):
            return "the object was retired"
        if task.confirmation is None:
            if report is None:
                return "the agent failed"
            self._scheduler.observe_progress(now, process_id, report.rewrite_progress)
            if report.rewrite is None or report.rewrite.key != key:
                return None
            if (stored := report.rewrite.stored) is None:
                task.is_source_damaged = report.rewrite.is_source_damaged
                return report.rewrite.error
            task.stored = stored
            self._successful_agents.add(process_id)
            task.confirmation = HolderConfirmation(self._context, *key[:2], [stored])
        task.is_ready = task.confirmation.confirm_objects(now, record)
        return task.confirmation.error

    def _end_failed_task(self, now: float, process_id: int, error: str) -> None:
        task = self._scheduler.end_task(process_id)
        self.has_garbage = True
        if not self._has_live_sources(task):
            return
        if task.confirmation is None:  # Otherwise the agent has done its part.
            self._agent_failure_times[process_id] = now
        self.last_error = error = self._describe_error(process_id, error)
        self._context.log_event("rewrite_failed", rank=task.rewrite.key.rank, message=error)

    def _record_failure(
        self, now: float, record: ControlRecord, process_id: int, error: str
    ) -> None:
        task = self.tasks[process_id]
        source = task.rewrite.sources[0]
        self._end_failed_task(now, process_id, error)
        if source.key not in self._live_keys:
            return
        self._scheduler.delay_retry(now, source.key)
        if source.holders or not task.is_source_damaged:
            return
        self._damage_counts[source.key] += self._is_archive_at_fault(record, process_id)
        if self._damage_counts[source.key] >= IMPORT_FAILURE_LIMIT:
            message = f"cannot import the archive: {self.last_error}"
            if (url := self._context.config.archive_url) and url != record.index.archive_url:
                message = (
                    f"this job imports step {record.get_committed_step()} "
                    f"of {record.index.archive_url}; "
                    f"unless {url} is a copy of that, import it with an empty --dir. "
                    f"As a copy, it fails with: {self.last_error}"
                )
            raise StepmarkError(message)

    def _is_archive_at_fault(self, record: ControlRecord, process_id: int) -> bool:
        """An agent that has imported nothing may lack the archive's mount."""
        agents = self._context.registry.agents
        have_all_failed = agents.keys() <= self._agent_failure_times.keys()
        return process_id in self._successful_agents or (
            have_all_failed and len(agents) >= record.world_size
        )


def _omit_intact_duplicates(
    objects: Iterable[StoredObject], storage: StorageMap
) -> dict[ObjectKey, StoredObject]:
    """Keep one of the intact objects with equal holders, and all other objects."""
    kept, samples = {}, {}
    for stored in objects:
        if storage.is_intact(stored):
            samples[stored.data_count, stored.holders] = stored
        else:
            kept[stored.key] = stored
    return kept | {stored.key: stored for stored in samples.values()}


def _sort_by_urgency(
    objects: list[StoredObject], record: ControlRecord, storage: StorageMap
) -> None:
    """Those that would become unreadable come first, and of each kind those that a resume needs.

    A resume needs the newest checkpoint and all output. Pins and milestones precede the rest.
    """
    older = sorted(
        record.checkpoints[:-1], key=lambda c: (not (c.pinned or c.is_milestone), -c.step)
    )
    groups = [checkpoint.list_objects() for checkpoint in record.checkpoints[-1:]]
    groups.append(list(record.iterate_output_objects()))
    groups += (checkpoint.list_objects() for checkpoint in older)
    priorities: dict[ObjectKey, int] = {}
    for priority, group in enumerate(groups):
        for stored in group:
            priorities.setdefault(stored.key, priority)
    objects.sort(key=lambda stored: (storage.get_redundancy(stored) >= 0, priorities[stored.key]))


def _resolve_holders(
    record: ControlRecord, storage: StorageMap, sources: tuple[StoredObject, ...]
) -> tuple[Holder, ...]:
    return storage.resolve_holders(record, (node for source in sources for node in source.holders))
