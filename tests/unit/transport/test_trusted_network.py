"""The handshake of --trusted-network."""

import re

import pytest

from stepmark.transport import handshake, noise
from stepmark.transport.handshake import AuthenticationError, Credentials, ProtocolError
from stepmark.transport.records import TAG_BYTES
from stepmark.transport.sockets import create_handshake
from tests.unit.transport.test_encryption import run_handshakes

CREDENTIALS = Credentials("a token of the unit tests", is_network_trusted=True)
ADDRESS = ("10.0.0.1", 7451)


def create_end(is_client, address=ADDRESS, credentials=CREDENTIALS):
    return create_handshake(credentials, is_client, address)


def replay_messages(data):
    yield data, 1 << 20


def test_handshake_messages_do_not_confirm_a_token(monkeypatch):
    """A server learns the token only after it has sent its share, as one that guesses offline."""
    exchange_class = noise.PasswordExchange
    passwords = iter([noise._derive_job_key(CREDENTIALS), b"an earlier guess"])
    monkeypatch.setattr(noise, "PasswordExchange", lambda _: exchange_class(next(passwords)))
    _, results = run_handshakes(create_end(True), create_end(False))
    assert all(isinstance(result, AuthenticationError) for result in results)


def test_recorded_messages_are_valid_for_no_other_connection():
    sent, results = run_handshakes(create_end(True), create_end(False))
    assert results == [None, None] and sent[1][-TAG_BYTES:] != bytes(TAG_BYTES)
    assert CREDENTIALS.token.encode() not in b"".join(sent)
    assert isinstance(
        run_handshakes(replay_messages(sent[0]), create_end(False))[1][1], ProtocolError
    )
    assert isinstance(
        run_handshakes(create_end(True), replay_messages(sent[1]))[1][0], ProtocolError
    )


def test_client_with_another_token_gets_no_confirmation():
    credentials = Credentials("another token", is_network_trusted=True)
    sent, results = run_handshakes(create_end(True, credentials=credentials), create_end(False))
    assert sent[1].startswith(b"10.0.0.1:7451\0") and sent[1].endswith(bytes(TAG_BYTES))
    assert all(isinstance(result, AuthenticationError) for result in results)


def test_forwarded_connection_without_encryption_is_refused():
    _, (error, _) = run_handshakes(create_end(True, ("10.0.0.2", 7451)), create_end(False))
    with pytest.raises(
        AuthenticationError, match=re.escape("10.0.0.2:7451 is forwarded to '10.0.0.1")
    ):
        raise error


def test_ipv4_mapped_address_is_not_a_forwarded_connection():
    client = create_end(True, ("::ffff:10.0.0.1", 7451, 0, 0))
    sent, results = run_handshakes(client, create_end(False))
    assert results == [None, None] and sent[1][-TAG_BYTES:] != bytes(TAG_BYTES)


def test_agreement_covers_the_stated_address():
    def forward_with_other_address(server):
        next(server)
        yield b"10.0.0.2:7451".ljust(handshake.ADDRESS_BYTES, b"\0"), 0
        received = b""
        while True:
            received = yield server.send(received)

    client = create_end(True, ("10.0.0.2", 7451))
    _, results = run_handshakes(client, forward_with_other_address(create_end(False)))
    assert all(isinstance(result, AuthenticationError) for result in results)
