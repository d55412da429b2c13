"""Keeps a generation's StorageMap current, and rebuilds it only when its inputs change."""

from stepmark.coordinator.checkpoint.candidates import SpareStorage
from stepmark.coordinator.checkpoint.checkpoints import PERSISTENT_ABORT_COUNT
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.drains import DrainPlan
from stepmark.coordinator.group import RankGroup
from stepmark.coordinator.scheduling.spares import plan_spare_storage
from stepmark.quorum.record import ControlRecord
from stepmark.quorum.tolerance import Tolerance, get_tolerance


class StorageView:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._map = StorageMap({}, (), 1, 1)
        self._record: ControlRecord | None = None
        self._tolerance = Tolerance(1)
        self._map_inputs: tuple[object, ...] = ()
        self._spare_storage: SpareStorage | None = None
        self._spare_inputs: tuple[object, ...] = ()
        self._committed_step: int | None = None
        self._abort_count_at_commit = 0
        self._lacks_space = False

    def get_map(
        self, record: ControlRecord, group: RankGroup | None, drains: DrainPlan
    ) -> StorageMap:
        registry = self._context.registry
        slow_machines = self._context.measurements.slow_machines
        weights = self._context.measurements.receiver_weights
        spares = self._get_spare_storage(record, group) if group and group.is_running else None
        abort_count = self._count_aborts_since_commit(record)
        self._lacks_space = abort_count >= PERSISTENT_ABORT_COUNT and (
            self._lacks_space or any(r.refuses_fragments for r in registry.storage.values())
        )
        if record is not self._record:
            self._record, self._tolerance = record, get_tolerance(record)
        inputs = (
            registry.storage_revision,
            self._tolerance,
            record.membership.holder_groups,
            drains.process_ids,
            drains.signalled_nodes,
            slow_machines,
            spares,
            weights,
            abort_count,
            self._lacks_space,
        )
        if inputs != self._map_inputs:
            self._map_inputs = inputs
            if weights and spares:  # A spare too receives only while its senders wait.
                machines = (
                    r.info.machine for n, r in registry.storage.items() if n in spares.nodes
                )
                weights, spares = weights | dict.fromkeys(machines, max(weights.values())), None
            self._map = StorageMap(
                registry.storage,
                drains.process_ids,
                record.membership.parity_count,
                self._context.config.data_fragments,
                slow_machines,
                registry.unreliable_nodes,
                spares,
                weights,
                abort_count,
                self._tolerance.fragments_per_domain,
                record.membership.holder_groups,
                drains.signalled_nodes,
                self._lacks_space,
            )
        return self._map

    def _count_aborts_since_commit(self, record: ControlRecord) -> int:
        total_count, step = self._context.events.counts["abort"], record.get_committed_step()
        if step != self._committed_step:
            self._committed_step, self._abort_count_at_commit = step, total_count
        return total_count - self._abort_count_at_commit

    def _get_spare_storage(self, record: ControlRecord, group: RankGroup) -> SpareStorage | None:
        retained = [(checkpoint.step, checkpoint.pinned) for checkpoint in record.checkpoints]
        inputs = (
            self._context.registry.storage_revision,
            retained,
            len(self._context.leases.list_steps()),
        )
        if inputs != self._spare_inputs and (times := group.reports[0].step_times):
            self._spare_inputs = inputs
            self._spare_storage = plan_spare_storage(
                self._context, record, group, times.step_seconds
            )
        return self._spare_storage
