"""The supervision of one upload or download."""

import threading
from dataclasses import dataclass, field

from stepmark.protocol.gate import Gate
from stepmark.quorum.record import ObjectKey


class TransferError(Exception):
    """A transfer did not finish, and may be retried."""


@dataclass
class Gating:
    """Lets an upload run ahead of its rate while the ranks at both ends wait."""

    gate: Gate
    due_time: float
    """When the schedule of the next object starts."""
    waiting_bytes: float = 0.0
    """The most that the waits could carry. If the objects fit, each uses only waits for half of its
    time, and then needs twice the rate. Otherwise a steady rate delays the steps less.
    """
    seconds: float = 0.0
    """If not 0, the schedules of all objects add up to it, whatever the transfer's rate is."""
    object_share: float = 1.0
    """The share of seconds and of waiting_bytes that the current object has."""


@dataclass
class Transfer:
    """Shared between the thread that transfers and the one that supervises it."""

    job_id: int
    bytes_per_second: float | None = None
    """None is unlimited, and so also ends the gating."""
    gating: Gating | None = None
    is_awaited: bool = False
    """The job waits for this upload, which then publishes its progress in gate."""
    gate: Gate = field(default_factory=Gate)
    cancelled: threading.Event = field(default_factory=threading.Event)
    total_bytes: int = 0
    remote_bytes: int = 0
    gated_bytes: int = 0
    """Of total_bytes, those sent while both ends waited."""
    planned_bytes: int = 0
    """Of the fragments whose upload has started."""
    starting_bytes: int = 0
    """The source size of the current object, until planned_bytes has its fragments."""
    later_bytes: int = 0
    """The source size of the objects that follow it."""
    repair_key: ObjectKey | None = None
    """See WriteFragment."""

    def get_sent_fraction(self) -> float:
        size = self.later_bytes + self.starting_bytes + self.planned_bytes
        return min(1.0, self.total_bytes / size) if size else 0.0

    def plan_fragments(self, size: int) -> None:
        self.planned_bytes += size
        self.starting_bytes = 0

    def check_cancelled(self, wait_seconds: float = 0.0) -> None:
        if self.cancelled.wait(wait_seconds):
            raise TransferError("cancelled")
