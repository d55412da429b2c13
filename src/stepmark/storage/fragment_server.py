"""Serves fragment reads and writes, with one thread for each connection."""

import io
import logging
import os
import socket
import threading
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial

import msgspec

from stepmark.errors import CorruptionError
from stepmark.parts.blocks import BlockView
from stepmark.parts.messages import (
    Accepted,
    CheckFragment,
    FragmentEnd,
    FragmentHeader,
    FragmentRequest,
    ReadFragment,
    ReadRange,
    Refusal,
    UploadProgress,
    VerifyObjects,
    WriteFragment,
)
from stepmark.parts.priority import lower_thread_priority
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.gate import Gate, GatePoller
from stepmark.protocol.limits import describe_limit
from stepmark.protocol.logs import ReadLogs
from stepmark.quorum.messages import (
    ManifestContents,
    ReadManifests,
    RelayedWrite,
    WriteManifests,
    WriteRecord,
)
from stepmark.storage.credits import GatedReceiver, ReceiveWindow
from stepmark.storage.fragment_store import FragmentStore, open_fragment, read_uncached
from stepmark.storage.io_buffers import IO_BYTES, borrow_buffer
from stepmark.storage.log_server import send_logs
from stepmark.storage.machine import StorageMachine
from stepmark.storage.manifest_store import ManifestStore
from stepmark.storage.verifier import FragmentVerifier
from stepmark.storage.warning_log import WarningLog
from stepmark.transport.admission import IdleLimiter, accept_connections
from stepmark.transport.sockets import receive_batches, receive_message, send_message

TRANSFER_TIMEOUT_SECONDS = 300.0
WRITE_BATCH_MILLISECONDS = 1000
"""A stream of a wide code carries a few MB/s, so a shorter wait would end before most batches."""
MAX_READ_WAIT_TIMEOUTS = 0.2
_Request = FragmentRequest | RelayedWrite | ReadManifests | ReadLogs
_REQUEST_DECODER: msgspec.msgpack.Decoder[_Request] = msgspec.msgpack.Decoder(_Request)
_END_DECODER = msgspec.msgpack.Decoder(FragmentEnd)
logger = logging.getLogger(__name__)


class FragmentServer:
    def __init__(
        self,
        config: NodeConfig,
        store: FragmentStore,
        manifests: ManifestStore,
        machine: StorageMachine,
        machine_lock: threading.Lock,
        handle_relayed_write: Callable[[RelayedWrite], object],
    ) -> None:
        self._config = config
        self._store = store
        self._manifests = manifests
        self._warnings = WarningLog(logger)
        self._idle_limiter = IdleLimiter()
        self._machine = machine
        self._lock = machine_lock
        self._gate = Gate(config.gate)
        self._window = ReceiveWindow(self._gate)
        self.verifier = FragmentVerifier(config.job, store, machine, machine_lock, self._gate)
        self._handle_relayed_write = handle_relayed_write

    def start(self, listener: socket.socket) -> None:
        threading.Thread(target=self._accept_connections, args=(listener,), daemon=True).start()
        verifier = self.verifier
        for check in (verifier.scrub_periodically, verifier.retry_unreadable_periodically):
            threading.Thread(target=check, daemon=True).start()

    def _accept_connections(self, listener: socket.socket) -> None:
        def log_error(error: Exception) -> None:
            template = "cannot accept a connection: %s%s"
            self._warnings.log_warning(template, error, describe_limit(error))

        accept_connections(listener, self._config.credentials, self._serve_connection, log_error)

    def _serve_connection(self, connection: socket.socket) -> None:
        with suppress(OSError), connection:
            while True:
                connection.settimeout(None)
                with self._idle_limiter.register_connection(connection):
                    request = receive_message(connection, _REQUEST_DECODER)
                connection.settimeout(TRANSFER_TIMEOUT_SECONDS)
                match request:
                    case WriteRecord() | WriteManifests():
                        self._handle_relayed_write(request)
                    case ReadManifests():
                        send_message(connection, self._read_manifests(request))
                    case ReadLogs() | CheckFragment() if self._is_other_job(request.job_id):
                        return
                    case ReadLogs():
                        send_logs(connection, self._config.run_dir, request)
                    case CheckFragment():
                        self.verifier.scrub_fragment(request.fragment)
                    case VerifyObjects():
                        self._verify_objects(connection, request)
                        return  # The thread's priority cannot be raised again.
                    case _ if refusal := self._handle_transfer(connection, request):
                        send_message(connection, refusal)
                        return

    def _is_other_job(self, job_id: int) -> bool:
        with self._lock:
            return self._machine.check_access(job_id, None) is not None

    def _read_manifests(self, request: ReadManifests) -> ManifestContents:
        if self._is_other_job(request.job_id):
            return ManifestContents(())
        return self._manifests.read_files(request)

    def _verify_objects(self, connection: socket.socket, request: VerifyObjects) -> None:
        from stepmark.parts.object_health import iterate_results  # Slow to import.

        with self._lock:
            refusal = self._machine.check_access(request.job_id, None)
        lower_thread_priority()
        for reply in [refusal] if refusal else iterate_results(self._config.credentials, request):
            send_message(connection, reply)

    def _handle_transfer(
        self, connection: socket.socket, request: ReadFragment | ReadRange | WriteFragment
    ) -> Refusal | None:
        with self._lock:
            if isinstance(request, WriteFragment):
                refusal = self._machine.check_write(request.job_id, request.fenced_key)
            else:
                refusal = self._machine.check_access(request.job_id, request.generation)
        if refusal:
            return refusal
        if isinstance(request, WriteFragment):
            return self._serve_write(connection, request)
        return self._serve_read(connection, request)

    def _serve_read(
        self, connection: socket.socket, request: ReadFragment | ReadRange
    ) -> Refusal | None:
        fragment = request.fragment
        with ExitStack() as resources:
            try:
                file, header = resources.enter_context(
                    open_fragment(self._store.data_dir, fragment)
                )
            except (FileNotFoundError, CorruptionError) as error:
                self.verifier.discard_fragment(fragment)
                return Refusal("lost", str(error))
            except OSError as error:
                self.verifier.mark_unreadable(fragment, error)
                return Refusal("unreadable", str(error))
            send_message(connection, header)
            try:
                if isinstance(request, ReadRange):
                    is_complete = _send_range(connection, file, request) == request.size
                elif rate := request.bytes_per_second:
                    is_complete = self._send_paced(connection, file, header.size, rate)
                else:
                    is_complete = (
                        not header.size or _send_data(connection, file, header) == header.size
                    )
                if not is_complete:
                    raise ConnectionAbortedError(f"{fragment} was truncated during the read")
            except OSError as error:  # The reader would take a refusal for the fragment's data.
                if not isinstance(error, ConnectionError | TimeoutError):
                    self.verifier.mark_unreadable(fragment, error)
                raise
        return None

    def _send_paced(
        self, connection: socket.socket, file: io.FileIO, size: int, bytes_per_second: float
    ) -> bool:
        """Return whether the file had size bytes. No wait comes near the reader's timeout."""
        seconds = min(size, IO_BYTES) / bytes_per_second
        seconds = min(seconds, MAX_READ_WAIT_TIMEOUTS * self._config.job.failure_timeout)
        wait = partial(self._gate.wait_until_open, seconds)
        return read_uncached(file, size, connection.sendall, wait) == size

    def _serve_write(self, connection: socket.socket, request: WriteFragment) -> Refusal | None:
        # Writers keep their own connections, so restores are still served at normal priority.
        lower_thread_priority()
        try:
            self._receive_fragment(connection, request)
        except (ConnectionError, TimeoutError):
            raise
        except (OSError, CorruptionError) as error:
            if not self._store.has_directories():  # Not a faulty disk, which writers would avoid.
                return Refusal("catching_up", "node was wiped and is about to restart")
            if isinstance(error, OSError):
                with self._lock:
                    self._machine.health.refuse_fragments()
            message = f"{error}{describe_limit(error)}"
            self._warnings.log_warning("cannot store %s: %s", request.fragment, message)
            return Refusal("write_failed", message)
        with self._lock:
            refusal = self._machine.add_fragment(request.fragment, request.fenced_key)
        if refusal is None:
            if request.is_awaited:
                self.verifier.start_early_read(request.fragment)
            send_message(connection, Accepted())
        return refusal

    def _receive_fragment(self, connection: socket.socket, request: WriteFragment) -> None:
        received_bytes = 0

        def check_fence() -> None:
            """Writing what the sockets still hold would delay the syncs of the election."""
            with self._lock:
                refusal = self._machine.check_write(request.job_id, request.fenced_key)
            if refusal:
                raise ConnectionAbortedError(refusal.message)

        def receive_unless_fenced(buffer: memoryview) -> None:
            nonlocal received_bytes
            check_fence()
            if request.is_awaited and IO_BYTES <= received_bytes <= request.size / 2:
                send_message(connection, UploadProgress(self._gate.get_upload_seconds()))
            receive_data(buffer)
            received_bytes += len(buffer)

        with ExitStack() as resources:
            receive_data: Callable[[memoryview], None] = partial(
                receive_batches, connection, timeout_milliseconds=WRITE_BATCH_MILLISECONDS
            )
            if request.is_gated:
                poller = resources.enter_context(GatePoller(self._gate))
                receiver = GatedReceiver(
                    connection, self._window, poller, check_fence, request.size
                )
                receive_data = resources.enter_context(closing(receiver)).receive_into
            self._store.write(
                request.fragment,
                request.size,
                begin=partial(send_message, connection, Accepted()),
                receive_into=receive_unless_fenced,
                receive_digest=lambda: receive_message(connection, _END_DECODER).digest,
            )


def _send_data(connection: socket.socket, file: io.FileIO, header: FragmentHeader) -> int:
    """The page cache repays its allocation only if it saves the copy, or the other ranks' reads."""
    is_encrypted = type(connection) is not socket.socket
    if is_encrypted and header.fragment.key.kind != "share":
        return read_uncached(file, header.size, connection.sendall)
    return connection.sendfile(file, 0, header.size)


def _send_range(connection: socket.socket, file: io.FileIO, request: ReadRange) -> int:
    """Return how many of the range's bytes the file had.

    Digests are computed through the page cache, because requests for the same bytes follow.
    """
    if not request.as_digests:
        return connection.sendfile(file, request.offset, request.size)
    total = 0
    with borrow_buffer() as buffer:
        for start in range(0, request.size, IO_BYTES):
            target = buffer[: request.size - start]
            count = os.preadv(file.fileno(), [target], request.offset + start)
            connection.sendall(b"".join(BlockView(target[:count]).compute_block_digests()))
            total += count
    return total
