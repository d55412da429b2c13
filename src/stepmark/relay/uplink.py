"""The connection of an agent or a storage node to the coordinators, through a relay."""

import asyncio
import time
import zlib
from collections.abc import Callable
from functools import partial

import msgspec

from stepmark.protocol.config import NodeConfig
from stepmark.protocol.relay import ProcessReport, StorageReply
from stepmark.relay.messages import AddressedReply, Disconnected, Received
from stepmark.relay.node import Relay
from stepmark.transport.sockets import Address
from stepmark.transport.streams import Channel, CoordinatorLinks


class Uplink:
    def __init__(
        self,
        config: NodeConfig,
        tasks: asyncio.TaskGroup,
        handle_event: Callable[[Received | Disconnected], None],
    ) -> None:
        self._handle_event = handle_event
        self._phase = zlib.crc32(config.machine.encode()) / 2**32
        self._report: object = None
        self._send: Callable[..., None]
        if config.relay is None:
            self._send = partial(Relay(config, tasks).send_message, sender=handle_event)
            return
        links: CoordinatorLinks[Received | Disconnected] = CoordinatorLinks(
            tasks,
            [config.relay.address],
            config.relay.credentials,
            None,  # A stopped relay must not look like this process's exit.
            msgspec.msgpack.Decoder(Received | Disconnected),
            lambda event, _: handle_event(event),
            self._handle_link_change,
        )
        self._send = links.publish

    def publish_report(self, report: object) -> None:
        assert isinstance(report, ProcessReport)
        self._report = report
        self._send(report)

    def send_reply(self, coordinator: Address, message: object) -> None:
        assert isinstance(message, StorageReply)
        self._send(AddressedReply(coordinator, message))

    async def wait_for_heartbeat(self, interval_seconds: float) -> None:
        """The processes of a machine wake together, so that one message carries their reports."""
        elapsed_fraction = (time.monotonic() / interval_seconds + self._phase) % 1
        await asyncio.sleep((1.001 - elapsed_fraction) * interval_seconds)

    def _handle_link_change(self, channel: Channel, is_connected: bool) -> None:
        if not is_connected:
            self._handle_event(Disconnected(None))
        elif self._report:
            channel.send(self._report)
