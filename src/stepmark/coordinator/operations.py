"""Operator requests. Every coordinator keeps them, so that they survive a failover.

A request ends with its launch, also in a coordinator that outlives the launch.
"""

import math
from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.registry import Registry
from stepmark.protocol.control import Command, CoordinatorReport
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord, Drain

MAX_CLIENT_IDS = 32
DRAIN_EXPIRY_SECONDS = 60.0
"""The drain of a launcher that is gone is dropped after this long, when a new request arrives."""
DISCARD_INTERVAL_SECONDS = 1.0


class _Request(NamedTuple):
    command: Command
    """With a generation and a client_id of 0."""
    launch_id: int = 0
    """drain: of the machine's launcher. Its successor is not drained."""


class Operations:
    def __init__(self, info: NodeInfo, registry: Registry) -> None:
        self.client_ids: deque[int] = deque(maxlen=MAX_CLIENT_IDS)
        """Of the latest senders of requests."""
        self._info = info
        self._registry = registry
        self._requests: dict[_Request, int] = {}
        """The last generation in which each was sent."""
        self._receive_times: dict[_Request, float] = {}
        """When each stop or unforced drain last arrived."""
        self._delivered_requests: set[_Request] = set()
        """Those of _receive_times that the last leader with a quorum had."""
        self._first_times: dict[_Request, float] = {}
        """When each request first arrived."""
        self._discard_time = -math.inf

    @property
    def stop_requested(self) -> bool:
        return bool(self._list_requests("stop"))

    def is_checkpoint_due(self, committed_step: int, step: int) -> bool:
        """Whether a snapshot after the ranks' current step would fulfil an open request."""
        requests = self._list_requests("checkpoint")
        return any(committed_step < command.step <= step + 1 for command, _ in requests)

    def handle_command(self, now: float, command: Command) -> None:
        if command.client_id and command.client_id not in self.client_ids:
            self.client_ids.append(command.client_id)
        accepted = (report.accepted.generation for report in self._registry.storage.values())
        # A client's first message precedes its first reply, so it has no generation.
        generation = command.generation or max((self._registry.stable_generation, *accepted))
        launch_ids = {command.launch_id}
        if command.action == "drain" and not command.launch_id:
            processes = self._list_processes()
            launch_ids = {info.launch_id for info in processes if info.machine == command.machine}
        for launch_id in launch_ids:
            request = _Request(replace(command, generation=0, client_id=0), launch_id)
            if request not in self._requests:
                self._discard_obsolete_requests(now)
                self._first_times[request] = now
            self._requests[request] = max(generation, self._requests.get(request, 0))
            if command.action in ("stop", "drain") and not command.is_forced:
                self._receive_times[request] = now

    def observe_leader(self, leader: CoordinatorReport) -> None:
        """Note which requests another coordinator has, which leads a quorum."""
        self._delivered_requests = {
            request
            for request in self._receive_times
            if (
                leader.stop_requested
                if request.command.action == "stop"
                else Drain(request.command.machine, request.launch_id, False)
                in leader.requested_drains
            )
        }

    def observe_own_quorum(self) -> None:
        self._delivered_requests = set(self._receive_times)

    def has_undelivered_requests(self) -> bool:
        return not self._delivered_requests.issuperset(self._receive_times)

    def discard_undelivered_requests(self, cutoff_time: float) -> None:
        """Drop those that no leader has confirmed, and no sender has repeated since cutoff_time.

        Their commands have failed, so they must not take effect at a later failover.
        """
        for request in self._receive_times.keys() - self._delivered_requests:
            if self._receive_times[request] < cutoff_time:
                del self._receive_times[request]
                self._requests.pop(request, None)

    def discard_ended_requests(self, record: ControlRecord) -> None:
        first = record.launch.first_generation
        self._requests = {
            request: last for request, last in self._requests.items() if last >= first
        }

    def list_drains(self, start_time: float = -math.inf) -> list[Drain]:
        """Return those that first arrived after start_time."""
        return [
            Drain(request.command.machine, request.launch_id, request.command.is_forced)
            for request in self._list_requests("drain")
            if self._first_times[request] > start_time
        ]

    def _discard_obsolete_requests(self, now: float) -> None:
        """The record keeps the drains that matter, and a signalled launcher repeats its own."""
        if now < self._discard_time:  # It takes linear time, and all machines may get a notice.
            return
        self._discard_time, deadline = now + DISCARD_INTERVAL_SECONDS, now - DRAIN_EXPIRY_SECONDS
        if old := [r for r in self._list_requests("drain") if self._first_times[r] < deadline]:
            live = {info.launch_id for info in self._list_processes()}
            for request in old:
                if request.launch_id not in live:
                    del self._requests[request]
        for times in (self._first_times, self._receive_times):
            for request in times.keys() - self._requests.keys():
                del times[request]

    def _list_requests(self, *actions: str) -> list[_Request]:
        return [request for request in self._requests if request.command.action in actions]

    def _list_processes(self) -> list[NodeInfo]:
        return [self._info, *self._registry.list_processes(), *self._registry.muted.values()]
