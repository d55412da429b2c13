"""Reads the status that the leader sends to this machine's relay."""

from contextlib import suppress

import msgspec

from stepmark.protocol.config import RelayEndpoint
from stepmark.protocol.control import Command, JobStatus
from stepmark.relay.messages import LauncherPoll, LauncherReply
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import receive_message, send_message

TIMEOUT_SECONDS = 1.0
_DECODER = msgspec.msgpack.Decoder(LauncherReply)


class RelayClient:
    def __init__(self, endpoint: RelayEndpoint) -> None:
        self._address = endpoint.address
        self._pool = ConnectionPool(endpoint.credentials)
        self._reply = LauncherReply(None)

    def fetch_status(self, job_id: int, notice: Command | None = None) -> JobStatus | None:
        """Return the same object until the leader sends another, and None without a leader."""
        with (
            suppress(OSError),
            self._pool.borrow_connection(self._address, TIMEOUT_SECONDS) as connection,
        ):
            send_message(connection, LauncherPoll(job_id, notice))
            reply = receive_message(connection, _DECODER)
            if reply.receive_time != self._reply.receive_time:
                self._reply = reply
            return self._reply.status
        return None

    def close(self) -> None:
        self._pool.close()
