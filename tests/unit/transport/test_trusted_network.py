"""A limit of --trusted-network."""

import pytest

from stepmark.transport.handshake import CHALLENGE_BYTES, Credentials, prove_as_client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="weak_token_guessed_offline")
def test_handshake_messages_do_not_confirm_a_token():
    handshake = prove_as_client(Credentials("token", is_network_trusted=True), ("127.0.0.1", 0))
    hello, _ = next(handshake)
    proof, _ = handshake.send(challenge := bytes(CHALLENGE_BYTES))
    assert proof != Credentials("token").compute_proof(b"client", hello + challenge)
