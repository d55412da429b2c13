"""Changes a job's worker count. See journal/resizing.md.

Invariants:
- A launch proposes its count as `world_size`. The job keeps its own until a Resize is committed.
- That happens once every new rank has restored and checked its state, and before any step.
- A resize stores no checkpoint. Until the next one, each generation reshards the same parts.
"""

from typing import TypeVar

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import list_accepted_changes
from stepmark.protocol.agent import ManifestSlice, Resharding
from stepmark.quorum.record import ControlRecord, Resize

WORKERS_CHANGE = "workers"
"""As an argument of --allow-change, it permits each worker count once."""
ItemT = TypeVar("ItemT")


def find_resize_refusal(context: CoordinatorContext, record: ControlRecord) -> str:
    """Return why the launch may not run with its --workers, or an empty string."""
    count, current = context.config.workers, record.get_worker_count()
    accepted = list_accepted_changes(context, record)
    permission = f"{WORKERS_CHANGE}@{record.get_committed_step()}"
    if count == current or not record.checkpoints or permission in accepted:
        return ""
    refusal = f"cannot resume with --workers {count}: the job has a worker count of {current}"
    if (used := _find_used_permission(record, count)) is not None:
        return (
            f"{refusal}, and has already used --workers {count} --allow-change {WORKERS_CHANGE} at "
            f"step {used.step}, so this command may be stale. To return to that count, pass "
            f"--allow-change {permission}"
        )
    is_permitted = WORKERS_CHANGE in accepted
    return "" if is_permitted else f"{refusal} (--allow-change {WORKERS_CHANGE} resizes the job)"


def record_resize(record: ControlRecord) -> ControlRecord:
    """Call it once all ranks have restored their states. It consumes the launch's permission."""
    current, count = record.get_worker_count(), record.world_size
    is_unused = _find_used_permission(record, count) is None
    if count == current and not (is_unused and WORKERS_CHANGE in record.launch.allowed_changes):
        return record
    resize = Resize(record.get_committed_step(), current, count)
    return record.replace_index(resizes=(*record.index.resizes, resize))


def build_reshardings(record: ControlRecord, storage: StorageMap) -> list[Resharding]:
    """Return what each rank needs to read the newest checkpoint, by rank."""
    checkpoint, count = record.checkpoints[-1], record.world_size
    holders = storage.resolve_holders(record, sorted(checkpoint.object_summary.node_ids))

    def select_slice(items: tuple[ItemT, ...], rank: int) -> tuple[ItemT, ...]:
        return items[rank * len(items) // count : (rank + 1) * len(items) // count]

    def create_slice(rank: int) -> ManifestSlice:
        shared = tuple(select_slice(content, rank) for content in checkpoint.shared)
        return ManifestSlice(select_slice(checkpoint.parts, rank), shared)

    return [Resharding(record.job_id, create_slice(rank), holders) for rank in range(count)]


def _find_used_permission(record: ControlRecord, count: int) -> Resize | None:
    return next((resize for resize in record.index.resizes if resize.new_count == count), None)
