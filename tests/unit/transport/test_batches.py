"""receive_batches waits for whole batches, without changing what a timeout or a close means."""

import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from stepmark.transport import noise
from stepmark.transport.records import BATCH_PLAINTEXT_BYTES, EncryptedSocket
from stepmark.transport.sockets import create_listener, receive_batches, receive_exactly

DATA = random.Random(0).randbytes(2 * BATCH_PLAINTEXT_BYTES + 100_001)


@pytest.fixture(params=["plain", "encrypted"])
def connections(request):
    with create_listener("127.0.0.1", 0) as listener:
        ends = [socket.create_connection(listener.getsockname()), listener.accept()[0]]
    if request.param == "encrypted":
        keys = [bytes(32)] * 2
        ends = [
            EncryptedSocket(end, noise.SessionCiphers(*map(noise.Cipher, keys))) for end in ends
        ]
    ends[1].settimeout(60)
    with ends[0], ends[1]:
        yield ends


def test_one_byte_is_received_after_the_batches(connections):
    sender, receiver = connections
    buffer = bytearray(len(DATA))
    with ThreadPoolExecutor(1) as executor:
        executor.submit(sender.sendall, DATA)
        receive_batches(receiver, memoryview(buffer))
    sender.sendall(b"x")
    assert receive_exactly(receiver, 1) == b"x"
    assert buffer == DATA


@pytest.mark.parametrize("error", [TimeoutError, ConnectionResetError])
def test_incomplete_batch_is_read_before_the_error(connections, error):
    sender, receiver = connections
    buffer = bytearray(len(DATA))
    sender.sendall(DATA[:1000])
    if error is TimeoutError:
        receiver.settimeout(0.2)
    else:
        sender.close()
    with pytest.raises(error):
        receive_batches(receiver, memoryview(buffer))
    assert buffer[:1000] == DATA[:1000]
