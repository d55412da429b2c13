import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from stepmark.transport import handshake
from stepmark.transport.handshake import AuthenticationError, Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import authenticate_client, connect, create_listener
from stepmark.transport.streams import call_in_task_group, open_channel, serve_channels

CREDENTIALS = Credentials("a token of the unit tests")


def test_exception_in_a_handler_ends_the_task_group():
    async def raise_error(_channel):
        raise ZeroDivisionError

    async def run():
        with create_listener("127.0.0.1", 0) as listener:
            async with (
                asyncio.timeout(60),
                asyncio.TaskGroup() as tasks,
                await serve_channels(listener, CREDENTIALS, raise_error, tasks),
            ):
                with pytest.raises(AuthenticationError):
                    await open_channel(listener.getsockname(), Credentials("other"), 60)
                (await open_channel(listener.getsockname(), CREDENTIALS, 60)).close()
                await asyncio.Event().wait()

    with pytest.raises(ExceptionGroup) as raised:
        asyncio.run(run())
    assert raised.group_contains(ZeroDivisionError)


def test_exception_in_a_call_from_another_thread_ends_the_task_group():
    async def run():
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            loop = asyncio.get_running_loop()
            await asyncio.to_thread(call_in_task_group, loop, tasks, divmod, 1, 0)
            await asyncio.Event().wait()

    with pytest.raises(ExceptionGroup) as raised:
        asyncio.run(run())
    assert raised.group_contains(ZeroDivisionError)


@pytest.mark.parametrize("host", ["a..b", "a" * 64, "\0", "\udc80"])
def test_invalid_host_name_counts_as_unreachable(host):
    with pytest.raises(socket.gaierror, match="not a valid name"):
        connect((host, 1), CREDENTIALS, 1.0)
    with pytest.raises(socket.gaierror, match="not a valid name"):
        asyncio.run(open_channel((host, 1), CREDENTIALS, 1.0))


def test_pool_reuses_a_connection_until_the_peer_closes_it():
    pool = ConnectionPool(CREDENTIALS)
    with create_listener("127.0.0.1", 0) as listener, ThreadPoolExecutor(1) as executor:
        address, connections = listener.getsockname(), []
        for _ in range(2):
            accepted = executor.submit(
                lambda: authenticate_client(listener.accept()[0], CREDENTIALS)
            )
            with pool.borrow_connection(address, 60) as first:
                connections.append(first)
            with pool.borrow_connection(address, 60) as second:
                assert second is first
                accepted.result().close()
                assert second.recv(1) == b""
        assert connections[0] is not connections[1]
    pool.close()


def test_pool_frees_the_connections_of_a_peer_that_is_gone():
    pool, connections = ConnectionPool(CREDENTIALS), []
    with (
        create_listener("127.0.0.1", 0) as first,
        create_listener("127.0.0.1", 0) as second,
        ThreadPoolExecutor(1) as executor,
    ):
        for listener in (first, second):
            accepted = executor.submit(
                lambda server: authenticate_client(server.accept()[0], CREDENTIALS), listener
            )
            with pool.borrow_connection(listener.getsockname(), 60) as connection:
                connections.append(connection)
                accepted.result().close()
                assert connection.recv(1) == b""
    assert connections[0].fileno() == -1
    pool.close()


async def receive_first_message(channel):
    messages = []

    def handle_message(message):
        messages.append(message)
        channel.close()

    await channel.dispatch_messages(msgspec.msgpack.Decoder(), handle_message)
    return messages[0]


def test_silent_client_is_disconnected_while_others_are_served(monkeypatch):
    monkeypatch.setattr(handshake, "HANDSHAKE_TIMEOUT_SECONDS", 0.5)

    async def send_hello(channel):
        channel.send("hello")
        await channel.dispatch_messages(msgspec.msgpack.Decoder(), pytest.fail)

    async def run():
        listener = create_listener("127.0.0.1", 0)
        async with (
            asyncio.TaskGroup() as tasks,
            await serve_channels(listener, CREDENTIALS, send_hello, tasks),
        ):
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            channel = await open_channel(listener.getsockname(), CREDENTIALS, 60)
            assert await receive_first_message(channel) == "hello"
            assert await reader.read() == b""
            writer.close()

    asyncio.run(run())
