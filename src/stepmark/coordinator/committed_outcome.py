"""Learns the outcome of this coordinator's launch from the storage nodes, without an election.

Each machine exits once it has seen the outcome, so the last ones may be unable to elect a leader.
"""

from contextlib import suppress

from stepmark.coordinator.archive.permission import is_outcome_archived
from stepmark.coordinator.context import CoordinatorContext
from stepmark.errors import CorruptionError
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.messages import ReadRecord, RecordContent
from stepmark.quorum.proposer import LiveNodes
from stepmark.quorum.record import NO_VERSION, ControlRecord


class CommittedOutcome:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._record: ControlRecord | None = None
        self._fetched_version = self._requested_version = NO_VERSION
        self._request_time = float("-inf")
        self._request_count = 0

    def fetch_record(self, now: float, nodes: LiveNodes) -> None:
        """Request the newest record that a node knows to be committed with an outcome."""
        if (record := self._record) and record.outcome:
            launch_ids = record.outcome.launch_ids
            newer = (report.info for report in nodes.values() if report.accepted > record.version)
            if any(info.launch_id not in launch_ids for info in newer):
                self._record = None  # Another launch may have cleared the outcome.
        ended = [report for report in nodes.values() if report.has_committed_outcome]
        version = max((report.accepted for report in ended), default=NO_VERSION)
        is_due = now - self._request_time >= self._context.config.retry_seconds
        if version > self._fetched_version and (is_due or version > self._requested_version):
            holders = [report.info.process_id for report in ended if report.accepted == version]
            self._requested_version, self._request_time = version, now
            self._request_count += 1
            self._context.send(holders[self._request_count % len(holders)], ReadRecord())

    def handle_content(self, content: RecordContent) -> bool:
        """Return whether content answers the request of fetch_record."""
        if self._requested_version > self._fetched_version:
            with suppress(CorruptionError):  # The next request goes to another holder.
                record = decode_envelope(content.encoded_record, ControlRecord)
                if record.version == self._requested_version:
                    self._record, self._fetched_version = record, record.version
                    return True
        return False

    def get_final_record(self) -> ControlRecord | None:
        """Return a record that ends this coordinator's launch, with no archive copy pending."""
        record, context = self._record, self._context
        if not (record and record.outcome and context.info.launch_id in record.outcome.launch_ids):
            return None
        is_archived = context.config.archive_destination or (
            record.launch.options and record.launch.options.archive_destination
        )
        is_pending = is_archived and record.checkpoints and not record.archive.is_final
        return None if is_pending and is_outcome_archived(record) else record
