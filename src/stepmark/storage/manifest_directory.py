"""The directory that holds a storage node's manifest files."""

import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from stepmark.files import create_file, sync_directory
from stepmark.quorum.manifests.files import compute_file_digest

MANIFEST_DIRECTORY = "manifests"


def read_manifest_file(data_dir: Path, digest: bytes) -> bytes | None:
    """Return None if the file is missing, unreadable or corrupt."""
    with suppress(OSError), (data_dir / MANIFEST_DIRECTORY / digest.hex()).open("rb") as file:
        content = file.read()
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # A scrub reads the device.
        if compute_file_digest(content) == digest:
            return content
    return None


class ManifestDirectory:
    def __init__(self, data_dir: Path, staging_dir: Path) -> None:
        self._path = data_dir / MANIFEST_DIRECTORY
        self._staging_dir = staging_dir
        self._is_synced = False
        """A failed write, or the previous process, may have renamed a file without a sync."""

    def list_digests(self) -> set[bytes]:
        """Return the files that would survive a power loss."""
        digests = set()
        with suppress(FileNotFoundError):
            self._sync_entries()
            for name in os.listdir(self._path):
                with suppress(ValueError):
                    digests.add(bytes.fromhex(name))
        return digests

    def read_file(self, digest: bytes) -> bytes | None:
        """Thread-safe."""
        return read_manifest_file(self._path.parent, digest)

    def write_files(self, files: Mapping[bytes, bytes]) -> None:
        was_synced, self._is_synced = self._is_synced and self._path.is_dir(), False
        self._path.mkdir(mode=0o700, exist_ok=True)
        for digest, content in files.items():
            with create_file(self._staging_dir / "manifest") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            (self._staging_dir / "manifest").replace(self._path / digest.hex())
        self._sync_entries(includes_parent=not was_synced)

    def delete_files(self, digests: Iterable[bytes]) -> None:
        """A process whose directory was taken over has no staging_dir, so it deletes nothing."""
        for digest in digests:
            (self._path / digest.hex()).rename(self._staging_dir / "retired-manifest").unlink()

    def _sync_entries(self, includes_parent: bool = True) -> None:
        if not self._is_synced:
            sync_directory(self._path)
            if includes_parent:
                sync_directory(self._path.parent)
            self._is_synced = True
