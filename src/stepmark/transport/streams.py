"""Authenticated asyncio connections, for control messages."""

import asyncio
import logging
import math
import socket
import struct
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, suppress
from functools import partial
from typing import TYPE_CHECKING, Any, Generic, cast

import msgspec

from stepmark.backoff import compute_backoff_seconds
from stepmark.transport import handshake
from stepmark.transport.admission import RETRY_SECONDS, HandshakeLimiter
from stepmark.transport.framing import MessageT, encode_frame
from stepmark.transport.handshake import Credentials
from stepmark.transport.receiver import MessageReceiver
from stepmark.transport.records import encrypt_records
from stepmark.transport.resolver import is_ip_address, resolve_addresses
from stepmark.transport.sockets import (
    Address,
    ResultT,
    check_host,
    configure_socket,
    create_handshake,
    describe_local_error,
)

if TYPE_CHECKING:
    from stepmark.transport.noise import Cipher

MAX_QUEUED_BYTES = 8 << 20
LOGGED_FAILURE_COUNT = 10
"""With the backoff, that many attempts take about 5 s."""
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)
_LAST_ACK_MILLISECONDS = struct.Struct("56xI")
"""tcpi_last_ack_recv in struct tcp_info."""
_ROUND_TRIP_MICROSECONDS = struct.Struct("68xI")
"""tcpi_rtt in struct tcp_info."""
logger = logging.getLogger(__name__)


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.writer = writer
        self.address: Address = ("", 0)
        """As given to open_channel."""
        self._reader = reader
        self._sending: Cipher | None = None
        self._receiving: Cipher | None = None

    async def authenticate_peer(
        self, credentials: Credentials, is_client: bool, timeout: float | None
    ) -> None:
        """timeout applies to each message of the peer, because a handshake has several."""
        connection = self.writer.get_extra_info("socket")
        configure_socket(connection)
        address = connection.getpeername() if is_client else connection.getsockname()
        run_handshake = partial(self._run_handshake, timeout)
        credentials = await run_handshake(handshake.compare_modes(credentials, is_client))
        if context := credentials.client_context if is_client else credentials.server_context:
            async with asyncio.timeout(timeout):
                await self.writer.start_tls(context, ssl_handshake_timeout=timeout)
        if session := await run_handshake(create_handshake(credentials, is_client, address)):
            self._sending, self._receiving = session

    async def _run_handshake(
        self, timeout: float | None, steps: Generator[tuple[bytes, int], bytes, ResultT]
    ) -> ResultT:
        data, size = next(steps)
        try:
            while True:
                self.writer.write(data)
                async with asyncio.timeout(timeout):
                    received = await self._reader.readexactly(size)
                data, size = steps.send(received)
        except StopIteration as end:
            return cast(ResultT, end.value)

    def send(self, *messages: object) -> None:
        """Queue messages, or drop them if the peer has stopped reading. Senders retransmit."""
        transport = self.writer.transport
        if not transport.is_closing() and transport.get_write_buffer_size() < MAX_QUEUED_BYTES:
            frame = memoryview(b"".join(map(encode_frame, messages)))
            transport.write(encrypt_records(self._sending, frame) if self._sending else frame)

    async def dispatch_messages(
        self, decoder: msgspec.msgpack.Decoder[MessageT], handle_message: Callable[[MessageT], None]
    ) -> None:
        """Handle messages until the connection ends or the peer breaks the protocol. Call once."""
        transport = cast(asyncio.Transport, self.writer.transport)
        receiver = MessageReceiver(self._receiving, decoder, handle_message)
        self._reader.feed_eof()
        with suppress(*CONNECTION_ERRORS):  # After feed_eof, read does not suspend.
            receiver.data_received(await self._reader.read())
        if transport.is_closing():
            receiver.connection_lost(None)
        else:
            transport.pause_reading()  # Resuming repeats an EOF that the reader has consumed.
            transport.set_protocol(receiver)
            transport.resume_reading()
        await receiver.end

    def read_acknowledgement_age(self) -> float:
        """Return the seconds since the peer's kernel last sent a TCP acknowledgement."""
        if self.writer.transport.is_closing():
            return math.inf
        return self._read_tcp_info(_LAST_ACK_MILLISECONDS) / 1000

    def read_round_trip_seconds(self) -> float:
        """Return the kernel's smoothed estimate, or 0 if the connection has ended."""
        if self.writer.transport.is_closing():
            return 0.0
        return self._read_tcp_info(_ROUND_TRIP_MICROSECONDS) / 1e6

    def _read_tcp_info(self, field: struct.Struct) -> int:
        connection = self.writer.get_extra_info("socket")
        info = connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, field.size)
        return int(field.unpack(info)[0])

    def close(self) -> None:
        self.writer.transport.abort()


async def open_channel(
    address: Address, credentials: Credentials, timeout: float | None
) -> Channel:
    """Raises one of CONNECTION_ERRORS. With a timeout of None, the peer may stay silent forever."""
    check_host(address[0])
    *first_hosts, last_host = await _resolve_in_thread(address[0])
    for host in first_hosts:
        with suppress(OSError):
            channel = await _connect_channel(host, address[1], timeout)
            break
    else:
        channel = await _connect_channel(last_host, address[1], timeout)
    channel.address = address
    try:
        connection = channel.writer.get_extra_info("socket")
        # After a partition, a new connection is faster than TCP's retransmission backoff.
        milliseconds = int((timeout or 0) * 1000)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)
        await channel.authenticate_peer(credentials, is_client=True, timeout=timeout)
    except BaseException:
        channel.close()
        raise
    return channel


async def _resolve_in_thread(host: str) -> list[str]:
    """Slow lookups would occupy the threads of the event loop's executor."""
    if is_ip_address(host):
        return [host]
    executor = ThreadPoolExecutor(1)
    try:
        return await asyncio.wrap_future(executor.submit(resolve_addresses, host))
    finally:
        executor.shutdown(wait=False)


async def _connect_channel(host: str, port: int, timeout: float | None) -> Channel:
    async with asyncio.timeout(timeout):
        return Channel(*await asyncio.open_connection(host, port))


async def serve_channels(
    listener: socket.socket,
    credentials: Credentials,
    handle: Callable[[Channel], Awaitable[None]],
    tasks: asyncio.TaskGroup,
    failure_timeout: float = 0.0,
    observe_error: Callable[[str], None] = lambda _: None,
) -> AsyncExitStack:
    """Run handle for each authenticated connection, as a member of tasks, until the result closes.

    asyncio would only log a handler's exception. In the task group, it ends the node, whose state
    the handler may have left half updated. No exception before the authentication does that.
    observe_error gets the cause of each failure to accept a connection, such as a resource limit.
    """

    async def serve_connection(connection: socket.socket, unregister: Callable[[], None]) -> None:
        channels: list[Channel] = []
        protocol = asyncio.StreamReaderProtocol(
            asyncio.StreamReader(), lambda reader, writer: channels.append(Channel(reader, writer))
        )
        timeout = max(handshake.HANDSHAKE_TIMEOUT_SECONDS, failure_timeout)
        try:
            await loop.connect_accepted_socket(lambda: protocol, connection)
            await channels[0].authenticate_peer(credentials, is_client=False, timeout=timeout)
        except CONNECTION_ERRORS as error:
            logger.debug("refused a connection: %r", error)
        except Exception:
            logger.exception("a handshake failed")
        else:
            unregister()
            await handle(channels[0])
        finally:
            for channel in channels:
                channel.close()

    def start_serving(connection: socket.socket) -> None:
        """A task that is cancelled before its first step runs no `finally` clause."""
        resources = ExitStack()
        resources.enter_context(connection)
        with resources:
            unregister = limiter.register_connection(connection)
            resources.callback(unregister)
            if task := _start_task(tasks, serve_connection(connection, unregister)):
                close_resources = resources.pop_all().close
                task.add_done_callback(lambda _: close_resources())

    async def accept_connections() -> None:
        """One iteration of the event loop, which may be slow, accepts the whole backlog."""
        errors = _ErrorLog("cannot accept a connection")
        while True:
            try:
                while limiter.make_room():
                    start_serving(await _accept_connection(listener))
            except OSError as error:
                errors.log_error(error)
                if message := describe_local_error(error):
                    observe_error(message)
            await asyncio.sleep(RETRY_SECONDS)

    limiter, loop, server = HandshakeLimiter(), asyncio.get_running_loop(), AsyncExitStack()
    server.enter_context(listener).setblocking(False)
    task = tasks.create_task(accept_connections())
    server.push_async_callback(asyncio.wait, [task])
    server.callback(task.cancel)
    return server


async def _accept_connection(listener: socket.socket) -> socket.socket:
    """`loop.sock_accept` logs a traceback if its task is cancelled as a connection arrives."""
    loop = asyncio.get_running_loop()
    while True:
        with suppress(BlockingIOError):
            return listener.accept()[0]
        readable = asyncio.Event()
        loop.add_reader(listener, readable.set)
        try:
            await readable.wait()
        finally:
            loop.remove_reader(listener)


def call_in_task_group(
    loop: asyncio.AbstractEventLoop,
    tasks: asyncio.TaskGroup,
    function: Callable[..., object],
    *arguments: object,
) -> None:
    """Like loop.call_soon_threadsafe, which would only log an exception. Keeps the call order."""

    async def call_function() -> None:
        function(*arguments)

    loop.call_soon_threadsafe(lambda: _start_task(tasks, call_function()))


def _start_task(
    tasks: asyncio.TaskGroup, coroutine: Coroutine[Any, Any, None]
) -> asyncio.Task[None] | None:
    """Return None if the task group is shutting down."""
    try:
        return tasks.create_task(coroutine)
    except RuntimeError:
        coroutine.close()
        return None


class _ErrorLog:
    """Logs each error of a retry loop once, if its cause is on this machine."""

    def __init__(self, prefix: str) -> None:
        self._prefix = prefix
        self._messages: set[str] = set()

    def log_error(self, error: Exception) -> None:
        if (message := describe_local_error(error)) and message not in self._messages:
            self._messages.add(message)
            logger.warning("%s: %s", self._prefix, message)


class CoordinatorLinks(Generic[MessageT]):
    """Keeps a connection to each known coordinator, reconnecting for as long as it is known."""

    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        seeds: Iterable[Address],
        credentials: Credentials,
        timeout: float | None,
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
            self._tasks[address] = self._task_group.create_task(self._maintain_connection(address))

    def add_addresses(self, addresses: Iterable[Address]) -> None:
        self.update_addresses([*self._tasks, *addresses])

    def publish(self, message: object) -> None:
        for channel in self._channels:
            channel.send(message)

    async def _maintain_connection(self, address: Address) -> None:
        failure_count = 0
        errors = _ErrorLog(f"cannot connect to {address[0]}:{address[1]}")
        while True:
            try:
                channel = await open_channel(address, self._credentials, self._timeout)
            except CONNECTION_ERRORS as error:
                failure_count += 1
                # The name of a machine that is down may have no address.
                if failure_count >= LOGGED_FAILURE_COUNT and not self._channels:
                    errors.log_error(error)
            else:
                failure_count = 0
                await self._receive_messages(channel)
            await asyncio.sleep(compute_backoff_seconds(0.02, failure_count, max_seconds=1.0))

    async def _receive_messages(self, channel: Channel) -> None:
        self._channels.add(channel)
        try:
            self._handle_change(channel, True)
            await channel.dispatch_messages(
                self._decoder, lambda message: self._handle_message(message, channel)
            )
        finally:
            self._channels.discard(channel)
            channel.close()
            self._handle_change(channel, False)
