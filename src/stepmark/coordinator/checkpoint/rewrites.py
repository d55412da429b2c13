"""Repair of damaged objects, compaction of output, and import from an archive.

All three are one operation: an agent reads objects and stores them again under a new key, and
a commit then replaces the old objects with the new one. Where replacement.py allows it, a repair
stores only the missing fragments, under the old key. The tasks follow repair_plan.py.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, takewhile
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.compaction import apply_merge
from stepmark.coordinator.checkpoint.confirmation import HolderConfirmation
from stepmark.coordinator.checkpoint.intervals import MAX_CHECKPOINT_SECONDS
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.repair_plan import (
    Priority,
    Repair,
    RepairPlan,
    create_repair_plan,
)
from stepmark.coordinator.checkpoint.replacement import plan_replacement
from stepmark.coordinator.checkpoint.task_rate import TaskRate
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.spares import LARGE_JOB_RANKS
from stepmark.coordinator.tasks import TaskScheduler
from stepmark.errors import StepmarkError
from stepmark.protocol.agent import Holder, Placement, Rewrite
from stepmark.quorum.record import NO_VERSION, ControlRecord, ObjectKey, StoredObject

IMPORT_FAILURE_LIMIT = 3
"""Of the reads that find one object of the archive missing or damaged."""
STALL_TIMEOUTS = 6
"""A task without progress then goes to another agent. Each stall doubles this for its object."""
WRITE_INTERVAL_SECONDS_PER_RANK = 200e-6
"""A write costs the leader time for each rank, so finished tasks wait this long for the others."""
AVOID_TIMEOUTS = 120
"""For this long after a failed task, an agent gets one only if all others have failed too."""
WASTED_TRANSFER_LIMIT = 3
"""After this many tasks of one object have moved bytes and failed, its bytes are no progress."""
LOST_REPLACEMENT_LIMIT = 2
"""After this many replacements without a commit, an object is stored again as a whole."""
MIN_BACKLOG_COUNT = 16
"""With more waiting repairs, an agent does not wait for the commit of a small object."""
MAX_DETACHED_COUNT, MAX_DETACHED_BYTES = 256, 4 << 20
"""The size is that of one object. Together they bound the space that no record names yet."""
DETACHED_WRITE_SECONDS = 1.0
"""Each write needs a new plan, so detached tasks wait this long for the others."""
MAX_DEFERRAL_SECONDS = 1.5 * MAX_CHECKPOINT_SECONDS
"""This long after a commit, no repair is left to the next one."""


class RewriteLimits(NamedTuple):
    """What the job's state leaves to the rewrites. See coordinator/repair_policy.py."""

    idle_agents: Sequence[int] = ()
    """The process ids of those whose task slows no step, in order of preference."""
    rank_agents: Collection[int] = ()
    start_priority: Priority = Priority.WIDENING
    """No task of a later priority starts."""
    keep_priority: Priority = Priority.WIDENING
    """The tasks of a later priority are cancelled."""
    rank_priority: Priority = Priority.ENDANGERED_PIN
    """Up to this one, and for an object without redundancy, every agent takes a task."""
    is_throttled: bool = False
    """Only an eighth of the agents take the other tasks."""
    bytes_per_second: float | None = None
    """Of each repair of a checkpoint's object that is not at risk."""


@dataclass
class _Task:
    rewrite: Rewrite
    attempt: int
    """In the current generation. It identifies the confirmation."""
    start_time: float
    placement: Placement
    """The one that the agent gets with the task."""
    follows_failure: bool
    """It then counts as progress only once it has moved bytes."""
    stored: StoredObject | None = None
    confirmation: HolderConfirmation | None = None
    is_ready: bool = False
    is_source_damaged: bool = False
    has_advanced: bool = False
    is_long: bool = False
    """The record must list it in open_rewrites, so that it outlasts the generation."""
    is_detached: bool = False
    """Its agent is free for the next task, while this one is confirmed and recorded."""

    @property
    def source_key(self) -> ObjectKey:
        return self.rewrite.sources[0].key

    @cached_property
    def rate(self) -> TaskRate:
        source, replacement = self.rewrite.sources[0], self.rewrite.replacement
        size = sum(self.rewrite.sizes)
        count = len(replacement.numbers if replacement else source.holders)
        write_bytes = size * count / source.data_count
        read_bytes = write_bytes if replacement and replacement.may_copy else size
        return TaskRate(self.start_time, read_bytes, write_bytes)

    @property
    def kept_holders(self) -> set[int]:
        """Those of the source's holders that get no fragment, and still count afterwards."""
        if (replacement := self.rewrite.replacement) is None:
            return set()
        holders = enumerate(self.rewrite.sources[0].holders)
        return {node for number, node in holders if number not in replacement.numbers}


class Rewrites:
    def __init__(
        self, context: CoordinatorContext, generation: int, allocate_attempt: Callable[[], int]
    ) -> None:
        self.has_garbage = False
        self.plan = RepairPlan()
        self.last_error = ""
        """Of the last task, while there is more to do."""
        self.is_moving_data = False
        """Whether a task has advanced within the failure timeout, or its result is on its way."""
        self.restoring_objects: dict[ObjectKey, StoredObject] = {}
        """They have been replaced, but stay on disk while a rank may restore from them."""
        self._context = context
        self._generation = generation
        self._allocate_attempt = allocate_attempt
        self._first_ready_time: float | None = None
        self._is_write_due = False
        self._confirmations: dict[int, HolderConfirmation] = {}
        """By attempt."""
        self._planned_for: tuple[object, ...] = ()
        self._planned_checkpoints: object = None
        self._planned_version = NO_VERSION
        self._proposed_keys: set[ObjectKey] = set()
        """The pending write replaces them, so they need no further task."""
        self._scheduler = TaskScheduler[ObjectKey, _Task](
            STALL_TIMEOUTS * context.config.failure_timeout, 2 * context.config.retry_seconds
        )
        self._damage_counts: Counter[ObjectKey] = Counter()
        self._wasted_counts: Counter[ObjectKey] = Counter()
        self._lost_replacement_counts: Counter[ObjectKey] = Counter()
        """Such a task may have crashed its agent, or left fragments that only a new key deletes."""
        self._committed_step, self._commit_time = -1, 0.0
        self._best_bytes_per_second = 0.0
        self._moved_keys: set[ObjectKey] = set()
        """Each object leaves a slow agent only once, because the cause may be elsewhere."""
        self._agent_failure_times: dict[int, float] = {}
        self._successful_agents: set[int] = set()

    @property
    def import_count(self) -> int:
        return self.plan.import_count

    @property
    def tasks(self) -> Mapping[int, _Task]:
        """Those that occupy an agent, by its process id."""
        return {key: task for key, task in self._tasks.items() if not task.is_detached}

    @property
    def _tasks(self) -> Mapping[int, _Task]:
        """Also the detached ones, by their negated attempt, which is no process id."""
        return self._scheduler.running

    def inherit_tasks(self, now: float, previous: "Rewrites", record: ControlRecord) -> None:
        """Continue the previous generation's tasks whose fragments record still protects."""
        self._agent_failure_times = previous._agent_failure_times
        self._committed_step, self._commit_time = previous._committed_step, previous._commit_time
        self._moved_keys = previous._moved_keys
        self._lost_replacement_counts = previous._lost_replacement_counts
        lasting_tasks = previous.list_lasting_tasks(record)
        for process_id in previous._tasks.keys() - lasting_tasks.keys():
            previous._cancel_task(process_id)
        for process_id, task in lasting_tasks.items():
            task.attempt, task.confirmation, task.is_ready = self._allocate_attempt(), None, False
            self._scheduler.start_task(now, process_id, task.source_key, task)

    def list_lasting_tasks(self, record: ControlRecord) -> dict[int, _Task]:
        keys = set(record.index.open_rewrites)
        return {key: task for key, task in self._tasks.items() if task.rewrite.key[:2] in keys}

    def is_commit_overdue(self, now: float, record: ControlRecord) -> bool:
        """Call it in each tick, because it also observes the commits."""
        if (step := record.get_committed_step()) != self._committed_step:
            self._committed_step, self._commit_time = step, now
        return now - self._commit_time > MAX_DEFERRAL_SECONDS

    def plan_tasks(
        self,
        record: ControlRecord,
        storage: StorageMap,
        recently_absent: Collection[int],
        expects_commit: bool,
    ) -> None:
        if record.version != self._planned_version:
            self._planned_version, self._proposed_keys = record.version, set()
        content = (record.outputs, record.index.accepted_lost_keys)
        inputs = (
            *content,
            record.launch,
            record.membership,
            storage,
            recently_absent,
            expects_commit,
        )
        # A comparison of the checkpoints would decode those that have just been spooled.
        if record.checkpoints is self._planned_checkpoints and self._planned_for == inputs:
            return
        self._planned_checkpoints, self._planned_for = record.checkpoints, inputs
        keys = [source.key for task in self._tasks.values() for source in task.rewrite.sources]
        self.plan = create_repair_plan(
            self._context, record, storage, recently_absent, keys, expects_commit
        )
        for task in self._tasks.values():
            if self._has_live_sources(task):  # A holder may have returned, or moved.
                holders = _resolve_holders(record, storage, task.rewrite.sources)
                task.rewrite = replace(task.rewrite, holders=holders)
        self._scheduler.retain_items(self.plan.live_keys)
        for counts in (self._damage_counts, self._wasted_counts):
            for key in [key for key in counts if key not in self.plan.live_keys]:
                del counts[key]
        if keys_outside_plan := self._lost_replacement_counts.keys() - self.plan.live_keys:
            attempts = {a for c in record.checkpoints for a in c.object_summary.attempts}
            for key in keys_outside_plan:
                if key.kind == "output" or key[:2] not in attempts:
                    del self._lost_replacement_counts[key]
        if not self.plan.repairs:
            self.last_error = ""

    def advance_tasks(
        self, now: float, record: ControlRecord, storage: StorageMap, limits: RewriteLimits
    ) -> None:
        agents = {*limits.idle_agents, *limits.rank_agents} if self._tasks else set()
        for process_id, task in list(self._tasks.items()):
            if error := self._advance_task(now, record, process_id, task):
                self._record_failure(now, record, process_id, error)
            elif not self._is_task_needed(task, storage, limits, process_id in agents):
                self._cancel_task(process_id)
            elif not task.is_detached:
                task.is_long |= now - task.start_time > self._context.config.failure_timeout / 2
        self._detach_tasks(now)
        self._schedule_write(now, record)
        self._confirmations = {
            task.attempt: task.confirmation for task in self._tasks.values() if task.confirmation
        }
        self._cancel_stalled_task(now, agents)
        if self.plan.repairs and storage.can_store():
            self._start_tasks(now, record, storage, limits)
        if storage.signalled_nodes:
            self._cancel_slow_tasks(now, limits)
        else:
            self._moved_keys, self._best_bytes_per_second = set(), 0.0
        self.is_moving_data = bool(self._proposed_keys) or any(
            self._is_task_moving(now, process_id, task) for process_id, task in self._tasks.items()
        )

    def cancel_if_stored_on(self, drained_nodes: Set[int]) -> None:
        """A task may have started before the drain."""
        for process_id, task in list(self._tasks.items()):
            if task.stored and not drained_nodes.isdisjoint(task.stored.holders):
                self._cancel_task(process_id)

    def update_record(self, record: ControlRecord, restoring_keys: Set[ObjectKey]) -> ControlRecord:
        """Apply the finished tasks. The caller must propose the result.

        restoring_keys are of the objects that a rank may still read. It is empty once none does.
        """
        replacements: dict[ObjectKey, StoredObject] = {}
        if not restoring_keys:
            self.restoring_objects = {}
        for process_id, task in list(self._tasks.items()) if self._is_write_due else ():
            if not task.is_ready or task.stored is None:
                continue
            self._scheduler.end_task(process_id)
            self._first_ready_time = None
            self._proposed_keys.update(source.key for source in task.rewrite.sources)
            self._agent_failure_times.pop(process_id, None)
            self.last_error = ""
            self.has_garbage = True
            if task.source_key in restoring_keys:
                self.restoring_objects.setdefault(task.source_key, task.rewrite.sources[0])
            if len(task.rewrite.sources) == 1:
                replacements[task.source_key] = task.stored
            else:
                record = apply_merge(record, task.rewrite, task.stored)
            key, source_count = task.stored.key, len(task.rewrite.sources)
            fragment_count = len(set(task.stored.holders).difference(task.kept_holders))
            self._context.log_event(
                "rewrite",
                rank=key.rank,
                kind=key.kind,
                sources=source_count,
                fragments=fragment_count,
            )
        if (keys := tuple(self.restoring_objects)) != record.index.restoring_keys:
            record = record.replace_index(restoring_keys=keys)
        return record.replace_objects(replacements) if replacements else record

    def find_confirmation(self, attempt: int) -> HolderConfirmation | None:
        return self._confirmations.get(attempt)

    def handle_write_proposed(self) -> None:
        self.has_garbage = False

    def list_open_attempts(self) -> list[int]:
        return [task.attempt for task in self._tasks.values()]

    def list_open_rewrites(self) -> tuple[tuple[int, int], ...]:
        return tuple(task.rewrite.key[:2] for task in self._tasks.values() if task.is_long)

    def _detach_tasks(self, now: float) -> None:
        """A widening is never detached, because its disks are full."""
        waiting_count = len(self.plan.repairs) - len(self._tasks) - len(self._proposed_keys)
        if waiting_count <= MIN_BACKLOG_COUNT or self.plan.is_widening:
            return
        tasks = self.tasks
        free_count = MAX_DETACHED_COUNT - (len(self._tasks) - len(tasks))
        for process_id, task in tasks.items():
            is_small = task.stored is not None and task.stored.size <= MAX_DETACHED_BYTES
            if is_small and free_count > 0 and not task.is_long:
                task.is_detached, free_count = True, free_count - 1
                self._agent_failure_times.pop(process_id, None)
                self._scheduler.end_task(process_id)
                self._scheduler.start_task(now, -task.attempt, task.source_key, task)

    def _schedule_write(self, now: float, record: ControlRecord) -> None:
        """The wait ends before the presence checks expire."""
        ready_count = sum(task.is_ready for task in self._tasks.values())
        self._first_ready_time = (self._first_ready_time or now) if ready_count else None
        seconds = WRITE_INTERVAL_SECONDS_PER_RANK * record.world_size
        is_small = record.world_size < LARGE_JOB_RANKS
        if any(task.is_detached for task in self._tasks.values()):
            seconds, is_small = max(seconds, DETACHED_WRITE_SECONDS), False
        seconds = min(seconds, self._context.config.failure_timeout / 2)
        is_overdue = now - (self._first_ready_time or now) >= seconds
        self._is_write_due = is_small or is_overdue or ready_count == len(self._tasks)

    def _is_task_needed(
        self, task: _Task, storage: StorageMap, limits: RewriteLimits, is_agent_allowed: bool
    ) -> bool:
        """A result that exists is recorded whatever its priority, unless it is less safe."""
        if task.stored:
            redundancy = min(map(storage.get_redundancy, task.rewrite.sources))
            if task.rewrite.replacement:
                return storage.get_redundancy(task.stored) >= redundancy
            return storage.may_replace([task.stored], redundancy)
        repair = self.plan.repairs.get(task.source_key)
        if repair is None or repair.priority > limits.keep_priority or not is_agent_allowed:
            return False
        if task.rewrite.bytes_per_second and not _may_be_paced(repair, storage):
            return False
        if replacement := task.rewrite.replacement:
            targets = replacement.targets[: len(replacement.numbers)]
            return not all(target.node_id in storage.signalled_nodes for target in targets)
        return not storage.is_endangered(task.placement)

    def _is_task_moving(self, now: float, process_id: int, task: _Task) -> bool:
        idle_seconds = self._scheduler.get_idle_seconds(now, process_id)
        if task.confirmation is None and idle_seconds >= self._context.config.failure_timeout:
            return False
        if task.has_advanced:
            return self._wasted_counts[task.source_key] < WASTED_TRANSFER_LIMIT
        return not (task.follows_failure and self.last_error)

    def _preempt_tasks(self, now: float, limits: RewriteLimits) -> None:
        """Cancel the last tasks of later priorities if the urgent repairs lack agents."""
        repairs, priority = self.plan.repairs, min(limits.rank_priority, limits.start_priority)
        running = {task.source_key for task in self._tasks.values()} | self._proposed_keys
        urgent = takewhile(lambda key: repairs[key].priority <= priority, repairs)
        waiting_count = sum(k not in running and self._scheduler.is_due(now, k) for k in urgent)
        if not waiting_count:
            return
        agents = chain(*self._choose_agents(now, limits))
        missing_count = waiting_count - sum(key not in self._tasks for key in agents)
        later = [
            (repair.priority, task.start_time, process_id)
            for process_id, task in self._tasks.items()
            if (repair := repairs.get(task.source_key)) and not task.stored
            if repair.priority > limits.rank_priority
            and process_id not in self._agent_failure_times
        ]
        for _, _, process_id in sorted(later, reverse=True)[: max(0, missing_count)]:
            self._cancel_task(process_id)

    def _start_tasks(
        self, now: float, record: ControlRecord, storage: StorageMap, limits: RewriteLimits
    ) -> None:
        self._preempt_tasks(now, limits)
        idle, ranks = self._choose_agents(now, limits)
        is_rank_required = not idle
        idle, ranks = (
            [key for key in keys[::-1] if key not in self._tasks] for keys in (idle, ranks)
        )
        throttled_count = max(2, len(self._context.registry.agents) // 8)
        busy = {source.key for task in self._tasks.values() for source in task.rewrite.sources}
        busy |= self._proposed_keys
        task_count = len(self.tasks)
        for repair in self.plan.repairs.values():
            if repair.priority > limits.start_priority or not (idle or ranks):
                return
            is_urgent = repair.priority <= limits.rank_priority or repair.redundancy <= 0
            agents = idle or (ranks if is_urgent or is_rank_required else [])
            is_at_limit = limits.is_throttled and task_count >= throttled_count
            if repair.priority is Priority.WIDENING:  # Each takes space before it frees some.
                is_at_limit = task_count >= throttled_count // 2
            if not agents or (is_at_limit and not is_urgent):
                continue
            keys = [source.key for source in repair.sources]
            if any(key in busy or not self._scheduler.is_due(now, key) for key in keys):
                continue
            report = self._context.registry.find_agent(agents[-1])
            assert report
            placement = storage.get_rewrite_placement(
                report.info.machine, keys[0].rank, record.world_size
            )
            if not storage.is_endangered(placement):
                busy.update(keys)
                rewrite = self._create_rewrite(record, storage, repair, limits)
                task = _Task(rewrite, rewrite.key.attempt, now, placement, bool(self.last_error))
                self._scheduler.start_task(now, agents.pop(), keys[0], task)
                task_count += 1

    def _create_rewrite(
        self, record: ControlRecord, storage: StorageMap, repair: Repair, limits: RewriteLimits
    ) -> Rewrite:
        sources = repair.sources
        key = ObjectKey(self._generation, self._allocate_attempt(), *sources[0].key[2:])
        holders = _resolve_holders(record, storage, sources)
        segments = record.outputs.get(key.rank, ())
        offset = next((s.offset for s in segments if s.stored == sources[0]), 0)
        # The archive may have moved. The digests refuse the objects of another one.
        url = record.index.archive_url and (
            self._context.config.archive_url or record.index.archive_url
        )
        replacement = None
        may_replace = self.plan.may_replace_fragments and repair.priority <= Priority.OLDER
        if may_replace and self._lost_replacement_counts[sources[0].key] < LOST_REPLACEMENT_LIMIT:
            replacement = plan_replacement(record, storage, sources[0])
        rate = limits.bytes_per_second if _may_be_paced(repair, storage) else None
        return Rewrite(key, sources, repair.sizes, holders, url, offset, replacement, rate)

    def _choose_agents(self, now: float, limits: RewriteLimits) -> tuple[list[int], list[int]]:
        """Return the idle agents and the ranks' agents, without those that have recently failed."""
        start_time = now - AVOID_TIMEOUTS * self._context.config.failure_timeout
        failure_times = {key: t for key, t in self._agent_failure_times.items() if t > start_time}
        self._agent_failure_times = failure_times
        idle = [key for key in limits.idle_agents if key not in failure_times]
        ranks = [key for key in limits.rank_agents if key not in failure_times]
        if idle or ranks:
            return idle, ranks
        return sorted([*limits.idle_agents, *limits.rank_agents], key=failure_times.__getitem__), []

    def _cancel_task(self, process_id: int) -> _Task:
        self.has_garbage = True
        task = self._scheduler.end_task(process_id)
        if task.rewrite.replacement:
            self._lost_replacement_counts[task.source_key] += 1
        return task

    def _cancel_stalled_task(self, now: float, agents: Iterable[int]) -> None:
        """Without another agent, the task goes on: it may only be slow."""
        for process_id, task in self._tasks.items():
            if task.confirmation is None and (
                error := self._scheduler.describe_stall(now, process_id)
            ):
                if all(agent in self._tasks for agent in agents):
                    self.last_error = self._describe_error(process_id, error)
                else:
                    self._scheduler.double_timeout(task.source_key)
                    self._end_failed_task(now, process_id, error)
                return

    def _cancel_slow_tasks(self, now: float, limits: RewriteLimits) -> None:
        """A notice is shorter than the stall timeout. The next tick gives them to free agents."""
        free_count: int | None = None
        for process_id, task in self.tasks.items():
            repair, seconds = self.plan.repairs.get(task.source_key), now - task.start_time
            report = self._context.registry.find_agent(process_id)
            if not (repair and report) or task.stored:
                continue
            is_urgent = repair.redundancy <= 0 and repair.priority <= limits.start_priority
            moved_bytes = report.rewrite_progress if task.has_advanced else 0
            task.rate.add_sample(now, moved_bytes)
            is_slow = task.rate.is_slow(self._best_bytes_per_second)
            if not (is_urgent and is_slow) or task.source_key in self._moved_keys:
                continue
            if free_count is None:
                agents = {*limits.idle_agents, *limits.rank_agents}
                free_count = len(agents - self._tasks.keys() - self._agent_failure_times.keys())
            if free_count:
                free_count -= 1
                self._cancel_task(process_id)
                self._moved_keys.add(task.source_key)
                self._agent_failure_times[process_id] = now
                error = self._describe_error(process_id, f"{moved_bytes} bytes in {seconds:.0f} s")
                self._context.log_event("rewrite_failed", rank=task.source_key.rank, message=error)

    def _describe_error(self, process_id: int, error: str) -> str:
        report = self._context.registry.find_agent(process_id)
        return f"{report.info.name}: {error}" if report else error

    def _has_live_sources(self, task: _Task) -> bool:
        return all(source.key in self.plan.live_keys for source in task.rewrite.sources)

    def _advance_task(
        self, now: float, record: ControlRecord, process_id: int, task: _Task
    ) -> str | None:
        report, key = self._context.registry.find_agent(process_id), task.rewrite.key
        if not self._has_live_sources(task):
            return "the object was retired"
        if task.confirmation is None:
            if report is None:
                return "the agent failed"
            progress = report.rewrite_progress
            task.has_advanced |= self._scheduler.observe_progress(now, process_id, progress)
            if report.rewrite is None or report.rewrite.key != key:
                return None
            if (stored := report.rewrite.stored) is None:
                task.is_source_damaged = report.rewrite.is_source_damaged
                return report.rewrite.error
            repair = self.plan.repairs.get(task.source_key)
            is_widening = repair is not None and repair.priority is Priority.WIDENING
            if is_widening and stored.data_count <= task.rewrite.sources[0].data_count:
                return "too few storage nodes have room for a wider code"
            task.stored = stored
            rate = task.rate.compute_final_rate(now)
            self._best_bytes_per_second = max(self._best_bytes_per_second, rate)
            self._successful_agents.add(process_id)
            task.confirmation = HolderConfirmation(
                self._context, self._generation, task.attempt, [stored], task.kept_holders
            )
        task.is_ready = task.confirmation.confirm_objects(now, record)
        return task.confirmation.error

    def _end_failed_task(self, now: float, process_id: int, error: str) -> None:
        task = self._cancel_task(process_id)
        if not self._has_live_sources(task):
            return
        if self._context.registry.find_agent(process_id):
            self._wasted_counts[task.source_key] += task.has_advanced
            # The targets may be at fault, and a whole object can use any nodes.
            self._lost_replacement_counts[task.source_key] = LOST_REPLACEMENT_LIMIT
        if task.confirmation is None:  # Otherwise the agent has done its part.
            self._agent_failure_times[process_id] = now
        self.last_error = error = self._describe_error(process_id, error)
        self._context.log_event("rewrite_failed", rank=task.rewrite.key.rank, message=error)

    def _record_failure(
        self, now: float, record: ControlRecord, process_id: int, error: str
    ) -> None:
        task = self._tasks[process_id]
        source = task.rewrite.sources[0]
        self._end_failed_task(now, process_id, error)
        if source.key not in self.plan.live_keys:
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


def _may_be_paced(repair: Repair, storage: StorageMap) -> bool:
    is_checkpoint = Priority.NEWEST <= repair.priority <= Priority.OLDER
    return is_checkpoint and not (storage.signalled_nodes or storage.is_at_risk(repair.sources[0]))


def _resolve_holders(
    record: ControlRecord, storage: StorageMap, sources: tuple[StoredObject, ...]
) -> tuple[Holder, ...]:
    return storage.resolve_holders(record, (node for source in sources for node in source.holders))
