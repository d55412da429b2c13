"""Connections that never authenticate hold a bounded share of a server's descriptors."""

import asyncio
import errno
import resource
import socket
import threading
from contextlib import ExitStack, suppress
from multiprocessing.connection import wait

import pytest

from stepmark.exchange.listener import ExchangeListener
from stepmark.transport import handshake, streams
from stepmark.transport.admission import IdleLimiter
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import connect, create_listener
from stepmark.transport.streams import serve_channels

CREDENTIALS = Credentials("a token of the unit tests")
DESCRIPTOR_LIMIT = 80
IDLE_COUNT = 60


def start_exchange_listener(listener, cleanup):
    cleanup.callback(ExchangeListener(listener, CREDENTIALS, 1).close)


def start_channel_server(listener, cleanup):
    stop = threading.Event()

    async def run_server():
        async with (
            asyncio.TaskGroup() as tasks,
            await serve_channels(listener, CREDENTIALS, lambda _: asyncio.sleep(0), tasks),
        ):
            await asyncio.to_thread(stop.wait)

    thread = threading.Thread(target=asyncio.run, args=[run_server()])
    thread.start()
    cleanup.callback(thread.join)
    cleanup.callback(stop.set)


def count_open_connections(connections):
    count = 0
    for connection in connections:
        with suppress(ConnectionError):
            try:
                connection.recv(1, socket.MSG_DONTWAIT)
            except BlockingIOError:
                count += 1
    return count


@pytest.mark.parametrize("start_server", [start_exchange_listener, start_channel_server])
def test_idle_connections_give_way_to_a_client_with_the_token(monkeypatch, start_server):
    monkeypatch.setattr(handshake, "HANDSHAKE_TIMEOUT_SECONDS", 120)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with ExitStack() as cleanup:
        listener = create_listener("127.0.0.1", 0)
        address = listener.getsockname()
        start_server(listener, cleanup)
        idle = [cleanup.enter_context(socket.create_connection(address)) for _ in range(IDLE_COUNT)]
        connect(address, CREDENTIALS, 60).close()  # It is accepted after all idle connections.
        assert count_open_connections(idle) <= DESCRIPTOR_LIMIT // 8


def test_server_that_closes_as_a_connection_arrives_logs_no_error(caplog):
    async def close_server(listener):
        async with asyncio.TaskGroup() as tasks:
            server = await serve_channels(listener, CREDENTIALS, lambda _: asyncio.sleep(0), tasks)
            await asyncio.sleep(0)  # The server begins to wait.
            with socket.create_connection(listener.getsockname()):
                await asyncio.sleep(0)  # The loop sees the connection, and runs this task first.
                await server.aclose()

    asyncio.run(close_server(create_listener("127.0.0.1", 0)))
    # The storage servers of earlier tests still scrub in their threads.
    assert not [
        record for record in caplog.records if not record.name.startswith("stepmark.storage")
    ]


def test_oldest_idle_connection_is_closed_at_half_of_the_descriptor_limit(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (4, 4))
    limiter, clients = IdleLimiter(), []
    with ExitStack() as stack:
        for _ in range(3):
            client, server = map(stack.enter_context, socket.socketpair())
            clients.append(client)
            stack.enter_context(limiter.register_connection(server))
        assert wait(clients, timeout=0) == clients[:1]


def test_server_names_the_descriptor_limit_once(monkeypatch, caplog):
    errors = [OSError(errno.EMFILE, "Too many open files")] * 3

    async def serve_until_errors_end():
        async def accept_connection(_):
            if errors:
                raise errors.pop()
            has_ended.set()
            await asyncio.Event().wait()

        has_ended = asyncio.Event()
        monkeypatch.setattr(streams, "_accept_connection", accept_connection)
        async with (
            asyncio.TaskGroup() as tasks,
            await serve_channels(socket.socket(), CREDENTIALS, None, tasks),
        ):
            await has_ended.wait()

    asyncio.run(serve_until_errors_end())
    # Threads of earlier tests may still log.
    (record,) = [record for record in caplog.records if record.thread == threading.get_ident()]
    assert "RLIMIT_NOFILE (ulimit -n)" in record.getMessage()
