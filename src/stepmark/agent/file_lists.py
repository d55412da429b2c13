"""Answers the workers' requests for file lists from the leader's directives."""

from collections.abc import Hashable
from typing import Generic, TypeVar

from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.file_lists import FileListReply, FileListRequest

SenderT = TypeVar("SenderT", bound=Hashable)


class FileListRelay(Generic[SenderT]):
    def __init__(self) -> None:
        self.requests: dict[SenderT, FileListRequest] = {}
        """Of the worker and the standby. The agent reports them until they are answered."""

    def collect_replies(self, directive: AgentDirective) -> dict[SenderT, FileListReply]:
        """Remove the requests that directive answers, and return their replies."""
        replies = {}
        for sender, request in list(self.requests.items()):
            file_list = directive.file_lists.get(request.key)
            totals = directive.spare_totals.get(request.key)
            if request.probe:
                is_answered = totals is not None
            elif file_list is None:
                is_answered = request.proposal is None or not request.generation
            else:
                is_answered = not request.needs_sizes or file_list.packed_sizes is not None
            if is_answered:
                del self.requests[sender]
                replies[sender] = FileListReply(file_list, totals or ())
        return replies
