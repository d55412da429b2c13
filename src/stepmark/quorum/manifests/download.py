"""How a candidate gets the manifest files of the record that it will write back."""

import math
from collections.abc import Callable, Mapping

from stepmark.quorum.manifests.catalog import EMPTY_CATALOG, Catalog, CatalogLoader
from stepmark.quorum.manifests.spooled import Spool
from stepmark.quorum.messages import ManifestContents, ReadManifests, StorageReport
from stepmark.quorum.record import ControlRecord

MIN_UNANSWERED_REQUESTS = 24
"""They take one failure timeout."""


class CatalogDownload:
    def __init__(self, retry_seconds: float, send: Callable[[int, object], None]) -> None:
        self.unavailable_digests: list[bytes] = []
        """The missing files, once every source has been asked for them in vain."""
        self.intact: Catalog | None = None
        """With unavailable_digests: the checkpoints that do not need them, and the output."""
        self._unanswered_count = 0
        self._retry_seconds = retry_seconds
        self._send = send
        self._loader: CatalogLoader | None = None
        self._request_time = -math.inf
        self._request_count = 0

    def reset_progress(self) -> None:
        self.unavailable_digests, self.intact, self._unanswered_count = [], None, 0

    def handle_contents(self, message: ManifestContents) -> None:
        if self._loader and self._loader.add_files(message.contents):
            self._request_time = -math.inf
            self.reset_progress()

    def fetch_catalog(
        self,
        now: float,
        record: ControlRecord,
        previous: Catalog,
        spool: Spool,
        nodes: Mapping[int, StorageReport],
    ) -> Catalog | None:
        """Return the catalog of record, or request the files that previous lacks."""
        if record.catalog is None:
            return EMPTY_CATALOG
        digest, loader = record.catalog.digest, self._loader or CatalogLoader(previous, spool)
        if self.intact and self.intact.digest != digest:
            self.reset_progress()
        catalog = loader.load_catalog(digest)
        self._loader = None if catalog else loader
        for checkpoint in loader.list_decoded_checkpoints():
            _ = checkpoint.object_summary  # The leader's first tick would compute them all.
        if catalog:
            self.reset_progress()
            return catalog
        # If no node has every file, each may still have some.
        storage = [report for report in nodes.values() if not report.is_witness]
        sources = [report for report in storage if digest in report.catalogs] or storage
        if sources and now - self._request_time >= self._retry_seconds / 4:
            self._request_time = now
            self._request_count += 1
            self._unanswered_count += 1
            if self._unanswered_count > max(len(sources), MIN_UNANSWERED_REQUESTS):
                self.unavailable_digests = loader.missing_digests
                self.intact = self.intact or loader.load_intact_checkpoints(digest)
            process_id = sources[self._request_count % len(sources)].info.process_id
            self._send(process_id, ReadManifests(record.job_id, tuple(loader.missing_digests)))
        return None
