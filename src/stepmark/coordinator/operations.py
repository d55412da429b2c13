"""Operator requests. Every coordinator keeps them, so that they survive a failover."""

from msgspec.structs import replace

from stepmark.coordinator.placement import count_domains
from stepmark.coordinator.registry import Registry
from stepmark.protocol.config import MINIMUM_VOTERS
from stepmark.protocol.control import Command
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord, Outcome, truncate_output


class Operations:
    def __init__(self, info: NodeInfo, registry: Registry) -> None:
        self.stop_requested = False
        self.required_step = 0
        """A checkpoint is due until one at or after this step has committed."""
        self._info = info
        self._registry = registry
        self._draining: dict[tuple[int, str], bool] = {}
        """Whether the drain is forced, by launch id and machine."""
        self._edits: list[Command] = []

    def handle_command(self, command: Command, is_leader: bool) -> None:
        match command.action:
            case "stop":
                self.stop_requested = True
            case "checkpoint":
                self.required_step = max(self.required_step, command.step)
            case "drain":
                for info in self._list_processes():
                    if info.machine == command.machine:
                        key = (info.launch_id, info.machine)
                        self._draining[key] = self._draining.get(key, False) or command.is_forced
            case _ if is_leader and command not in self._edits:
                self._edits.append(command)

    def list_draining_processes(self, only_forced: bool = False) -> set[int]:
        keys = {key for key, is_forced in self._draining.items() if is_forced or not only_forced}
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
        storage = [r for r in registry.storage.values() if r.info.process_id not in process_ids]
        coordinators = {self._info.process_id, *registry.coordinators} - process_ids
        loses_agent = not process_ids.isdisjoint(registry.agents)
        return (
            bool(coordinators)
            and (len(registry.agents.keys() - process_ids) >= record.world_size or not loses_agent)
            and count_domains(storage) > record.parity_count
            and len(storage) >= MINIMUM_VOTERS - 1
        )

    def update_record(self, record: ControlRecord) -> ControlRecord:
        """Apply the queued edits of checkpoints. The caller must propose the result."""
        edits, self._edits = self._edits, []
        for edit in edits:
            steps = [checkpoint.step for checkpoint in record.checkpoints]
            if edit.step not in steps:
                continue
            index = steps.index(edit.step)
            if edit.action != "rollback":
                checkpoints = list(record.checkpoints)
                checkpoints[index] = replace(checkpoints[index], pinned=edit.action == "pin")
                record = replace(record, checkpoints=tuple(checkpoints))
            elif record.outcome and steps[-1] == edit.newest_step:
                record = _roll_back(record, index, record.outcome)
        return record

    def _list_processes(self) -> list[NodeInfo]:
        return [self._info, *self._registry.list_processes()]


def _roll_back(record: ControlRecord, index: int, outcome: Outcome) -> ControlRecord:
    target = record.checkpoints[index]
    outputs = {
        rank: truncate_output(segments, target.parts[rank].output_size)
        for rank, segments in record.outputs.items()
    }
    return replace(
        record,
        checkpoints=record.checkpoints[: index + 1],
        outputs=outputs,
        finished=False,
        running_generation=0,
        outcome=Outcome("stopped", f"rolled back to step {target.step}", False, outcome.launch_ids),
    )
