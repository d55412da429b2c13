"""Mutual authentication with the job token. No I/O happens here.

Both ends first state their version and mode, which must be equal. They then run the key agreement
of noise.py in every mode. Inside TLS, and without encryption, it only authenticates.

Without encryption, the server first states the address at which it accepted the connection, and the
agreement covers that. The client goes on only if it connected there, so a process that has taken
over a dead node's port cannot forward the handshake to a live node. Every message has a fixed size.
"""

import ssl
from collections.abc import Generator
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from stepmark.transport.noise import SessionCiphers

MAGIC = b"STEPMRK\x0a"  # The last byte is the protocol version.
NOISE_MODE, TLS_MODE, PLAIN_MODE = b"N", b"T", b"P"
ADDRESS_BYTES = 24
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


def compare_addresses(
    server_address: tuple[str, int], is_client: bool
) -> Generator[tuple[bytes, int], bytes, bytes]:
    """Return the server's address, if it is the one that the client has connected to."""
    host = server_address[0].removeprefix("::ffff:")  # How an IPv6 socket shows an IPv4 peer.
    expected = f"{host}:{server_address[1]}".encode()
    if not is_client:
        yield expected.ljust(ADDRESS_BYTES, b"\0"), 0
    elif (stated := (yield b"", ADDRESS_BYTES).rstrip(b"\0")) != expected:
        raise AuthenticationError(
            f"the connection to {expected.decode()} is forwarded to {stated.decode('latin-1')!r}; "
            "if that is your own NAT or tunnel, run the job without --trusted-network"
        )
    return expected
