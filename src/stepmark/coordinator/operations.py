"""Operator requests. Every coordinator keeps them, so that they survive a failover.

A request ends with its launch, also in a coordinator that outlives the launch.
"""

from typing import NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.registry import Registry
from stepmark.protocol.config import Role
from stepmark.protocol.control import Command
from stepmark.protocol.drains import find_shortages
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord, Outcome

EDIT_ACTIONS = ("pin", "unpin", "rollback")


class _Request(NamedTuple):
    command: Command
    """With a generation of 0."""
    launch_id: int = 0
    """drain: of the machine's launcher. Its successor is not drained."""


class Operations:
    def __init__(self, info: NodeInfo, registry: Registry) -> None:
        self._info = info
        self._registry = registry
        self._requests: dict[_Request, int] = {}
        """The last generation in which each was sent."""

    @property
    def stop_requested(self) -> bool:
        return bool(self._list_requests("stop"))

    @property
    def required_step(self) -> int:
        """A checkpoint is due until one at or after this step has committed."""
        return max((command.step for command, _ in self._list_requests("checkpoint")), default=0)

    def handle_command(self, command: Command, is_leader: bool) -> None:
        if not is_leader and command.action in EDIT_ACTIONS:
            return
        accepted = (report.accepted.generation for report in self._registry.storage.values())
        # A client's first message precedes its first reply, so it has no generation.
        generation = command.generation or max(accepted, default=0)
        launch_ids = {0}
        if command.action == "drain":
            processes = self._list_processes()
            launch_ids = {info.launch_id for info in processes if info.machine == command.machine}
        for launch_id in launch_ids:
            request = _Request(replace(command, generation=0), launch_id)
            self._requests[request] = max(generation, self._requests.get(request, 0))

    def discard_ended_requests(self, record: ControlRecord) -> None:
        first = record.launch_generation
        self._requests = {
            request: last for request, last in self._requests.items() if last >= first
        }

    def list_draining_processes(self, only_forced: bool = False) -> set[int]:
        keys = {
            (launch_id, command.machine)
            for command, launch_id in self._list_requests("drain")
            if command.is_forced or not only_forced
        }
        processes = self._list_processes() if keys else ()
        return {info.process_id for info in processes if (info.launch_id, info.machine) in keys}

    def choose_draining_processes(self, record: ControlRecord) -> set[int] | None:
        """Return the processes to move the job away from, or None if the job must stop.

        A drain that the job cannot afford is suspended, unless its machine leaves regardless.
        """
        for only_forced in () if self.stop_requested else (False, True):
            process_ids = self.list_draining_processes(only_forced)
            if not process_ids or self._can_continue_without(process_ids, record):
                return process_ids
        return None

    def _can_continue_without(self, process_ids: set[int], record: ControlRecord) -> bool:
        registry = self._registry
        nodes: list[tuple[Role, NodeInfo]] = [("coordinator", self._info)]
        nodes += [("coordinator", report.info) for report in registry.coordinators.values()]
        nodes += [("storage", report.info) for report in registry.storage.values()]
        nodes += [("agent", report.info) for report in registry.agents.values()]
        remaining = [
            (role, i.failure_domain) for role, i in nodes if i.process_id not in process_ids
        ]
        workers = 0 if process_ids.isdisjoint(registry.agents) else record.world_size
        return not find_shortages(remaining, workers, record.parity_count)

    def update_record(self, record: ControlRecord) -> ControlRecord:
        """Apply the queued edits of checkpoints. The caller must propose the result."""
        for request in self._list_requests(*EDIT_ACTIONS):
            del self._requests[request]
            edit = request.command
            steps = [checkpoint.step for checkpoint in record.checkpoints]
            if edit.step not in steps:
                continue
            index = steps.index(edit.step)
            if edit.action != "rollback":
                checkpoints = list(record.checkpoints)
                pinned = edit.action == "pin"
                is_milestone = pinned and checkpoints[index].is_milestone
                checkpoints[index] = replace(
                    checkpoints[index], pinned=pinned, is_milestone=is_milestone
                )
                record = replace(record, checkpoints=tuple(checkpoints))
            elif record.outcome and steps[-1] == edit.newest_step:
                record = _roll_back(record, index, record.outcome)
        return record

    def _list_requests(self, *actions: str) -> list[_Request]:
        return [request for request in self._requests if request.command.action in actions]

    def _list_processes(self) -> list[NodeInfo]:
        return [self._info, *self._registry.list_processes()]


def _roll_back(record: ControlRecord, index: int, outcome: Outcome) -> ControlRecord:
    target = record.checkpoints[index]
    rollbacks = (*record.archive.rollbacks, (record.version.sequence, target.step))
    return replace(
        record.truncate_history(target.step),
        archive=replace(record.archive, step=None, rollbacks=rollbacks),
        finished=False,
        running_generation=0,
        outcome=Outcome("stopped", f"rolled back to step {target.step}", False, outcome.launch_ids),
    )
