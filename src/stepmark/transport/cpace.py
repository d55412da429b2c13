"""CPace with X25519 and SHA-512 (draft-irtf-cfrg-cpace), a password-authenticated key exchange.

Each end sends a random multiple of a point that the password selects. The share reveals nothing
about the password, and a peer obtains the key only for the one password that it used for its own.
Every field must be shorter than 128 bytes.
"""

import functools
import hashlib

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from stepmark.transport.handshake import ProtocolError

SHARE_BYTES = 32
_DOMAIN = b"CPace255"
_HASH_BLOCK_BYTES = 128
_FIELD_PRIME, _CURVE_A = 2**255 - 19, 486662


class PasswordExchange:
    """One end of one connection. Its caller must confirm that both ends have the same key."""

    def __init__(self, password: bytes, channel_id: bytes = b"", session_id: bytes = b"") -> None:
        self._session_id = session_id
        self._scalar = X25519PrivateKey.generate()
        self.share = multiply_point(
            self._scalar, _compute_generator(password, channel_id, session_id)
        )

    def derive_key(
        self, peer_share: bytes, is_initiator: bool, labels: tuple[bytes, bytes] = (b"", b"")
    ) -> bytes:
        """`labels` has the associated data of the initiator and of the responder."""
        first, second = (self.share, peer_share) if is_initiator else (peer_share, self.share)
        point = multiply_point(self._scalar, peer_share)
        fields = _DOMAIN + b"_ISK", self._session_id, point, first, labels[0], second, labels[1]
        return hashlib.sha512(_join_fields(*fields)).digest()


def multiply_point(scalar: X25519PrivateKey, point: bytes) -> bytes:
    """Raise ProtocolError for a point of low order, whose product anyone could predict."""
    try:
        return scalar.exchange(X25519PublicKey.from_public_bytes(point))
    except ValueError as error:
        raise ProtocolError(f"public key {point.hex()} is invalid") from error


@functools.cache
def _compute_generator(password: bytes, channel_id: bytes, session_id: bytes) -> bytes:
    """Apply Elligator 2. Python's integers are not constant-time, so a process does it once."""
    padding = bytes(max(0, _HASH_BLOCK_BYTES - 1 - len(_join_fields(_DOMAIN, password))))
    digest = hashlib.sha512(_join_fields(_DOMAIN, password, padding, channel_id, session_id))
    element = int.from_bytes(digest.digest()[:SHARE_BYTES], "little") % 2**255
    x = -_CURVE_A * pow(1 + 2 * element**2, _FIELD_PRIME - 2, _FIELD_PRIME)
    is_on_twist = pow(x**3 + _CURVE_A * x**2 + x, (_FIELD_PRIME - 1) // 2, _FIELD_PRIME) > 1
    return ((x, -x - _CURVE_A)[is_on_twist] % _FIELD_PRIME).to_bytes(SHARE_BYTES, "little")


def _join_fields(*fields: bytes) -> bytes:
    return b"".join(len(field).to_bytes(signed=True) + field for field in fields)
