"""Decides which checkpoints stay in the control record."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.capacity import compute_data_capacity, get_node_capacities
from stepmark.coordinator.checkpoint.non_finite import list_unpinned_steps
from stepmark.coordinator.context import CoordinatorContext
from stepmark.errors import StepmarkError
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.manifests.files import MAX_FILE_BYTES, encode_manifest
from stepmark.quorum.record import Checkpoint, ControlRecord, StoredObject

MAX_MILESTONES = 10_000
"""In the cluster, whose catalog lists each one. An archive holds any number."""
MAX_RETAINED_PARTS = 5_000_000
"""Of all pins and milestones. The leader keeps each in memory."""
MILESTONE_DISK_FRACTION = 0.8


def append_checkpoint(
    context: CoordinatorContext, record: ControlRecord, added: Checkpoint
) -> ControlRecord:
    """A milestone that would leave no room for later checkpoints is an ordinary checkpoint."""
    may_be_large = 2 * len(encode_envelope(added)) > MAX_FILE_BYTES  # That is far quicker.
    if may_be_large and (size := len(encode_manifest(added))) > MAX_FILE_BYTES:
        raise StepmarkError(
            f"the manifest of step {added.step} would have {size} bytes for {len(added.parts)} "
            f"ranks, and its limit is {MAX_FILE_BYTES}"
        )
    is_milestone = replace(context.config, stop_at_step=None).is_milestone(added.step)
    is_skipped = is_milestone and not _has_capacity(context, record, added)
    if is_skipped:
        context.log_event("milestone_skipped", step=added.step)
    added = replace(added, is_milestone=is_milestone and not is_skipped)
    count = record.index.skipped_milestone_count + is_skipped
    record = record.replace_index(
        checkpoints=(*record.checkpoints, added), skipped_milestone_count=count
    )
    return retire_checkpoints(context, record)


def retire_checkpoints(context: CoordinatorContext, record: ControlRecord) -> ControlRecord:
    newest = record.checkpoints[-record.get_keep_count() :]
    leases = context.leases
    steps = {*(c.step for c in newest), *leases.list_steps(), leases.archiving_step}
    steps.update(list_unpinned_steps(record))
    kept = (c for c in record.checkpoints if c.pinned or c.is_milestone or c.step in steps)
    return record.replace_index(checkpoints=tuple(kept))


def find_retiring_steps(record: ControlRecord) -> set[int]:
    """Return the checkpoints that the next commit retires, unless something reads them then."""
    older = record.checkpoints[: 1 - record.get_keep_count()]
    steps = {c.step for c in older if not (c.pinned or c.is_milestone)}
    return steps.difference(list_unpinned_steps(record))


def count_stored_bytes(objects: Iterable[StoredObject]) -> int:
    distinct = {stored.key: stored for stored in objects}.values()
    return sum(o.size * len(o.holders) // o.data_count for o in distinct if o.holders)


def count_checkpoint_bytes(checkpoints: Sequence[Checkpoint]) -> int:
    """Of the checkpoints that reuse an attempt's objects, only the one with the most bytes counts.

    The result is too low if they reuse different ones. An exact one would decode every manifest.
    """
    sizes: dict[tuple[int, int], int] = {}
    for checkpoint in checkpoints:
        for attempt, size in checkpoint.object_summary.bytes_by_attempt.items():
            sizes[attempt] = max(size, sizes.get(attempt, 0))
    return sum(sizes.values())


def _has_capacity(context: CoordinatorContext, record: ControlRecord, added: Checkpoint) -> bool:
    kept = [c for c in record.checkpoints if c.pinned or c.is_milestone]
    size = count_stored_bytes(record.iterate_output_objects()) + count_checkpoint_bytes(kept)
    # The milestone, the newest checkpoints, and an attempt in progress.
    size += (record.get_keep_count() + 2) * added.object_summary.stored_bytes
    capacities = get_node_capacities(context.registry.storage).values()
    fits = True
    data_count, width = max(((n, len(h)) for n, h in added.object_summary.layouts), default=(0, 0))
    if any(capacities) and width:
        capacity = compute_data_capacity(capacities, width, width - data_count)
        fits = size * data_count <= MILESTONE_DISK_FRACTION * capacity * width
    fits &= sum(len(checkpoint.parts) for checkpoint in kept) < MAX_RETAINED_PARTS
    return fits and sum(checkpoint.is_milestone for checkpoint in kept) < MAX_MILESTONES
