"""The agent's bulk I/O. Each method runs in its own thread."""

import math
from collections import ChainMap
from collections.abc import Callable, Collection, Iterable
from functools import partial
from pathlib import Path

from stepmark.agent.actions import (
    StartArchiveTask,
    StartRelease,
    StartRestore,
    StartRewrite,
    StartSave,
    StartSeal,
    StartUnitListing,
    StartUpload,
    StartVerification,
)
from stepmark.agent.archive_tasks import ArchiveTaskRunner
from stepmark.agent.buffer_files import BufferFiles, round_to_pages
from stepmark.agent.pacing import MINIMUM_BYTES_PER_SECOND
from stepmark.agent.part_upload import PartUpload
from stepmark.agent.workspaces import BoundedWorkspace, BufferWorkspace, Spool, SpoolView
from stepmark.backoff import compute_backoff_seconds
from stepmark.errors import CorruptionError
from stepmark.parts.archive import read_archive_object
from stepmark.parts.blocks import (
    CHANGED_BUFFER_ERROR,
    BlockHasher,
    BlockView,
    combine_digests,
    compute_digests_in_threads,
)
from stepmark.parts.download import download_object, download_part, get_buffer_size, matches_digest
from stepmark.parts.fragment_repair import replace_fragments
from stepmark.parts.fragment_source import FragmentSource, PacedFragmentSource, RemoteFragmentSource
from stepmark.parts.priority import lower_thread_priority
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.parts.transfer import Gating, Transfer, TransferError
from stepmark.parts.units import (
    MINIMUM_PART_BYTES,
    UNIT_ID_BYTES,
    digest_body,
    list_units,
    remove_pages,
    sample_digests,
)
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import AgentDirective, Rewrite, RewriteResult, Seal, Snapshot, Upload
from stepmark.protocol.archive import ArchiveResult, CopyObject
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.gate import Gate
from stepmark.quorum.record import StoredObject

KNOWN_BASE_COUNT = 4
"""The two bases that checkpoints alternate between, and those of aborted attempts."""
_RELEASED_HEADERS = [b"STEPMARK" + version.to_bytes(8, "little") for version in (1, 2, 3)]
"""Such a snapshot reveals the job's arguments, so no new checkpoint keeps it alive as its base."""


def create_transfer(
    directive: AgentDirective, bytes_per_second: float | None, gating: Gating | None = None
) -> Transfer:
    return Transfer(directive.job_id, None if directive.has_deadline else bytes_per_second, gating)


def _get_paced_rate(rewrite: Rewrite) -> float | None:
    """The leader's rate follows the newest parts, which may be far smaller than a pinned one."""
    return rewrite.bytes_per_second and max(MINIMUM_BYTES_PER_SECOND, rewrite.bytes_per_second)


def _limit_write_rate(rewrite: Rewrite, transfer: Transfer) -> None:
    """The fragments take as long as the object at rewrite's rate, unless their receivers wait."""
    if rate := _get_paced_rate(rewrite):
        source, replacement = rewrite.sources[0], rewrite.replacement
        rate *= len(replacement.numbers if replacement else source.holders) / source.data_count
        transfer.bytes_per_second = min(rate, transfer.bytes_per_second or rate)
        transfer.gating = transfer.gating or Gating(Gate(), 0.0)


class Transfers:
    def __init__(self, config: NodeConfig, buffers: list[SharedBuffer]) -> None:
        self.source = RemoteFragmentSource(config.credentials, config.job.failure_timeout)
        disk_files = config.memory.disk_files if config.memory else ()
        self.files = BufferFiles(disk_files, config.agent_count, config.job.failure_timeout / 2)
        self._job = config.job
        self._thread_count = config.copy_threads
        self._data_dir = Path(config.data_dir)
        self._buffers = buffers
        self._uploader = Uploader(config.credentials, config.job)
        self._rewrite_uploader = Uploader(config.credentials, config.job)
        self._known_bases: list[dict[bytes, list[bytes]]] = []
        """For each recent part, the block digests of its bases; least recently used first."""
        self._sealed: dict[int, tuple[Snapshot, list[bytes]]] = {}
        """By buffer index: the last sealed snapshot, and the digests of its part's blocks."""

    def apply_directive(self, directive: AgentDirective, paced: Iterable[Transfer]) -> None:
        """Update the holders that downloads read. A deadline lifts the limit of each of paced."""
        self.source.job_id, self.source.generation = directive.job_id, directive.read_generation
        for task in (directive.archive_task, directive.restore, directive.rewrite):
            self.source.update_holders(task.holders if task else ())
        for transfer in paced if directive.has_deadline else ():
            transfer.bytes_per_second = None

    def seal_snapshot(self, action: StartSeal, transfer: Transfer) -> Upload:
        if not transfer.is_awaited:
            lower_thread_priority()
        if action.snapshot.error:
            return Upload(action.snapshot, error=action.snapshot.error)
        part, output = self._split_buffer(action.snapshot, action.buffer_index)
        digests = compute_digests_in_threads(part, self._thread_count)
        self._sealed[action.buffer_index] = (action.snapshot, digests)
        is_compared = len(part) >= MINIMUM_PART_BYTES
        seal = Seal(
            combine_digests(digests),
            combine_digests(BlockView(output).compute_block_digests()),
            sample_digests(digests) if is_compared else b"",
            digest_body(digests) if is_compared else b"",
        )
        return Upload(action.snapshot, seal=seal)

    def list_unit_ids(self, action: StartUnitListing, transfer: Transfer) -> Upload:
        part, _ = self._split_buffer(action.snapshot, action.buffer_index)
        try:
            units = list_units(part, self._get_sealed_digests(action, transfer), action.stride)
        except CorruptionError as error:
            return Upload(action.snapshot, error=str(error))
        unit_ids = b"".join(units)
        if not action.includes_pages:  # An empty list would not count as an answer.
            unit_ids = remove_pages(unit_ids) or unit_ids[:UNIT_ID_BYTES]
        return Upload(action.snapshot, seal=action.seal, unit_ids=unit_ids)

    def upload_part(self, action: StartUpload, transfer: Transfer) -> Upload:
        part, output = self._split_buffer(action.snapshot, action.buffer_index)
        known_bases = ChainMap(*self._known_bases)
        transfer.gate.set_upload_seconds(math.inf if transfer.is_awaited else 0.0)
        try:
            digests = self._get_sealed_digests(action, transfer)
            upload = PartUpload(action, part, digests, self._uploader, transfer, known_bases)
            prepared = upload.prepare_part(output)
        except (TransferError, CorruptionError) as error:
            return Upload(action.snapshot, error=str(error))
        finally:
            transfer.gate.set_upload_seconds(0.0)
        self._cache_bases(upload.used_bases)
        return Upload(action.snapshot, prepared, seal=action.seal)

    def restore_part(
        self,
        action: StartRestore,
        transfer: Transfer,
        report_wait: Callable[[str], object],
        is_bounded: bool = False,
    ) -> tuple[bool, str | None]:
        """Return whether the buffer holds the part, and the damage if it never can."""
        part, contents = action.restore.part, action.restore.contents
        buffer = self._buffers[action.buffer_index].get_view(get_buffer_size(part, contents))
        is_intact = partial(matches_digest, buffer[: part.size], part.digest)
        if not action.download:
            return is_intact(), None
        if action.disk_index is not None and self.files.load_buffer(
            action.disk_index, buffer[: part.size], is_intact, transfer
        ):
            return True, None
        failure_count, parity_buffer = 0, self._buffers[action.workspace_index]
        self.source.timeout_seconds = self._job.failure_timeout / 2
        while not transfer.cancelled.is_set():
            workspace = BufferWorkspace(parity_buffer)
            if is_bounded and not self.files.error:
                call = partial(self.files.call_with_timeout, transfer=transfer)
                workspace = BoundedWorkspace(parity_buffer, part.size, Spool(self._data_dir), call)
            try:
                digests = download_part(self.source, part, buffer, transfer, workspace, contents)
            except CorruptionError as error:
                return False, str(error)
            except TransferError as error:
                failure_count += 1
                delay = compute_backoff_seconds(0.01, failure_count, max_seconds=1.0)
                if delay > 0.1:
                    report_wait(str(error))
                self.source.timeout_seconds = min(1.5 * self.source.timeout_seconds, 60.0)
                transfer.cancelled.wait(delay)
            else:
                if buffer[: len(_RELEASED_HEADERS[0])] not in _RELEASED_HEADERS:
                    self._cache_bases(digests)
                return True, None
        return False, None

    def verify_buffer(self, action: StartVerification, _transfer: Transfer) -> bool:
        buffer = self._buffers[action.buffer_index].get_view(action.size)
        return matches_digest(buffer, action.digest)

    def evict_buffer(self, action: StartSave | StartRelease, transfer: Transfer) -> bool:
        """Return whether it succeeded."""
        buffer = self._buffers[action.buffer_index]
        if isinstance(action, StartRelease):
            buffer.release_pages()
            return True
        view = buffer.get_view(round_to_pages(action.content.size))
        return self.files.save_buffer(action.disk_index, view, transfer)

    def rewrite_object(self, action: StartRewrite, transfer: Transfer) -> RewriteResult:
        lower_thread_priority()
        key, view = action.rewrite.key, None
        try:
            _limit_write_rate(action.rewrite, transfer)
            if action.rewrite.replacement:
                return RewriteResult(key, self._replace_fragments(action.rewrite, transfer))
            view, digest = self._spool_sources(action.rewrite, transfer)
            stored = self._rewrite_uploader.upload_object(
                view, key, digest, action.placement, transfer
            )
        except (TransferError, CorruptionError, OSError) as error:
            is_damaged = view is None and isinstance(error, CorruptionError)
            return RewriteResult(key, None, str(error), is_damaged)
        return RewriteResult(key, stored)

    def run_archive_task(self, action: StartArchiveTask, transfer: Transfer) -> ArchiveResult:
        lower_thread_priority()
        work, part = action.task.work, None
        if action.buffer_index is not None and isinstance(work, CopyObject):
            part = self._buffers[action.buffer_index].get_view(work.sizes[0])
        return ArchiveTaskRunner(action.task, transfer, self._spool_sources, part).run_task()

    def _split_buffer(self, snapshot: Snapshot, buffer_index: int) -> tuple[memoryview, memoryview]:
        """Return the part and the output."""
        buffer = self._buffers[buffer_index].get_view(snapshot.buffer_size)
        return buffer[: snapshot.part_size], buffer[snapshot.output_start : snapshot.output_end]

    def _get_sealed_digests(
        self, action: StartUnitListing | StartUpload, transfer: Transfer
    ) -> list[bytes]:
        """An earlier generation's snapshot is digested again. Raises CorruptionError."""
        if not transfer.is_awaited:
            lower_thread_priority()
        index = action.buffer_index
        is_sealed = index in self._sealed and self._sealed[index][0] == action.snapshot
        start_seal = StartSeal(action.snapshot, index)

        def is_intact() -> bool:
            return self.seal_snapshot(start_seal, transfer).seal == action.seal

        if not (is_sealed or is_intact()):
            buffer = self._buffers[index].get_view(action.snapshot.buffer_size)
            if action.disk_index is None or not self.files.load_buffer(
                action.disk_index, buffer, is_intact, transfer
            ):
                raise CorruptionError(CHANGED_BUFFER_ERROR)
        return self._sealed[index][1]

    def _cache_bases(self, bases: dict[bytes, list[bytes]]) -> None:
        others = [known for known in self._known_bases if known.keys() != bases.keys()]
        self._known_bases = [*others, bases][-KNOWN_BASE_COUNT:]

    def _replace_fragments(self, rewrite: Rewrite, transfer: Transfer) -> StoredObject:
        assert rewrite.replacement
        transfer.repair_key, spool = rewrite.key, Spool(self._data_dir)
        return replace_fragments(
            rewrite.sources[0],
            rewrite.replacement,
            self._create_paced_source(rewrite, len(rewrite.replacement.numbers)),
            self._rewrite_uploader,
            transfer,
            lambda size: SpoolView(spool, spool.allocate_buffer(size + 1)[:size]),
            lambda avoided_ids: self._spool_sources(rewrite, transfer, avoided_ids)[0],
        )

    def _create_paced_source(
        self, rewrite: Rewrite, serial_count: int = 1, avoided_ids: Collection[int] = ()
    ) -> FragmentSource:
        """serial_count fragments, one after another, take as long as the object at its rate."""
        rate = _get_paced_rate(rewrite)
        rate = rate and rate * serial_count / rewrite.sources[0].data_count
        return PacedFragmentSource(self.source, rate, avoided_ids)

    def _spool_sources(
        self, rewrite: Rewrite, transfer: Transfer, avoided_ids: Collection[int] = ()
    ) -> tuple[BlockView, bytes]:
        """Concatenate the sources in a temporary file. Return it with the digest it must have."""

        def report_progress(size: int) -> None:
            transfer.total_bytes += size

        spool = Spool(self._data_dir)
        buffer = spool.allocate_buffer(sum(source.size for source in rewrite.sources))
        offset, hasher = 0, BlockHasher()
        for source, size in zip(rewrite.sources, rewrite.sizes, strict=True):
            target = buffer[offset : offset + source.size]
            view = SpoolView(spool, target)
            if rewrite.archive_url and not source.holders:  # An import has one source.
                read_archive_object(
                    rewrite.archive_url, source, view, rewrite.output_offset, report_progress
                )
                return view, source.digest
            digests = download_object(
                self._create_paced_source(rewrite, avoided_ids=avoided_ids),
                source,
                view,
                transfer,
                spool,
            )
            if rewrite.sizes == (source.size,):
                return view, source.digest
            for data in view.iterate_verified(0, size, digests):
                hasher.update(offset, memoryview(data))
                offset += len(data)
        return SpoolView(spool, buffer[:offset]), hasher.compute_digest()
