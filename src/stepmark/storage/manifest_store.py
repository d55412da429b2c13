"""Writes, verifies, indexes and deletes a storage node's manifest files.

One thread must execute SyncManifests and DeleteManifests, in the order of their creation: a later
catalog may name a file that an earlier one has retired.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Protocol

from stepmark.errors import CorruptionError
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.manifests.files import (
    CatalogFile,
    Chain,
    decode_checkpoint_chain,
    decode_output_chain,
    take_batch,
)
from stepmark.quorum.messages import ManifestContents, ReadManifests
from stepmark.storage.live_objects import LiveObjects, NodeIdentities, index_objects, merge_indexes


@dataclass(frozen=True)
class SyncManifests:
    """Call ManifestStore.sync_files, and pass its result to handle_manifests_synced."""

    files: Mapping[bytes, bytes]
    catalogs: tuple[bytes, ...]
    """To check once the files are synced."""
    identities: NodeIdentities
    is_scrub: bool = False


@dataclass(frozen=True)
class DeleteManifests:
    """Call ManifestStore.delete_retired_files."""

    kept_catalogs: tuple[bytes, ...]


@dataclass
class SyncResult:
    """By the digest of each catalog that was checked."""

    complete: dict[bytes, LiveObjects] = field(default_factory=dict)
    missing: dict[bytes, list[bytes]] = field(default_factory=dict)
    error: str = ""


class FileSystem(Protocol):
    def list_digests(self) -> set[bytes]: ...
    def read_file(self, digest: bytes) -> bytes | None: ...
    def write_files(self, files: Mapping[bytes, bytes]) -> None: ...
    def delete_files(self, digests: Iterable[bytes]) -> None: ...


class ManifestStore:
    def __init__(self, directory: FileSystem) -> None:
        self._directory = directory
        self._damaged: set[bytes] = set()
        """Their last read failed. Each file stays until a verified copy replaces it."""
        self._indexes: dict[tuple[Chain, NodeIdentities], LiveObjects] = {}
        self._scrubbed_digest = b""

    def read_files(self, request: ReadManifests) -> ManifestContents:
        """Thread-safe."""
        return ManifestContents(take_batch(map(self._read_file, request.digests)))

    def sync_files(self, action: SyncManifests) -> SyncResult:
        """A catalog is complete once this process has read back and decoded each of its files."""
        result = SyncResult()
        try:
            if action.files:
                self._directory.write_files(action.files)
            present = self._directory.list_digests()
        except OSError as error:
            return SyncResult(error=str(error) or repr(error))
        self._damaged &= present
        for digest in list(self._damaged):
            self._read_file(digest)
        if action.is_scrub and present:
            later = (digest for digest in present if digest > self._scrubbed_digest)
            self._scrubbed_digest = min(later, default=min(present))
            self._read_file(self._scrubbed_digest)
        for digest in action.catalogs:
            result.missing[digest] = []
            with suppress(CorruptionError):  # A malformed file is never acknowledged.
                self._check_catalog(digest, present, action.identities, result)
        return result

    def delete_retired_files(self, action: DeleteManifests) -> None:
        """Delete nothing if one of the catalogs cannot be read."""
        kept = set(action.kept_catalogs)
        for digest in action.kept_catalogs:
            if (content := self._read_file(digest)) is None:
                return
            kept.update(decode_envelope(content, CatalogFile).list_digests())
        self._indexes = {k: index for k, index in self._indexes.items() if kept.issuperset(k[0])}
        self._directory.delete_files(sorted(self._directory.list_digests() - kept))

    def _read_file(self, digest: bytes) -> bytes | None:
        if (content := self._directory.read_file(digest)) is None:
            self._damaged.add(digest)
        else:
            self._damaged.discard(digest)
        return content

    def _check_catalog(
        self, digest: bytes, present: set[bytes], identities: NodeIdentities, result: SyncResult
    ) -> None:
        if (content := self._read_file(digest)) is None:
            result.missing[digest] = [digest]
            return
        catalog, usable = decode_envelope(content, CatalogFile), present - self._damaged
        chains = [*catalog.outputs, *(entry.chain for entry in catalog.checkpoints)]
        for chain in chains:
            if (chain, identities) not in self._indexes and usable.issuperset(chain):
                self._index_chain(chain, chain in catalog.outputs, identities)
        usable = present - self._damaged
        result.missing[digest] = [name for name in catalog.list_digests() if name not in usable]
        indexes = [self._indexes.get((chain, identities)) for chain in chains]
        if all(indexes) and not result.missing[digest]:
            del result.missing[digest]
            result.complete[digest] = merge_indexes(filter(None, indexes))

    def _index_chain(self, chain: Chain, is_output: bool, identities: NodeIdentities) -> None:
        contents = [content for content in map(self._read_file, chain) if content]
        if len(contents) < len(chain):
            return
        if is_output:
            outputs = decode_output_chain(contents)[-1].values()
            objects = [s.stored for segments in outputs for s in segments if not s.is_gap]
        else:
            objects = decode_checkpoint_chain(contents)[-1].list_objects()
        self._indexes[chain, identities] = index_objects(objects, identities)
