"""Actions that the state machines of several roles return to their I/O layers."""

from dataclasses import dataclass

from msgspec import Struct


class Send(Struct, frozen=True, gc=False):
    """Send message to the process that last reported as process_id."""

    process_id: int
    message: object


@dataclass(frozen=True, slots=True)
class Publish:
    """Send message to every coordinator."""

    message: object


@dataclass(frozen=True, slots=True)
class Reply:
    """Send message to the sender of the message that is being handled."""

    message: object
