"""Reads one checkpoint from several threads while its job may go on committing."""

import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from typing import TypeVar

from rich.console import Console
from rich.progress import track

from stepmark.errors import StepmarkError
from stepmark.quorum.record import OutputSegment
from stepmark.reader.history import History
from stepmark.reader.job import Job
from stepmark.reader.output import OutputChunk, iterate_rank_output, warn_of_gap
from stepmark.reader.retention import keep_readable
from stepmark.reader.view import CommittedView, check_rank

MAX_THREADS = 8
COPIES_PER_RANK = 4
"""A rank in progress holds its part, the decoded state and two copies of the encoded file.

For its output, it holds two segments, their parity and an upload's buffer.
"""
MAX_MEMORY_BYTES = 4 << 30
ResultT = TypeVar("ResultT")


class CheckpointReader:
    def __init__(self, job: Job, step: int | None, accepts_lost_output: bool = False) -> None:
        view = job.get_view()
        self.record = view.record
        self.checkpoint = view.find_checkpoint(step)
        job.check_step(step)
        self._job = job
        self._accepts_lost_output = accepts_lost_output
        self._history = History(view.record, self.checkpoint.step)
        view.check_imported()

    def list_ranks(self, rank: int | None = None) -> Sequence[int]:
        if rank is None:
            return range(len(self.checkpoint.parts))
        check_rank(rank, len(self.checkpoint.parts))
        return [rank]

    def list_retired_ranks(self) -> Sequence[int]:
        """Return the ranks that have only output, from before a resize."""
        return range(len(self.checkpoint.parts), len(self.checkpoint.output_sizes))

    def read_part(self, rank: int) -> memoryview:
        def read(view: CommittedView) -> memoryview:
            self._check_retained(view)
            return view.read_part(rank, self.checkpoint.step)

        return self._job.read(read)

    def iterate_output(self, rank: int) -> Iterator[OutputChunk]:
        size, accepts_loss = self.checkpoint.output_sizes[rank], self._accepts_lost_output
        for chunk in iterate_rank_output(self._job, self._history, accepts_loss, rank, 0, size):
            if isinstance(chunk, OutputSegment):
                warn_of_gap(chunk)
            yield chunk

    def map_ranks(self, copy_rank: Callable[[int], ResultT], ranks: Sequence[int]) -> list[ResultT]:
        """Call copy_rank in as many threads as fit in memory."""
        console, errors = Console(stderr=True), list[Exception]()

        def copy_unless_failed(rank: int) -> ResultT:
            """In an outage of the store, each further rank would repeat all retries."""
            if errors:
                raise errors[0]
            try:
                return copy_rank(rank)
            except Exception as error:
                errors.append(error)
                raise

        with ThreadPoolExecutor(self._choose_thread_count()) as executor:
            pending = executor.map(copy_unless_failed, ranks)
            is_hidden = not console.is_terminal
            results = list(
                track(
                    pending, "ranks", len(ranks), console=console, transient=True, disable=is_hidden
                )
            )
        return results

    def hold_lease(self) -> AbstractContextManager[None]:
        return keep_readable(self._job, self.checkpoint.step)

    def _choose_thread_count(self) -> int:
        machine_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        sizes = [part.size for part in self.checkpoint.parts]
        sizes += (s.stored.size for segments in self.record.outputs.values() for s in segments)
        rank_bytes = COPIES_PER_RANK * max(sizes)
        return max(1, min(MAX_THREADS, min(MAX_MEMORY_BYTES, machine_bytes // 4) // rank_bytes))

    def _check_retained(self, view: CommittedView) -> None:
        self._history.check_record(view.record)
        step, unix_time = self.checkpoint.step, self.checkpoint.unix_time
        if not any((c.step, c.unix_time) == (step, unix_time) for c in view.record.checkpoints):
            raise StepmarkError(
                f"the job retired the checkpoint of step {step} while it was being read; "
                "run the command again, or first retain a checkpoint with `stepmark pin`"
            )
