"""Writes the membership section: the voters, the drains, and the names of the nodes."""

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.rewrites import Rewrites
from stepmark.coordinator.drains import Drains
from stepmark.coordinator.membership import Membership
from stepmark.coordinator.writers.inputs import WriteInputs
from stepmark.quorum.identities import update_node_names
from stepmark.quorum.record import ControlRecord, MembershipSection


class MembershipWriter:
    def __init__(self, membership: Membership, drains: Drains, rewrites: Rewrites) -> None:
        self._membership = membership
        self._drains = drains
        self._rewrites = rewrites

    def update_section(self, inputs: WriteInputs, record: ControlRecord) -> MembershipSection:
        """record has the new index, because a drain completes only without live fragments."""
        membership, drains, rewrites = self._membership, self._drains, self._rewrites
        updated = membership.update_record(
            inputs.committed, inputs.nodes, drains.plan, inputs.is_stopping
        )
        return drains.update_record(
            replace(record, membership=updated.membership),
            inputs.storage,
            [*(inputs.group.assignments if inputs.group else ()), *rewrites.tasks],
            rewrites.list_open_attempts() + inputs.committer.list_uploading_attempts(),
            membership.candidates is not None,
        ).membership

    def needs_write(self, inputs: WriteInputs) -> bool:
        return self._membership.needs_acknowledgements(inputs.committed)

    def complete_section(self, inputs: WriteInputs, record: ControlRecord) -> MembershipSection:
        return update_node_names(record, inputs.nodes).membership
