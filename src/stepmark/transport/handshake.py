"""Mutual challenge-response authentication with the job token. No I/O happens here.

client -> server   MAGIC, client nonce
server -> client   server nonce, HMAC(key, "server" + nonces)
client -> server   HMAC(key, "client" + nonces)

Every message has a fixed size, so an unauthenticated peer cannot make a node allocate memory.
"""

import hmac
import secrets
import ssl
from dataclasses import dataclass, field
from functools import cached_property

MAGIC = b"STEPMRK\x01"  # The last byte is the protocol version.
NONCE_BYTES = 16
PROOF_BYTES = 32
HELLO_BYTES = len(MAGIC) + NONCE_BYTES
CHALLENGE_BYTES = NONCE_BYTES + PROOF_BYTES
HANDSHAKE_TIMEOUT_SECONDS = 10.0


class ProtocolError(ConnectionError):
    """The peer sent bytes that the protocol does not allow."""


class AuthenticationError(ProtocolError):
    """The peer does not hold this job's token."""


@dataclass(frozen=True)
class TlsFiles:
    """PEM file paths. Both ends present a certificate that `authority` has signed."""

    certificate: str
    key: str
    authority: str


@dataclass(frozen=True)
class Credentials:
    token: str = field(repr=False)
    job_name: str = "default"
    tls: TlsFiles | None = None

    def compute_proof(self, role: bytes, nonces: bytes) -> bytes:
        return hmac.digest(self.token.encode(), role + nonces + self.job_name.encode(), "sha256")

    @cached_property
    def client_context(self) -> ssl.SSLContext | None:
        return self._create_context(ssl.PROTOCOL_TLS_CLIENT)

    @cached_property
    def server_context(self) -> ssl.SSLContext | None:
        return self._create_context(ssl.PROTOCOL_TLS_SERVER)

    def _create_context(self, protocol: int) -> ssl.SSLContext | None:
        if self.tls is None:
            return None
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Any machine may hold any role, so the authority's signature identifies a peer.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self.tls.certificate, self.tls.key)
        context.load_verify_locations(self.tls.authority)
        return context


def create_hello() -> bytes:
    return MAGIC + secrets.token_bytes(NONCE_BYTES)


def answer_hello(credentials: Credentials, hello: bytes) -> tuple[bytes, bytes]:
    """Return the challenge to send, and the proof that the client must answer with."""
    if not hello.startswith(MAGIC):
        raise ProtocolError(f"connection starts with {hello[: len(MAGIC)]!r}, expected {MAGIC!r}")
    nonce = secrets.token_bytes(NONCE_BYTES)
    challenge = nonce + credentials.compute_proof(b"server", hello + nonce)
    return challenge, credentials.compute_proof(b"client", hello + nonce)


def answer_challenge(credentials: Credentials, hello: bytes, challenge: bytes) -> bytes:
    """Check the server's proof and return the client's."""
    nonces = hello + challenge[:NONCE_BYTES]
    check_proof(challenge[NONCE_BYTES:], credentials.compute_proof(b"server", nonces))
    return credentials.compute_proof(b"client", nonces)


def check_proof(proof: bytes, expected_proof: bytes) -> None:
    if not hmac.compare_digest(proof, expected_proof):
        raise AuthenticationError("the peer has a different job token or job name")
