"""The launch's file lists, which a worker gets through its agent."""

import os
import threading

from msgspec.structs import replace

from stepmark.data.index.spare_copies import list_probed_files
from stepmark.errors import Rollback
from stepmark.protocol.file_lists import FileListRequest, SpareListing
from stepmark.protocol.worker import WorkerDirective
from stepmark.quorum.file_lists import FileList, ListingProbe, ListingTotals
from stepmark.worker.agent_link import AgentLink


class LaunchFileLists:
    """A FileListStore. A forked child cannot use the link, so it knows only the earlier replies."""

    def __init__(self, link: AgentLink, machine: str) -> None:
        self.generation = 0
        """Of the worker's assignment, once it has one."""
        self.probed_world_size = 0
        """The job's, if its spares can have other files. A local cluster's cannot."""
        self._machine = machine
        self._answered_probe: tuple[int, tuple[ListingProbe, ...]] | None = None
        self._link = link
        self._process_id = os.getpid()
        self._replies: dict[str, FileList] = {}

    def find_list(self, key: str, needs_sizes: bool = False) -> FileList | None:
        return self._send_request(FileListRequest(key, needs_sizes))

    def add_list(self, key: str, file_list: FileList) -> FileList:
        recorded = self._send_request(FileListRequest(key, False, file_list, self.generation))
        if recorded is None and os.getpid() == self._process_id:
            raise Rollback
        return recorded or file_list

    def list_spares(self, probe: ListingProbe, rank_count: int) -> tuple[ListingTotals, ...]:
        if not self.probed_world_size or os.getpid() != self._process_id:
            return ()
        probe = replace(probe, includes_ranks=rank_count < self.probed_world_size)
        return self._link.request_file_list(FileListRequest(probe.key, probe=probe)).spare_totals

    def answer_probe(self, directive: WorkerDirective) -> None:
        """List the files in a thread, so that a hung file system delays no assignment."""
        generation, probes = directive.generation, directive.listing_probes
        if not probes or self._answered_probe == (generation, probes):
            return
        self._answered_probe = generation, probes

        def send_listing() -> None:
            totals = {probe.key: list_probed_files(probe, self._machine) for probe in probes}
            self._link.send(SpareListing(generation, totals))

        threading.Thread(target=send_listing, daemon=True).start()

    def _send_request(self, request: FileListRequest) -> FileList | None:
        if os.getpid() != self._process_id:
            return self._replies.get(request.key)
        if file_list := self._link.request_file_list(request).file_list:
            self._replies[request.key] = file_list
        return file_list
