"""What a resize can do while the job's set-up runs. See journal/resharding.md."""

import itertools
import os
import threading
from concurrent.futures import Future
from contextlib import closing, suppress
from functools import partial

from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.ranges.checkpoint import run_in_threads
from stepmark.parts.ranges.objects import ObjectRanges
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import ManifestSlice, Resharding
from stepmark.protocol.config import NodeConfig
from stepmark.quorum.record import StoredObject


def list_objects(manifest: ManifestSlice) -> dict[bytes, StoredObject]:
    """Return them by their digests."""
    shares = itertools.chain(manifest.parts, *manifest.shared)
    return {stored.digest: stored for share in shares for stored in share.list_objects()}


def create_source(config: NodeConfig, generation: int, own: Resharding) -> RemoteFragmentSource:
    source = RemoteFragmentSource(config.credentials, config.job.failure_timeout)
    source.job_id, source.generation = own.job_id, generation
    source.update_holders(own.holders)
    return source


class ResizePrefetch:
    """Fetches the block digests of the rank's slice, and maps the pages of its new snapshot."""

    def __init__(self) -> None:
        self._digests: dict[bytes, Future[bytes | None]] = {}
        self._transfer = Transfer(0)
        self._buffer: SharedBuffer | None = None
        self._prefault_thread: threading.Thread | None = None

    def start(self, config: NodeConfig, generation: int, own: Resharding) -> None:
        by_digest, source = list_objects(own.manifest), create_source(config, generation, own)
        objects, buffer = ObjectRanges(source, self._transfer), self._obtain_buffer()
        self._digests = {digest: Future() for digest in by_digest}

        def fetch_digests(digest: bytes) -> None:
            result = None
            with suppress(Exception):  # The caller repeats the fetch, and handles its errors.
                result = objects.fetch_block_digests(by_digest[digest])
            self._digests[digest].set_result(result)

        def fetch_all_digests() -> None:
            with closing(source):
                run_in_threads([partial(fetch_digests, digest) for digest in by_digest])

        def prefault_pages() -> None:
            with suppress(OSError):  # allocate_snapshot reports the same error.
                buffer.prefault_pages(own.snapshot_size)

        self._prefault_thread = threading.Thread(target=prefault_pages, daemon=True)
        self._prefault_thread.start()
        threading.Thread(target=fetch_all_digests, daemon=True).start()

    def wait_for_digests(self, stored: StoredObject) -> bytes | None:
        """Return None if they could not be fetched."""
        future = self._digests.get(stored.digest)
        return future.result() if future else None

    def allocate_snapshot(self, size: int) -> memoryview:
        """The result is valid until `close`."""
        return self._obtain_buffer().get_view(size)

    def close(self) -> None:
        self._transfer.cancelled.set()
        if self._prefault_thread:
            self._prefault_thread.join()
        if buffer := self._buffer:
            self._buffer = None
            with suppress(ValueError):  # It was never mapped.
                buffer.release_pages()  # A forked child may have the descriptor too.
            os.close(buffer.descriptor)

    def _obtain_buffer(self) -> SharedBuffer:
        self._buffer = self._buffer or SharedBuffer(os.memfd_create("stepmark-resize"))
        return self._buffer
