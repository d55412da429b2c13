"""Runs an agent's share of a copy to the job's archive, as background work."""

import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass

from stepmark.errors import CorruptionError, UsageError
from stepmark.parts.archive import CopyId
from stepmark.parts.archive_update import ArchiveUpdate, OtherStoreError
from stepmark.parts.blocks import CHANGED_BUFFER_ERROR, BlockHasher, BlockView, combine_digests
from stepmark.parts.external_directory import open_external_directory
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import ArchiveTask, Rewrite
from stepmark.protocol.archive import ArchiveResult, CopyObject, OpenCopy, VerifyFiles
from stepmark.quorum.record import StoredObject

MINIMUM_BYTES_PER_SECOND = 10e6
"""The rate at which memory is read while the machine's ranks work. Each byte is read twice."""
MAX_PAUSE_SECONDS = 10.0
MAX_RETRIES = 2
"""Of one request. The leader retries the task, and shows the error meanwhile."""


def create_error_result(task: ArchiveTask, error: Exception) -> ArchiveResult:
    return ArchiveResult(
        task.task_id,
        error=str(error) or repr(error),
        is_refusal=isinstance(error, UsageError),
        is_other_store=isinstance(error, OtherStoreError),
    )


class _GatedView(BlockView):
    """Each access waits until the machine's ranks wait, or until the minimum rate requires it."""

    def __init__(self, view: BlockView, transfer: Transfer) -> None:
        self.size = view.size
        self._view = view
        self._transfer = transfer
        self._due_time = time.monotonic()

    def list_ranges(self, start: int, end: int) -> list[memoryview]:
        transfer, now = self._transfer, time.monotonic()
        self._due_time = min(self._due_time, now + MAX_PAUSE_SECONDS)
        if transfer.gating:
            transfer.gating.gate.wait_until_open(self._due_time - now)
        transfer.check_cancelled()
        transfer.total_bytes += end - start
        self._due_time = max(self._due_time, now) + (end - start) / MINIMUM_BYTES_PER_SECOND
        return self._view.list_ranges(start, end)


@dataclass(frozen=True)
class ArchiveTaskRunner:
    task: ArchiveTask
    transfer: Transfer
    spool_sources: Callable[[Rewrite, Transfer], tuple[BlockView, bytes]]
    local_part: memoryview | None = None
    """A snapshot buffer that held the object. The worker may overwrite it at any time."""

    def run_task(self) -> ArchiveResult:
        try:
            return self._run_work()
        except (
            Exception
        ) as error:  # fsspec backends share no base class, and none may end an agent.
            return create_error_result(self.task, error)

    def _run_work(self) -> ArchiveResult:
        task, work = self.task, self.task.work
        copy_id = CopyId(task.epoch, self.transfer.job_id, *task.task_id[:2])
        directory = open_external_directory(task.url, MAX_RETRIES)
        update = ArchiveUpdate(
            directory, copy_id, self._report_progress, self.transfer.check_cancelled
        )
        if isinstance(work, OpenCopy):
            return ArchiveResult(task.task_id, inventory=update.open_copy(work))
        if isinstance(work, CopyObject):
            return ArchiveResult(task.task_id, stored=self._copy_object(update, work))
        if isinstance(work, VerifyFiles):
            update.check_writer_file()
            return ArchiveResult(task.task_id, intact_count=update.count_intact_files(work))
        update.publish_copy(work)
        return ArchiveResult(task.task_id)

    def _report_progress(self) -> None:
        self.transfer.total_bytes += 1

    def _copy_object(self, update: ArchiveUpdate, work: CopyObject) -> StoredObject:
        update.check_writer_file()
        if work.existing and update.is_intact(work.existing):
            return work.existing
        if self.local_part is not None:
            with suppress(CorruptionError):
                view = BlockView(self.local_part)
                return self._write_view(update, work, view, work.sources[0].digest)
        rewrite = Rewrite(work.key, work.sources, work.sizes, self.task.holders, None)
        return self._write_view(update, work, *self.spool_sources(rewrite, self.transfer))

    def _write_view(
        self, update: ArchiveUpdate, work: CopyObject, view: BlockView, digest: bytes
    ) -> StoredObject:
        """Raises CorruptionError, and writes no file, unless every byte matches digest."""
        view = _GatedView(view, self.transfer)
        if combine_digests(digests := view.compute_block_digests()) != digest:
            raise CorruptionError(CHANGED_BUFFER_ERROR)

        def iterate_chunks() -> Iterator[bytes]:
            return view.iterate_verified(work.start, view.size, digests)

        if work.start:
            hasher, offset = BlockHasher(), 0
            for chunk in iterate_chunks():
                hasher.update(offset, memoryview(chunk))
                offset += len(chunk)
            digest = hasher.compute_digest()
        stored = StoredObject(work.key, view.size - work.start, digest, 1, ())
        return update.write_object(stored, self.task.task_id.number, iterate_chunks)
