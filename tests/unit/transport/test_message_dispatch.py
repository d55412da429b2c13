import asyncio
import socket
from contextlib import closing

import msgspec
import pytest

from stepmark.transport.framing import encode_frame
from stepmark.transport.noise import Cipher
from stepmark.transport.receiver import MessageReceiver
from stepmark.transport.records import MAX_PLAINTEXT_BYTES, encrypt_records
from stepmark.transport.streams import Channel

DECODER = msgspec.msgpack.Decoder(str)
KEY = bytes(32)


async def dispatch_after_eof(data, handle_message):
    """The channel's reader has consumed data and the EOF, as it may during a handshake."""
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(data)
    reader, writer = await asyncio.open_connection(sock=receiver)
    while not reader._eof:
        await asyncio.sleep(0)
    with closing(Channel(reader, writer)) as channel:
        await asyncio.wait_for(channel.dispatch_messages(DECODER, handle_message), 60)


@pytest.mark.parametrize("tail", [b"", encode_frame("three")[:-1], encode_frame(3) * 2])
def test_messages_before_an_early_eof_or_a_malformed_frame_are_handled(tail):
    received = []
    data = encode_frame("one") + encode_frame("two") + tail
    asyncio.run(dispatch_after_eof(data, received.append))
    assert received == ["one", "two"]


def test_exception_of_the_handler_is_raised_and_ends_the_dispatch():
    received = []

    def handle_message(message):
        received.append(message)
        raise ConnectionResetError("from the handler")

    with pytest.raises(ConnectionResetError, match="from the handler"):
        asyncio.run(dispatch_after_eof(encode_frame("one") * 2, handle_message))
    assert received == ["one"]


@pytest.mark.parametrize("chunk_size", [1, 7, 70_000, 1 << 20])
def test_encrypted_messages_are_decoded_from_chunks_of_any_size(chunk_size):
    messages, received, cipher = ["", "x" * (MAX_PLAINTEXT_BYTES + 1), "last"], [], Cipher(KEY)
    data = b"".join(encrypt_records(cipher, memoryview(encode_frame(m))) for m in messages)

    async def feed_chunks():
        receiver = MessageReceiver(Cipher(KEY), DECODER, received.append)
        for start in range(0, len(data), chunk_size):
            receiver.data_received(data[start : start + chunk_size])

    asyncio.run(feed_chunks())
    assert received == messages


def test_round_trip_is_read_from_the_kernel_until_the_connection_ends():
    async def read_round_trips():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            channel = Channel(*await asyncio.open_connection(*listener.getsockname()))
            seconds = channel.read_round_trip_seconds()
            channel.close()
            return seconds, channel.read_round_trip_seconds()

    open_seconds, closed_seconds = asyncio.run(read_round_trips())
    assert 0 < open_seconds < 10
    assert closed_seconds == 0
