"""The launch's file lists, which a worker gets through its agent."""

import os

from stepmark.errors import Rollback
from stepmark.protocol.file_lists import FileListRequest
from stepmark.quorum.file_lists import FileList
from stepmark.worker.agent_link import AgentLink


class LaunchFileLists:
    """A FileListStore. A forked child cannot use the link, so it knows only the earlier replies."""

    def __init__(self, link: AgentLink) -> None:
        self.generation = 0
        """Of the worker's assignment, once it has one."""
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

    def _send_request(self, request: FileListRequest) -> FileList | None:
        if os.getpid() != self._process_id:
            return self._replies.get(request.key)
        if file_list := self._link.request_file_list(request):
            self._replies[request.key] = file_list
        return file_list
