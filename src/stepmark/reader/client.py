"""A blocking client of a job's coordinators."""

import queue
import threading
import time
from collections.abc import Callable, Iterable, Sequence

import msgspec

from stepmark.protocol.control import (
    Command,
    JobStatus,
    RecordReply,
    RecordRequest,
    StatusRequest,
)
from stepmark.transport.framing import MessageT
from stepmark.transport.handshake import AuthenticationError, Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, receive_message, send_message

GRACE_SECONDS = 0.05
"""After a leader has answered, the wait for a newer leader's answer."""
LEADER_WAIT_SECONDS = 1.0
"""After a standby has answered, the wait for the leader's answer."""


class ControlClient:
    def __init__(
        self, seeds: Iterable[Address], credentials: Credentials, timeout_seconds: float = 3.0
    ) -> None:
        self.authentication_error: str | None = None
        self._seeds = self._addresses = set(seeds)
        self._timeout_seconds = timeout_seconds
        self._pool = ConnectionPool(credentials)
        self._busy: set[Address] = set()

    def get_status(
        self, include_nodes: bool = True, commands: Sequence[Command] = ()
    ) -> JobStatus | None:
        """Send commands to every coordinator. Return the leader's status, else any, else None."""
        messages = [*commands, StatusRequest(include_nodes)]
        replies = self._ask_all(messages, JobStatus, lambda status: status.is_leader)
        status = max(
            replies,
            key=lambda s: (s.is_leader, s.generation, s.state == "failed", len(s.nodes)),
            default=None,
        )
        if status:
            self._addresses = self._seeds.union(status.coordinators)
        return status

    def get_records(self) -> list[RecordReply]:
        replies = self._ask_all([RecordRequest()], RecordReply, lambda r: bool(r.encoded_record))
        return [reply for reply in replies if reply.encoded_record]

    def close(self) -> None:
        self._pool.close()

    def _ask_all(
        self,
        messages: Sequence[object],
        reply_type: type[MessageT],
        is_from_leader: Callable[[MessageT], bool],
    ) -> list[MessageT]:
        results: queue.SimpleQueue[MessageT | None] = queue.SimpleQueue()

        def ask(address: Address) -> None:
            reply = None
            try:
                with self._pool.borrow(address, self._timeout_seconds) as connection:
                    for message in messages:
                        send_message(connection, message)
                    reply = receive_message(connection, msgspec.msgpack.Decoder(reply_type))
            except AuthenticationError as error:
                self.authentication_error = f"coordinator {address[0]}:{address[1]}: {error}"
            except OSError:
                pass
            finally:
                self._busy.discard(address)
                results.put(reply)

        addresses = self._addresses - self._busy
        self._busy.update(addresses)
        for address in addresses:
            threading.Thread(target=ask, args=(address,), daemon=True).start()
        replies: list[MessageT] = []
        deadline = time.monotonic() + self._timeout_seconds
        for _ in addresses:
            try:
                reply = results.get(timeout=max(0.0, deadline - time.monotonic()))
            except queue.Empty:
                break
            if reply is not None:
                replies.append(reply)
                wait = GRACE_SECONDS if is_from_leader(reply) else LEADER_WAIT_SECONDS
                deadline = min(deadline, time.monotonic() + wait)
        return replies
