"""A directory outside the cluster: on a local file system, or under an fsspec URL."""

import errno
import math
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Protocol, TypeVar

from stepmark.errors import UsageError
from stepmark.files import create_directory, create_file, sync_directory
from stepmark.retries import call_with_retries, is_permanent

PARTIAL_SUFFIX = ".partial"
_REMOTE_READ_BYTES = 32 << 20
_MINIMUM_UPLOAD_PART_BYTES = 8 << 20
_UPLOAD_PART_COUNT = 5000
"""Half of what S3 allows."""
Chunk = bytes | memoryview
ChunkSource = Callable[[], Iterable[Chunk]]
ResultT = TypeVar("ResultT")


class ExternalDirectory(Protocol):
    """Thread-safe. Its methods raise OSError. Names are relative to `url`."""

    url: str

    def list_sizes(self, subdirectory: str = "") -> dict[str, int]:
        """Return the size of each entry by its base name; none if the directory is missing."""

    def read_into(self, name: str, buffer: memoryview, start: int = 0) -> int:
        """Read a file from offset start, and return the byte count."""

    def write(self, name: str, data: Chunk) -> None:
        """Replace a file atomically and durably."""

    def write_chunks(self, name: str, iterate_chunks: ChunkSource, size: int = 0) -> None:
        """Write a file of any size. If size is given, a remote store needs a smaller buffer.

        A failure leaves a prefix only in a remote store that is not an object store.
        """

    def delete(self, name: str) -> None: ...


def open_external_directory(url: str, max_retries: float = math.inf) -> ExternalDirectory:
    if not url:
        raise UsageError("the directory or URL is empty")
    return _LocalDirectory(url) if is_local_path(url) else _RemoteDirectory(url, max_retries)


def is_local_path(url: str) -> bool:
    return "://" not in url or url.startswith("file://")


class _LocalDirectory:
    def __init__(self, url: str) -> None:
        self.url = url
        self._root = Path(url.removeprefix("file://")).expanduser()

    def list_sizes(self, subdirectory: str = "") -> dict[str, int]:
        try:
            entries = list(os.scandir(self._root / subdirectory))
        except FileNotFoundError:
            return {}
        except NotADirectoryError:
            raise UsageError(f"{self._root / subdirectory} is not a directory") from None
        sizes = {}
        for entry in entries:
            with suppress(FileNotFoundError):  # Another process has renamed or deleted it.
                sizes[entry.name] = entry.stat().st_size
        return sizes

    def read_into(self, name: str, buffer: memoryview, start: int = 0) -> int:
        with (self._root / name).open("rb") as file:
            file.seek(start)
            return file.readinto(buffer)

    def write(self, name: str, data: Chunk) -> None:
        self.write_chunks(name, lambda: [data])

    def write_chunks(self, name: str, iterate_chunks: ChunkSource, size: int = 0) -> None:
        path, partial_path = self._root / name, self._root / (name + PARTIAL_SUFFIX)
        create_directory(path.parent)
        try:
            with create_file(partial_path) as file:
                file.writelines(iterate_chunks())
                file.flush()
                os.fsync(file.fileno())
            partial_path.replace(path)
        finally:
            partial_path.unlink(missing_ok=True)
        sync_directory(path.parent)

    def delete(self, name: str) -> None:
        (self._root / name).unlink(missing_ok=True)


class _RemoteDirectory:
    def __init__(self, url: str, max_retries: float) -> None:
        import fsspec  # Imported here because it doubles the start-up time of a node.

        self.url = url.rstrip("/")
        self._max_retries = max_retries
        try:
            self._filesystem, root = fsspec.url_to_fs(url, use_listings_cache=False)
        except (ImportError, ValueError) as error:
            raise UsageError(f"cannot open {url!r}: {error}") from error
        self._root = root.rstrip("/")

    def list_sizes(self, subdirectory: str = "") -> dict[str, int]:
        """`ls` is the only listing call of fsspec that reports every error."""
        prefix = f"{self._root}/{subdirectory}".rstrip("/") + "/"
        try:
            listing = self._call_store(
                "list", subdirectory, lambda: self._filesystem.ls(prefix, True)
            )
        except FileNotFoundError:
            return {}
        sizes = {e["name"].removeprefix(prefix).rstrip("/"): e["size"] for e in listing}
        sizes.pop("", None)  # The placeholder object of the directory itself.
        return sizes

    def read_into(self, name: str, buffer: memoryview, start: int = 0) -> int:
        def read_next_range() -> bytes:
            path, end = f"{self._root}/{name}", min(len(buffer), offset + _REMOTE_READ_BYTES)
            try:
                return bytes(self._filesystem.cat_file(path, start=start + offset, end=start + end))
            except OSError as error:
                if error.errno == errno.EINVAL and self._filesystem.size(path) <= start + offset:
                    return b""  # S3 refuses a range that starts at the end of the object.
                raise

        offset = 0
        while offset < len(buffer) and (data := self._call_store("read", name, read_next_range)):
            buffer[offset : offset + len(data)] = data
            offset += len(data)
        return offset

    def write(self, name: str, data: Chunk) -> None:
        self._call_store(
            "write", name, lambda: self._filesystem.pipe_file(self._prepare_path(name), bytes(data))
        )

    def write_chunks(self, name: str, iterate_chunks: ChunkSource, size: int = 0) -> None:
        from fsspec.spec import AbstractBufferedFile

        block_size = max(_MINIMUM_UPLOAD_PART_BYTES, size // _UPLOAD_PART_COUNT) if size else None

        def write_file() -> None:
            with self._filesystem.open(self._prepare_path(name), "wb", block_size) as file:
                try:
                    for chunk in iterate_chunks():
                        file.write(chunk)
                    file.close()
                except BaseException:
                    if isinstance(file, AbstractBufferedFile):
                        file.closed = True  # close() would publish the bytes written so far.
                        with suppress(Exception):
                            file.discard()
                    raise

        self._call_store("write", name, write_file)

    def delete(self, name: str) -> None:
        with suppress(FileNotFoundError):
            self._call_store(
                "delete", name, lambda: self._filesystem.rm_file(f"{self._root}/{name}")
            )

    def _prepare_path(self, name: str) -> str:
        """The asynchronous backends are object stores, whose makedirs would create a bucket."""
        path = f"{self._root}/{name}"
        if not self._filesystem.async_impl:
            self._filesystem.makedirs(path.rpartition("/")[0], exist_ok=True)
        return path

    def _call_store(self, verb: str, name: str, function: Callable[[], ResultT]) -> ResultT:
        description = f"cannot {verb} {self.url}/{name}"
        try:
            return call_with_retries(function, description, max_retries=self._max_retries)
        except OSError as error:
            if is_permanent(error):
                raise type(error)(f"{description}: {error}") from error
            raise
