"""Which snapshots have a copy on the local disk. No I/O happens here.

A copy only saves a download or repeated steps. It is never durable, and may be dropped at any time.
See journal/disk-snapshots.md.
"""

from collections.abc import Iterable

from stepmark.agent.actions import StartSave
from stepmark.agent.buffer_content import BufferContent
from stepmark.protocol.agent import LocalSnapshot


class DiskCopies:
    def __init__(self, contents: Iterable[BufferContent]) -> None:
        self.contents = list(contents)
        self.committed_digest: bytes | None = None
        self.newest_digest: bytes | None = None
        """Of the newest part that all ranks hold, committed or local."""
        self.abandoned_digests: set[bytes | None] = set()
        """Their saves failed or were cancelled, and are not repeated in this generation."""

    def find_part(self, digest: bytes | None) -> int | None:
        return next((i for i, c in enumerate(self.contents) if c.part_digest == digest), None)

    def find_snapshot(self, local: LocalSnapshot) -> int | None:
        contents = enumerate(self.contents)
        return next((i for i, content in contents if content.describe_snapshot() == local), None)

    def needs_save(self, content: BufferContent) -> bool:
        """A repeated step has the same digest, but only this generation's snapshot is eligible."""
        digest = content.part_digest
        if not self._is_current(content) or digest in self.abandoned_digests:
            return False
        if digest == self.committed_digest:
            return self.find_part(digest) is None
        return content not in self.contents

    def start_save(self, buffer_index: int, content: BufferContent) -> StartSave:
        """At most one other content is current, so one file is always free."""
        if (index := self.find_part(content.part_digest)) is None:
            index = next(i for i, other in enumerate(self.contents) if not self._is_current(other))
        self.drop_copy(index)
        return StartSave(buffer_index, index, content)

    def finish_save(self, save: StartSave, is_saved: bool) -> None:
        if is_saved:
            self.contents[save.disk_index] = save.content
        else:
            self.abandoned_digests &= {self.committed_digest, self.newest_digest}
            self.abandoned_digests.add(save.content.part_digest)

    def drop_copy(self, index: int) -> None:
        self.contents[index] = BufferContent()

    def drop_superseded_copies(self) -> None:
        self.contents = [c if self._is_current(c) else BufferContent() for c in self.contents]

    def _is_current(self, content: BufferContent) -> bool:
        digests = (self.committed_digest, self.newest_digest)
        return content.seal is not None and content.part_digest in digests
