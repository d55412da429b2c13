"""Authenticated blocking sockets, for threads that move bulk data."""

import ipaddress
import socket
from contextlib import suppress
from typing import Annotated

import msgspec

from stepmark.transport import handshake
from stepmark.transport.framing import HEADER, MessageT, decode_body, decode_header, encode_frame
from stepmark.transport.handshake import Credentials

Address = tuple[str, Annotated[int, msgspec.Meta(ge=0, le=65535)]]
KEEPALIVE_SECONDS = 10


def create_listener(host: str, port: int) -> socket.socket:
    return socket.create_server((host, port), backlog=4096)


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


def is_public_address(address: str) -> bool:
    """Whether the IP address is routable on the internet."""
    return ipaddress.ip_address(address).is_global


def connect(address: Address, credentials: Credentials, timeout_seconds: float) -> socket.socket:
    """Return an authenticated socket whose timeout is timeout_seconds. Raises OSError."""
    check_host(address[0])
    connection = socket.create_connection(address, timeout_seconds)
    try:
        configure_socket(connection)
        if context := credentials.client_context:
            connection = context.wrap_socket(connection)
        _run_handshake(connection, handshake.prove_as_client(credentials, connection.getpeername()))
    except BaseException:
        connection.close()
        raise
    return connection


def authenticate_client(connection: socket.socket, credentials: Credentials) -> socket.socket:
    """Authenticate an accepted socket and return the socket to use. Raises OSError."""
    try:
        configure_socket(connection)
        connection.settimeout(handshake.HANDSHAKE_TIMEOUT_SECONDS)
        if context := credentials.server_context:
            connection = context.wrap_socket(connection, server_side=True)
        _run_handshake(connection, handshake.prove_as_server(credentials, connection.getsockname()))
    except BaseException:
        connection.close()
        raise
    return connection


def _run_handshake(connection: socket.socket, steps: handshake.Handshake) -> None:
    data, size = next(steps)
    with suppress(StopIteration):
        while True:
            connection.sendall(data)
            data, size = steps.send(receive_exactly(connection, size))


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
