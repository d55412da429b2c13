"""Noise_XXpsk3_25519_AESGCM_SHA256, from the Noise Protocol Framework. No I/O happens here.

    -> e              payload: the client's CPace share
    <- e, ee, s, es   payload: the server's CPace share
    -> s, se, psk

Only the pre-shared key authenticates; the static keys are random too. It depends on the token and
on the connection's CPace key, so a peer can test one guessed token for each connection, and none
offline. See journal/encryption.md.
"""

import hashlib
import hmac
import os
import struct
from collections.abc import Generator
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from stepmark.errors import ForkError
from stepmark.transport.cpace import SHARE_BYTES, PasswordExchange, multiply_point
from stepmark.transport.handshake import (
    MAGIC,
    NOISE_MODE,
    WRONG_TOKEN,
    AuthenticationError,
    Credentials,
    ProtocolError,
)
from stepmark.transport.records import TAG_BYTES

PROTOCOL_NAME = b"Noise_XXpsk3_25519_AESGCM_SHA256"
PROLOGUE = MAGIC + NOISE_MODE
KEY_BYTES = 32
REKEY_MESSAGE_COUNT = 1 << 20
"""Limits one AES-GCM key to 64 GiB."""
_STATIC_KEY_BYTES = KEY_BYTES + TAG_BYTES
_NONCE = struct.Struct(">4xQ")
_REKEY_NONCE = _NONCE.pack(2**64 - 1)


class Cipher:
    """One direction of a connection. After a failed decryption, output must not be used."""

    def __init__(self, key: bytes) -> None:
        self._aead = AESGCM(key)
        self._message_count = 0
        self._pid = os.getpid()

    def encrypt_into(
        self, plaintext: bytes | memoryview, output: memoryview, associated: bytes | None = None
    ) -> None:
        if os.getpid() != self._pid:  # Both processes would use the same key and nonce.
            raise ForkError("a forked process cannot send on its parent's encrypted connection")
        self._aead.encrypt_into(_NONCE.pack(self._message_count), plaintext, associated, output)
        self._count_message()

    def decrypt_into(
        self, message: bytes | memoryview, output: memoryview, associated: bytes | None = None
    ) -> None:
        try:
            self._aead.decrypt_into(_NONCE.pack(self._message_count), message, associated, output)
        except InvalidTag:
            output[:] = bytes(len(output))  # cryptography 47 leaves the unauthenticated plaintext.
            raise ProtocolError(f"message of {len(message)} bytes was changed in transit") from None
        self._count_message()

    def _count_message(self) -> None:
        self._message_count += 1
        if self._message_count % REKEY_MESSAGE_COUNT == 0:
            key = self._aead.encrypt(_REKEY_NONCE, bytes(KEY_BYTES), None)[:KEY_BYTES]
            self._aead = AESGCM(key)


class SessionCiphers(NamedTuple):
    sending: Cipher
    receiving: Cipher


def _derive_job_key(credentials: Credentials) -> bytes:
    message = PROLOGUE + credentials.job_name.encode()
    return hmac.digest(credentials.token.encode(), message, "sha256")


def agree_as_client(
    credentials: Credentials, binding: bytes = b""
) -> Generator[tuple[bytes, int], bytes, SessionCiphers]:
    """It fails unless both ends pass the same binding."""
    state, job_key = _HandshakeState(), _derive_job_key(credentials)
    ephemeral, static = X25519PrivateKey.generate(), X25519PrivateKey.generate()
    exchange = PasswordExchange(job_key)
    message = state.mix_ephemeral(_encode_public_key(ephemeral)) + state.encrypt(exchange.share)

    peer_ephemeral = state.mix_ephemeral((yield message, KEY_BYTES))
    state.mix_exchange(ephemeral, peer_ephemeral)
    state.mix_exchange(ephemeral, state.decrypt((yield b"", _STATIC_KEY_BYTES)))
    peer_share = state.decrypt((yield b"", SHARE_BYTES + TAG_BYTES))

    message = state.encrypt(_encode_public_key(static))
    state.mix_exchange(static, peer_ephemeral)
    session_key = exchange.derive_key(peer_share, True)
    state.mix_shared_key(hmac.digest(job_key, session_key + binding, "sha256"))
    confirmation = yield message + state.encrypt(b""), TAG_BYTES

    sending, receiving = state.create_ciphers()
    try:
        receiving.decrypt_into(confirmation, memoryview(bytearray()))
    except ProtocolError:
        raise AuthenticationError(WRONG_TOKEN) from None
    return SessionCiphers(sending, receiving)


def agree_as_server(
    credentials: Credentials, binding: bytes = b""
) -> Generator[tuple[bytes, int], bytes, SessionCiphers]:
    """The first transport message is empty and confirms the key. Zeros instead are a refusal."""
    state, job_key = _HandshakeState(), _derive_job_key(credentials)
    peer_ephemeral = state.mix_ephemeral((yield b"", KEY_BYTES))
    peer_share = state.decrypt((yield b"", SHARE_BYTES + TAG_BYTES))

    ephemeral, static = X25519PrivateKey.generate(), X25519PrivateKey.generate()
    exchange = PasswordExchange(job_key)
    message = state.mix_ephemeral(_encode_public_key(ephemeral))
    state.mix_exchange(ephemeral, peer_ephemeral)
    message += state.encrypt(_encode_public_key(static))
    state.mix_exchange(static, peer_ephemeral)
    message += state.encrypt(exchange.share)

    state.mix_exchange(ephemeral, state.decrypt((yield message, _STATIC_KEY_BYTES)))
    session_key = exchange.derive_key(peer_share, False)
    state.mix_shared_key(hmac.digest(job_key, session_key + binding, "sha256"))
    try:
        state.decrypt((yield b"", TAG_BYTES))
    except ProtocolError:
        yield bytes(TAG_BYTES), 0
        raise AuthenticationError(WRONG_TOKEN) from None

    receiving, sending = state.create_ciphers()
    confirmation = memoryview(bytearray(TAG_BYTES))
    sending.encrypt_into(b"", confirmation)
    yield bytes(confirmation), 0
    return SessionCiphers(sending, receiving)


class _HandshakeState:
    """The specification's SymmetricState. Every handshake starts with mix_ephemeral."""

    _cipher: Cipher

    def __init__(self) -> None:
        self._chaining_key = self._hash = PROTOCOL_NAME  # It is exactly as long as a hash.
        self._mix_hash(PROLOGUE)

    def mix_ephemeral(self, public_key: bytes) -> bytes:
        self._mix_hash(public_key)
        self._mix_key(public_key)
        return public_key

    def mix_exchange(self, private_key: X25519PrivateKey, public_key: bytes) -> None:
        self._mix_key(multiply_point(private_key, public_key))

    def mix_shared_key(self, shared_key: bytes) -> None:
        self._chaining_key, hash_input, key = self._derive_keys(shared_key, 3)
        self._mix_hash(hash_input)
        self._cipher = Cipher(key)

    def encrypt(self, plaintext: bytes) -> bytes:
        message = memoryview(bytearray(len(plaintext) + TAG_BYTES))
        self._cipher.encrypt_into(plaintext, message, self._hash)
        self._mix_hash(bytes(message))
        return bytes(message)

    def decrypt(self, message: bytes) -> bytes:
        plaintext = memoryview(bytearray(len(message) - TAG_BYTES))
        self._cipher.decrypt_into(message, plaintext, self._hash)
        self._mix_hash(message)
        return bytes(plaintext)

    def create_ciphers(self) -> list[Cipher]:
        """Return the cipher for the client's messages, and the one for the server's."""
        return [Cipher(key) for key in self._derive_keys(b"", 2)]

    def _mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def _mix_key(self, material: bytes) -> None:
        self._chaining_key, key = self._derive_keys(material, 2)
        self._cipher = Cipher(key)

    def _derive_keys(self, material: bytes, count: int) -> list[bytes]:
        keys = HKDF(SHA256(), count * KEY_BYTES, self._chaining_key, None).derive(material)
        return [keys[start : start + KEY_BYTES] for start in range(0, len(keys), KEY_BYTES)]


def _encode_public_key(private_key: X25519PrivateKey) -> bytes:
    return private_key.public_key().public_bytes_raw()
