"""Writes the checkpoint index: the checkpoints, the output, the attempts and the archive."""

import math

from msgspec.structs import replace

from stepmark.coordinator.archive.permission import is_outcome_archived
from stepmark.coordinator.archive.schedule import ArchiveSchedule, reopen_archive
from stepmark.coordinator.checkpoint.edits import apply_edit
from stepmark.coordinator.checkpoint.local_sets import SetCommit
from stepmark.coordinator.checkpoint.non_finite import pin_lasting_values
from stepmark.coordinator.checkpoint.rewrites import Rewrites
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.resizing import record_resize
from stepmark.coordinator.scheduling.file_lists import record_first_input
from stepmark.coordinator.writers.inputs import IndexChanges, WriteInputs
from stepmark.protocol.control import Command
from stepmark.quorum.record import ControlRecord, IndexSection


class AttemptNumbers:
    """Checkpoints and rewrites of one generation share the sequence."""

    def __init__(self) -> None:
        self.next_number = 1

    def allocate_number(self) -> int:
        self.next_number += 1
        return self.next_number - 1


class IndexWriter:
    def __init__(
        self,
        context: CoordinatorContext,
        attempts: AttemptNumbers,
        set_commit: SetCommit,
        rewrites: Rewrites,
        archive: ArchiveSchedule,
    ) -> None:
        self._context = context
        self._attempts = attempts
        self._set_commit = set_commit
        self._rewrites = rewrites
        self._archive = archive
        self._edit: Command | None = None

    def queue_edit(self, edit: Command) -> None:
        """It ends with the generation. Its sender repeats it."""
        self._edit = edit

    def update_section(
        self,
        inputs: WriteInputs,
        record: ControlRecord,
        is_launch_starting: bool,
        elapsed_seconds: float,
    ) -> tuple[IndexSection, IndexChanges]:
        """Objects are added first, then replaced, and then kept for the archive if it reads them.

        A rewrite must also replace the objects that the new checkpoint has reused.
        """
        record = self._follow_launch(inputs, record, is_launch_starting)
        record, changes = self._add_checkpoint(inputs, record)
        if inputs.has_ended or not self._set_commit.needs_adopted_attempt():
            record = record.replace_index(adopted_attempt=None)
        if changes.added_snapshot:
            record = record.replace_index(archive=reopen_archive(record.archive))
        group = None if inputs.outcome else inputs.group
        restoring_keys = group.list_restoring_keys(record) if group else set()
        record = self._rewrites.update_record(record, restoring_keys)
        record = self._archive.update_record(record, elapsed_seconds, inputs.is_evacuating)
        edit, self._edit = self._edit, None
        if edit and (edited := apply_edit(record, edit)):
            rollback_step = edit.step if edit.action == "rollback" else None
            return edited.index, changes._replace(rollback_step=rollback_step)
        return record.index, changes

    def needs_write(self, inputs: WriteInputs) -> bool:
        """Whether complete_section has something that cannot wait for another write."""
        has_new_lease = not set(self._list_leases(inputs)).issubset(
            inputs.committed.index.leased_steps
        )
        open_rewrites = self._rewrites.list_open_rewrites()
        if open_rewrites != inputs.committed.index.open_rewrites:
            return True
        return has_new_lease or self._rewrites.has_garbage or inputs.committer.has_garbage

    def complete_section(self, inputs: WriteInputs, record: ControlRecord) -> IndexSection:
        self._rewrites.handle_write_proposed()
        inputs.committer.handle_write_proposed()
        open_attempts = self._rewrites.list_open_attempts()
        open_attempts += [] if inputs.outcome else inputs.committer.list_open_attempts()
        record = self._archive.update_version_vector(record)
        return record.replace_index(
            next_attempt=self._attempts.next_number,
            open_attempts=tuple(open_attempts),
            open_rewrites=self._rewrites.list_open_rewrites(),
            leased_steps=self._list_leases(inputs),
        ).index

    def _list_leases(self, inputs: WriteInputs) -> tuple[int, ...]:
        return () if inputs.outcome else self._context.leases.list_steps()

    def _follow_launch(
        self, inputs: WriteInputs, record: ControlRecord, is_launch_starting: bool
    ) -> ControlRecord:
        committed = inputs.committed
        is_early_end = committed.launch.cleared_outcome and inputs.outcome != committed.outcome
        if is_early_end and not inputs.is_outcome_served and is_outcome_archived(record):
            record = record.replace_index(archive=reopen_archive(record.archive))
        config = self._context.config
        if config.target and not committed.outcome and is_outcome_archived(record):
            record = pin_lasting_values(record, bool(config.archive_destination))
        if is_launch_starting:
            archive = replace(record.archive, elapsed_seconds=-math.inf)  # A copy is due.
            fingerprint = record.index.input_fingerprint if record.checkpoints else {}
            record = record.replace_index(archive=archive, input_fingerprint=fingerprint)
        if inputs.has_ended:
            return record
        if inputs.group and inputs.group.is_running:
            record = record_resize(record)
        return record_first_input(record, self._context.registry.agents.values())

    def _add_checkpoint(
        self, inputs: WriteInputs, record: ControlRecord
    ) -> tuple[ControlRecord, IndexChanges]:
        now, storage, resolution = inputs.now, inputs.storage, None
        if inputs.has_ended:
            return record, IndexChanges()
        if group := inputs.group:
            record = group.checkpoints.update_record(now, record, group.reports, storage)
        else:
            record, resolution = self._set_commit.update_record(now, record, storage)
        return record, IndexChanges(inputs.committer.get_proposed_snapshot(), resolution)
