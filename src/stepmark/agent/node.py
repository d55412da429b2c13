"""The I/O layer of an agent."""

import asyncio
import math
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from stepmark.agent.actions import (
    AgentAction,
    CancelTransfer,
    KillWorker,
    StartArchiveTask,
    StartRelease,
    StartRestore,
    StartRewrite,
    StartSave,
    StartSeal,
    StartUnitListing,
    StartUpload,
    StartVerification,
)
from stepmark.agent.buffer_content import BufferContent, BufferIndex
from stepmark.agent.cpu_activity import CpuActivity
from stepmark.agent.machine import AgentMachine
from stepmark.agent.memory_manager import MemoryManager
from stepmark.agent.pacing import UploadPacer
from stepmark.agent.prestart import PrestartPolicy
from stepmark.agent.prestart_memory import PrestartMemory
from stepmark.agent.steal_time import StealAverage
from stepmark.agent.transfers import Transfers, create_transfer
from stepmark.agent.worker_supervisor import WorkerSupervisor
from stepmark.errors import CorruptionError
from stepmark.parts.shared_buffer import SharedBuffer, list_used_buffers, prefault_in_background
from stepmark.parts.transfer import Gating, Transfer
from stepmark.protocol.actions import Publish
from stepmark.protocol.agent import AgentDirective, Snapshot
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.gate import IDLE_BYTES_PER_SECOND, Gate
from stepmark.protocol.launch import extract_options
from stepmark.protocol.packing import is_extra_agent
from stepmark.protocol.process import restore_working_directory
from stepmark.protocol.progress import Progress
from stepmark.protocol.worker import ProgressMessage, WorkerDirective, WorkerMessage
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.messages import NodeInfo
from stepmark.relay.messages import Disconnected, Received
from stepmark.relay.uplink import Uplink
from stepmark.transport.streams import call_in_task_group

ResultT = TypeVar("ResultT")
LIBRARY_BYTES = 200 << 20
TASKS = ("seal", "upload", "verification", "restore", "rewrite", "archive", "eviction")


class AgentNode:
    def __init__(self, config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup) -> None:
        self._config = config
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        Path(config.data_dir).mkdir(parents=True, exist_ok=True)
        assert config.memory
        self._index_descriptor = config.memory.index
        self._buffers = list(map(SharedBuffer, config.memory.buffers))
        job = config.job
        if is_extra_agent(config.name):  # It exists only while machines are short.
            job = replace(job, prestart=False)
        self._machine = AgentMachine(
            info,
            config.job.failure_timeout,
            self._load_index(),
            config.job.speed_sample_seconds,
            extract_options(config.job),
            PrestartPolicy(job),
        )
        self._prestart_memory = PrestartMemory(self._machine.prestart)
        self._transfers = Transfers(config, self._buffers)
        self._workers = WorkerSupervisor(
            config, tasks, self._handle_worker_message, self._handle_tick, self._machine.prestart
        )
        # One thread for each kind of task, because a lowered priority cannot be raised again.
        self._executors = {task: ThreadPoolExecutor(1) for task in TASKS}
        self._awaited_executor = ThreadPoolExecutor(1)
        """For an upload that the job waits for. It precedes the fragments that the machine gets."""
        self._running: dict[str, Transfer] = {}
        self._cpu = CpuActivity()
        self._steal = StealAverage(info.address[0])
        self._memory = MemoryManager(
            config,
            self._machine,
            self._workers,
            self._buffers,
            self._transfers.files,
            is_reported=not info.is_in_local_cluster,
        )
        self._gate = Gate(config.gate)
        self._gate.open()
        self._gate.set_upload_seconds(0.0)
        self._may_gate = config.gate and config.job.upload_bytes_per_second is None
        self._pacer = UploadPacer(config.job, has_spare_core=config.copy_threads > 1)
        self._uplink = Uplink(config, tasks, self._handle_event)

    async def run(self, _listener: socket.socket) -> None:
        """The listener is the worker's. The agent keeps it open so that its address is stable."""
        self._tasks.create_task(self._workers.run(self._handle_death, self._handle_exit))
        while True:
            self._handle_tick()
            await self._uplink.wait_for_heartbeat(self._config.job.heartbeat_seconds)

    def close(self) -> None:
        self._workers.wait_for_exit()

    def _load_index(self) -> BufferIndex:
        """The file is empty for the launch's first agent, and a kill may have torn it."""
        size = os.fstat(self._index_descriptor).st_size
        with suppress(CorruptionError):
            return decode_envelope(os.pread(self._index_descriptor, size, 0), BufferIndex)
        return BufferIndex(contents=(BufferContent(),) * len(self._buffers))

    def _handle_tick(self) -> None:
        progress, permit = self._workers.read_progress(), self._machine.directive.permit
        self._machine.standby_is_ready = self._workers.prepare_standby(
            self._machine.part_size, self._machine.get_resident_index()
        )
        self._manage_prestart()
        self._machine.file_list_requests = self._workers.answer_requests(self._machine.directive)
        if upload := self._running.get("upload"):
            self._machine.transferred_bytes = upload.total_bytes
            self._machine.upload_fraction = upload.get_sent_fraction()
            is_awaited = permit and (permit.hold or (upload.gating and not permit.gated_seconds))
            if is_awaited or progress.activity in ("holding", "throttled"):
                upload.bytes_per_second = None
        if archive := self._running.get("archive"):
            self._machine.archive_progress = archive.total_bytes
        if rewrite := self._running.get("rewrite"):
            self._machine.rewrite_progress = rewrite.total_bytes
        now, pid = time.monotonic(), self._workers.worker.process.pid
        self._machine.idle_seconds = self._cpu.measure_idle_seconds(now, pid)
        self._machine.steal_fraction = self._steal.measure_fraction(now)
        self._memory.update_machine(progress)
        self._execute_actions(self._machine.handle_tick(now, progress))

    def _manage_prestart(self) -> None:
        machine, workers = self._machine, self._workers
        if not self._config.job.prestart:
            return
        sizes = workers.worker.read_private_bytes(), workers.read_prestarted_bytes()
        disk_bytes = machine.part_size if machine.buffers.is_bounded else 0
        self._prestart_memory.update_policy(time.monotonic(), machine.memory, *sizes, disk_bytes)
        workers.prestart_standby(machine.directive, machine.standby_is_ready)
        while machine.prestart.discards:
            workers.worker.log_message(f"prestart: discarded: {machine.prestart.discards.pop(0)}")

    def _handle_event(self, event: Received | Disconnected) -> None:
        if isinstance(event, Received) and isinstance(event.message, AgentDirective):
            self._handle_directive(event.message)

    def _handle_directive(self, directive: AgentDirective) -> None:
        is_restoring = directive.restore and not self._machine.buffers.restored
        if is_restoring or directive.spare_buffer_size or directive.bounds_memory:
            self._memory.update_machine(self._workers.read_progress(), directive)
        actions = self._machine.handle_directive(time.monotonic(), directive)
        if self._machine.directive is not directive:
            return
        self._pacer.observe_directive(time.monotonic(), directive)
        paced = (self._running[task] for task in self._running.keys() & {"upload", "rewrite"})
        self._transfers.apply_directive(directive, paced)
        self._execute_actions(actions)
        self._machine.file_list_requests = self._workers.answer_requests(directive)
        if directive.spare_buffer_size and not is_extra_agent(self._config.name):
            buffers = list_used_buffers(self._buffers, self._machine.get_resident_index())
            prefault_in_background(buffers[:2], directive.spare_buffer_size)

    def _handle_worker_message(self, message: WorkerMessage) -> None:
        if isinstance(message, Snapshot):
            self._memory.update_machine(self._workers.read_progress(), message)
        self._execute_actions(self._machine.handle_worker_message(time.monotonic(), message))
        if isinstance(message, ProgressMessage):
            self._handle_tick()
        else:  # The first commit must find the rank's peak, also if it precedes the next tick.
            self._memory.update_machine(self._workers.read_progress())

    def _handle_death(self, exit_code: int, progress: Progress) -> None:
        now = time.monotonic()
        self._execute_actions(self._machine.handle_worker_death(now, exit_code, progress.step))

    def _handle_exit(self, exit_code: int, progress: Progress) -> None:
        self._gate.open()
        now, successor = time.monotonic(), self._workers.worker.loaded
        self._execute_actions(
            self._machine.handle_worker_exit(
                now, exit_code, progress.step, successor, restore_working_directory()
            )
        )

    def _execute_actions(self, actions: list[AgentAction]) -> None:
        machine, transfers = self._machine, self._transfers
        for action in actions:
            match action:
                case Publish():
                    self._uplink.publish_report(action.message)
                case WorkerDirective():
                    self._resize_reserve(action)
                    self._workers.worker.send(action)
                case KillWorker():
                    self._workers.worker.process.kill()
                case CancelTransfer():
                    self._running[action.task].cancelled.set()
                case BufferIndex() if self._config.job.uses_local_snapshots:
                    size = os.pwrite(self._index_descriptor, encode_envelope(action), 0)
                    os.ftruncate(self._index_descriptor, size)
                case StartSeal():
                    self._gate.set_upload_seconds(math.inf if action.snapshot.held else 0.0)
                    self._start_task(
                        "seal", partial(transfers.seal_snapshot, action), machine.handle_upload_done
                    )
                case StartUnitListing():
                    work = partial(transfers.list_unit_ids, action)
                    self._start_task("upload", work, machine.handle_upload_done)
                case StartUpload():
                    if machine.directive.local_snapshot and not machine.directive.provisional:
                        # The last worker's pages would idle.
                        self._reserve_state_memory(action.snapshot.part_size)
                    self._start_task(
                        "upload",
                        partial(transfers.upload_part, action),
                        machine.handle_upload_done,
                        *self._plan_upload(action),
                        is_awaited=action.snapshot.held,
                    )
                case StartVerification():
                    check = partial(transfers.verify_buffer, action)
                    self._start_task("verification", check, machine.handle_verification_done)
                case StartSave() | StartRelease():
                    eviction = partial(transfers.evict_buffer, action)
                    self._start_task("eviction", eviction, machine.handle_eviction_done)
                case StartRewrite():
                    rewrite = partial(transfers.rewrite_object, action)
                    # It may restore redundancy, so it never falls behind the paced rate.
                    plan = (
                        self._pacer.bytes_per_second,
                        Gating(self._gate, 0.0) if self._may_gate else None,
                    )
                    self._start_task("rewrite", rewrite, machine.handle_rewrite_done, *plan)
                case StartArchiveTask():
                    copy, gating = (
                        partial(transfers.run_archive_task, action),
                        Gating(self._gate, 0.0),
                    )
                    self._start_task("archive", copy, machine.handle_archive_done, gating=gating)
                case StartRestore():
                    self._start_task(
                        "restore",
                        partial(
                            transfers.restore_part,
                            action,
                            report_wait=self._post_restore_error,
                            is_bounded=machine.buffers.is_bounded,
                        ),
                        lambda now, result: machine.handle_restore_done(now, *result),
                    )

    def _plan_upload(self, action: StartUpload) -> tuple[float | None, Gating | None]:
        now, limit = time.monotonic(), action.placement.bytes_per_second
        rate = self._pacer.choose_rate(now, action.snapshot, limit)
        permit, times = self._machine.directive.permit, self._machine.get_step_times()
        if permit and (seconds := permit.gated_seconds) and times and not action.snapshot.held:
            idle_share = times.idle_seconds and times.idle_seconds / times.step_seconds
            waiting_bytes = max(IDLE_BYTES_PER_SECOND) * idle_share * seconds
            gating = Gating(self._gate, now, waiting_bytes, seconds)
            return action.snapshot.buffer_size / seconds, gating
        return rate, None

    def _resize_reserve(self, directive: WorkerDirective) -> None:
        if directive.assignment:
            self._memory.resize_reserve(0)
        elif size := directive.spare_buffer_size:
            self._reserve_state_memory(size)

    def _reserve_state_memory(self, size: int) -> None:
        # A worker that is larger than its libraries holds a module-level state already.
        excess = max(0, self._workers.worker.read_private_bytes() - LIBRARY_BYTES)
        self._memory.resize_reserve(size - excess)

    def _post_restore_error(self, text: str) -> None:
        def report_error() -> None:
            self._machine.restore_error = text
            self._handle_tick()

        call_in_task_group(self._loop, self._tasks, report_error)

    def _start_task(
        self,
        task: str,
        work: Callable[[Transfer], ResultT],
        finish: Callable[[float, ResultT], list[AgentAction]],
        bytes_per_second: float | None = None,
        gating: Gating | None = None,
        is_awaited: bool = False,
    ) -> None:
        transfer = create_transfer(self._machine.directive, bytes_per_second, gating)
        transfer.is_awaited, transfer.gate = is_awaited, self._gate
        self._running[task] = transfer
        executor = self._awaited_executor if is_awaited else self._executors[task]
        future = self._loop.run_in_executor(executor, work, transfer)

        async def wait_for_result() -> None:
            result = await future
            self._execute_actions(finish(time.monotonic(), result))

        self._tasks.create_task(wait_for_result())
