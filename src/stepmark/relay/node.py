"""The I/O layer of a relay."""

import asyncio
import socket
import time
from collections.abc import Callable, Iterable

import msgspec

from stepmark.protocol.config import NodeConfig
from stepmark.protocol.relay import ProcessReport
from stepmark.quorum.messages import NodeInfo
from stepmark.relay.machine import MessageToRelay, RelayMachine, SendToCoordinator, SendToProcess
from stepmark.relay.messages import (
    AddressedReply,
    Disconnected,
    LauncherPoll,
    LauncherReply,
    Received,
)
from stepmark.transport.sockets import Address
from stepmark.transport.streams import Channel, CoordinatorLinks, serve_channels

SEED_POLL_SECONDS = 0.1
SLOW_SEED_POLL_SECONDS = 1.0
"""While a leader names the coordinators. Wakeups slow the worker: see journal/step-tail.md."""
LocalMessage = ProcessReport | AddressedReply | LauncherPoll
LocalSender = Callable[[Received | Disconnected], None]
_LOCAL_DECODER: msgspec.msgpack.Decoder[LocalMessage] = msgspec.msgpack.Decoder(LocalMessage)
_DECODER: msgspec.msgpack.Decoder[MessageToRelay] = msgspec.msgpack.Decoder(MessageToRelay)


class Relay:
    """It runs in a process of its own, or in that of a node which counts as a whole machine."""

    def __init__(self, config: NodeConfig, tasks: asyncio.TaskGroup) -> None:
        self._machine = RelayMachine(config.job, config.read_coordinators())
        self._loop = asyncio.get_running_loop()
        self._senders: dict[int, LocalSender] = {}
        self._channels: dict[Address, Channel] = {}
        self._addresses = self._machine.addresses
        self._is_due = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = 0.0
        self._links = CoordinatorLinks(
            tasks,
            (),
            config.credentials,
            config.job.failure_timeout,
            _DECODER,
            self._handle_message,
            self._handle_link_change,
        )
        self._links.update_addresses(self._addresses)
        tasks.create_task(self._send_reports())

    def send_message(self, message: ProcessReport | AddressedReply, sender: LocalSender) -> None:
        """sender gets the messages for the process of a report."""
        if isinstance(message, AddressedReply):
            self._machine.handle_reply(time.monotonic(), message)
        else:
            self._senders[message.info.process_id] = sender
            self._machine.handle_report(time.monotonic(), message)
        self._execute_actions(())

    def remove_sender(self, sender: LocalSender) -> None:
        for process_id in [key for key, other in self._senders.items() if other == sender]:
            del self._senders[process_id]
            self._execute_actions(self._machine.handle_exit(time.monotonic(), process_id))

    def answer_poll(self, poll: LauncherPoll) -> LauncherReply:
        reply = self._machine.handle_poll(time.monotonic(), poll)
        self._execute_actions(())
        return reply

    def set_seeds(self, seeds: Iterable[Address]) -> None:
        self._machine.set_seeds(seeds)
        self._execute_actions(())

    def has_running_job(self) -> bool:
        return self._machine.has_running_job(time.monotonic())

    async def _send_reports(self) -> None:
        while True:
            self._execute_actions(self._machine.handle_deadline(time.monotonic()))
            await self._is_due.wait()
            self._is_due.clear()

    def _handle_message(self, message: MessageToRelay, channel: Channel) -> None:
        now = time.monotonic()
        self._execute_actions(self._machine.handle_message(now, channel.address, message))

    def _handle_link_change(self, channel: Channel, is_connected: bool) -> None:
        if is_connected:
            self._channels[channel.address] = channel
            self._machine.handle_connect(time.monotonic(), channel.address)
            self._execute_actions(())
        else:
            del self._channels[channel.address]
            self._execute_actions(self._machine.handle_disconnect(channel.address))

    def _execute_actions(self, actions: Iterable[SendToProcess | SendToCoordinator]) -> None:
        """Also apply the machine's new addresses and deadline."""
        machine = self._machine
        for action in actions:
            if isinstance(action, SendToCoordinator):
                self._channels[action.address].send(*action.messages)
            elif sender := self._senders.get(action.process_id):
                sender(action.message)
        if machine.addresses != self._addresses:
            self._addresses = machine.addresses
            self._links.update_addresses(self._addresses)
        if machine.deadline != self._timer_deadline:
            if self._timer:
                self._timer.cancel()
            self._timer_deadline = machine.deadline
            delay = max(0.0, machine.deadline - time.monotonic())
            self._timer = self._loop.call_later(delay, self._is_due.set)


class RelayNode:
    """The process that serves the other processes of a `node` command."""

    def __init__(self, config: NodeConfig, _info: NodeInfo, tasks: asyncio.TaskGroup) -> None:
        assert config.relay
        self._credentials = config.relay.credentials
        self._config = config
        self._tasks = tasks
        self._relay = Relay(config, tasks)

    async def run(self, listener: socket.socket) -> None:
        await serve_channels(listener, self._credentials, self._serve_channel, self._tasks)
        slow_seconds = min(SLOW_SEED_POLL_SECONDS, self._config.job.retry_seconds)
        while True:
            self._relay.set_seeds(self._config.read_coordinators())
            await asyncio.sleep(
                slow_seconds if self._relay.has_running_job() else SEED_POLL_SECONDS
            )

    def close(self) -> None:
        """A relay has no state that must outlast it."""

    async def _serve_channel(self, channel: Channel) -> None:
        def handle_message(message: LocalMessage) -> None:
            if isinstance(message, LauncherPoll):
                channel.send(self._relay.answer_poll(message))
            else:
                self._relay.send_message(message, channel.send)

        await channel.dispatch_messages(_LOCAL_DECODER, handle_message)
        self._relay.remove_sender(channel.send)
