"""Stores an object on storage nodes. Redundancy is never lowered to finish."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec

from stepmark.errors import CorruptionError
from stepmark.parts.blocks import CHANGED_BUFFER_ERROR, BlockView
from stepmark.parts.coding import ErasureCode
from stepmark.parts.gated_sender import GatedSender
from stepmark.parts.messages import FragmentEnd, RefusedError, WriteFragment
from stepmark.parts.streams import ROUND_BYTES, ObjectSender, Stream
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.protocol.agent import Holder, Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import FragmentId, ObjectKey, StoredObject
from stepmark.quorum.tolerance import choose_data_count
from stepmark.transport.handshake import Credentials
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import send_message

AVOID_SECONDS = 60.0


class _ConnectTimeoutError(TimeoutError):
    """It says nothing about the time that a reachable node needs to store a fragment."""


class Uploader:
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
        while (data_count := choose_data_count(view.size, len(nodes), parity_count, maximum)) >= 1:
            code = ErasureCode(view, data_count, parity_count)
            stored = StoredObject(key, view.size, digest, data_count, holders=())
            if holders := self._place_fragments(
                code, stored, placement, nodes, failed_streams, transfer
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

    def _double_timeout(self, timeout_seconds: float) -> float:
        return min(2 * timeout_seconds, 64 * self._config.failure_timeout)

    def _select_nodes(self, placement: Placement) -> list[Holder]:
        now = time.monotonic()
        self._avoid_until = {node: end for node, end in self._avoid_until.items() if end > now}
        preferred = [node for node in placement.candidates if node.node_id not in self._avoid_until]
        if len(preferred) <= placement.parity_count:
            preferred = _replace_candidates(placement, set(self._avoid_until))
        return preferred if len(preferred) > placement.parity_count else list(placement.candidates)

    def _place_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        placement: Placement,
        nodes: list[Holder],
        failed_streams: list[Stream],
        transfer: Transfer,
    ) -> tuple[int, ...] | None:
        """Return the holders, or None if the code is too wide. Removes failed nodes from nodes."""
        width = code.data_count + code.parity_count
        # The local node gets the last parity fragment: if this machine is lost, its
        # replacement reads only data fragments and decodes nothing.
        chosen = sorted(nodes[:width], key=lambda node: node.node_id == placement.local_node_id)
        streams = [Stream(number, holder) for number, holder in enumerate(chosen)]
        while streams:
            may_drop_node = len(nodes) > code.parity_count + 1
            spares = [node for node in nodes if node not in chosen]
            self._send_fragments(
                code, stored, streams, may_drop_node, len(spares), placement, transfer
            )
            failed = [stream for stream in streams if stream.error]
            for stream in failed:
                nodes.remove(stream.holder)
                failed_streams.append(stream)
                reason = stream.error.reason if isinstance(stream.error, RefusedError) else None
                if reason == "fenced":
                    raise TransferError(f"{stream.holder.name}: {stream.error}")
                if reason == "write_failed" or isinstance(stream.error, TimeoutError):
                    self._avoid_until[stream.holder.node_id] = time.monotonic() + AVOID_SECONDS
            if _count_timeouts(failed) and _count_timeouts(failed_streams) > width / 3:
                self._timeout = self._double_timeout(self._timeout)
            if len(spares) < len(failed):
                return None
            streams = [Stream(s.number, spare) for s, spare in zip(failed, spares, strict=False)]
            for stream in streams:
                chosen[stream.number] = stream.holder
        return tuple(holder.node_id for holder in chosen)

    def _send_fragments(
        self,
        code: ErasureCode,
        stored: StoredObject,
        streams: list[Stream],
        may_drop_node: bool,
        spare_count: int,
        placement: Placement,
        transfer: Transfer,
    ) -> None:
        is_gated = transfer.gating is not None and code.share_size > ROUND_BYTES
        transfer.planned_bytes += sum(code.get_fragment_size(stream.number) for stream in streams)

        def open_stream(stream: Stream) -> None:
            fragment = FragmentId(stored.key, code.data_count, stream.number)
            size = code.get_fragment_size(stream.number)
            self._open_stream(stream, WriteFragment(transfer.job_id, fragment, size, is_gated))

        try:
            with ThreadPoolExecutor(len(streams)) as executor:
                list(executor.map(open_stream, streams))
            sender = (GatedSender if is_gated else ObjectSender)(code, streams, transfer)
            digest = sender.send_fragments(self._timeout if may_drop_node else None, spare_count)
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


def _replace_candidates(placement: Placement, excluded_ids: set[int]) -> list[Holder]:
    """Return each candidate, or else its first unused alternate, that is not in excluded_ids."""
    nodes: list[Holder] = []
    for candidate in placement.candidates:
        domain = (candidate, *placement.alternates.get(candidate.node_id, ()))
        nodes += [n for n in domain if n.node_id not in excluded_ids and n not in nodes][:1]
    return nodes


def _count_timeouts(streams: list[Stream]) -> int:
    errors = (stream.error for stream in streams if isinstance(stream.error, TimeoutError))
    return sum(not isinstance(error, _ConnectTimeoutError) for error in errors)
