"""Messages between a relay and the other processes of its machine."""

from msgspec import Struct

from stepmark.protocol.control import Command, JobStatus
from stepmark.protocol.relay import MessageToProcess, StorageReply
from stepmark.transport.sockets import Address


class Received(Struct, frozen=True, tag=True):
    coordinator: Address
    message: MessageToProcess


class Disconnected(Struct, frozen=True, tag=True):
    coordinator: Address | None
    """None stands for all, when the relay itself has exited."""


class AddressedReply(Struct, frozen=True, tag=True):
    coordinator: Address
    message: StorageReply


class LauncherPoll(Struct, frozen=True, tag=True):
    job_id: int
    notice: Command | None = None
    """The launcher's request after SIGTERM, which the relay repeats until the next poll."""


class LauncherReply(Struct, frozen=True, tag=True):
    status: JobStatus | None
    """None unless a leader of that job has recently had a quorum."""
    receive_time: float = 0.0
    """It tells a new status from a repeated one."""
