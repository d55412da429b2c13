"""The coordinator's port of a machine that runs no coordinator."""

import asyncio
import socket
from contextlib import closing, suppress

import msgspec
import pytest

from stepmark.launch.referral_server import ReferralServer
from stepmark.protocol.control import Command, RecordRequest, Referral, StatusRequest
from stepmark.transport.handshake import AuthenticationError, Credentials
from stepmark.transport.sockets import connect, create_listener, receive_message, send_message
from stepmark.transport.streams import Channel

CREDENTIALS = Credentials("the job's secret")
REFERRAL = Referral((("leader", 7450),), job_id=7)
DECODER = msgspec.msgpack.Decoder(Referral)


@pytest.fixture
def listener():
    with create_listener("127.0.0.1", 0) as listener:
        yield listener


def start_server(listener):
    return closing(ReferralServer(listener.fileno(), CREDENTIALS, lambda _: REFERRAL))


def test_caller_without_the_token_gets_no_address(listener):
    with start_server(listener), pytest.raises(AuthenticationError):
        connect(listener.getsockname(), Credentials("another secret"), 30)


def test_only_requests_are_answered_and_the_port_outlasts_the_server(listener):
    for request in (StatusRequest(), RecordRequest()):
        with start_server(listener):
            connection = connect(listener.getsockname(), CREDENTIALS, 30)
            for message in (Command("stop"), [1, 2], request):
                send_message(connection, message)
            assert receive_message(connection, DECODER) == REFERRAL
        with connection, pytest.raises(ConnectionError):  # Its client then reaches the coordinator.
            receive_message(connection, DECODER)


def test_close_during_a_handshake_ends_the_connection_silently(listener, caplog):
    with socket.create_connection(listener.getsockname(), 30) as idle:
        with start_server(listener):
            connect(listener.getsockname(), CREDENTIALS, 30).close()  # It has accepted `idle`.
        with suppress(ConnectionResetError):
            assert idle.recv(1) == b""
    assert not caplog.records


def test_close_at_the_end_of_a_handshake_ends_the_connection(listener, monkeypatch):
    channels, authenticate_peer = [], Channel.authenticate_peer

    async def authenticate_and_cancel(channel, *arguments, **options):
        await authenticate_peer(channel, *arguments, **options)
        channels.append(channel)  # No garbage collection may close it.
        asyncio.get_running_loop().call_soon(cancel_tasks)

    def cancel_tasks():
        for task in asyncio.all_tasks():
            if task.get_coro().__name__.startswith("serve_c"):
                task.cancel()

    monkeypatch.setattr(Channel, "authenticate_peer", authenticate_and_cancel)
    with (
        start_server(listener),
        connect(listener.getsockname(), CREDENTIALS, 30) as connection,
        pytest.raises(ConnectionError),
    ):
        receive_message(connection, DECODER)
