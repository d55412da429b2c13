"""Stores an object on storage nodes. Redundancy is never lowered to finish."""

import socket
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import msgspec
import xxhash

from stepmark.errors import CorruptionError
from stepmark.parts.blocks import CHANGED_BUFFER_ERROR, BlockView
from stepmark.parts.coding import ErasureCode, choose_data_count
from stepmark.parts.messages import Accepted, FragmentEnd, Refusal, RefusedError, WriteFragment
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.protocol.agent import Holder, Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import FragmentId, ObjectKey, StoredObject
from stepmark.transport.handshake import Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import receive_message, send_message

ROUND_BYTES = 512 << 10
AVOID_SECONDS = 60.0
_REPLY_DECODER: msgspec.msgpack.Decoder[Accepted | Refusal] = msgspec.msgpack.Decoder(
    Accepted | Refusal
)


class TransferError(Exception):
    """A transfer did not finish, and may be retried."""


@dataclass
class Transfer:
    """Shared between the thread that transfers and the one that supervises it."""

    job_id: int
    bytes_per_second: float | None = None
    cancelled: threading.Event = field(default_factory=threading.Event)
    total_bytes: int = 0
    remote_bytes: int = 0

    def check_cancelled(self, wait_seconds: float = 0.0) -> None:
        if self.cancelled.wait(wait_seconds):
            raise TransferError("cancelled")


@dataclass
class _Stream:
    number: int
    holder: Holder
    connection: socket.socket | None = None
    hasher: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)
    blocked_seconds: float = 0.0
    error: OSError | None = None

    def fail(self, error: OSError) -> None:
        self.error = error
        self.close()

    def close(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None

    def expect_acceptance(self) -> None:
        if self.connection and isinstance(
            reply := receive_message(self.connection, _REPLY_DECODER), Refusal
        ):
            raise RefusedError(reply)


class Uploader:
    def __init__(self, credentials: Credentials, config: JobConfig) -> None:
        self._config = config
        self._pool = ConnectionPool(credentials)
        self._timeout = config.failure_timeout
        self._avoid_until: dict[int, float] = {}

    def upload(
        self,
        view: BlockView,
        key: ObjectKey,
        digest: bytes,
        placement: Placement,
        transfer: Transfer,
    ) -> StoredObject:
        """Return once every fragment is verified and synced.

        Raises TransferError, or CorruptionError if the bytes that it sends do not have digest.
        """
        parity_count = placement.parity_count
        nodes = self._select_nodes(placement)
        errors: list[str] = []
        while (
            data_count := choose_data_count(
                view.size, len(nodes), parity_count, self._config.data_fragments
            )
        ) >= 1:
            code = ErasureCode(view, data_count, parity_count)
            stored = StoredObject(key, view.size, digest, data_count, holders=())
            if holders := self._place_fragments(code, stored, placement, nodes, errors, transfer):
                self._timeout = max(self._config.failure_timeout, self._timeout * 0.9)
                return msgspec.structs.replace(stored, holders=holders)
        raise TransferError(
            f"fewer than {parity_count + 1} storage nodes accept fragments: {'; '.join(errors)}"
        )

    def _select_nodes(self, placement: Placement) -> list[Holder]:
        now = time.monotonic()
        self._avoid_until = {node: end for node, end in self._avoid_until.items() if end > now}
        preferred = [node for node in placement.candidates if node.node_id not in self._avoid_until]
        return preferred if len(preferred) > placement.parity_count else list(placement.candidates)

    def _place_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        placement: Placement,
        nodes: list[Holder],
        errors: list[str],
        transfer: Transfer,
    ) -> tuple[int, ...] | None:
        """Return the holders, or None if the code is too wide. Removes failed nodes from nodes."""
        width = code.data_count + code.parity_count
        # The local node gets the last parity fragment: if this machine is lost, its
        # replacement reads only data fragments and decodes nothing.
        chosen = sorted(nodes[:width], key=lambda node: node.node_id == placement.local_node_id)
        streams = [_Stream(number, holder) for number, holder in enumerate(chosen)]
        while streams:
            may_drop_node = len(nodes) > code.parity_count + 1
            self._send_fragments(code, stored, streams, may_drop_node, placement, transfer)
            failed = [stream for stream in streams if stream.error]
            for stream in failed:
                nodes.remove(stream.holder)
                errors.append(f"{stream.holder.name}: {stream.error}")
                reason = stream.error.reason if isinstance(stream.error, RefusedError) else None
                if reason == "fenced":
                    raise TransferError(errors[-1])
                if reason == "write_failed" or isinstance(stream.error, TimeoutError):
                    self._avoid_until[stream.holder.node_id] = time.monotonic() + AVOID_SECONDS
            if sum(isinstance(stream.error, TimeoutError) for stream in failed) > width / 3:
                self._timeout = min(2 * self._timeout, 64 * self._config.failure_timeout)
            spares = [node for node in nodes if node not in chosen]
            if len(spares) < len(failed):
                return None
            streams = [_Stream(s.number, spare) for s, spare in zip(failed, spares, strict=False)]
            for stream in streams:
                chosen[stream.number] = stream.holder
        return tuple(holder.node_id for holder in chosen)

    def _send_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        streams: list[_Stream],
        may_drop_node: bool,
        placement: Placement,
        transfer: Transfer,
    ) -> None:
        """Send all streams from one thread, which encodes each stripe once and while cached."""
        key, copy = stored.key, StripeCopy(code, ROUND_BYTES)
        copy_code = ErasureCode(copy, code.data_count, code.parity_count)
        try:
            with ThreadPoolExecutor(len(streams)) as executor:
                list(executor.map(lambda s: self._open_stream(code, key, s, transfer), streams))
            next_round_time = time.monotonic()
            for start in range(0, code.share_size, ROUND_BYTES):
                transfer.check_cancelled(max(0.0, next_round_time - time.monotonic()))
                copy.load_ranges(start)
                round_bytes = self._send_round(copy_code, start, streams, placement, transfer)
                copy.hash_ranges()
                if rate := transfer.bytes_per_second:
                    next_round_time = max(next_round_time + round_bytes / rate, time.monotonic())
                if may_drop_node and self._drop_slow_stream(streams):
                    may_drop_node = False
            if copy.hasher.compute_digest() != stored.digest:
                raise CorruptionError(f"{CHANGED_BUFFER_ERROR}, so its {key.kind} was not stored")
            self._finish_streams(streams)
        finally:
            for stream in streams:
                stream.close()

    def _open_stream(
        self, code: ErasureCode, key: ObjectKey, stream: _Stream, transfer: Transfer
    ) -> None:
        fragment = FragmentId(key, code.data_count, stream.number)
        try:
            if stream.holder.address is None:
                raise ConnectionError("node is unreachable")
            stream.connection = self._pool.take(stream.holder.address, self._timeout)
            size = code.get_fragment_size(stream.number)
            send_message(stream.connection, WriteFragment(transfer.job_id, fragment, size))
            stream.expect_acceptance()
        except OSError as error:
            stream.fail(error)

    def _send_round(
        self,
        code: ErasureCode,
        start: int,
        streams: list[_Stream],
        placement: Placement,
        transfer: Transfer,
    ) -> int:
        end, parity, bytes_before = start + ROUND_BYTES, None, transfer.total_bytes
        for stream in streams:
            if stream.connection is None:
                continue
            if code.is_parity(stream.number):
                parity = parity or code.encode_parity(start, end)
                ranges = [memoryview(parity[stream.number - code.data_count])]
            else:
                ranges = code.list_data_ranges(stream.number, start, end)
            send_time = time.monotonic()
            try:
                for data in ranges:
                    stream.hasher.update(data)
                    stream.connection.sendall(data)
                    transfer.total_bytes += len(data)
                    if stream.holder.node_id != placement.local_node_id:
                        transfer.remote_bytes += len(data)
            except OSError as error:
                stream.fail(error)
            stream.blocked_seconds += time.monotonic() - send_time
        return transfer.total_bytes - bytes_before

    def _drop_slow_stream(self, streams: list[_Stream]) -> bool:
        """Fail a stream that makes progress but delays all the others."""
        active = sorted((s for s in streams if s.connection), key=lambda s: s.blocked_seconds)
        if len(active) < 2:
            return False
        others = statistics.fmean(stream.blocked_seconds for stream in active[:-1])
        if active[-1].blocked_seconds < self._timeout + 10 * others:
            return False
        active[-1].fail(TimeoutError(f"blocked the upload for {active[-1].blocked_seconds:.1f} s"))
        return True

    def _finish_streams(self, streams: list[_Stream]) -> None:
        for stream in streams:
            try:
                if stream.connection:
                    send_message(stream.connection, FragmentEnd(stream.hasher.intdigest()))
            except OSError as error:
                stream.fail(error)
        deadline = time.monotonic() + self._timeout
        for stream in streams:
            try:
                if stream.connection and stream.holder.address:
                    stream.connection.settimeout(max(0.1, deadline - time.monotonic()))
                    stream.expect_acceptance()
                    self._pool.release(stream.holder.address, stream.connection)
                    stream.connection = None
            except OSError as error:
                stream.fail(error)
