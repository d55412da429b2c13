"""Each end of the handshake works with an independent implementation, as protocol.md states it."""

import hmac
import os
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from stepmark.transport import noise
from stepmark.transport.cpace import PasswordExchange
from stepmark.transport.handshake import Credentials
from stepmark.transport.records import EncryptedSocket
from stepmark.transport.sockets import receive_exactly

library = pytest.importorskip("noise.connection")

CREDENTIALS = Credentials("a secret of the unit tests", "night")
PROLOGUE = b"STEPMRK\x0aN"
HANDSHAKE_MESSAGE_BYTES = 80, 128, 64
JOB_KEY = hmac.digest(b"a secret of the unit tests", PROLOGUE + b"night", "sha256")


def run_echo(connection, is_client, message_sizes):
    handshake = (noise.agree_as_client if is_client else noise.agree_as_server)(CREDENTIALS)
    received = None
    with pytest.raises(StopIteration) as end:
        while True:
            message, size = handshake.send(received)
            connection.sendall(message)
            received = bytes(receive_exactly(connection, size))
    with EncryptedSocket(connection, end.value.value) as encrypted:
        for size in message_sizes:
            encrypted.sendall(receive_exactly(encrypted, size))


def run_library_handshake(connection, is_client):
    peer = library.NoiseConnection.from_name(b"Noise_XXpsk3_25519_AESGCM_SHA256")
    (peer.set_as_initiator if is_client else peer.set_as_responder)()
    peer.set_prologue(PROLOGUE)
    peer.set_psks(bytes(32))  # Replaced once the shares have been exchanged.
    peer.set_keypair_from_private_bytes(library.Keypair.STATIC, os.urandom(32))
    peer.start_handshake()
    exchange, payloads = PasswordExchange(JOB_KEY), []
    for index, size in enumerate(HANDSHAKE_MESSAGE_BYTES):
        if index == 2:
            key = exchange.derive_key(bytes(payloads[0]), is_client)
            peer.noise_protocol.psks[:] = [hmac.digest(JOB_KEY, key, "sha256")]
        if (index % 2 == 0) == is_client:
            connection.sendall(peer.write_message(exchange.share if index < 2 else b""))
        else:
            payloads.append(peer.read_message(bytes(receive_exactly(connection, size))))
    assert not any(payloads[1:])
    if is_client:
        assert peer.decrypt(bytes(receive_exactly(connection, 16))) == b""
    else:
        connection.sendall(peer.encrypt(b""))
    return peer


@pytest.mark.parametrize("is_client", [True, False])
def test_messages_pass_between_both_implementations(is_client):
    sizes = [1, 1000, 65535 - 16, 5]
    own, other = socket.socketpair()
    with own, ThreadPoolExecutor(1) as executor, other:
        other.settimeout(60)
        echo = executor.submit(run_echo, own, is_client, sizes)
        peer = run_library_handshake(other, not is_client)
        for message in map(os.urandom, sizes):
            record, received = peer.encrypt(message), b""
            other.sendall(len(record).to_bytes(2) + record)
            while len(received) < len(message):
                size = int.from_bytes(receive_exactly(other, 2))
                received += peer.decrypt(bytes(receive_exactly(other, size)))
            assert received == message
        echo.result()
