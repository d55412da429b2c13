"""Finds the ranks that cannot download a part although its holders report to the leader."""

from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.recovery.failures import FailureDiagnosis, FailureHistory
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.text import join_names
from stepmark.quorum.record import Checkpoint

BLOCKED_TIMEOUTS = 4


class BlockedRestores:
    def __init__(self, failure_timeout: float, history: FailureHistory) -> None:
        self.start_times: dict[int, float] = {}
        """By rank."""
        self._failure_timeout = failure_timeout
        self._history = history

    def diagnose_failure(
        self,
        now: float,
        reports: list[AgentReport],
        checkpoint: Checkpoint | None,
        storage: StorageMap,
        has_spare: bool,
    ) -> FailureDiagnosis | None:
        """Without a spare, the rank goes on trying. reports is indexed by rank."""
        self.start_times = {
            rank: self.start_times.get(rank, now)
            for rank, report in enumerate(reports)
            if report.restoring and report.restore_error
            if checkpoint and _is_part_readable(checkpoint, rank, len(reports), storage)
        }
        if not (self.start_times and checkpoint and has_spare):
            return None
        key = ("restore", checkpoint.step)
        timeout = self._history.extend_timeout(BLOCKED_TIMEOUTS * self._failure_timeout, *key)
        ranks = tuple(rank for rank, time in self.start_times.items() if now - time >= timeout)
        if not ranks:
            return None
        self._history.counts[key] += 1
        self._history.evicted.update(reports[rank].info.process_id for rank in ranks)
        message = f"rank {join_names(ranks)} cannot reach the storage nodes that hold its part"
        return FailureDiagnosis("unreachable", ranks, message)


def _is_part_readable(
    checkpoint: Checkpoint, rank: int, world_size: int, storage: StorageMap
) -> bool:
    if len(checkpoint.parts) != world_size:  # The rank may need any part.
        return all(storage.get_redundancy(stored) >= 0 for stored in checkpoint.list_objects())
    shares = [checkpoint.parts[rank], *sum(checkpoint.get_shared_contents(rank), ())]
    objects = (stored for share in shares for stored in share.list_objects())
    return all(storage.get_redundancy(stored) >= 0 for stored in objects)
