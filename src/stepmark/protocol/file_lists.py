"""A worker's request for one of the launch's file lists, and the reply."""

from msgspec import Struct

from stepmark.quorum.file_lists import FileList


class FileListRequest(Struct, frozen=True, tag=True):
    key: str
    needs_sizes: bool = False
    proposal: FileList | None = None
    """It is recorded unless the launch has a list for key. The reply waits for that commit."""
    generation: int = 0
    """In which the proposal was made. Before its assignment, a worker can only compare one."""


class FileListReply(Struct, frozen=True, tag=True):
    file_list: FileList | None
