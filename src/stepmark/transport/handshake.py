"""Mutual authentication with the job token. No I/O happens here.

Both ends first state their version and mode, which must be equal. By default they then agree on
keys (noise.py). Inside TLS, and without encryption, they run a challenge-response instead:

client -> server   client nonce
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
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from stepmark.transport.noise import SessionCiphers

MAGIC = b"STEPMRK\x09"  # The last byte is the protocol version.
NOISE_MODE, TLS_MODE, PLAIN_MODE = b"N", b"T", b"P"
NONCE_BYTES = 16
PROOF_BYTES = 32
ADDRESS_BYTES = 24
CHALLENGE_BYTES = NONCE_BYTES + ADDRESS_BYTES
HANDSHAKE_TIMEOUT_SECONDS = 10.0
WRONG_TOKEN = "the peer has a different job token or job name"
_MODE_NAMES = {
    MAGIC + NOISE_MODE: "the default encryption",
    MAGIC + TLS_MODE: "the --tls-* options",
    MAGIC + PLAIN_MODE: "--trusted-network (no encryption)",
}

Handshake = Generator[tuple[bytes, int], bytes, "SessionCiphers | None"]
"""Yields the bytes to send and the count of bytes to receive next, and is sent those."""


class ProtocolError(ConnectionError):
    """The peer sent bytes that the protocol does not allow."""


class AuthenticationError(ProtocolError):
    """The peer does not have this job's token or security options."""


@dataclass(frozen=True)
class TlsFiles:
    """PEM file paths. Both ends present a certificate that `authority` has signed."""

    certificate: str
    key: str
    authority: str


@dataclass(frozen=True)
class Credentials:
    token: str = field(repr=False)
    """From tokens.read_secret, so it needs no further stretching."""
    job_name: str = "default"
    tls: TlsFiles | None = None
    is_network_trusted: bool = False
    """Without tls, turns encryption off. That saves about a tenth of the cost of a checkpoint.

    Turn it on only where nobody else can read or change packets. See journal/encryption.md.
    """
    accepts_encryption: bool = False
    """A server without encryption also serves clients with the default options."""

    @property
    def mode(self) -> bytes:
        return TLS_MODE if self.tls else PLAIN_MODE if self.is_network_trusted else NOISE_MODE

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


def compare_modes(
    credentials: Credentials, is_client: bool
) -> Generator[tuple[bytes, int], bytes, Credentials]:
    """Return the credentials for this connection. A peer can never turn the encryption off."""
    preamble = MAGIC + credentials.mode
    received = yield preamble if is_client else b"", len(preamble)
    if received not in _MODE_NAMES:
        raise ProtocolError(f"connection starts with {received!r}, expected {preamble!r}")
    if not is_client:
        if credentials.accepts_encryption and received == MAGIC + NOISE_MODE:
            credentials = replace(credentials, is_network_trusted=False)
            preamble = MAGIC + credentials.mode
        yield preamble, 0
    if received != preamble:
        raise AuthenticationError(
            f"the peer uses {_MODE_NAMES[received]}, but this command uses "
            f"{_MODE_NAMES[preamble]}; give all commands of a job the same security options"
        )
    return credentials


def prove_as_client(credentials: Credentials, server_address: tuple[str, int]) -> Handshake:
    hello = secrets.token_bytes(NONCE_BYTES)
    challenge = yield hello, CHALLENGE_BYTES
    stated = challenge[NONCE_BYTES:].rstrip(b"\0")
    expected = _format_address(credentials, server_address)
    if stated and expected and stated != expected:
        raise AuthenticationError(
            f"the connection to {expected.decode()} is forwarded to {stated.decode('latin-1')!r}; "
            "if that is your own NAT or tunnel, run the job without --trusted-network"
        )
    proof = yield credentials.compute_proof(b"client", hello + challenge), PROOF_BYTES
    if not hmac.compare_digest(proof, credentials.compute_proof(b"server", hello + challenge)):
        raise AuthenticationError(WRONG_TOKEN)
    return None


def prove_as_server(credentials: Credentials, server_address: tuple[str, int]) -> Handshake:
    hello = yield b"", NONCE_BYTES
    address = _format_address(credentials, server_address).ljust(ADDRESS_BYTES, b"\0")
    challenge = secrets.token_bytes(NONCE_BYTES) + address
    proof = yield challenge, PROOF_BYTES
    if not hmac.compare_digest(proof, credentials.compute_proof(b"client", hello + challenge)):
        yield bytes(PROOF_BYTES), 0
        raise AuthenticationError(WRONG_TOKEN)
    yield credentials.compute_proof(b"server", hello + challenge), 0
    return None


def _format_address(credentials: Credentials, address: tuple[str, int]) -> bytes:
    """Return no bytes if the address is not checked. With TLS a relay lacks the certificate."""
    if credentials.tls:
        return b""
    host = address[0].removeprefix("::ffff:")  # How an IPv6 socket shows an IPv4 peer.
    return f"{host}:{address[1]}".encode()
