"""Which objects must be rewritten, and in which order. See journal/repair-plan.md.

The plan is a function of the committed record and the StorageMap, and keeps no state of its own.
"""

import enum
from collections.abc import Callable, Collection, Iterable, Set
from typing import NamedTuple

from stepmark.coordinator.checkpoint.compaction import find_segments_to_merge
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.repair_scope import choose_repair_scope
from stepmark.coordinator.checkpoint.replacement import has_capacity_for_replacements
from stepmark.coordinator.checkpoint.retention import find_retiring_steps
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import is_loss_accepted
from stepmark.quorum.record import ControlRecord, ObjectKey, StoredObject


class Priority(enum.IntEnum):
    """An object is endangered if it would be unreadable without the leaving nodes."""

    ENDANGERED = enum.auto()
    """Output, or of the newest checkpoint. Only these precede a checkpoint that ranks wait for."""
    ENDANGERED_PIN = enum.auto()
    OUTPUT = enum.auto()
    NEWEST = enum.auto()
    PIN = enum.auto()
    """Milestones too."""
    OLDER = enum.auto()
    COMPACTION = enum.auto()
    WIDENING = enum.auto()
    """Of an object that was stored on fewer nodes, if no further checkpoint fits on the disks."""


class Repair(NamedTuple):
    priority: Priority
    redundancy: int
    sources: tuple[StoredObject, ...]
    sizes: tuple[int, ...]
    """The bytes to take from each source."""


class RepairPlan(NamedTuple):
    repairs: dict[ObjectKey, Repair] = {}  # noqa: RUF012
    """By the key of the first source, in the order in which they start."""
    live_keys: Set[ObjectKey] = frozenset()
    """Of the examined objects, which include the sources of all running tasks."""
    redundancy: int | None = None
    newest_redundancy: int | None = None
    """Of the newest checkpoint and the output, which a resume needs."""
    lacks_fragments: bool = False
    """Whether the newest checkpoint, or output that the job still needs, is unreadable now."""
    import_count: int = 0
    weak_newest_count: int = 0
    """The objects of the newest checkpoint that need a repair, whether or not one is possible."""
    is_newest_repairable: bool = True
    is_newest_at_risk: bool = False
    """One of those objects is, or a drain waits for it."""
    has_unmovable_object: bool = False
    """An object on a draining node is unreadable now, but absent holders may return."""
    deferred_steps: Set[int] = frozenset()
    """The checkpoints that the next commit is expected to retire."""
    deferred_holders: Set[int] = frozenset()
    """Of their objects that are at risk, and not lost."""
    may_replace_fragments: bool = True

    @property
    def is_widening(self) -> bool:
        last = next(reversed(self.repairs.values()), None)
        return last is not None and last.priority is Priority.WIDENING


def create_repair_plan(
    context: CoordinatorContext,
    record: ControlRecord,
    storage: StorageMap,
    recently_absent: Collection[int],
    tracked_keys: Iterable[ObjectKey],
    expects_commit: bool,
) -> RepairPlan:
    """The fragments on recently_absent start no repair. tracked_keys are the tasks' sources.

    With expects_commit, an object that the next commit retires is repaired only if it is at risk,
    or if `drain` waits for it.
    """

    def is_weak(stored: StoredObject) -> bool:
        """A drain also waits for objects with more than parity_count parity fragments."""
        is_redundant = storage.has_full_redundancy(stored, recently_absent)
        return not is_redundant or storage.has_unusable_holder(stored, recently_absent)

    def is_repairable(stored: StoredObject) -> bool:
        if not stored.holders:
            return not record.outcome
        return is_weak(stored) and storage.may_be_readable(record, stored)

    nodes = context.registry.storage
    scope = choose_repair_scope(record, nodes, tracked_keys, is_repairable, storage.is_intact)
    examined = record.replace_index(checkpoints=scope.checkpoints)
    live = {stored.key: stored for stored in examined.iterate_objects()}
    outputs = _omit_intact_duplicates(record.iterate_output_objects(), storage)
    lost_keys = {s.key for s in outputs if s.holders and storage.is_lost(s)}
    outputs = [
        s for s in outputs if not (s.key in lost_keys and is_loss_accepted(context, record, s.key))
    ]
    parts = [
        _omit_intact_duplicates(checkpoint.list_objects(), storage)
        for checkpoint in scope.checkpoints
    ]
    newest = parts[-1] if parts else scope.newest_samples
    groups = [(Priority.OUTPUT, outputs), (Priority.NEWEST, newest)]
    retiring_steps = find_retiring_steps(record) if expects_commit else set()
    deferred, deferred_steps = list[StoredObject](), set[int]()
    for checkpoint, objects in reversed(list(zip(scope.checkpoints, parts, strict=True))[:-1]):
        is_pin = checkpoint.pinned or checkpoint.is_milestone
        if checkpoint.step in retiring_steps:
            deferred += objects
            deferred_steps.add(checkpoint.step)
            objects = [s for s in objects if storage.is_at_risk(s) or storage.delays_drain(s)]
        groups.append((Priority.PIN if is_pin else Priority.OLDER, objects))
    repairs = _order_repairs(groups, storage, is_repairable)
    import_count = sum(not stored.holders for stored in live.values())
    for segments in () if import_count or record.outcome else record.outputs.values():
        if merged := find_segments_to_merge(segments, lost_keys):
            sources, sizes = tuple(s.stored for s in merged), tuple(s.size for s in merged)
            if repairs.keys().isdisjoint(source.key for source in sources):
                repairs[sources[0].key] = Repair(Priority.COMPACTION, 1, sources, sizes)
    for stored in _list_narrow_objects(record, storage) if storage.lacks_space else ():
        live[stored.key] = stored
        repairs.setdefault(stored.key, Repair(Priority.WIDENING, 1, (stored,), (stored.size,)))
    counted = [stored for _, objects in groups for stored in objects] + scope.samples + deferred
    weak_newest = [stored for stored in newest if stored.holders and is_weak(stored)]
    return RepairPlan(
        repairs,
        live.keys(),
        min(map(storage.get_reported_redundancy, counted), default=None),
        min(map(storage.get_reported_redundancy, (*outputs, *newest)), default=None),
        any(s.holders and not storage.is_readable(s) for s in (*outputs, *newest)),
        import_count,
        len(weak_newest),
        all(stored.key in repairs for stored in weak_newest),
        any(storage.is_at_risk(s) or storage.has_draining_holder(s) for s in weak_newest),
        any(
            storage.has_draining_holder(stored)
            and not (storage.may_be_readable(record, stored) or storage.is_lost(stored))
            for stored in counted
        ),
        deferred_steps,
        {
            n
            for s in deferred
            if storage.is_at_risk(s) and not storage.is_lost(s)
            for n in s.holders
        },
        not repairs or has_capacity_for_replacements(record, nodes),
    )


def _list_narrow_objects(record: ControlRecord, storage: StorageMap) -> list[StoredObject]:
    """Return those of the newest checkpoints and of the output."""
    recent = record.replace_index(checkpoints=record.checkpoints[-record.get_keep_count() :])
    return [
        stored
        for stored in recent.iterate_objects()
        if storage.may_be_widened(stored.size, stored.data_count) and storage.is_intact(stored)
    ]


def _order_repairs(
    groups: Iterable[tuple[Priority, list[StoredObject]]],
    storage: StorageMap,
    is_repairable: Callable[[StoredObject], bool],
) -> dict[ObjectKey, Repair]:
    """An object of several groups gets the highest priority. Ties keep the order of groups."""
    repairs: dict[ObjectKey, Repair] = {}
    for group_priority, objects in sorted(groups, key=lambda group: group[0]):
        for stored in objects:
            if stored.key in repairs or not is_repairable(stored):
                continue
            priority, redundancy = group_priority, storage.get_redundancy(stored)
            if redundancy < 0 and priority <= Priority.PIN:
                is_pin = priority is Priority.PIN
                priority = Priority.ENDANGERED_PIN if is_pin else Priority.ENDANGERED
            repairs[stored.key] = Repair(priority, redundancy, (stored,), (stored.size,))
    return dict(sorted(repairs.items(), key=lambda i: (i[1].priority, max(-1, i[1].redundancy))))


def _omit_intact_duplicates(
    objects: Iterable[StoredObject], storage: StorageMap
) -> list[StoredObject]:
    """Keep one of the intact objects with equal holders, and all other objects."""
    kept, samples = {}, {}
    for stored in objects:
        if storage.is_intact(stored):
            samples[stored.data_count, stored.holders] = stored
        else:
            kept[stored.key] = stored
    return [*kept.values(), *samples.values()]
