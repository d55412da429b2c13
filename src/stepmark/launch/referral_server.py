"""Answers on the coordinator's port of a machine while that runs no coordinator."""

import asyncio
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress

import msgspec

from stepmark.protocol.control import RecordRequest, Referral, StatusRequest
from stepmark.transport.handshake import Credentials
from stepmark.transport.streams import Channel, serve_channels

_RAW_DECODER = msgspec.msgpack.Decoder(msgspec.Raw)
_REQUEST_DECODER: msgspec.msgpack.Decoder[StatusRequest | RecordRequest] = msgspec.msgpack.Decoder(
    StatusRequest | RecordRequest
)


class _Shutdown(Exception):
    """Closes every connection, so that its client reaches the coordinator."""


class ReferralServer:
    """Runs in a thread of the launcher until it is closed. The listener stays open."""

    def __init__(
        self,
        listener_descriptor: int,
        credentials: Credentials,
        answer_request: Callable[[StatusRequest], Referral | None],
        failure_timeout: float = 0.0,
    ) -> None:
        self._failure_timeout = failure_timeout
        self._credentials = credentials
        self._answer_request = answer_request
        self._end: Future[None] = Future()
        listener = socket.fromfd(listener_descriptor, socket.AF_INET, socket.SOCK_STREAM)
        self._thread = threading.Thread(
            target=asyncio.run, args=(self._serve_listener(listener),), daemon=True
        )
        self._thread.start()

    def close(self) -> None:
        self._end.set_result(None)
        self._thread.join()

    async def _serve_listener(self, listener: socket.socket) -> None:
        try:
            async with (
                asyncio.TaskGroup() as tasks,
                await serve_channels(
                    listener, self._credentials, self._serve_channel, tasks, self._failure_timeout
                ),
            ):
                await asyncio.wrap_future(self._end)
                raise _Shutdown
        except* _Shutdown:
            pass

    async def _serve_channel(self, channel: Channel) -> None:
        """Commands and reports are dropped. Their senders repeat them to a coordinator."""

        def handle_message(message: msgspec.Raw) -> None:
            with suppress(msgspec.DecodeError):
                request = _REQUEST_DECODER.decode(message)
                status_request = request if isinstance(request, StatusRequest) else StatusRequest()
                if referral := self._answer_request(status_request):
                    channel.send(referral)
                else:
                    channel.close()

        await channel.dispatch_messages(_RAW_DECODER, handle_message)
