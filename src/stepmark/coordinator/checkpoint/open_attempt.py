"""What a leader remembers of the attempt that was uploading when a generation failed."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.attempt import CheckpointAttempt
from stepmark.coordinator.checkpoint.sharing import SharingPlanner
from stepmark.protocol.agent import AgentReport, LocalSnapshot, PreparedPart
from stepmark.quorum.record import ControlRecord

LocalSet = dict[int, LocalSnapshot]
"""By the process id of the agent that holds each, in rank order."""


@dataclass(frozen=True)
class OpenAttempt:
    key: tuple[int, int]
    """The generation and the number."""
    step: int
    world_size: int
    part_bytes: int
    """Of the largest part."""
    saved_seconds: float
    """How long the job took from its last commit's step to this one."""
    reports: Mapping[int, AgentReport]
    """The last of each rank whose part is durable."""
    sharing: SharingPlanner
    """The durable parts leave out content that the other ranks must upload by its plans."""

    def get_part(self, rank: int) -> PreparedPart | None:
        upload = self.reports[rank].upload if rank in self.reports else None
        return upload.prepared if upload else None

    def find_snapshots(self, reports: Iterable[AgentReport]) -> LocalSet:
        """Return the attempt's snapshots that agents still hold."""
        return {
            report.info.process_id: local
            for report in reports
            for local in report.local_snapshots
            if (local.generation, local.attempt) == self.key
        }


def describe_open_attempt(
    attempt: CheckpointAttempt, record: ControlRecord, reports: list[AgentReport], start_time: float
) -> OpenAttempt | None:
    """reports is by rank. start_time is when the job was at the step of its last commit."""
    durable, part_bytes = {}, 0
    for rank, report in enumerate(reports):
        if upload := attempt.find_durable_upload(report):
            snapshot = replace(upload.snapshot, environment=record.launch.environment or {})
            durable[rank] = replace(report, upload=replace(upload, snapshot=snapshot))
            part_bytes = max(part_bytes, snapshot.part_size)
    if not durable or attempt.first_snapshot is None or attempt.snapshot_time is None:
        return None
    return OpenAttempt(
        (record.version.generation, attempt.number),
        attempt.first_snapshot.step,
        len(reports),
        part_bytes,
        attempt.snapshot_time - start_time,
        durable,
        attempt.sharing,
    )
