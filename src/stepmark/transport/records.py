"""Encrypted byte streams. A record is a 2-byte length and one Noise transport message."""

import mmap
import os
import socket
import struct
from typing import TYPE_CHECKING, Any, NoReturn

from stepmark.transport.handshake import ProtocolError

if TYPE_CHECKING:
    from stepmark.transport.noise import Cipher, SessionCiphers

LENGTH = struct.Struct(">H")
TAG_BYTES = 16
OVERHEAD_BYTES = LENGTH.size + TAG_BYTES
MAX_RECORD_BYTES = LENGTH.size + 0xFFFF
MAX_PLAINTEXT_BYTES = MAX_RECORD_BYTES - OVERHEAD_BYTES
BATCH_PLAINTEXT_BYTES = 512 << 10
"""For each system call. A batch stays in the processor's cache, and holds a round of an upload."""


def encrypt_records(
    cipher: "Cipher", plaintext: memoryview, output: memoryview | None = None
) -> memoryview:
    """Return the records, as a prefix of output if there is one."""
    end = 0
    if output is None:
        output = memoryview(bytearray(_get_encrypted_size(len(plaintext))))
    for start in range(0, len(plaintext), MAX_PLAINTEXT_BYTES):
        chunk = plaintext[start : start + MAX_PLAINTEXT_BYTES]
        length = len(chunk) + TAG_BYTES
        LENGTH.pack_into(output, end, length)
        end += LENGTH.size + length
        cipher.encrypt_into(chunk, output[end - length : end])
    return output[:end]


def decrypt_records(cipher: "Cipher", records: bytearray) -> bytearray:
    """Remove the complete records from the start of records, and return their plaintext."""
    plaintext = bytearray()
    while len(records) >= LENGTH.size:
        size = _get_plaintext_size(records)
        if len(records) < (end := size + OVERHEAD_BYTES):
            break
        chunk = memoryview(bytearray(size))
        cipher.decrypt_into(bytes(records[LENGTH.size : end]), chunk)
        plaintext += chunk
        del records[:end]
    return plaintext


class EncryptedSocket(socket.socket):
    """Takes over connection. The rules of ssl.SSLSocket apply.

    After send has raised BlockingIOError or TimeoutError, the next call must pass the same data.
    Poll for input only after recv_into has raised BlockingIOError, because it reads ahead.
    """

    def __init__(self, connection: socket.socket, session: "SessionCiphers") -> None:
        timeout = connection.gettimeout()
        super().__init__(connection.family, connection.type, connection.proto, connection.detach())
        self.settimeout(timeout)
        self._sending, self._receiving = session
        # Unlike a bytearray, a mapping takes memory only as far as the messages reach.
        size = _get_encrypted_size(BATCH_PLAINTEXT_BYTES)
        buffers = memoryview(mmap.mmap(-1, 2 * size, mmap.MAP_PRIVATE))
        self._send_buffer, self._receive_buffer = buffers[:size], buffers[size:]
        self._unsent = self._undecrypted = self._unread = buffers[:0]
        self._batch_size = 0

    def send(self, data: Any, flags: int = 0, /) -> int:
        if not self._unsent:
            batch = memoryview(data).cast("B")[:BATCH_PLAINTEXT_BYTES]
            self._unsent = encrypt_records(self._sending, batch, self._send_buffer)
            self._batch_size = len(batch)
        while self._unsent:
            self._unsent = self._unsent[super().send(self._unsent, flags) :]
        return self._batch_size

    def sendall(self, data: Any, flags: int = 0, /) -> None:
        remaining = memoryview(data).cast("B")
        while remaining:
            remaining = remaining[self.send(remaining, flags) :]

    def sendfile(self, file: Any, offset: int = 0, count: int | None = None) -> int:
        if count is None:
            count = max(0, os.fstat(file.fileno()).st_size - offset)
        buffer, sent = memoryview(bytearray(min(count, BATCH_PLAINTEXT_BYTES))), 0
        while size := os.preadv(file.fileno(), [buffer[: count - sent]], offset + sent):
            self.sendall(buffer[:size])
            sent += size
        return sent

    def recv(self, size: int, flags: int = 0, /) -> bytes:
        buffer = memoryview(bytearray(size))
        return bytes(buffer[: self.recv_into(buffer, size, flags)])

    def recv_into(self, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        if flags:
            raise ValueError(f"flags must be 0 on an encrypted socket, got {flags}")
        output, filled = memoryview(buffer).cast("B")[: nbytes or None], 0
        while filled < len(output):
            if self._unread:
                chunk = self._unread[: len(output) - filled]
                output[filled : filled + len(chunk)] = chunk
                self._unread = self._unread[len(chunk) :]
                filled += len(chunk)
            elif (size := self._decrypt_record(output[filled:])) is not None:
                filled += size
            elif filled or not self._receive_records():
                break
        return filled

    def pending(self) -> int:
        """Return the count of bytes that were read ahead."""
        return len(self._unread) + len(self._undecrypted)

    def _refuse_call(self, *_arguments: object, **_options: object) -> NoReturn:
        raise NotImplementedError("this socket method would bypass the encryption")

    dup = sendto = sendmsg = recvfrom = recvfrom_into = recvmsg = recvmsg_into = _refuse_call

    def _decrypt_record(self, output: memoryview) -> int | None:
        """Return the count of bytes written to output, or None if no record is complete."""
        records = self._undecrypted
        if len(records) < LENGTH.size:
            return None
        size = _get_plaintext_size(records)
        if len(records) < (end := size + OVERHEAD_BYTES):
            return None
        fits = size <= len(output)
        plaintext = output[:size] if fits else memoryview(bytearray(size))
        self._receiving.decrypt_into(records[LENGTH.size : end], plaintext)
        self._undecrypted = records[end:]
        if fits:
            return size
        self._unread = plaintext
        return 0

    def _receive_records(self) -> bool:
        """Return False if the peer has closed the connection."""
        partial_size = len(self._undecrypted)
        self._receive_buffer[:partial_size] = self._undecrypted
        self._undecrypted = self._receive_buffer[:partial_size]
        size = super().recv_into(self._receive_buffer[partial_size:])
        self._undecrypted = self._receive_buffer[: partial_size + size]
        return size > 0


def _get_encrypted_size(plaintext_size: int) -> int:
    return plaintext_size + -(-plaintext_size // MAX_PLAINTEXT_BYTES) * OVERHEAD_BYTES


def _get_plaintext_size(record: bytes | bytearray | memoryview) -> int:
    length: int = LENGTH.unpack_from(record)[0]
    if length < TAG_BYTES:
        raise ProtocolError(f"record of {length} bytes is shorter than its tag of {TAG_BYTES}")
    return length - TAG_BYTES
