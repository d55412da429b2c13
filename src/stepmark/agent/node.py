"""The I/O layer of an agent."""

import asyncio
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from stepmark.agent.machine import (
    AgentAction,
    AgentMachine,
    Cancel,
    KillWorker,
    StartRestore,
    StartRewrite,
    StartUpload,
)
from stepmark.agent.transfers import Transfers
from stepmark.agent.worker_process import WorkerProcess
from stepmark.parts.shared_buffer import SharedBuffer, prefault_in_background
from stepmark.parts.upload import Transfer
from stepmark.protocol.actions import Publish
from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.worker import Notice, WorkerDirective, WorkerMessage
from stepmark.quorum.messages import NodeInfo
from stepmark.transport.streams import Channel, CoordinatorLinks

ResultT = TypeVar("ResultT")


class AgentNode:
    def __init__(self, config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup) -> None:
        self._config = config
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        Path(config.data_dir).mkdir(parents=True, exist_ok=True)
        self._buffers = [SharedBuffer(os.memfd_create("stepmark-snapshot")) for _ in range(2)]
        self._machine = AgentMachine(info, config.job.failure_timeout)
        self._transfers = Transfers(config, self._buffers)
        self._worker = WorkerProcess(config, tuple(b.descriptor for b in self._buffers))
        # One thread for each kind of task, because a lowered priority cannot be raised again.
        self._executors = {task: ThreadPoolExecutor(1) for task in ("upload", "restore", "rewrite")}
        self._running: dict[str, Transfer] = {}
        self._links: CoordinatorLinks[AgentDirective] = CoordinatorLinks(
            tasks,
            config.coordinators,
            config.credentials,
            config.job.failure_timeout,
            msgspec.msgpack.Decoder(AgentDirective),
            self._handle_directive,
            lambda _channel, _connected: self._tick(),
        )

    async def run(self, _listener: socket.socket) -> None:
        """The listener is the worker's. The agent keeps it open so that its address is stable."""
        self._tasks.create_task(self._worker.run(self._handle_worker_message, self._handle_exit))
        while True:
            self._tick()
            await asyncio.sleep(self._config.job.heartbeat_seconds)

    def close(self) -> None:
        self._worker.wait_for_exit()

    def _tick(self) -> None:
        if upload := self._running.get("upload"):
            self._machine.transferred_bytes = upload.total_bytes
        self._execute(self._machine.tick(time.monotonic(), self._worker.read_progress()))

    def _handle_directive(self, directive: AgentDirective, _channel: Channel) -> None:
        actions = self._machine.handle_directive(time.monotonic(), directive)
        if self._machine.directive is not directive:
            return
        source = self._transfers.source
        source.job_id, source.generation = directive.job_id, directive.generation
        for task in (directive.restore, directive.rewrite):
            source.update_holders(task.holders if task else ())
        self._execute(actions)
        self._links.update_addresses(directive.coordinators)
        if directive.spare_buffer_size:
            prefault_in_background(self._buffers, directive.spare_buffer_size)

    def _handle_worker_message(self, message: WorkerMessage) -> None:
        self._execute(self._machine.handle_worker_message(time.monotonic(), message))
        if isinstance(message, Notice):
            self._tick()

    def _handle_exit(self, exit_code: int) -> None:
        self._tick()
        self._execute(self._machine.handle_worker_exit(time.monotonic(), exit_code))

    def _execute(self, actions: list[AgentAction]) -> None:
        machine, transfers = self._machine, self._transfers
        for action in actions:
            match action:
                case Publish():
                    self._links.publish(action.message)
                case WorkerDirective():
                    self._worker.send(action)
                case KillWorker():
                    self._worker.kill()
                case Cancel():
                    self._running[action.task].cancelled.set()
                case StartUpload():
                    work = partial(transfers.upload, action)
                    self._start("upload", work, machine.handle_upload_done)
                case StartRewrite():
                    rewrite = partial(transfers.rewrite, action)
                    self._start("rewrite", rewrite, machine.handle_rewrite_done)
                case StartRestore():
                    self._start(
                        "restore",
                        partial(transfers.restore, action, report_wait=self._post_notice),
                        lambda now, result: machine.handle_restore_done(now, *result),
                    )

    def _post_notice(self, text: str) -> None:
        self._loop.call_soon_threadsafe(self._handle_worker_message, Notice(text))

    def _start(
        self,
        task: str,
        work: Callable[[Transfer], ResultT],
        finish: Callable[[float, ResultT], list[AgentAction]],
    ) -> None:
        self._running[task] = transfer = Transfer(self._machine.directive.job_id)
        future = self._loop.run_in_executor(self._executors[task], work, transfer)

        async def wait_for_result() -> None:
            result = await future
            self._execute(finish(time.monotonic(), result))

        self._tasks.create_task(wait_for_result())
