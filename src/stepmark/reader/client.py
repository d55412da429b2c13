"""A blocking client of a job's coordinators."""

import queue
import random
import ssl
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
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
from stepmark.transport.sockets import Address, describe_local_error, receive_message, send_message

GRACE_SECONDS = 0.05
"""After a leader with a quorum has answered, the wait for a newer leader's answer."""
LEADER_WAIT_SECONDS = 1.0
"""After any other answer, the wait for the leader's, if the caller can detect a stale one."""
TIMEOUT_SECONDS = 3.0
"""A request waits longer only for a leader that may be slow, up to the job's failure timeout."""
REPEAT_SECONDS = 0.25
"""Meanwhile, the other coordinators are asked this often whether they still hear it."""
GROUP_SAMPLE_SIZE = 9
"""Of the addresses of one DNS name, each request goes to this many."""
Reply = JobStatus | RecordReply | Referral
ReplyT = TypeVar("ReplyT", JobStatus, RecordReply)
AnyReplyT = TypeVar("AnyReplyT", bound=Reply)


class ControlClient:
    def __init__(
        self,
        seeds: Sequence[Address],
        credentials: Credentials,
        timeout_seconds: float = TIMEOUT_SECONDS,
        leader_wait_seconds: float = LEADER_WAIT_SECONDS,
        job_id: int = 0,
        peers: Iterable[Address] | None = None,
        failure_timeout: float = 0.0,
        may_wait: Callable[[], bool] = lambda: True,
        max_queries_per_address: int = 1,
    ) -> None:
        """A seed may be a coordinator, any other machine of the job, or a DNS name of many.

        Unless peers is None, they and the job's successors are asked too while no leader answers.
        failure_timeout applies until a reply states the job's. The wait for a slow leader ends
        once may_wait returns False.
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
        self._failure_timeout = failure_timeout
        self._may_wait = may_wait
        self._max_queries_per_address = max_queries_per_address
        self._pool = ConnectionPool(credentials)
        self._generation = self._generation_job_id = 0
        self._leader_address: Address | None = None
        self._running_queries: list[Address] = []
        self._local_errors: dict[Address, str] = {}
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
        errors = map(self._errors.get, self._addresses)
        return bool(self._running_queries) or TimeoutError in errors

    def describe_local_errors(self) -> str:
        """Return a suffix for a message, with a cause of silence that is on this machine."""
        errors = filter(None, map(self._local_errors.get, sorted(self._addresses)))
        return next((f" ({error})" for error in errors), "")

    def get_failure_timeout(self) -> float:
        return self._failure_timeout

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
        """Referrals are followed at once, and their addresses are added to addresses.

        With wait_seconds, it does not wait for a slow leader.
        """
        results: queue.SimpleQueue[tuple[Address, ReplyT | Referral | list[Address] | None]]
        results, decoder = queue.SimpleQueue(), msgspec.msgpack.Decoder(reply_type | Referral)

        def query_coordinator(address: Address) -> None:
            reply: ReplyT | Referral | None = None
            error_type: type[OSError] | None = None
            local_error = ""
            try:
                is_search = address in self._seeds and wait_seconds is None
                if is_search and (members := list_group_members(address)):
                    sample = random.sample(members, min(GROUP_SAMPLE_SIZE, len(members)))
                    results.put((address, sample))
                reply = self._exchange_messages(address, messages, decoder)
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
                error_type, local_error = type(error), describe_local_error(error)
            finally:
                self._errors[address], self._local_errors[address] = error_type, local_error
                self._running_queries.remove(address)
                results.put((address, reply))

        def start_queries(targets: set[Address]) -> int:
            limit, running = self._max_queries_per_address, self._running_queries
            idle = [address for address in targets if running.count(address) < limit]
            addresses.update(targets)
            running.extend(idle)
            for address in idle:
                threading.Thread(target=query_coordinator, args=(address,), daemon=True).start()
            return len(idle)

        pending_count, is_late = start_queries(addresses), False
        replies: dict[Address, ReplyT | Referral | None] = {}
        deadline = last_deadline = time.monotonic() + (wait_seconds or self._timeout_seconds)
        while True:
            is_waiting = pending_count or (is_late and addresses - replies.keys())
            timeout = max(0.0, deadline - time.monotonic()) if is_waiting else 0.0
            try:
                address, reply = results.get(timeout=timeout)
            except queue.Empty:
                missing = addresses - replies.keys()
                answers = {key: reply for key, reply in replies.items() if reply is not None}
                if wait_seconds or not (missing and self._expects_leader(answers.values())):
                    return [reply for reply in answers.values() if isinstance(reply, reply_type)]
                named = self._filter_own_replies(answers.values())
                targets = missing.union(answers, *(set(r.coordinators) - addresses for r in named))
                pending_count, is_late = pending_count + start_queries(targets), True
                deadline = last_deadline = time.monotonic() + REPEAT_SECONDS
                continue
            if isinstance(reply, list):  # The name's own query is still pending.
                pending_count += 0 if address in replies else start_queries(set(reply) - addresses)
                continue
            pending_count -= 1
            replies[address] = reply
            if isinstance(reply, Referral):
                pending_count += start_queries(set(reply.coordinators) - addresses)
            elif reply is not None and self._filter_own_replies([reply]):
                wait = GRACE_SECONDS if reply.has_quorum else self._leader_wait_seconds
                deadline = min(deadline, time.monotonic() + wait)
                job_ids = {r.job_id for r in replies.values() if isinstance(r, reply_type)}
                if not self.job_id and len(job_ids - {0}) > 1:
                    deadline = last_deadline  # Either job's leader may be yet to answer.

    def _exchange_messages(
        self,
        address: Address,
        messages: Sequence[object],
        decoder: msgspec.msgpack.Decoder[AnyReplyT],
    ) -> AnyReplyT:
        while True:
            timeout_seconds = max(self._timeout_seconds, self._failure_timeout)
            try:
                with self._pool.borrow_connection(address, timeout_seconds) as connection:
                    for message in messages:
                        send_message(connection, message)
                    # The leader may first wait one failure timeout for its quorum.
                    connection.settimeout(max(timeout_seconds, 2 * self._failure_timeout))
                    reply = receive_message(connection, decoder)
            except TimeoutError:
                if self._failure_timeout <= timeout_seconds:  # A reply may have raised it since.
                    raise
            else:
                if reply.failure_timeout and self._filter_own_replies([reply]):
                    self._failure_timeout = reply.failure_timeout
                return reply

    def _filter_own_replies(self, replies: Iterable[Reply]) -> list[Reply]:
        return [reply for reply in replies if not self.job_id or reply.job_id in (0, self.job_id)]

    def _expects_leader(self, replies: Iterable[Reply]) -> bool:
        """Whether a coordinator that has yet to answer may lead. Its peers know that best."""
        own = self._filter_own_replies(replies)
        if answers := [reply for reply in own if not isinstance(reply, Referral)]:
            has_leader = any(answer.hears_leader for answer in answers)
            is_expected = has_leader and not any(answer.has_quorum for answer in answers)
        else:
            is_expected = not own or any(referral.coordinators for referral in own)
        return is_expected and self._may_wait()
