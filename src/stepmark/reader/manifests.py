"""Resolves a replicated record, with manifest files from a run directory or from storage nodes."""

import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from stepmark.errors import CorruptionError
from stepmark.quorum.manifests.catalog import Catalog, CatalogLoader
from stepmark.quorum.messages import ReadManifests
from stepmark.quorum.record import ControlRecord
from stepmark.storage.manifest_client import request_manifests
from stepmark.storage.manifest_directory import read_manifest_file
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address

ManifestSource = Callable[[Sequence[bytes]], Iterable[bytes]]
"""Returns the contents of some of the given digests; none if it has none."""


class MissingManifestError(CorruptionError):
    """A running job may have retired the file since the record was read."""


class RecordResolver:
    """Reads and decodes only the files that the previous record lacked. Thread-safe."""

    def __init__(self) -> None:
        self._loader = CatalogLoader()
        self._lock = threading.Lock()

    def resolve_record(
        self, record: ControlRecord, sources: Iterable[ManifestSource]
    ) -> ControlRecord:
        if record.catalog is None:
            return record
        with self._lock:
            return self._load_catalog(record.catalog.digest, list(sources)).resolve_record(record)

    def list_file_digests(
        self, record: ControlRecord, sources: Iterable[ManifestSource]
    ) -> list[bytes]:
        if record.catalog is None:
            return []
        with self._lock:
            return list(self._load_catalog(record.catalog.digest, list(sources)).files)

    def _load_catalog(self, digest: bytes, sources: list[ManifestSource]) -> Catalog:
        while (catalog := self._loader.load_catalog(digest)) is None:
            missing = self._loader.missing_digests
            for index, read_files in enumerate(sources):
                if self._loader.add_files(read_files(missing)):
                    sources = sources[index:] + sources[:index]
                    break
            else:
                raise MissingManifestError(
                    f"no reachable storage node has an intact copy of manifests/{missing[0].hex()}"
                )
        return catalog


def read_from_directory(data_dir: Path, digests: Sequence[bytes]) -> Iterator[bytes]:
    return filter(None, (read_manifest_file(data_dir, digest) for digest in digests))


def read_from_node(
    pool: ConnectionPool, address: Address, timeout: float, job_id: int, digests: Sequence[bytes]
) -> Iterable[bytes]:
    with suppress(OSError):
        return request_manifests(pool, address, timeout, ReadManifests(job_id, tuple(digests)))
    return ()
