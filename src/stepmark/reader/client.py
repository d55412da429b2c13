"""A blocking client of a job's coordinators."""

import queue
import random
import ssl
import threading
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec

from stepmark.protocol.config import MAX_COORDINATORS, digest_join_list
from stepmark.protocol.control import (
    FINAL_STATES,
    Command,
    JobStatus,
    RecordReply,
    RecordRequest,
    Referral,
    StatusRequest,
)
from stepmark.transport.handshake import AuthenticationError, Credentials
from stepmark.transport.name_groups import list_group_members
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, receive_message, send_message

GRACE_SECONDS = 0.05
"""After a leader with a quorum has answered, the wait for a newer leader's answer."""
LEADER_WAIT_SECONDS = 1.0
"""After any other answer, the wait for the leader's, if the caller can detect a stale one."""
TIMEOUT_SECONDS = 3.0
GROUP_SAMPLE_SIZE = 9
"""Of the addresses of one DNS name, each request goes to this many."""
ReplyT = TypeVar("ReplyT", JobStatus, RecordReply)


class ControlClient:
    def __init__(
        self,
        seeds: Sequence[Address],
        credentials: Credentials,
        timeout_seconds: float = TIMEOUT_SECONDS,
        leader_wait_seconds: float = LEADER_WAIT_SECONDS,
        job_id: int = 0,
        peers: Iterable[Address] | None = None,
    ) -> None:
        """A seed may be a coordinator, any other machine of the job, or a DNS name of many.

        Unless peers is None, they and the job's successors are asked too while no leader answers.
        """
        self.job_id = job_id
        """Only this job's replies count. With 0, each request chooses, until a command is sent."""
        self.job_error: str | None = None
        """Why the last request's replies did not count."""
        self.other_job_end_time: float | None = None
        """When another job with the same --join had ended, if this one has had no quorum since."""
        self.authentication_error: str | None = None
        self._seeds = self._addresses = set(seeds)
        self._join_digests = {digest_join_list(seeds[:n]) for n in range(1, MAX_COORDINATORS + 1)}
        """A job's coordinators are the first entries of its --join."""
        self._peers = None if peers is None else set(peers)
        self._successors: tuple[Address, ...] = ()
        self._has_leader = False
        self._timeout_seconds = timeout_seconds
        self._leader_wait_seconds = leader_wait_seconds
        self._pool = ConnectionPool(credentials)
        self._generation = self._generation_job_id = 0
        self._leader_address: Address | None = None
        self._busy: set[Address] = set()
        self._errors: dict[Address, type[OSError] | None] = {}
        """Of the last request to each coordinator."""

    def get_status(
        self, include_nodes: bool = True, commands: Sequence[Command] = ()
    ) -> JobStatus | None:
        """Send commands to every coordinator. Return the leader's status, else any, else None."""
        if commands and not self.job_id:
            status = self.get_status(include_nodes=False)
            if status is None:
                return None
            self.job_id = status.job_id
        commands = list(map(self.address_command, commands))
        replies = self._find_leader([*commands, StatusRequest(include_nodes)], JobStatus)
        self._observe_replies(replies)
        return max(
            replies,
            key=lambda s: (
                s.is_leader,
                s.generation,
                s.state in FINAL_STATES,
                s.loss == "manifests",
                len(s.nodes),
            ),
            default=None,
        )

    def address_command(self, command: Command) -> Command:
        """Limit command to this job, and to the launch of the newest known generation."""
        generation = command.generation or self._generation
        return msgspec.structs.replace(command, generation=generation, job_id=self.job_id)

    def poll_status(self) -> JobStatus | None:
        """Like get_status without nodes, but ask no standby while the last leader has a quorum."""
        address, self._leader_address = self._leader_address, None
        request, wait_seconds = StatusRequest(include_nodes=False), self._leader_wait_seconds
        addresses = {address} if address else set()
        for reply in self._query_coordinators(addresses, [request], JobStatus, wait_seconds):
            if reply.has_quorum and self.job_id in (0, reply.job_id):
                self._observe_replies([reply])
                self._addresses = self._seeds.union(reply.coordinators)
                return reply
        return self.get_status(include_nodes=False)

    def accept_status(self, status: JobStatus) -> None:
        """Note a leader's status that a relay has received, and close the idle connections."""
        self._observe_replies([status])
        self.add_addresses(status.coordinators)
        self._pool.close()

    def get_records(self) -> list[RecordReply]:
        replies = self._find_leader([RecordRequest()], RecordReply)
        return [reply for reply in replies if reply.encoded_record]

    def get_addresses(self) -> set[Address]:
        return set(self._addresses)

    def add_addresses(self, addresses: Iterable[Address]) -> None:
        """They are asked until a reply lists the coordinators. Any thread may call it."""
        self._addresses = self._addresses.union(addresses)

    def are_coordinators_refusing(self, excluded: Iterable[Address]) -> bool:
        """Whether others are known, and each refused the connection of its last request."""
        addresses = self._addresses.difference(excluded)
        return set(map(self._errors.get, addresses)) == {ConnectionRefusedError}

    def has_silent_coordinator(self) -> bool:
        """Whether one has neither answered nor refused its last request."""
        return bool(self._busy) or TimeoutError in map(self._errors.get, self._addresses)

    def are_credentials_rejected(self) -> bool:
        """Whether every seed rejected the last request. Fewer may be hosts of another job."""
        return set(map(self._errors.get, self._seeds)) == {AuthenticationError}

    def close(self) -> None:
        self._pool.close()

    def _observe_replies(self, replies: list[JobStatus]) -> None:
        job_id = max((reply.job_id for reply in replies), default=0) or self._generation_job_id
        known = self._generation if job_id == self._generation_job_id else 0
        self._generation = max([known, *(reply.generation for reply in replies)])
        self._generation_job_id = job_id
        for reply in sorted(replies, key=lambda reply: reply.is_leader):
            self._successors = reply.successors or self._successors
        if any(reply.has_quorum for reply in replies):
            self.other_job_end_time = None

    def _find_leader(self, messages: Sequence[object], reply_type: type[ReplyT]) -> list[ReplyT]:
        """Ask the known coordinators; if none has a quorum, also those that their replies name."""
        queried_addresses = set(self._addresses)
        if self._peers is not None and not self._has_leader:
            queried_addresses.update(self._peers, self._successors)
        replies = self._query_coordinators(queried_addresses, messages, reply_type)
        if selected := self._select_job(replies):
            self._addresses = self._seeds.union(*(reply.coordinators for reply in selected))
        if not any(reply.has_quorum for reply in selected):
            replies += self._query_coordinators(
                self._addresses - queried_addresses, messages, reply_type
            )
        selected = self._select_job(replies)
        self._has_leader = any(reply.has_quorum for reply in selected)
        return selected

    def _select_job(self, replies: list[ReplyT]) -> list[ReplyT]:
        """Without a job_id, prefer a job with this --join, then a quorum, then most replies."""
        counts = Counter(reply.job_id for reply in replies if reply.job_id)
        quorate = {reply.job_id for reply in replies if reply.has_quorum}
        named = {reply.job_id for reply in replies if reply.join_digest in self._join_digests}
        scores = {key: (key in named, key in quorate, count) for key, count in counts.items()}
        best = [key for key, score in scores.items() if score == max(scores.values())]
        job_id, self.job_error = self.job_id or max(best, default=0), None
        if not self.job_id and len(quorate.intersection(best)) > 1:
            self.job_error = "two jobs answer at these coordinators; name only those of one"
            return []
        others = [reply for reply in replies if reply.job_id not in (0, job_id)]
        if others:
            self.job_error = (
                f"another job ({others[0].job_id:x}) answers at the coordinators of this "
                f"directory's job ({job_id:x})"
            )
        for reply in others:
            is_ended = isinstance(reply, JobStatus) and reply.state in FINAL_STATES
            if is_ended and reply.join_digest == digest_join_list(self._seeds):
                self.other_job_end_time = self.other_job_end_time or time.monotonic()
        return [reply for reply in replies if reply.job_id in (0, job_id)]

    def _query_coordinators(
        self,
        addresses: set[Address],
        messages: Sequence[object],
        reply_type: type[ReplyT],
        wait_seconds: float | None = None,
    ) -> list[ReplyT]:
        """Referrals are followed at once, and their addresses are added to addresses."""
        results: queue.SimpleQueue[ReplyT | Referral | list[Address] | None] = queue.SimpleQueue()
        decoder = msgspec.msgpack.Decoder(reply_type | Referral)

        def query_coordinator(address: Address) -> None:
            reply: ReplyT | Referral | None = None
            error_type: type[OSError] | None = None
            try:
                is_search = address in self._seeds and wait_seconds is None
                if is_search and (members := list_group_members(address)):
                    results.put(random.sample(members, min(GROUP_SAMPLE_SIZE, len(members))))
                with self._pool.borrow_connection(address, self._timeout_seconds) as connection:
                    for message in messages:
                        send_message(connection, message)
                    reply = receive_message(connection, decoder)
                if (
                    isinstance(reply, reply_type)
                    and reply.has_quorum
                    and self.job_id == reply.job_id
                ):
                    self._leader_address = address
            except (AuthenticationError, ssl.SSLCertVerificationError) as error:
                self.authentication_error = f"coordinator {address[0]}:{address[1]}: {error}"
                error_type = AuthenticationError
            except OSError as error:
                error_type = type(error)
            finally:
                self._errors[address] = error_type
                self._busy.discard(address)
                results.put(reply)

        def start_queries(targets: set[Address]) -> int:
            idle = targets - self._busy
            addresses.update(targets)
            self._busy.update(idle)
            for address in idle:
                threading.Thread(target=query_coordinator, args=(address,), daemon=True).start()
            return len(idle)

        pending_count = start_queries(addresses)
        replies: list[ReplyT] = []
        deadline = last_deadline = time.monotonic() + (wait_seconds or self._timeout_seconds)
        while pending_count:
            try:
                reply = results.get(timeout=max(0.0, deadline - time.monotonic()))
            except queue.Empty:
                break
            if isinstance(reply, list):  # The name's own query is still pending.
                pending_count += start_queries(set(reply) - addresses)
                continue
            pending_count -= 1
            if isinstance(reply, Referral):
                pending_count += start_queries(set(reply.coordinators) - addresses)
            elif reply is not None:
                replies.append(reply)
                if self.job_id and reply.job_id not in (0, self.job_id):
                    continue
                wait = GRACE_SECONDS if reply.has_quorum else self._leader_wait_seconds
                deadline = min(deadline, time.monotonic() + wait)
                if not self.job_id and len({other.job_id for other in replies} - {0}) > 1:
                    deadline = last_deadline  # Either job's leader may be yet to answer.
        return replies
