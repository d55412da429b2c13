"""Decides whether a launch may write to its --archive. See journal/accepted-launches.md.

A launch is accepted once it has completed a step. One that is refused must leave the
archive, its owner and the record's view of it as they were.
"""

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.outcome import get_committed_outcome
from stepmark.coordinator.scheduling.launches import is_launch_recorded
from stepmark.protocol.archive import IMPORTED_GENERATION
from stepmark.protocol.config import ABSENCE_TIMEOUTS
from stepmark.quorum.record import ControlRecord


def is_outcome_archived(record: ControlRecord) -> bool:
    """Whether a last copy follows record's outcome, if the launch has an --archive."""
    if (outcome := record.outcome) is None or outcome.refusal or outcome.is_interrupted:
        return False
    return not (outcome.blocking and _has_only_imported_state(record))  # It refuses the import.


def _has_only_imported_state(record: ControlRecord) -> bool:
    """A copy of that checkpoint would save nothing, and take the archive from its job."""
    newest = record.get_newest_checkpoint()
    return newest is not None and newest.generation == IMPORTED_GENERATION


class ArchivePermission:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._shortage_time: float | None = None
        self._has_waited = False

    def observe_agents(self, now: float, record: ControlRecord) -> None:
        """A launch that lacks agents may never be checked, and its machines may be lost first."""
        if len(self._context.registry.agents) >= record.world_size:
            self._shortage_time = None
        elif self._shortage_time is None:
            self._shortage_time = now
        elif now - self._shortage_time > ABSENCE_TIMEOUTS * self._context.config.failure_timeout:
            self._has_waited = True

    def may_record_url(self, record: ControlRecord) -> bool:
        if get_committed_outcome(self._context, record):
            return is_outcome_archived(record)
        is_unchecked = record.outcome or record.launch.cleared_outcome
        return not is_unchecked and is_launch_recorded(self._context, record)

    def may_copy(self, record: ControlRecord) -> bool:
        """To the URL that the record names."""
        if record.outcome:
            return self.may_record_url(record)
        is_allowed = self._has_waited or self.may_record_url(record)
        return is_allowed and not _has_only_imported_state(record)
