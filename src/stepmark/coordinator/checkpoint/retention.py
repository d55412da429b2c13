"""Decides which checkpoints stay in the control record."""

from collections.abc import Iterable

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.quorum.record import Checkpoint, ControlRecord, StoredObject
from stepmark.quorum.record_size import can_retain, check_record_size

MAX_MILESTONES = 100
"""In the cluster, whose record must stay small. An archive holds any number."""
MILESTONE_DISK_FRACTION = 0.8


def append_checkpoint(
    context: CoordinatorContext, record: ControlRecord, added: Checkpoint
) -> ControlRecord:
    """A milestone that would leave no room for later checkpoints is an ordinary checkpoint."""
    is_milestone = context.config.is_milestone(added.step)
    is_skipped = is_milestone and not _has_capacity(context, record, added)
    if is_skipped:
        context.log_event("milestone_skipped", step=added.step)
    added = replace(added, is_milestone=is_milestone and not is_skipped)
    count = record.skipped_milestone_count + is_skipped
    record = replace(
        record, checkpoints=(*record.checkpoints, added), skipped_milestone_count=count
    )
    record = retire_checkpoints(context, record)
    check_record_size(record)
    return record


def retire_checkpoints(context: CoordinatorContext, record: ControlRecord) -> ControlRecord:
    newest = record.checkpoints[-record.get_keep_count() :]
    leases = context.leases
    steps = {*(c.step for c in newest), *leases.list_steps(), leases.archiving_step}
    kept = (c for c in record.checkpoints if c.pinned or c.is_milestone or c.step in steps)
    return replace(record, checkpoints=tuple(kept))


def count_stored_bytes(objects: Iterable[StoredObject]) -> int:
    return sum(o.size * len(o.holders) // o.data_count for o in set(objects) if o.holders)


def _has_capacity(context: CoordinatorContext, record: ControlRecord, added: Checkpoint) -> bool:
    kept = [c for c in record.checkpoints if c.pinned or c.is_milestone]
    objects = [*record.iterate_output_objects(), *(o for c in kept for o in c.list_objects())]
    # The milestone, the newest checkpoints, and an attempt in progress.
    count = record.get_keep_count() + 2
    size = count_stored_bytes(objects) + count * count_stored_bytes(added.list_objects())
    # The storage nodes of one host may share its disk. A node that has just started reports 0.
    capacities = {r.info.address[0]: r.capacity_bytes for r in context.registry.storage.values()}
    fits = not all(capacities.values()) or size <= MILESTONE_DISK_FRACTION * sum(
        capacities.values()
    )
    fits &= can_retain(replace(record, checkpoints=(*record.checkpoints, added)), added.step)
    return fits and sum(checkpoint.is_milestone for checkpoint in kept) < MAX_MILESTONES
