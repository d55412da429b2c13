"""Mutual challenge-response authentication with the job token. No I/O happens here.

client -> server   MAGIC, client nonce
server -> client   server nonce, the address at which the server accepted the connection
client -> server   HMAC(token, "client" + both messages + job name)
server -> client   HMAC(token, "server" + both messages + job name), or zeros as a refusal

The client proves itself first, so connecting to a node yields nothing to test guessed tokens on. It
answers only if it connected to that address, so a process that has taken over a dead node's port
cannot pass the proof on to a live node. Every message has a fixed size.
"""

import hmac
import secrets
import ssl
from collections.abc import Generator
from dataclasses import dataclass, field
from functools import cached_property

MAGIC = b"STEPMRK\x02"  # The last byte is the protocol version.
NONCE_BYTES = 16
PROOF_BYTES = 32
HELLO_BYTES = len(MAGIC) + NONCE_BYTES
ADDRESS_BYTES = 24
CHALLENGE_BYTES = NONCE_BYTES + ADDRESS_BYTES
HANDSHAKE_TIMEOUT_SECONDS = 10.0
_WRONG_TOKEN = "the peer has a different job token or job name"

Handshake = Generator[tuple[bytes, int], bytes, None]
"""Yields the bytes to send and the count of bytes to receive next, and is sent those."""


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
    allows_forwarding: bool = False
    """Skips the address check, for NAT and tunnels. Off, because it admits a relay as well.

    See "The handshake" in journal/defaults.md.
    """

    def compute_proof(self, role: bytes, messages: bytes) -> bytes:
        return hmac.digest(self.token.encode(), role + messages + self.job_name.encode(), "sha256")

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


def prove_as_client(credentials: Credentials, server_address: tuple[str, int]) -> Handshake:
    hello = create_hello()
    challenge = yield hello, CHALLENGE_BYTES
    stated = challenge[NONCE_BYTES:].rstrip(b"\0")
    expected = _format_address(credentials, server_address)
    if stated and expected and stated != expected:
        raise AuthenticationError(
            f"the connection to {expected.decode()} is forwarded to {stated.decode('latin-1')!r}; "
            "if that is your own NAT or tunnel, pass the TLS options or --allow-forwarding"
        )
    proof = yield credentials.compute_proof(b"client", hello + challenge), PROOF_BYTES
    if not hmac.compare_digest(proof, credentials.compute_proof(b"server", hello + challenge)):
        raise AuthenticationError(_WRONG_TOKEN)


def prove_as_server(credentials: Credentials, server_address: tuple[str, int]) -> Handshake:
    hello = yield b"", HELLO_BYTES
    if not hello.startswith(MAGIC):
        raise ProtocolError(f"connection starts with {hello[: len(MAGIC)]!r}, expected {MAGIC!r}")
    address = _format_address(credentials, server_address).ljust(ADDRESS_BYTES, b"\0")
    challenge = secrets.token_bytes(NONCE_BYTES) + address
    proof = yield challenge, PROOF_BYTES
    if not hmac.compare_digest(proof, credentials.compute_proof(b"client", hello + challenge)):
        yield bytes(PROOF_BYTES), 0
        raise AuthenticationError(_WRONG_TOKEN)
    yield credentials.compute_proof(b"server", hello + challenge), 0


def _format_address(credentials: Credentials, address: tuple[str, int]) -> bytes:
    """Return no bytes if the address is not checked. With TLS a relay lacks the certificate."""
    if credentials.tls or credentials.allows_forwarding:
        return b""
    host = address[0].removeprefix("::ffff:")  # How an IPv6 socket shows an IPv4 peer.
    return f"{host}:{address[1]}".encode()
