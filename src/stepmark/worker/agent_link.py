"""The worker's connection to its agent."""

import queue
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress

import msgspec

from stepmark.protocol.file_lists import FileListReply, FileListRequest
from stepmark.protocol.worker import WorkerDirective, WorkerMessage
from stepmark.transport.sockets import receive_message, send_message

CLOSED = WorkerDirective(generation=2**62)
"""Takes the place of a directive once the agent has closed the connection. It fences everything."""


class AgentLink:
    def __init__(self, connection: socket.socket) -> None:
        self.directive = WorkerDirective()
        self._connection = connection
        self._changed = threading.Condition()
        self._send_lock = threading.Lock()
        self._request_lock = threading.Lock()
        self._replies: queue.SimpleQueue[FileListReply] = queue.SimpleQueue()
        self._closed: Future[None] = Future()

    def start(self, handle_directive: Callable[[WorkerDirective], None]) -> None:
        """handle_directive is called in a background thread."""
        threading.Thread(
            target=self._receive_directives, args=(handle_directive,), daemon=True
        ).start()

    def call_when_closed(self, callback: Callable[[], None]) -> None:
        self._closed.add_done_callback(lambda _: callback())

    def send(self, message: WorkerMessage | FileListRequest) -> None:
        with self._send_lock, suppress(ConnectionError):  # The receiving thread sees it too.
            send_message(self._connection, message)

    def request_file_list(self, request: FileListRequest) -> FileListReply:
        """Return the agent's reply, which is empty if it has closed the connection."""
        with self._request_lock:
            if self.directive is CLOSED:
                return FileListReply(None)
            self.send(request)
            return self._replies.get()

    def wait_until(
        self, condition: Callable[[WorkerDirective], object], timeout: float | None = None
    ) -> WorkerDirective:
        """Return the first directive that meets condition, CLOSED, or at timeout the newest."""
        with self._changed:
            self._changed.wait_for(
                lambda: self.directive is CLOSED or condition(self.directive), timeout
            )
            return self.directive

    def _receive_directives(self, handle_directive: Callable[[WorkerDirective], None]) -> None:
        decoder = msgspec.msgpack.Decoder(WorkerDirective | FileListReply)
        while self.directive is not CLOSED:
            try:
                directive = receive_message(self._connection, decoder)
            except OSError:
                directive = CLOSED
            if isinstance(directive, FileListReply):
                self._replies.put(directive)
                continue
            with self._changed:
                self.directive = directive
                self._changed.notify_all()
            handle_directive(directive)
        self._replies.put(FileListReply(None))
        self._closed.set_result(None)
