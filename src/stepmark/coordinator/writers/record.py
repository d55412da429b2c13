"""Assembles the next control record from its sections."""

from typing import NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.writers.diagnostics import DiagnosticsWriter
from stepmark.coordinator.writers.index import IndexWriter
from stepmark.coordinator.writers.inputs import WriteInputs
from stepmark.coordinator.writers.launch import LaunchWriter
from stepmark.coordinator.writers.membership import MembershipWriter
from stepmark.quorum.record import ControlRecord


class RecordWriter(NamedTuple):
    launch: LaunchWriter
    checkpoint_index: IndexWriter
    membership: MembershipWriter
    diagnostics: DiagnosticsWriter

    def create_proposal(self, inputs: WriteInputs) -> ControlRecord | None:
        """Return a record with everything that is ready, which the caller must propose.

        A writer reads the record so far, and returns only its own section.
        """
        launch, index, membership, diagnostics = self
        is_starting, seconds = launch.is_launch_starting(inputs), diagnostics.get_elapsed_seconds()
        record = replace(inputs.committed, launch=launch.update_section(inputs))
        section, changes = index.update_section(inputs, record, is_starting, seconds)
        record = replace(record, index=section)
        record = replace(
            record,
            launch=launch.follow_index(inputs, record, changes),
            membership=membership.update_section(inputs, record),
        )
        is_due = (writer.needs_write(inputs) for writer in (index, membership, diagnostics))
        if record == inputs.committed and not (inputs.is_write_required or any(is_due)):
            return None
        return replace(
            record,
            index=index.complete_section(inputs, record),
            membership=membership.complete_section(inputs, record),
            diagnostics=diagnostics.complete_section(inputs, record, changes),
        )
