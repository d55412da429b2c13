"""What a resize can do while the job's set-up runs. See journal/resharding.md."""

import itertools
import threading
from concurrent.futures import Future
from contextlib import closing, suppress
from functools import partial

from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.ranges.checkpoint import run_in_threads
from stepmark.parts.ranges.objects import ObjectRanges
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
    """Fetches the block digests of the rank's slice, for which the holders read their disks."""

    def __init__(self) -> None:
        self._digests: dict[bytes, Future[bytes | None]] = {}

    def start(self, config: NodeConfig, generation: int, own: Resharding) -> None:
        by_digest, source = list_objects(own.manifest), create_source(config, generation, own)
        objects = ObjectRanges(source, Transfer(own.job_id))
        self._digests = {digest: Future() for digest in by_digest}

        def fetch_digests(digest: bytes) -> None:
            result = None
            with suppress(Exception):  # The caller repeats the fetch, and handles its errors.
                result = objects.fetch_block_digests(by_digest[digest])
            self._digests[digest].set_result(result)

        def fetch_all_digests() -> None:
            with closing(source):
                run_in_threads([partial(fetch_digests, digest) for digest in by_digest])

        threading.Thread(target=fetch_all_digests, daemon=True).start()

    def wait_for_digests(self, stored: StoredObject) -> bytes | None:
        """Return None if they could not be fetched."""
        future = self._digests.get(stored.digest)
        return future.result() if future else None
