"""Feeds an agent's state machine with the state of the machine's memory and snapshot files."""

import time

from stepmark.agent.buffer_files import BufferFiles
from stepmark.agent.machine import AgentMachine
from stepmark.agent.memory_mode import MemoryMode
from stepmark.agent.memory_reserve import MemoryReserve
from stepmark.agent.memory_usage import IDLE_BUFFER_BYTES, RESERVED_BYTES, MemoryUsage
from stepmark.agent.worker_supervisor import WorkerSupervisor
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.protocol.agent import AgentDirective, Snapshot
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.progress import Progress


class MemoryManager:
    def __init__(
        self,
        config: NodeConfig,
        machine: AgentMachine,
        workers: WorkerSupervisor,
        buffers: list[SharedBuffer],
        files: BufferFiles,
        is_reported: bool,
    ) -> None:
        job, descriptors = config.job, [buffer.descriptor for buffer in buffers]
        self._reserve = MemoryReserve()
        self._usage = MemoryUsage(descriptors, job.pack_ranks, job.snapshot_buffers)
        is_bounded, is_forced = machine.buffers.is_bounded, job.snapshot_buffers == 1
        self._mode = MemoryMode(config.agent_count, is_bounded, is_forced)
        machine.buffers.is_bounded = self._mode.is_bounded
        self._machine, self._workers, self._buffers, self._files = machine, workers, buffers, files
        self._is_reported = is_reported
        self._has_used_files = self._mode.is_bounded or any(
            content.seal for content in machine.buffers.copies.contents
        )

    def update_machine(
        self, progress: Progress, message: AgentDirective | Snapshot | None = None
    ) -> None:
        """Pass a message before the machine gets it, so that no buffer grows before the mode."""
        machine, workers, previous = self._machine, self._workers, self._usage.headroom
        directive = message if isinstance(message, AgentDirective) else machine.directive
        part_size = machine.part_size
        if isinstance(message, Snapshot):
            part_size = message.part_size
        elif message and message.restore:
            part_size = max(part_size, message.restore.part.size)
        report = self._usage.measure_memory(
            time.monotonic(),
            workers.worker.process.pid,
            directive.spare_buffer_size or part_size,
            machine.get_stepping_rank(progress),
            workers.read_prestarted_bytes() + self._reserve.get_size(),
        )
        machine.memory = report if self._is_reported else None
        # The leader's request ends only with an assignment of the ranks that does not repeat it.
        was_requested = self._mode.is_requested
        self._mode.is_requested = directive.bounds_memory or (
            was_requested and not directive.has_group
        )
        headroom = self._usage.headroom
        if headroom is not previous or self._mode.is_requested != was_requested:
            self._mode.update_mode(headroom, has_rank=directive.spare_buffer_size is None)
            self._apply_mode(headroom.part_size)
        while self._files.lost_indexes:
            machine.buffers.copies.drop_copy(self._files.lost_indexes.popleft())
        machine.snapshot_disk_error = self._files.error
        if machine.buffers.is_bounded:
            machine.buffers.allocated_indexes = {
                index
                for index, buffer in enumerate(self._buffers)
                if buffer.measure_allocated_bytes() > IDLE_BUFFER_BYTES
            }

    def resize_reserve(self, size: int) -> None:
        """The worker may allocate its state before the reserve is freed, so both must fit."""
        _, growth_bytes, available_bytes = self._usage.headroom
        room_bytes = 0 if self._mode.is_bounded else available_bytes - growth_bytes - RESERVED_BYTES
        self._reserve.resize(min(size, room_bytes))

    def _apply_mode(self, part_size: int) -> None:
        buffers, is_bounded = self._machine.buffers, self._mode.is_bounded
        if is_bounded != buffers.is_bounded:
            self.resize_reserve(0)
            self._workers.worker.log_message(
                "memory is short: snapshots move to the local disk"
                if is_bounded
                else "memory is no longer short: snapshots stay in memory"
            )
        buffers.is_bounded = is_bounded
        self._has_used_files |= is_bounded
        if any(content.seal for content in buffers.copies.contents):
            self._files.start_space_check(part_size)
        elif self._has_used_files and not is_bounded:
            self._has_used_files = False
            for index in range(len(buffers.copies.contents)):
                self._files.clear_file(index)
