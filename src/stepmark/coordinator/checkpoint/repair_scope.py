"""Chooses the checkpoints whose objects the leader examines one by one.

It judges the others by their distinct sets of holders, so that a commit does not slow down with
the number of pins and milestones. While nothing is damaged, that includes the newest ones.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import Checkpoint, ControlRecord, ObjectKey, StoredObject

MAX_EXAMINED_PARTS = 8192
"""Of the newest checkpoints, and again of older ones that need a repair. The rest follow later."""
_ANY_KEY = ObjectKey(0, -1, 0, "part")


class RepairScope(NamedTuple):
    checkpoints: tuple[Checkpoint, ...]
    samples: list[StoredObject]
    """No object of the other checkpoints has less redundancy than the weakest of these."""
    newest_samples: list[StoredObject]
    """They stand for the newest checkpoint if `checkpoints` is empty."""


def choose_repair_scope(
    record: ControlRecord,
    nodes: LiveNodes,
    tracked_keys: Iterable[ObjectKey],
    is_repairable: Callable[[StoredObject], bool],
    is_intact: Callable[[StoredObject], bool],
) -> RepairScope:
    """The scope has every checkpoint that names one of tracked_keys."""
    newest_count = max(2, MAX_EXAMINED_PARTS // max(1, record.world_size))
    older = record.checkpoints[:-newest_count]
    damage = [(n, k) for n, r in nodes.items() for k in (*r.missing_keys, *r.unreadable_keys)]
    damaged_attempts = {key[:2] for _, key in damage if key.kind != "output"}
    tracked_attempts = {key[:2] for key in tracked_keys if key.kind != "output"}
    layouts = _collect_layouts(older)
    weak_layouts = {layout for layout in layouts if is_repairable(_create_sample(*layout))}
    chosen, omitted_with_damage, part_count = [], [], 0
    for checkpoint in reversed(older):
        summary = checkpoint.object_summary
        has_damage = not damaged_attempts.isdisjoint(summary.attempts)
        needs_repair = (
            part_count < MAX_EXAMINED_PARTS
            and (has_damage or not weak_layouts.isdisjoint(summary.layouts))
            and any(map(is_repairable, checkpoint.list_objects()))
        )
        part_count += len(checkpoint.parts) if needs_repair else 0
        if needs_repair or not tracked_attempts.isdisjoint(summary.attempts):
            chosen.append(checkpoint)
        elif has_damage:
            omitted_with_damage.append(checkpoint)
    damaged_nodes = {node for node, _ in damage}
    layouts |= {
        (data_count, tuple(node for node in holders if node not in damaged_nodes))
        for data_count, holders in _collect_layouts(omitted_with_damage)
    }
    newest = record.checkpoints[-newest_count:]
    samples = [_create_sample(*layout) for layout in layouts]
    if not (chosen or tracked_attempts or damage or any(r.wiped_fragments for r in nodes.values())):
        recent_samples = [_create_sample(*layout) for layout in _collect_layouts(newest)]
        if all(map(is_intact, recent_samples)):
            newest_samples = [_create_sample(*layout) for layout in _collect_layouts(newest[-1:])]
            return RepairScope((), samples + recent_samples, newest_samples)
    return RepairScope((*reversed(chosen), *newest), samples, [])


def _collect_layouts(checkpoints: Iterable[Checkpoint]) -> set[tuple[int, tuple[int, ...]]]:
    """Spooled checkpoints with equal layouts share one set."""
    return set().union(*{checkpoint.object_summary.layouts for checkpoint in checkpoints})


def _create_sample(data_count: int, holders: tuple[int, ...]) -> StoredObject:
    return StoredObject(_ANY_KEY, 0, b"", data_count, holders)
