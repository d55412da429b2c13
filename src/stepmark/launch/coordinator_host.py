"""The I/O layer of launch/succession.py: searches for coordinators, and starts and stops one."""

import os
import random
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from stepmark.errors import StepmarkError
from stepmark.launch.plan import LaunchPlan
from stepmark.launch.referral_server import ReferralServer
from stepmark.launch.serving import remove_target
from stepmark.launch.succession import Succession
from stepmark.launch.supervisor import Supervisor
from stepmark.protocol.address_file import write_addresses
from stepmark.protocol.control import JobStatus, Referral, StatusRequest
from stepmark.reader.run_directory import read_stored_vote
from stepmark.transport.name_groups import is_same_host, list_group_members, resolve_host
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, receive_message, send_message

STOP_TIMEOUT_SECONDS = 0.5
"""The launcher supervises no other node while it waits for a standby's exit."""
_REPLY_DECODER: msgspec.msgpack.Decoder[JobStatus | Referral] = msgspec.msgpack.Decoder(
    JobStatus | Referral
)


class CoordinatorHost:
    """Call the public methods from the supervisor's thread."""

    def __init__(self, plan: LaunchPlan) -> None:
        assert plan.coordinator
        self._plan = plan
        self._config = config = plan.coordinator
        self._succession = Succession(
            time.monotonic(),
            config.address,
            config.coordinators,
            plan.other_entries,
            config.join_index is not None,
            plan.job_id,
            plan.job,
            random.Random(),
        )
        self._lock = threading.Lock()
        self._pool = ConnectionPool(plan.credentials)
        self._running_tasks: set[object] = set()
        self._addresses: list[Address] = []
        self._last_status: JobStatus | None = None
        self._server: ReferralServer | None = None
        self._may_create = config.job.create
        self._unresolved_entries = set(plan.unresolved_entries)
        self._is_closed = threading.Event()
        self._publish_addresses()
        threading.Thread(target=self._search_periodically, daemon=True).start()

    def list_addresses(self) -> list[Address]:
        """Return the machine's known coordinators."""
        return self._addresses

    def update_process(
        self, supervisor: Supervisor, status: JobStatus | None, has_ended: bool = False
    ) -> None:
        """status is the launcher's latest. With has_ended, a new coordinator starts no launch."""
        with self._lock:
            if status and status is not self._last_status:
                self._succession.observe_status(time.monotonic(), status)
                self._publish_addresses()
            should_run, job_id = self._succession.runs_coordinator, self._succession.job_id
        self._last_status, plan = status, self._plan
        running = [node for node in plan.nodes if node.role == "coordinator"]
        if running and (not should_run or running[0].job.create > self._may_create):
            supervisor.stop_nodes(["coordinator"], STOP_TIMEOUT_SECONDS)
            plan.nodes.remove(running.pop())
        if should_run and not running:
            self._close_server()
            may_create = self._may_create and self._config.join_index is not None and not job_id
            config = replace(self._config, job=replace(plan.job, create=may_create), job_id=job_id)
            plan.coordinator = self._config
            plan.nodes.append(remove_target(config) if has_ended else config)
            supervisor.add_node(plan.nodes[-1])
        elif not (should_run or self._server):
            descriptor = self._config.listener_descriptor
            self._server = ReferralServer(
                descriptor, plan.credentials, self._answer_request, plan.job.failure_timeout
            )

    def close(self) -> None:
        with self._lock:  # The plan then closes the address file.
            self._is_closed.set()
        self._close_server()

    def close_port(self) -> None:
        """Refuse connections, so that others can tell an exited coordinator from a slow one."""
        self.close()
        with socket.socket(fileno=os.dup(self._config.listener_descriptor)) as listener:
            listener.shutdown(socket.SHUT_RDWR)

    def _close_server(self) -> None:
        if server := self._server:
            self._server = None
            server.close()

    def _answer_request(self, request: StatusRequest) -> Referral | None:
        with self._lock:
            referral = self._succession.answer_request(time.monotonic(), request)
        return referral and replace(referral, failure_timeout=self._plan.job.failure_timeout)

    def _publish_addresses(self) -> None:
        addresses, descriptor = self._succession.list_coordinators(), self._config.address_file
        if addresses != self._addresses and descriptor is not None and not self._is_closed.is_set():
            write_addresses(descriptor, addresses)
            self._addresses = addresses

    def _search_periodically(self) -> None:
        job, refresh_time = self._plan.job, 0.0
        while not self._is_closed.is_set():
            with self._lock:
                targets = self._succession.advance_search(now := time.monotonic())
                self._publish_addresses()
            if not targets:
                refresh_time = 0.0
                self._pool.close()
            elif now >= refresh_time:
                refresh_time = now + job.failure_timeout
                self._start_task(self._read_vote)
                for entry in self._config.coordinators:
                    self._start_task(self._resolve_entry, entry)
            if targets and self._may_create and self._config.join_index is not None:
                self._start_task(
                    self._resolve_entry, self._config.coordinators[self._config.join_index]
                )
            for target in targets:
                self._start_task(self._query_machine, target)
            self._is_closed.wait(job.heartbeat_seconds)
        self._pool.close()

    def _start_task(self, function: Callable[..., None], *arguments: Address) -> None:
        """A silent machine, name server or disk delays only the repetition of its own task."""
        key = (function.__name__, arguments)

        def run_task() -> None:
            try:
                with suppress(OSError, StepmarkError):  # The launcher or a node reports the cause.
                    function(*arguments)
            finally:
                self._running_tasks.discard(key)

        if key not in self._running_tasks:
            self._running_tasks.add(key)
            try:
                threading.Thread(target=run_task, daemon=True).start()
            except RuntimeError:  # Out of threads. The next round repeats it.
                self._running_tasks.discard(key)

    def _read_vote(self) -> None:
        if vote := read_stored_vote(self._plan.run_dir):
            with self._lock:
                self._succession.observe_record(*vote)

    def _resolve_entry(self, entry: Address) -> None:
        members, config = list_group_members(entry), self._config
        with self._lock:
            self._succession.observe_group(entry, members)
        # The first machine of a group is its name's only address at first.
        if members and config.join_index == config.coordinators.index(entry):
            self._may_create &= is_same_host(entry, config.address, self._plan.bind_host)
        if entry in self._unresolved_entries and resolve_host(entry[0]):
            self._unresolved_entries.discard(entry)
            if is_same_host(entry, config.address, self._plan.bind_host):
                self._unresolved_entries.clear()
                with self._lock:
                    self._config = replace(config, join_index=config.coordinators.index(entry))
                    self._succession.mark_listed()

    def _query_machine(self, target: Address) -> None:
        if target in self._plan.other_entries and (members := list_group_members(target)):
            with self._lock:
                self._succession.observe_group(target, members)
            return
        with self._pool.borrow_connection(target, self._plan.job.failure_timeout) as connection:
            send_message(connection, self._succession.create_request())
            reply = receive_message(connection, _REPLY_DECODER)
        with self._lock:
            self._succession.observe_reply(time.monotonic(), target, reply)
            self._publish_addresses()
