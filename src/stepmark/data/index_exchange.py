"""Shares the indexing between the ranks that open a dataset before their first step.

Any subset of the ranks may do so, and nobody knows which. So until the first step, each other
collective is preceded by all_gather rounds that end once every rank is idle. The ranks that send
one dataset's key in the same round form a group, and use the following rounds as their all_gather.
"""

import os
import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

from stepmark.data.source import InputContext
from stepmark.errors import DataError

ARRIVAL_TIMEOUT_SECONDS = 30

# The first byte of a message. A rank relays until the groups of all datasets have finished.
_IDLE, _RELAY, _JOIN, _DATA = b"", b"R", b"J", b"D"

OpenDataset = Callable[[InputContext], object]


class IndexExchange:
    """Create it in the thread that runs the job's function."""

    def __init__(self, context: InputContext) -> None:
        self._context = context
        self._owner = os.getpid(), threading.get_ident()
        self._executor = ThreadPoolExecutor(1, "stepmark-index")
        self._unfinished: list[Future[None]] = []
        self.is_open = True

    def open_dataset(self, key: bytes, open_dataset: OpenDataset) -> None:
        """Call open_dataset with a context of the ranks that pass the same `key`."""
        if not self.is_open or self._owner != (os.getpid(), threading.get_ident()):
            self._open_alone(open_dataset, lambda *_: None)
            return
        joined = threading.Event()
        future = self._executor.submit(self._open_in_group, key, open_dataset, joined)

        def report_until_joined(label: str, done: int, total: int) -> None:
            if joined.is_set():
                raise CancelledError
            self._context.report_progress(label, done, total)

        for seconds in range(1, ARRIVAL_TIMEOUT_SECONDS + 1):
            if joined.wait(1):
                break
            label = "Waiting for the other ranks to index shards, second"
            self._context.report_progress(label, seconds, ARRIVAL_TIMEOUT_SECONDS)
        else:  # A rank may be waiting for this one elsewhere, such as in torch.distributed.
            with suppress(CancelledError):
                self._open_alone(open_dataset, report_until_joined)
                self._unfinished.append(future)
                return
        future.result()

    def serve_peers(self) -> None:
        """Return once every rank has called it. Call it before each collective while `is_open`."""
        while self._unfinished:
            with suppress(DataError):  # This rank has its index, and the others raise the error.
                self._unfinished.pop(0).result()
        while any(self._context.all_gather(_IDLE)):
            pass

    def close(self) -> None:
        """All ranks must call it between the same two collectives."""
        self.is_open = False
        self._executor.shutdown()

    def _open_alone(
        self, open_dataset: OpenDataset, report_progress: Callable[[str, int, int], None]
    ) -> None:
        context = replace(self._context, rank=0, world_size=1, all_gather=lambda value: [value])
        open_dataset(replace(context, report_progress=report_progress))

    def _open_in_group(
        self, key: bytes, open_dataset: OpenDataset, joined: threading.Event
    ) -> None:
        context = self._context
        try:
            messages = context.all_gather(_JOIN + key)
        finally:
            joined.set()
        members = [rank for rank, message in enumerate(messages) if message == _JOIN + key]

        def gather_from_members(value: bytes) -> list[bytes]:
            messages = context.all_gather(_DATA + value)
            if absent := [rank for rank in members if not messages[rank].startswith(_DATA)]:
                raise ConnectionError(f"rank {absent[0]} stopped indexing after an exception")
            return [messages[rank][1:] for rank in members]

        group = replace(context, rank=members.index(context.rank), world_size=len(members))
        try:
            open_dataset(replace(group, all_gather=gather_from_members))
        except DataError:  # Every member raises it in the same round.
            self._relay_rounds()
            raise
        self._relay_rounds()

    def _relay_rounds(self) -> None:
        while any(message not in (_IDLE, _RELAY) for message in self._context.all_gather(_RELAY)):
            pass
