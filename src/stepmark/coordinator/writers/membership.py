"""Writes the membership section: the voters, coordinators and drains, and the nodes' names."""

from msgspec.structs import replace

from stepmark.coordinator.appointments import Appointments
from stepmark.coordinator.checkpoint.rewrites import Rewrites
from stepmark.coordinator.drains import Drains
from stepmark.coordinator.membership import Membership
from stepmark.coordinator.writers.inputs import WriteInputs
from stepmark.quorum.identities import update_node_names
from stepmark.quorum.record import ControlRecord, MembershipSection


class MembershipWriter:
    def __init__(
        self, membership: Membership, appointments: Appointments, drains: Drains, rewrites: Rewrites
    ) -> None:
        self._appointments = appointments
        self._membership = membership
        self._drains = drains
        self._rewrites = rewrites

    def update_section(self, inputs: WriteInputs, record: ControlRecord) -> MembershipSection:
        """record has the new index, because a drain completes only without live fragments."""
        membership, drains, rewrites = self._membership, self._drains, self._rewrites
        updated = membership.update_record(
            inputs.committed, inputs.nodes, drains.plan, inputs.is_stopping
        )
        if record.launch.first_generation != inputs.committed.launch.first_generation:
            # The previous launch's hosts may get another job.
            previous = updated.membership.coordinators
            updated = updated.replace_membership(coordinators=replace(previous, join_addresses=()))
        if inputs.has_ended:  # The machines then exit, or their voters start a coordinator.
            coordinators = self._appointments.follow_served_job(updated)
        else:
            ranks = inputs.group.assignments if inputs.group else ()
            coordinators = self._appointments.choose_coordinators(
                inputs.now, updated, drains.plan.drains, ranks
            )
        updated = updated.replace_membership(coordinators=coordinators)
        return drains.update_record(
            replace(record, membership=updated.membership),
            inputs.storage,
            [*inputs.busy_agents, *rewrites.tasks],
            inputs.committer.list_uploading_attempts(),
            membership.candidates is not None,
            rewrites.plan,
        ).membership

    def needs_write(self, inputs: WriteInputs) -> bool:
        return self._membership.needs_acknowledgements(inputs.committed)

    def complete_section(self, inputs: WriteInputs, record: ControlRecord) -> MembershipSection:
        return update_node_names(record, inputs.nodes).membership
