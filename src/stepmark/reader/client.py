"""A blocking client of a job's coordinators."""

import queue
import threading
import time
from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec

from stepmark.protocol.control import (
    Command,
    JobStatus,
    RecordReply,
    RecordRequest,
    StatusRequest,
)
from stepmark.transport.handshake import AuthenticationError, Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, receive_message, send_message

GRACE_SECONDS = 0.05
"""After a leader with a quorum has answered, the wait for a newer leader's answer."""
LEADER_WAIT_SECONDS = 1.0
"""After any other answer, the wait for the leader's, if the caller can detect a stale one."""
TIMEOUT_SECONDS = 3.0
ReplyT = TypeVar("ReplyT", JobStatus, RecordReply)


class ControlClient:
    def __init__(
        self,
        seeds: Iterable[Address],
        credentials: Credentials,
        timeout_seconds: float = TIMEOUT_SECONDS,
        leader_wait_seconds: float = LEADER_WAIT_SECONDS,
    ) -> None:
        self.authentication_error: str | None = None
        self._seeds = self._addresses = set(seeds)
        self._timeout_seconds = timeout_seconds
        self._leader_wait_seconds = leader_wait_seconds
        self._pool = ConnectionPool(credentials)
        self._generation = 0
        self._leader_address: Address | None = None
        self._busy: set[Address] = set()
        self._is_refusing: dict[Address, bool] = {}

    def get_status(
        self, include_nodes: bool = True, commands: Sequence[Command] = ()
    ) -> JobStatus | None:
        """Send commands to every coordinator. Return the leader's status, else any, else None."""
        commands = [msgspec.structs.replace(c, generation=self._generation) for c in commands]
        replies = self._find_leader([*commands, StatusRequest(include_nodes)], JobStatus)
        self._generation = max([self._generation, *(reply.generation for reply in replies)])
        return max(
            replies,
            key=lambda s: (s.is_leader, s.generation, s.state == "failed", len(s.nodes)),
            default=None,
        )

    def poll_status(self) -> JobStatus | None:
        """Like get_status without nodes, but ask no standby while the last leader has a quorum."""
        address, self._leader_address = self._leader_address, None
        request, wait_seconds = StatusRequest(include_nodes=False), self._leader_wait_seconds
        addresses = {address} if address else set()
        for reply in self._query_coordinators(addresses, [request], JobStatus, wait_seconds):
            if reply.has_quorum:
                self._generation = max(self._generation, reply.generation)
                self._addresses = self._seeds.union(reply.coordinators)
                return reply
        return self.get_status(include_nodes=False)

    def get_records(self) -> list[RecordReply]:
        replies = self._find_leader([RecordRequest()], RecordReply)
        return [reply for reply in replies if reply.encoded_record]

    def are_coordinators_refusing(self, excluded: Iterable[Address]) -> bool:
        """Whether others are known, and each refused the connection of its last request."""
        addresses = self._addresses.difference(excluded)
        return bool(addresses) and all(map(self._is_refusing.get, addresses))

    def close(self) -> None:
        self._pool.close()

    def _find_leader(self, messages: Sequence[object], reply_type: type[ReplyT]) -> list[ReplyT]:
        """Ask the known coordinators; if none has a quorum, also those that their replies name."""
        queried_addresses = self._addresses
        replies = self._query_coordinators(queried_addresses, messages, reply_type)
        if replies:
            self._addresses = self._seeds.union(*(reply.coordinators for reply in replies))
        if not any(reply.has_quorum for reply in replies):
            replies += self._query_coordinators(
                self._addresses - queried_addresses, messages, reply_type
            )
        return replies

    def _query_coordinators(
        self,
        addresses: set[Address],
        messages: Sequence[object],
        reply_type: type[ReplyT],
        wait_seconds: float | None = None,
    ) -> list[ReplyT]:
        results: queue.SimpleQueue[ReplyT | None] = queue.SimpleQueue()

        def query_coordinator(address: Address) -> None:
            reply, is_refusing = None, False
            try:
                with self._pool.borrow_connection(address, self._timeout_seconds) as connection:
                    for message in messages:
                        send_message(connection, message)
                    reply = receive_message(connection, msgspec.msgpack.Decoder(reply_type))
                if reply.has_quorum:
                    self._leader_address = address
            except AuthenticationError as error:
                self.authentication_error = f"coordinator {address[0]}:{address[1]}: {error}"
            except OSError as error:
                is_refusing = isinstance(error, ConnectionRefusedError)
            finally:
                self._is_refusing[address] = is_refusing
                self._busy.discard(address)
                results.put(reply)

        addresses = addresses - self._busy
        self._busy.update(addresses)
        for address in addresses:
            threading.Thread(target=query_coordinator, args=(address,), daemon=True).start()
        replies: list[ReplyT] = []
        deadline = time.monotonic() + (wait_seconds or self._timeout_seconds)
        for _ in addresses:
            try:
                reply = results.get(timeout=max(0.0, deadline - time.monotonic()))
            except queue.Empty:
                break
            if reply is not None:
                replies.append(reply)
                wait = GRACE_SECONDS if reply.has_quorum else self._leader_wait_seconds
                deadline = min(deadline, time.monotonic() + wait)
        return replies
