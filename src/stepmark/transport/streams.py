"""Authenticated asyncio connections, for control messages."""

import asyncio
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import Generic

import msgspec

from stepmark.transport import handshake
from stepmark.transport.framing import HEADER, MessageT, decode_body, decode_header, encode_frame
from stepmark.transport.handshake import Credentials, ProtocolError
from stepmark.transport.sockets import Address, check_host, configure_socket

MAX_QUEUED_BYTES = 8 << 20
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)
logger = logging.getLogger(__name__)


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer

    def send(self, message: object) -> None:
        """Queue message, or drop it if the peer has stopped reading. Senders retransmit."""
        transport = self.writer.transport
        if not transport.is_closing() and transport.get_write_buffer_size() < MAX_QUEUED_BYTES:
            transport.write(encode_frame(message))

    async def receive(self, decoder: msgspec.msgpack.Decoder[MessageT]) -> MessageT:
        size, checksum = decode_header(await self.reader.readexactly(HEADER.size))
        return decode_body(await self.reader.readexactly(size), checksum, decoder)

    async def iterate(self, decoder: msgspec.msgpack.Decoder[MessageT]) -> AsyncIterator[MessageT]:
        """Yield messages until the connection ends or the peer breaks the protocol."""
        try:
            while True:
                yield await self.receive(decoder)
        except ProtocolError as error:
            logger.warning("closing a connection: %s", error)
        except CONNECTION_ERRORS:
            pass

    def close(self) -> None:
        self.writer.transport.abort()


async def open_channel(address: Address, credentials: Credentials, timeout: float) -> Channel:
    """Raises one of CONNECTION_ERRORS."""
    check_host(address[0])
    async with asyncio.timeout(timeout):
        channel = Channel(*await asyncio.open_connection(*address, ssl=credentials.client_context))
        try:
            connection = channel.writer.get_extra_info("socket")
            configure_socket(connection)
            # After a partition, a new connection is faster than TCP's retransmission backoff.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(timeout * 1000))
            hello = handshake.create_hello()
            channel.writer.write(hello)
            challenge = await channel.reader.readexactly(handshake.CHALLENGE_BYTES)
            channel.writer.write(handshake.answer_challenge(credentials, hello, challenge))
        except BaseException:
            channel.close()
            raise
    return channel


async def serve_channels(
    listener: socket.socket, credentials: Credentials, handle: Callable[[Channel], Awaitable[None]]
) -> asyncio.Server:
    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        channel = Channel(reader, writer)
        try:
            async with asyncio.timeout(handshake.HANDSHAKE_TIMEOUT_SECONDS):
                configure_socket(writer.get_extra_info("socket"))
                hello = await reader.readexactly(handshake.HELLO_BYTES)
                challenge, expected_proof = handshake.answer_hello(credentials, hello)
                writer.write(challenge)
                proof = await reader.readexactly(handshake.PROOF_BYTES)
                handshake.check_proof(proof, expected_proof)
        except CONNECTION_ERRORS as error:
            logger.debug("refused a connection: %r", error)
        else:
            await handle(channel)
        finally:
            channel.close()

    return await asyncio.start_server(
        accept, sock=listener, ssl=credentials.server_context, backlog=4096
    )


class CoordinatorLinks(Generic[MessageT]):
    """Keeps a connection to each known coordinator, reconnecting for as long as it is known."""

    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        seeds: Iterable[Address],
        credentials: Credentials,
        timeout: float,
        decoder: msgspec.msgpack.Decoder[MessageT],
        handle_message: Callable[[MessageT, Channel], None],
        handle_change: Callable[[Channel, bool], None],
    ) -> None:
        """handle_change(channel, connected) is called when a connection opens or ends."""
        self._task_group = tasks
        self._seeds = set(seeds)
        self._credentials = credentials
        self._timeout = timeout
        self._decoder = decoder
        self._handle_message = handle_message
        self._handle_change = handle_change
        self._tasks: dict[Address, asyncio.Task[None]] = {}
        self._channels: set[Channel] = set()
        self.update_addresses(())

    def update_addresses(self, addresses: Iterable[Address]) -> None:
        expected = self._seeds.union(addresses)
        for address in self._tasks.keys() - expected:
            self._tasks.pop(address).cancel()
        for address in expected - self._tasks.keys():
            self._tasks[address] = self._task_group.create_task(self._maintain(address))

    def add_addresses(self, addresses: Iterable[Address]) -> None:
        self.update_addresses([*self._tasks, *addresses])

    def publish(self, message: object) -> None:
        for channel in self._channels:
            channel.send(message)

    async def _maintain(self, address: Address) -> None:
        delay = 0.02
        while True:
            try:
                channel = await open_channel(address, self._credentials, self._timeout)
            except CONNECTION_ERRORS:
                delay = min(2 * delay, 1.0)
            else:
                delay = 0.02
                await self._receive(channel)
            await asyncio.sleep(delay)

    async def _receive(self, channel: Channel) -> None:
        self._channels.add(channel)
        try:
            self._handle_change(channel, True)
            async for message in channel.iterate(self._decoder):
                self._handle_message(message, channel)
        finally:
            self._channels.discard(channel)
            channel.close()
        self._handle_change(channel, False)
