"""Shares the indexing between the ranks that open a dataset before their first step.

Any subset of the ranks may do so, and nobody knows which. So until the first step, each other
collective is preceded by all_gather rounds that end once every rank is idle. The ranks that send
one cache file name in the same round form a group, and use the next rounds as their all_gather.
"""

import os
import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

from stepmark.data.index.launch_lists import find_launch_list, is_launch_index
from stepmark.data.index.shard_index import ShardIndex, load_index, save_index
from stepmark.data.source import InputContext
from stepmark.errors import DataError

ARRIVAL_TIMEOUT_SECONDS = 30

# The first byte of a message. A rank relays until the groups of all datasets have finished.
_IDLE, _RELAY, _JOIN, _DATA = b"", b"R", b"J", b"D"

OpenDataset = Callable[[InputContext], object]


class IndexExchange:
    """Create it in the thread that runs the job's function, or call set_owner."""

    def __init__(self, context: InputContext) -> None:
        self.context = context
        self._owner = os.getpid(), threading.get_ident()
        self._executor = ThreadPoolExecutor(1, "stepmark-index")
        self._unfinished: list[Future[None]] = []
        self.is_open = True
        self.is_in_background = False
        """The job's thread continues during the pending rounds, so their waits do not block it."""

    def set_owner(self, thread: threading.Thread) -> None:
        self._owner = os.getpid(), thread.ident or 0

    def open_dataset(self, cache_name: str, open_dataset: OpenDataset, list_key: str = "") -> None:
        """Call open_dataset with a context of the ranks that pass the same `cache_name`."""
        if not self.is_open or self._owner != (os.getpid(), threading.get_ident()):
            self._open_locally(open_dataset, lambda *_: None)
            return
        joined, self.is_in_background = threading.Event(), False
        future = self._executor.submit(self._open_in_group, cache_name, open_dataset, joined)

        def report_until_joined(label: str, done: int, total: int) -> None:
            if joined.is_set():
                raise CancelledError
            self.context.report_progress(label, done, total)

        # A rank may be waiting for this one elsewhere, such as in torch.distributed.
        if not self._wait_for_peers(cache_name, list_key, joined):
            self.is_in_background = True
            self.context.report_progress("Opening a dataset without the other ranks", 0, 1)
            with suppress(CancelledError):
                self._open_locally(open_dataset, report_until_joined)
                self._unfinished.append(future)
                return
        self.is_in_background = False
        future.result()

    def serve_peers(self) -> None:
        """Return once every rank has called it. Call it before each collective while `is_open`."""
        self.is_in_background = False
        while self._unfinished:
            with suppress(DataError):  # This rank has its index, and the others raise the error.
                self._unfinished.pop(0).result()
        while any(self._run_round(_IDLE)):
            pass

    def close(self) -> None:
        """All ranks must call it between the same two collectives."""
        self.is_open = False
        self._executor.shutdown()

    def _wait_for_peers(self, cache_name: str, list_key: str, joined: threading.Event) -> bool:
        """A rank that has the job's index needs no peer, so it waits for only one second."""
        context = self.context
        cache_path = context.cache_directory / cache_name
        for seconds in range(1, ARRIVAL_TIMEOUT_SECONDS + 1):
            if joined.wait(1):
                return True
            file_list = find_launch_list(context, list_key) if seconds == 1 else None
            if file_list and is_launch_index(load_index(cache_path), file_list):
                break
            label = "Waiting for the other ranks to index shards, second"
            context.report_progress(label, seconds, ARRIVAL_TIMEOUT_SECONDS)
        return False

    def _run_round(self, message: bytes) -> list[bytes]:
        """In a recovery, the members of a new group may all be spares, which have no cache."""
        messages = self.context.all_gather(message)
        distinct_messages = set(messages)
        if self.context.is_recovery and len(distinct_messages) > 1:
            for request in sorted(other for other in distinct_messages if other.startswith(_JOIN)):
                self._share_cached_index(request[1:].decode())
        return messages

    def _share_cached_index(self, cache_name: str) -> None:
        """Copy the cache file from the first rank that has it to those that lack it."""
        context = self.context
        path = context.cache_directory / cache_name
        has_file = list(map(bool, context.all_gather(b"1" if os.path.exists(path) else b"")))
        if any(has_file) and not all(has_file):
            index = load_index(path) if context.rank == has_file.index(True) else None
            encoded = max(context.all_gather(index.encode() if index else b""))
            if encoded and not has_file[context.rank]:
                save_index(path, ShardIndex(encoded))

    def _open_locally(
        self, open_dataset: OpenDataset, report_progress: Callable[[str, int, int], None]
    ) -> None:
        context = replace(self.context, rank=0, world_size=1, all_gather=lambda value: [value])
        open_dataset(replace(context, report_progress=report_progress))

    def _open_in_group(
        self, cache_name: str, open_dataset: OpenDataset, joined: threading.Event
    ) -> None:
        context, request = self.context, _JOIN + cache_name.encode()
        try:
            messages = self._run_round(request)
        finally:
            joined.set()
        members = tuple(rank for rank, message in enumerate(messages) if message == request)

        def gather_from_members(value: bytes) -> list[bytes]:
            messages = self._run_round(_DATA + value)
            if absent := [rank for rank in members if not messages[rank].startswith(_DATA)]:
                raise ConnectionError(f"rank {absent[0]} stopped indexing after an exception")
            return [messages[rank][1:] for rank in members]

        group = replace(context, rank=members.index(context.rank), world_size=len(members))
        try:
            open_dataset(replace(group, all_gather=gather_from_members, job_ranks=members))
        except DataError:  # Every member raises it in the same round.
            self._relay_rounds()
            raise
        self._relay_rounds()

    def _relay_rounds(self) -> None:
        while any(message not in (_IDLE, _RELAY) for message in self._run_round(_RELAY)):
            pass
