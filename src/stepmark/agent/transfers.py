"""The agent's bulk I/O. Each method runs in its own thread."""

from collections.abc import Callable
from pathlib import Path

from stepmark.agent.actions import StartRestore, StartRewrite, StartSeal, StartUpload
from stepmark.agent.workspaces import BufferWorkspace, Spool, SpoolView
from stepmark.errors import CorruptionError
from stepmark.parts.archive import read_archive_object
from stepmark.parts.blocks import BlockView, combine_digests, encode_bitmap, find_changed_blocks
from stepmark.parts.download import download_object, download_part, get_buffer_size, matches_digest
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.priority import lower_thread_priority
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.parts.upload import Transfer, TransferError, Uploader
from stepmark.protocol.agent import PreparedPart, Rewrite, RewriteResult, Seal, Snapshot, Upload
from stepmark.protocol.config import NodeConfig
from stepmark.quorum.record import ObjectKey, OutputSegment, StoredObject

MAX_DELTA_FRACTION = 0.5
KNOWN_BASE_COUNT = 4
"""The two bases that checkpoints alternate between, and those of aborted attempts."""


class Transfers:
    def __init__(self, config: NodeConfig, buffers: list[SharedBuffer]) -> None:
        self.source = RemoteFragmentSource(config.credentials, config.job.failure_timeout)
        self._job = config.job
        self._data_dir = Path(config.data_dir)
        self._buffers = buffers
        self._uploader = Uploader(config.credentials, config.job)
        self._rewrite_uploader = Uploader(config.credentials, config.job)
        self._base_digests: dict[bytes, list[bytes]] = {}
        """Block digests by the digest of their object, least recently used first."""
        self._sealed: tuple[Snapshot, list[bytes]] | None = None
        """The last snapshot that was sealed, and the digests of its part's blocks."""

    def seal(self, action: StartSeal, _transfer: Transfer) -> Upload:
        lower_thread_priority(self._job.background_niceness)
        if action.snapshot.error:
            return Upload(action.snapshot, error=action.snapshot.error)
        part, output = self._split_buffer(action.snapshot, action.buffer_index)
        self._sealed = (action.snapshot, BlockView(part).compute_block_digests())
        digests = (self._sealed[1], BlockView(output).compute_block_digests())
        return Upload(action.snapshot, seal=Seal(*map(combine_digests, digests)))

    def upload(self, action: StartUpload, transfer: Transfer) -> Upload:
        snapshot, seal = action.snapshot, action.seal
        is_sealed = self._sealed and self._sealed[0] == snapshot
        if (
            not is_sealed
            and self.seal(StartSeal(snapshot, action.buffer_index), transfer).seal != seal
        ):
            return Upload(snapshot, error="the local snapshot changed after it was sealed")
        assert self._sealed
        try:
            return Upload(
                snapshot, self._prepare_part(action, self._sealed[1], transfer), seal=seal
            )
        except TransferError as error:
            return Upload(snapshot, error=str(error))

    def restore(
        self, action: StartRestore, transfer: Transfer, report_wait: Callable[[str], object]
    ) -> tuple[bool, str | None]:
        """Return whether the buffer holds the part, and the damage if it never can."""
        part = action.restore.part
        buffer = self._buffers[action.buffer_index].get_view(get_buffer_size(part))
        if not action.download:
            return matches_digest(buffer[: part.size], part.digest), None
        delay, workspace = 0.01, BufferWorkspace(self._buffers[1 - action.buffer_index])
        self.source.timeout_seconds = self._job.failure_timeout / 2
        while not transfer.cancelled.is_set():
            try:
                digests = download_part(self.source, part, buffer, transfer, workspace)
            except CorruptionError as error:
                return False, str(error)
            except TransferError as error:
                delay = min(2 * delay, 1.0)
                if delay > 0.1:
                    report_wait(str(error))
                self.source.timeout_seconds = min(1.5 * self.source.timeout_seconds, 60.0)
                transfer.cancelled.wait(delay)
            else:
                self._remember_base(part.base, digests)
                return True, None
        return False, None

    def rewrite(self, action: StartRewrite, transfer: Transfer) -> RewriteResult:
        lower_thread_priority(self._job.background_niceness)
        key, (first, *others) = action.rewrite.key, action.rewrite.sources
        try:
            view = self._spool_sources(action.rewrite, transfer)
            digest = combine_digests(view.compute_block_digests()) if others else first.digest
            stored = self._rewrite_uploader.upload(view, key, digest, action.placement, transfer)
            # The fragments' checksums cover whatever the upload read from the temporary file.
            if combine_digests(view.compute_block_digests()) != digest:
                raise CorruptionError(f"a temporary file in {self._data_dir} was corrupted")
        except (TransferError, CorruptionError, OSError) as error:
            return RewriteResult(key, None, str(error))
        return RewriteResult(key, stored)

    def _split_buffer(self, snapshot: Snapshot, buffer_index: int) -> tuple[memoryview, memoryview]:
        """Return the part and the output."""
        output_end = snapshot.output_start + snapshot.output_size - snapshot.output_offset
        buffer = self._buffers[buffer_index].get_view(max(snapshot.part_size, output_end))
        return buffer[: snapshot.part_size], buffer[snapshot.output_start : output_end]

    def _prepare_part(
        self, action: StartUpload, digests: list[bytes], transfer: Transfer
    ) -> PreparedPart:
        snapshot, placement, digest = action.snapshot, action.placement, action.seal.part_digest
        part, output_bytes = self._split_buffer(snapshot, action.buffer_index)
        key = ObjectKey(snapshot.generation, snapshot.attempt, action.rank, "part")
        base, delta, output = action.delta_base, None, None
        base_digests = self._base_digests.get(base.digest, []) if base else []
        changed = find_changed_blocks(base_digests, digests)
        is_sparse = 0 < len(changed) <= MAX_DELTA_FRACTION * len(digests)
        if base and is_sparse and self._job.delta_uploads:
            delta_digest = combine_digests([digests[index] for index in changed])
            view = BlockView(part, changed)
            delta = self._uploader.upload(view, key, delta_digest, placement, transfer)
        else:
            base = self._uploader.upload(BlockView(part), key, digest, placement, transfer)
            base_digests = digests
        self._remember_base(base, base_digests)
        if output_bytes:
            view, output_digest = BlockView(output_bytes), action.seal.output_digest
            output_key = key._replace(kind="output")
            stored = self._uploader.upload(view, output_key, output_digest, placement, transfer)
            output = OutputSegment(snapshot.output_offset, view.size, stored)
        return PreparedPart(
            digest,
            base,
            delta,
            changed_blocks=encode_bitmap(changed) if delta else b"",
            output=output,
            sent_bytes=transfer.remote_bytes,
            stored_bytes=transfer.total_bytes,
        )

    def _remember_base(self, base: StoredObject, block_digests: list[bytes]) -> None:
        others = [item for item in self._base_digests.items() if item[0] != base.digest]
        self._base_digests = dict([*others, (base.digest, block_digests)][-KNOWN_BASE_COUNT:])

    def _spool_sources(self, rewrite: Rewrite, transfer: Transfer) -> BlockView:
        """Concatenate the sources in a temporary file."""
        spool = Spool(self._data_dir)
        buffer = spool.allocate(sum(source.size for source in rewrite.sources))
        offset = 0
        for source, size in zip(rewrite.sources, rewrite.sizes, strict=True):
            target = buffer[offset : offset + source.size]
            if rewrite.archive_url and not source.holders:
                read_archive_object(rewrite.archive_url, source, target)
            else:
                download_object(self.source, source, SpoolView(spool, target), transfer, spool)
            offset += size
        return SpoolView(spool, buffer[:offset])
