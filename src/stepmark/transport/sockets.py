"""Authenticated blocking sockets, for threads that move bulk data."""

import errno
import fcntl
import os
import resource
import select
import socket
import struct
import termios
from collections.abc import Generator
from contextlib import suppress
from typing import Annotated, TypeVar, cast

import msgspec

from stepmark.transport import handshake
from stepmark.transport.framing import HEADER, MessageT, decode_body, decode_header, encode_frame
from stepmark.transport.handshake import Credentials
from stepmark.transport.records import BATCH_PLAINTEXT_BYTES, MAX_RECORD_BYTES, EncryptedSocket
from stepmark.transport.resolver import resolve_addresses

Address = tuple[str, Annotated[int, msgspec.Meta(ge=0, le=65535)]]
KEEPALIVE_SECONDS = 10
LISTEN_BACKLOG = 4096
BATCH_TIMEOUT_MILLISECONDS = 100
"""A slower batch is read as it arrives, so that the socket's timeout still measures silence."""
ResultT = TypeVar("ResultT")
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM, errno.EADDRNOTAVAIL)


def create_listener(host: str, port: int) -> socket.socket:
    return socket.create_server((host, port), backlog=LISTEN_BACKLOG)


def configure_socket(connection: socket.socket) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Probes release the connections of vanished peers and keep NAT and tunnel state alive.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_SECONDS)


def check_host(host: str) -> None:
    """The resolver raises ValueError for such a name, which no caller treats as unreachable."""
    try:
        if b"\0" in host.encode("idna"):
            raise ValueError("it contains a null character")
    except ValueError as error:
        raise socket.gaierror(f"host {host!r} is not a valid name: {error}") from error


def describe_local_error(error: Exception) -> str:
    """Return the message of an error whose cause is no peer, and otherwise an empty string."""
    if isinstance(error, socket.gaierror):
        return str(error)
    if isinstance(error, OSError) and error.errno in _RESOURCE_ERRORS:
        return os.strerror(error.errno) + describe_descriptor_limit(error)
    return ""


def describe_descriptor_limit(error: BaseException) -> str:
    """Return a suffix for error's message. It is empty unless error is EMFILE."""
    if not (isinstance(error, OSError) and error.errno == errno.EMFILE):
        return ""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return f"; RLIMIT_NOFILE (ulimit -n) limits each process to {limit} descriptors"


def connect(address: Address, credentials: Credentials, timeout_seconds: float) -> socket.socket:
    """Return an authenticated socket whose timeout is timeout_seconds. Raises OSError."""
    check_host(address[0])
    *first_hosts, last_host = resolve_addresses(address[0])
    for host in first_hosts:
        with suppress(OSError):
            connection = socket.create_connection((host, address[1]), timeout_seconds)
            break
    else:
        connection = socket.create_connection((last_host, address[1]), timeout_seconds)
    return _authenticate_socket(connection, credentials, True)


def authenticate_client(connection: socket.socket, credentials: Credentials) -> socket.socket:
    """Authenticate an accepted socket and return the socket to use. Raises OSError."""
    connection.settimeout(handshake.HANDSHAKE_TIMEOUT_SECONDS)
    return _authenticate_socket(connection, credentials, False)


def preload_encryption(credentials: Credentials) -> None:
    """Do the imports now, so that the first connection is fast."""
    from stepmark.transport import noise

    next(noise.agree_as_client(credentials))


def create_handshake(
    credentials: Credentials, is_client: bool, server_address: Address
) -> handshake.Handshake:
    from stepmark.transport import noise  # It takes 20 ms, and many commands open no connection.

    agree = noise.agree_as_client if is_client else noise.agree_as_server
    if credentials.mode == handshake.NOISE_MODE:
        return (yield from agree(credentials))
    binding = credentials.mode
    if credentials.mode == handshake.PLAIN_MODE:  # With TLS, a forwarder lacks the certificate.
        binding += yield from handshake.compare_addresses(server_address, is_client)
    yield from agree(credentials, binding)
    return None


def _authenticate_socket(
    connection: socket.socket, credentials: Credentials, is_client: bool
) -> socket.socket:
    try:
        configure_socket(connection)
        address = connection.getpeername() if is_client else connection.getsockname()
        credentials = _run_handshake(connection, handshake.compare_modes(credentials, is_client))
        if context := credentials.client_context if is_client else credentials.server_context:
            connection = context.wrap_socket(connection, server_side=not is_client)
        session = _run_handshake(connection, create_handshake(credentials, is_client, address))
        return EncryptedSocket(connection, session) if session else connection
    except BaseException:
        connection.close()
        raise


def _run_handshake(
    connection: socket.socket, steps: Generator[tuple[bytes, int], bytes, ResultT]
) -> ResultT:
    data, size = next(steps)
    try:
        while True:
            if data:
                connection.sendall(data)
            data, size = steps.send(receive_exactly(connection, size))
    except StopIteration as end:
        return cast(ResultT, end.value)


def has_buffered_input(connection: socket.socket) -> bool:
    """Whether an encrypted connection has read ahead, which no poll of its descriptor shows."""
    return _count_buffered_bytes(connection) > 0


def _count_buffered_bytes(connection: socket.socket) -> int:
    return connection.pending() if hasattr(connection, "pending") else 0


def count_unacknowledged_bytes(connection: socket.socket) -> int:
    """Return the size of the kernel's send queue, or 0 if the kernel does not tell."""
    with suppress(OSError):
        return int(struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0])
    return 0


def reset_on_close(connection: socket.socket) -> None:
    """The peer then does not receive what the send queue still holds."""
    with suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def receive_batches(
    connection: socket.socket,
    buffer: memoryview,
    timeout_milliseconds: int = BATCH_TIMEOUT_MILLISECONDS,
) -> None:
    """Like receive_into, but the thread wakes once for each batch instead of each packet."""
    for offset in range(0, len(buffer), BATCH_PLAINTEXT_BYTES):
        batch = buffer[offset : offset + BATCH_PLAINTEXT_BYTES]
        if (size := len(batch) - _count_buffered_bytes(connection)) > MAX_RECORD_BYTES:
            with suppress(OSError):  # A kernel may lack the option.
                _wait_for_bytes(connection, size, timeout_milliseconds)
        receive_into(connection, batch)


def _wait_for_bytes(connection: socket.socket, size: int, timeout_milliseconds: int) -> None:
    poller = select.poll()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
    poller.register(connection, select.POLLIN)
    poller.poll(timeout_milliseconds)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)


def receive_into(connection: socket.socket, buffer: memoryview) -> None:
    while buffer:
        count = connection.recv_into(buffer)
        if count == 0:
            raise ConnectionResetError("the peer closed the connection")
        buffer = buffer[count:]


def receive_exactly(connection: socket.socket, size: int) -> bytes:
    buffer = bytearray(size)
    receive_into(connection, memoryview(buffer))
    return bytes(buffer)


def send_message(connection: socket.socket, message: object) -> None:
    connection.sendall(encode_frame(message))


def receive_message(
    connection: socket.socket, decoder: msgspec.msgpack.Decoder[MessageT]
) -> MessageT:
    size, checksum = decode_header(receive_exactly(connection, HEADER.size))
    return decode_body(receive_exactly(connection, size), checksum, decoder)
