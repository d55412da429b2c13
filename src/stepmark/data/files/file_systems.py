"""Shard files on a local file system or behind fsspec."""

import errno
import functools
import os
import stat
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from stepmark.data.files.shard_files import (
    DirectoryMatcher,
    InputT,
    Paths,
    Ranges,
    ResultT,
    ShardFile,
    ShardFiles,
)
from stepmark.errors import DataError, UsageError, redact_credentials
from stepmark.retries import call_with_retries, store_monitor

_REMOTE_THREAD_COUNT = 16
_VERSION_FIELDS = (
    "ETag",
    "etag",
    "generation",
    "LastModified",
    "last_modified",
    "mtime",
    "created",
)


class _LocalFiles(ShardFiles):
    stream_buffer_bytes = 64 * 1024

    def list_files(self) -> list[ShardFile]:
        _resolve_directory.cache_clear()
        self._link_targets: dict[str, str] = {}
        return super().list_files()

    def map_calls(
        self, function: Callable[[InputT], ResultT], items: Iterable[InputT]
    ) -> Iterator[ResultT]:
        return map(function, items)

    def _list_directory(self, directory: str) -> dict[str, bool]:
        path = self.root + directory
        with _reject_dangling_links(path), os.scandir(path) as entries:
            return {entry.name: entry.is_symlink() or entry.is_dir() for entry in entries}

    def _resolve_name(self, name: str) -> str:
        directory, _, base_name = self._link_targets.get(name, self.root + name).rpartition("/")
        return f"{_resolve_directory(directory)}/{base_name}"

    def _describe_file(self, name: str) -> list[ShardFile]:
        path = self.root + name
        with _reject_dangling_links(path):
            status = os.lstat(path)
            if stat.S_ISLNK(status.st_mode):
                status = os.stat(path)
                self._link_targets[name] = os.path.realpath(path)
        # ctime also detects an edit that restores the mtime.
        version = f"{status.st_mtime_ns} {status.st_ctime_ns}"
        file = ShardFile(os.fsencode(name), status.st_size, version)
        return [file] if stat.S_ISREG(status.st_mode) else []

    def _read_ranges(self, file: ShardFile, ranges: Ranges, cancelled: threading.Event) -> bytes:
        descriptor = os.open(self.root + file.name, os.O_RDONLY)
        try:
            parts = []
            for offset, length in ranges:
                end = offset + length
                while offset < end:  # One read returns less than 2 GiB.
                    parts.append(os.pread(descriptor, end - offset, offset))
                    _check_size(file, os.fstat(descriptor).st_size)
                    if not parts[-1]:
                        raise OSError(errno.EINVAL, f"it ends at byte {offset}")
                    offset += len(parts[-1])
            return b"".join(parts)
        finally:
            os.close(descriptor)


@functools.cache
def _resolve_directory(path: str) -> str:
    return os.path.realpath(path)


@contextmanager
def _reject_dangling_links(path: str) -> Iterator[None]:
    """Distinguish a path that does not exist from one whose data is missing behind a link."""
    try:
        yield
    except (FileNotFoundError, NotADirectoryError) as error:
        for link in (Path(path), *Path(path).parents):
            if link.is_symlink() and not link.exists():
                raise DataError(
                    f"{str(link)!r} is a symbolic link to {os.readlink(link)!r}, which does not "
                    "exist. Restore its target or remove the link."
                ) from error
        raise


def _check_size(file: ShardFile, size: int) -> None:
    if size != file.size:
        raise OSError(errno.EINVAL, f"its size changed from {file.size} to {size} bytes")


class _RemoteFiles(ShardFiles):
    is_remote = True
    stream_buffer_bytes = 8 * 2**20

    def __init__(
        self,
        urls: list[str],
        match_directory: DirectoryMatcher | None,
        storage_options: Mapping[str, Any],
    ) -> None:
        import fsspec

        try:
            self._filesystem, _ = fsspec.url_to_fs(urls[0], **_copy_options(storage_options))
        except (ImportError, ValueError) as error:
            raise UsageError(redact_credentials(f"cannot open {urls[0]!r}: {error}")) from error
        self._listed_entries: dict[str, Any] = {}
        paths = [fsspec.core.strip_protocol(url) for url in urls]
        url_prefix = "" if "://" in paths[0] else f"{_get_scheme(urls[0])}://"
        super().__init__(paths, match_directory, url_prefix)
        self._set_probe(paths[0].removeprefix(self.root))

    def map_calls(
        self, function: Callable[[InputT], ResultT], items: Iterable[InputT]
    ) -> Iterator[ResultT]:
        executor = ThreadPoolExecutor(_REMOTE_THREAD_COUNT, "stepmark-read")
        try:
            yield from executor.map(function, items)
        finally:
            executor.shutdown(wait=False, cancel_futures=True)

    def list_files(self) -> list[ShardFile]:
        self._filesystem.invalidate_cache()
        try:
            return super().list_files()
        finally:
            self._listed_entries.clear()

    def _list_directory(self, directory: str) -> dict[str, bool]:
        path = self.root + directory
        listing = self._call_with_retries(lambda: self._filesystem.ls(path, detail=True), directory)
        # An object store lists a directory's placeholder object too, under the directory's name.
        entries = {
            name: entry
            for entry in listing
            if entry["name"].startswith(path) and (name := entry["name"][len(path) :].rstrip("/"))
        }
        self._listed_entries.update({directory + name: entry for name, entry in entries.items()})
        return {name: entry["type"] == "directory" for name, entry in entries.items()}

    def _describe_file(self, name: str) -> list[ShardFile]:
        entry = self._listed_entries.get(name) or self._call_with_retries(
            lambda: self._filesystem.info(self.root + name), name
        )
        version = " ".join(str(entry[field]) for field in _VERSION_FIELDS if field in entry)
        file = ShardFile(os.fsencode(name), entry["size"], version)
        return [] if entry["type"] == "directory" else [file]

    def _read_ranges(self, file: ShardFile, ranges: Ranges, cancelled: threading.Event) -> bytes:
        path = self.root + file.name
        self._set_probe(file.name)

        def fetch_range(offset: int, length: int) -> bytes:
            data = bytes(self._filesystem.cat_file(path, start=offset, end=offset + length))
            if len(data) != length:  # This is transient unless the object has changed.
                self._filesystem.invalidate_cache(path)
                _check_size(file, self._filesystem.info(path)["size"])
                raise ConnectionError(f"expected {length} bytes, got {len(data)}")
            return data

        return b"".join(
            self._call_with_retries(
                functools.partial(fetch_range, offset, length), file.name, cancelled
            )
            for offset, length in ranges
            if length
        )

    def _set_probe(self, name: str) -> None:
        read_byte = functools.partial(self._filesystem.cat_file, self.root + name, start=0, end=1)
        store_monitor.set_probe(lambda: self._call_with_retries(read_byte, name))

    def _call_with_retries(
        self, function: Callable[[], ResultT], name: str, cancelled: threading.Event | None = None
    ) -> ResultT:
        return call_with_retries(function, f"cannot read {self.get_path(name)!r}", cancelled)


def _copy_options(value: Any) -> Any:
    """Copy nested dicts, which botocore edits in place. Sessions and credentials stay shared."""
    if not isinstance(value, dict):
        return value
    return {name: _copy_options(item) for name, item in value.items()}


def _get_scheme(path: str) -> str:
    return path.partition("://")[0] if "://" in path else ""


def _make_absolute(pattern: str) -> str:
    """Unlike os.path.abspath, resolve "link/.." as the operating system does."""
    path = "/"
    for component in os.path.join(os.getcwd(), os.path.expanduser(pattern)).split("/"):
        if component == ".." and os.path.isdir(path):
            path = os.path.dirname(os.path.realpath(path) if os.path.islink(path) else path)
        elif component not in ("", "."):
            path = f"{path.rstrip('/')}/{component}"
    return path


def create_shard_files(
    paths: Paths,
    storage_options: Mapping[str, Any] | None,
    match_directory: DirectoryMatcher | None,
) -> ShardFiles:
    """Return the files for one or more paths, glob patterns or URLs. Nothing is listed yet."""
    items = paths if isinstance(paths, Iterable) and not isinstance(paths, str) else [paths]
    patterns = []
    for item in items:
        if not isinstance(item, str | os.PathLike):
            raise UsageError(f"paths must be strings or Path objects, got {item!r}")
        patterns.append(os.fspath(item))
    if not patterns:
        raise UsageError("paths is empty; expected at least one file or glob pattern")
    schemes = sorted({_get_scheme(pattern) for pattern in patterns})
    if len(schemes) > 1:
        raise UsageError(f"paths must share one URL scheme, got {schemes}")
    if schemes[0] not in ("", "file"):
        return _RemoteFiles(patterns, match_directory, dict(storage_options or {}))
    patterns = [_make_absolute(pattern.removeprefix("file://")) for pattern in patterns]
    return _LocalFiles(patterns, match_directory)
