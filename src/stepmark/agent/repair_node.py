"""An agent without a worker, which only rewrites objects. A machine without agents runs one."""

import asyncio
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from stepmark.agent.actions import AgentAction, CancelTransfer, StartRewrite
from stepmark.agent.machine import AgentMachine
from stepmark.agent.transfers import Transfers, create_transfer
from stepmark.parts.transfer import Transfer
from stepmark.protocol.actions import Publish
from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.progress import Progress
from stepmark.quorum.messages import NodeInfo
from stepmark.relay.messages import Disconnected, Received
from stepmark.relay.uplink import Uplink


class RepairNode:
    def __init__(self, config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup) -> None:
        self._job = config.job
        self._tasks = tasks
        self._machine = AgentMachine(info, config.job.failure_timeout)
        self._transfers = Transfers(config, [])
        self._transfer = Transfer(job_id=0)
        self._executor = ThreadPoolExecutor(1)
        self._uplink = Uplink(config, tasks, self._handle_event)

    async def run(self, _listener: socket.socket) -> None:
        while True:
            self._handle_tick()
            await self._uplink.wait_for_heartbeat(self._job.retry_seconds)

    def close(self) -> None:
        """A repair has no effect before its commit, so it may end at any time."""

    def _handle_tick(self) -> None:
        self._machine.rewrite_progress = self._transfer.total_bytes
        self._execute_actions(self._machine.handle_tick(time.monotonic(), Progress()))

    def _handle_event(self, event: Received | Disconnected) -> None:
        if isinstance(event, Received) and isinstance(event.message, AgentDirective):
            self._handle_directive(event.message)

    def _handle_directive(self, directive: AgentDirective) -> None:
        actions = self._machine.handle_directive(time.monotonic(), directive)
        if self._machine.directive is directive:
            self._transfers.apply_directive(directive, [self._transfer])
            self._execute_actions(actions)

    def _execute_actions(self, actions: list[AgentAction]) -> None:
        for action in actions:
            match action:
                case Publish():
                    self._uplink.publish_report(action.message)
                case CancelTransfer():
                    self._transfer.cancelled.set()
                case StartRewrite():
                    rate = self._job.upload_bytes_per_second
                    self._transfer = create_transfer(self._machine.directive, rate)
                    self._tasks.create_task(self._rewrite_object(action, self._transfer))

    async def _rewrite_object(self, action: StartRewrite, transfer: Transfer) -> None:
        future = self._executor.submit(self._transfers.rewrite_object, action, transfer)
        result = await asyncio.wrap_future(future)
        self._execute_actions(self._machine.handle_rewrite_done(time.monotonic(), result))
