import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from stepmark.transport import handshake
from stepmark.transport.handshake import AuthenticationError, Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import authenticate_client, connect, create_listener
from stepmark.transport.streams import open_channel, serve_channels

CREDENTIALS = Credentials("a token of the unit tests")


def test_proof_is_valid_for_one_connection_and_one_direction():
    hello = handshake.create_hello()
    challenge, expected_proof = handshake.answer_hello(CREDENTIALS, hello)
    proof = handshake.answer_challenge(CREDENTIALS, hello, challenge)
    handshake.check_proof(proof, expected_proof)
    assert CREDENTIALS.token.encode() not in hello + challenge + proof
    with pytest.raises(AuthenticationError):
        handshake.check_proof(proof, handshake.answer_hello(CREDENTIALS, hello)[1])
    with pytest.raises(AuthenticationError):
        handshake.check_proof(challenge[handshake.NONCE_BYTES :], expected_proof)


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
            with pool.borrow(address, 60) as first:
                connections.append(first)
            with pool.borrow(address, 60) as second:
                assert second is first
                accepted.result().close()
                assert second.recv(1) == b""
        assert connections[0] is not connections[1]
    pool.close()


def test_silent_client_is_disconnected_while_others_are_served(monkeypatch):
    monkeypatch.setattr(handshake, "HANDSHAKE_TIMEOUT_SECONDS", 0.5)

    async def greet(channel):
        channel.send("hello")
        await channel.reader.read()

    async def run():
        listener = create_listener("127.0.0.1", 0)
        async with await serve_channels(listener, CREDENTIALS, greet):
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            channel = await open_channel(listener.getsockname(), CREDENTIALS, 60)
            assert await channel.receive(msgspec.msgpack.Decoder(str)) == "hello"
            channel.close()
            assert await reader.read() == b""
            writer.close()

    asyncio.run(run())
