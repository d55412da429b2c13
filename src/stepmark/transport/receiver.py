"""Decodes messages in the event loop's read callback, which saves a task switch for each."""

import asyncio
import logging
from collections.abc import Callable
from typing import TYPE_CHECKING, Generic

import msgspec

from stepmark.transport.framing import HEADER, MessageT, decode_body, decode_header
from stepmark.transport.handshake import ProtocolError
from stepmark.transport.records import decrypt_records

if TYPE_CHECKING:
    from stepmark.transport.noise import Cipher

logger = logging.getLogger(__name__)


class MessageReceiver(asyncio.Protocol, Generic[MessageT]):
    def __init__(
        self,
        cipher: "Cipher | None",
        decoder: msgspec.msgpack.Decoder[MessageT],
        handle_message: Callable[[MessageT], None],
    ) -> None:
        self.end: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Has any exception of handle_message. No message is handled once it is done."""
        self._cipher = cipher
        self._decoder = decoder
        self._handle_message = handle_message
        self._records, self._frames = bytearray(), bytearray()

    def data_received(self, data: bytes) -> None:
        try:
            while not self.end.done() and (message := self._decode_message(data)) is not None:
                self._handle_message(message)
                data = b""
        except Exception as error:
            if self.end.done():
                raise
            self.end.set_exception(error)

    def eof_received(self) -> None:
        """connection_lost would wait until the peer has read all queued messages."""
        self.connection_lost(None)

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.end.done():
            self.end.set_result(None)

    def _decode_message(self, data: bytes) -> MessageT | None:
        """Append data to the input, and return the next message if it is complete."""
        frames = self._frames
        try:
            if self._cipher and data:
                self._records += data
                frames += decrypt_records(self._cipher, self._records)
            else:
                frames += data
            if len(frames) < HEADER.size:
                return None
            size, checksum = decode_header(bytes(frames[: HEADER.size]))
            if len(frames) < (end := HEADER.size + size):
                return None
            body = bytes(frames[HEADER.size : end])
            del frames[:end]
            return decode_body(body, checksum, self._decoder)
        except ProtocolError as error:
            logger.warning("closing a connection: %s", error)
            self.connection_lost(error)
            return None
