"""Stores an object on storage nodes. Redundancy is never lowered to finish."""

import socket
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

import msgspec

from stepmark.errors import CorruptionError
from stepmark.parts.awaited_sender import MIN_SHARE_BYTES, AwaitedSender
from stepmark.parts.blocks import CHANGED_BUFFER_ERROR, BlockView
from stepmark.parts.coding import ErasureCode
from stepmark.parts.gated_sender import GatedSender
from stepmark.parts.messages import FragmentEnd, RefusedError, WriteFragment
from stepmark.parts.slow_targets import SlowTargets
from stepmark.parts.streams import (
    ROUND_BYTES,
    ObjectSender,
    SlowStreamError,
    SlowStreamLimit,
    Stream,
)
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.protocol.agent import Holder, Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import FragmentId, ObjectKey, StoredObject
from stepmark.quorum.tolerance import choose_data_count
from stepmark.transport.handshake import Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import send_message

AVOID_SECONDS = 60.0
RESERVED_HOLDER_COUNT = 3
MIN_NARROWED_DATA_COUNT = 16
"""Down to it, an awaited upload narrows its code to keep holders in reserve for slow ones."""


class _ConnectTimeoutError(TimeoutError):
    """It says nothing about the time that a reachable node needs to store a fragment."""


class Uploader:
    """Thread-safe, if each thread has its own Transfer."""

    def __init__(self, credentials: Credentials, config: JobConfig) -> None:
        self._config = config
        self._pool = ConnectionPool(credentials)
        self._timeout = config.failure_timeout
        self._connect_timeout = config.failure_timeout
        """It grows only while uploads fail, so that unreachable nodes leave time for others."""
        self._avoid_until: dict[int, float] = {}

    def upload_object(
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
        failed_streams: list[Stream] = []
        maximum = placement.max_data_count
        if transfer.is_awaited:
            maximum = _narrow_for_reserve(view.size, placement)
        while (data_count := choose_data_count(view.size, len(nodes), parity_count, maximum)) >= 1:
            code = ErasureCode(view, data_count, parity_count)
            stored = StoredObject(key, view.size, digest, data_count, holders=())
            numbers = range(data_count + parity_count)
            if holders := self._place_fragments(
                code, stored, numbers, placement, nodes, failed_streams, transfer
            ):
                self._timeout = max(self._config.failure_timeout, self._timeout * 0.9)
                self._connect_timeout = self._config.failure_timeout
                return msgspec.structs.replace(stored, holders=holders)
            if len(nodes) <= parity_count and placement.alternates:
                nodes = _replace_candidates(placement, {s.holder.node_id for s in failed_streams})
        if any(isinstance(stream.error, _ConnectTimeoutError) for stream in failed_streams):
            self._connect_timeout = self._double_timeout(self._connect_timeout)
        errors = [f"{stream.holder.name}: {stream.error}" for stream in failed_streams]
        raise TransferError(
            f"fewer than {parity_count + 1} storage nodes accept fragments: {'; '.join(errors)}"
        )

    def upload_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        numbers: Sequence[int],
        nodes: list[Holder],
        transfer: Transfer,
        slow_targets: SlowTargets,
    ) -> dict[int, int]:
        """Store only these fragments, and return their holders by number. Raises as upload_object.

        stored.digest is that of code.view. Removes the holders and the failed nodes from nodes.
        """
        failed_streams: list[Stream] = []
        now = time.monotonic()
        nodes.sort(key=lambda node: self._avoid_until.get(node.node_id, 0.0) > now)
        nodes.sort(key=slow_targets.get_write_seconds)
        placement = Placement(tuple(nodes), code.parity_count)
        holders = len(nodes) >= len(numbers) and self._place_fragments(
            code, stored, numbers, placement, nodes, failed_streams, transfer, slow_targets
        )
        if not holders:
            errors = "; ".join(f"{stream.holder.name}: {stream.error}" for stream in failed_streams)
            raise TransferError(f"too few storage nodes accept fragments: {errors}")
        nodes[:] = [node for node in nodes if node.node_id not in holders]
        return dict(zip(numbers, holders, strict=True))

    def _double_timeout(self, timeout_seconds: float) -> float:
        return min(2 * timeout_seconds, 64 * self._config.failure_timeout)

    def _select_nodes(self, placement: Placement) -> list[Holder]:
        now = time.monotonic()
        avoided = {node for node, end in self._avoid_until.copy().items() if end > now}
        preferred = [node for node in placement.candidates if node.node_id not in avoided]
        if len(preferred) <= placement.parity_count:
            preferred = _replace_candidates(placement, avoided)
        return preferred if len(preferred) > placement.parity_count else list(placement.candidates)

    def _place_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        numbers: Sequence[int],
        placement: Placement,
        nodes: list[Holder],
        failed_streams: list[Stream],
        transfer: Transfer,
        slow_targets: SlowTargets | None = None,
    ) -> tuple[int, ...] | None:
        """Return the holders, or None if the code is too wide. Removes failed nodes from nodes."""
        width = len(numbers)
        # The local node gets the last parity fragment: if this machine is lost, its
        # replacement reads only data fragments and decodes nothing.
        chosen = sorted(nodes[:width], key=lambda node: node.node_id == placement.local_node_id)
        streams = [Stream(number, holder) for number, holder in zip(numbers, chosen, strict=True)]
        while streams:
            may_drop_node = len(nodes) > code.parity_count + 1
            spares = [node for node in nodes if node not in chosen]
            if transfer.is_awaited and code.share_size >= MIN_SHARE_BYTES:
                results = self._send_awaited_fragments(
                    code, stored, streams, may_drop_node, spares, placement, transfer
                )
                holders = {
                    old.holder: new.holder for old, new in zip(streams, results, strict=True)
                }
                streams, chosen = results, [holders.get(node, node) for node in chosen]
                spares = [node for node in nodes if node not in chosen]
            else:
                limit = SlowStreamLimit(self._timeout) if may_drop_node else None
                if slow_targets:
                    limit = slow_targets.choose_limit(nodes, spares)
                self._send_fragments(code, stored, streams, limit, len(spares), placement, transfer)
            failed = [stream for stream in streams if stream.error]
            for stream in failed:
                nodes.remove(stream.holder)
                failed_streams.append(stream)
                reason = stream.error.reason if isinstance(stream.error, RefusedError) else None
                if reason == "fenced":
                    raise TransferError(f"{stream.holder.name}: {stream.error}")
                if reason == "write_failed" or isinstance(stream.error, TimeoutError):
                    self._avoid_until[stream.holder.node_id] = time.monotonic() + AVOID_SECONDS
            ignored = (
                (_ConnectTimeoutError, SlowStreamError) if slow_targets else (_ConnectTimeoutError,)
            )
            if (
                _count_timeouts(failed, ignored)
                and _count_timeouts(failed_streams, ignored) > width / 3
            ):
                self._timeout = self._double_timeout(self._timeout)
            if len(spares) < len(failed):
                return None
            for stream in failed:
                if slow_targets and isinstance(stream.error, SlowStreamError):
                    slow_targets.add_stream(stream, code.get_fragment_size(stream.number))
                    nodes.append(stream.holder)
                    spares.sort(key=slow_targets.get_write_seconds)
            streams = [Stream(s.number, spare) for s, spare in zip(failed, spares, strict=False)]
            for stream in streams:
                chosen[numbers.index(stream.number)] = stream.holder
        return tuple(holder.node_id for holder in chosen)

    def _send_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        streams: list[Stream],
        limit: SlowStreamLimit | None,
        spare_count: int,
        placement: Placement,
        transfer: Transfer,
    ) -> None:
        is_gated = transfer.gating is not None and code.share_size > ROUND_BYTES
        transfer.plan_fragments(sum(code.get_fragment_size(stream.number) for stream in streams))

        def open_stream(stream: Stream) -> None:
            self._open_stream(
                stream, _create_request(code, stored, transfer, is_gated, stream.number)
            )

        try:
            with ThreadPoolExecutor(len(streams)) as executor:
                list(executor.map(open_stream, streams))
            sender = (GatedSender if is_gated else ObjectSender)(code, streams, transfer)
            digest = sender.send_fragments(limit, spare_count)
            if digest is None:
                return
            if digest != stored.digest:
                kind = stored.key.kind
                raise CorruptionError(f"{CHANGED_BUFFER_ERROR}, so its {kind} was not stored")
            self._finish_streams(streams)
        finally:
            for stream in streams:
                stream.close()
                if stream.holder.node_id != placement.local_node_id:
                    transfer.remote_bytes += stream.sent_bytes

    def _send_awaited_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        streams: list[Stream],
        may_drop_node: bool,
        spares: list[Holder],
        placement: Placement,
        transfer: Transfer,
    ) -> list[Stream]:
        """Return what has become of each of streams. Its holder may now be one of spares."""
        own_nodes = placement.candidates[: len(placement.candidates) - placement.borrowed_count]
        reserve = [node for node in spares if node in own_nodes][:RESERVED_HOLDER_COUNT]
        holders = [*(stream.holder for stream in streams), *reserve]
        connections = {holder.node_id: self._start_connection(holder) for holder in holders}
        request = partial(_create_request, code, stored, transfer, False)
        sender = AwaitedSender(
            code, streams, reserve, connections, request, transfer, self._timeout
        )
        try:
            slow_seconds = self._timeout if may_drop_node else None
            if not sender.send_fragments(stored.digest, slow_seconds, len(spares)):
                kind = stored.key.kind
                raise CorruptionError(f"{CHANGED_BUFFER_ERROR}, so its {kind} was not stored")
            return list(sender.list_results())
        finally:
            for stream in sender.streams:
                if stream.phase == "stored" and stream.connection and stream.holder.address:
                    self._pool.release_connection(stream.holder.address, stream.connection)
                    stream.connection = None
                stream.close()
                if stream.holder.node_id != placement.local_node_id:
                    transfer.remote_bytes += stream.sent_bytes
            for holder in holders:
                if unused := connections.get(holder.node_id):
                    unused.add_done_callback(partial(self._release_unused_connection, holder))

    def _start_connection(self, holder: Holder) -> Future[socket.socket]:
        """Only a new connection needs a thread, which a busy machine takes long to start."""
        future: Future[socket.socket] = Future()

        def connect() -> None:
            try:
                future.set_result(self._acquire_connection(holder))
            except Exception as error:
                future.set_exception(error)

        if holder.address and (connection := self._pool.acquire_idle_connection(holder.address)):
            future.set_result(connection)
        else:
            threading.Thread(target=connect, daemon=True).start()
        return future

    def _release_unused_connection(self, holder: Holder, future: Future[socket.socket]) -> None:
        if holder.address and future.exception() is None:
            self._pool.release_connection(holder.address, future.result())

    def _open_stream(self, stream: Stream, request: WriteFragment) -> None:
        try:
            stream.connection = self._acquire_connection(stream.holder)
            stream.connection.settimeout(self._timeout)
            send_message(stream.connection, request)
            stream.expect_acceptance()
        except OSError as error:
            stream.close_with_error(error)

    def _acquire_connection(self, holder: Holder) -> socket.socket:
        if holder.address is None:
            raise ConnectionError("node is unreachable")
        try:
            return self._pool.acquire_connection(holder.address, self._connect_timeout)
        except TimeoutError as error:
            raise _ConnectTimeoutError(str(error)) from error

    def _finish_streams(self, streams: list[Stream]) -> None:
        for stream in streams:
            try:
                if stream.connection:
                    send_message(stream.connection, FragmentEnd(stream.hasher.intdigest()))
            except OSError as error:
                stream.close_with_error(error)
        deadline = time.monotonic() + self._timeout
        for stream in streams:
            try:
                if stream.connection and stream.holder.address:
                    stream.connection.settimeout(max(0.1, deadline - time.monotonic()))
                    stream.expect_acceptance()
                    self._pool.release_connection(stream.holder.address, stream.connection)
                    stream.connection = None
            except OSError as error:
                stream.close_with_error(error)


def _create_request(
    code: ErasureCode, stored: StoredObject, transfer: Transfer, is_gated: bool, number: int
) -> WriteFragment:
    fragment, size = (
        FragmentId(stored.key, stored.data_count, number),
        code.get_fragment_size(number),
    )
    return WriteFragment(
        transfer.job_id, fragment, size, is_gated, transfer.is_awaited, transfer.repair_key
    )


def _narrow_for_reserve(size: int, placement: Placement) -> int:
    """Return the most data fragments of an object that the job waits for."""
    own_count = len(placement.candidates) - placement.borrowed_count
    count = own_count - placement.parity_count - RESERVED_HOLDER_COUNT
    may_narrow = count >= MIN_NARROWED_DATA_COUNT and size >= count * MIN_SHARE_BYTES
    return min(count, placement.max_data_count) if may_narrow else placement.max_data_count


def _replace_candidates(placement: Placement, excluded_ids: set[int]) -> list[Holder]:
    """Return each candidate, or else its first unused alternate, that is not in excluded_ids."""
    nodes: list[Holder] = []
    for candidate in placement.candidates:
        domain = (candidate, *placement.alternates.get(candidate.node_id, ()))
        nodes += [n for n in domain if n.node_id not in excluded_ids and n not in nodes][:1]
    return nodes


def _count_timeouts(streams: list[Stream], ignored_types: tuple[type[OSError], ...]) -> int:
    errors = (stream.error for stream in streams if isinstance(stream.error, TimeoutError))
    return sum(not isinstance(error, ignored_types) for error in errors)
