"""Listing and range reads of shard files, on a local file system or through fsspec."""

import errno
import fnmatch
import os
import re
import stat
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

import msgspec

from stepmark.errors import DataError, UsageError
from stepmark.retries import call_with_retries, is_permanent

InputT = TypeVar("InputT")
ResultT = TypeVar("ResultT")
Paths = str | os.PathLike[str] | Iterable[str | os.PathLike[str]]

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
_WILDCARD = re.compile(r"[*?\[]")


class ShardFile(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A listed file. `name` is relative to the root, and `version` changes when it is written."""

    name: str
    size: int
    version: str


class ShardFiles(ABC):
    """The files that match some glob patterns, named relative to the patterns' common root."""

    def __init__(self, patterns: list[str], url_prefix: str = "") -> None:
        literal_prefixes = [_WILDCARD.split(pattern)[0] for pattern in patterns]
        # commonpath would collapse the "//" of a URL.
        common_prefix = os.path.commonprefix(literal_prefixes)  # noqa: RUF071
        self.root = common_prefix[: common_prefix.rfind("/") + 1]
        self.patterns = sorted({pattern.removeprefix(self.root) for pattern in patterns})
        self._url_prefix = url_prefix

    def get_path(self, name: str) -> str:
        """Return the path or URL of `name`, for messages."""
        return self._url_prefix + self.root + name

    def list_files(self) -> list[ShardFile]:
        """Return the matching files in sorted path order. Every pattern must match a file."""
        files = {}
        matches_by_pattern = self.map_calls(self._match_pattern, self.patterns)
        for pattern, matches in zip(self.patterns, matches_by_pattern, strict=True):
            if not matches:
                raise DataError(
                    f"no file matches {self.get_path(pattern)!r}; expected a file or a glob "
                    "pattern such as 'directory/*.jsonl'"
                )
            files.update({file.name: file for file in matches})
        return [files[name] for name in sorted(files)]

    def read_range(
        self, file: ShardFile, offset: int, length: int, cancelled: threading.Event
    ) -> bytes:
        """Return exactly `length` bytes of `file`."""
        description = f"{self.get_path(file.name)!r}, bytes {offset} to {offset + length}"
        with _report_permanent_errors(description):
            data = self._read_range(file, offset, length, cancelled) if length else b""
        if len(data) != length:
            raise DataError(f"cannot read {description}: the file returned {len(data)} bytes")
        return data

    def _match_pattern(self, pattern: str) -> list[ShardFile]:
        with _report_permanent_errors(repr(self.get_path(pattern))):
            return list(self._match_components("", pattern.split("/")))

    def _match_components(self, directory: str, components: list[str]) -> Iterator[ShardFile]:
        """Expand a glob pattern below `directory`, which is empty or ends with a slash.

        The glob functions of Python and fsspec omit a directory whose listing fails, so a transient
        error would silently remove shards from the dataset.
        """
        component, *remainder = components
        if not _WILDCARD.search(component):
            if remainder:
                yield from self._match_components(f"{directory}{component}/", remainder)
            else:
                with suppress(FileNotFoundError, NotADirectoryError):
                    yield from self._describe_file(directory + component)
            return
        if component == "**":
            yield from self._match_components(directory, remainder or ["*"])
            remainder = components
        entries: dict[str, bool] = {}
        with suppress(FileNotFoundError, NotADirectoryError):
            entries = self._list_directory(directory)
        # An existing name is taken literally, so that paths may contain brackets.
        is_literal = component in entries and "*" not in component
        for name in [component] if is_literal else fnmatch.filter(entries, component):
            if name.startswith(".") and not component.startswith("."):
                continue
            if not remainder:
                yield from self._describe_file(directory + name)
            elif entries[name]:
                yield from self._match_components(f"{directory}{name}/", remainder)

    @abstractmethod
    def map_calls(
        self, function: Callable[[InputT], ResultT], items: Iterable[InputT]
    ) -> Iterator[ResultT]:
        """Apply an I/O function to `items` in order, with the concurrency that suits the store."""

    @abstractmethod
    def _list_directory(self, directory: str) -> dict[str, bool]:
        """Map each entry's name to whether it is a directory."""

    @abstractmethod
    def _describe_file(self, name: str) -> list[ShardFile]:
        """Return the file `name`, or an empty list if it is not a regular file."""

    @abstractmethod
    def _read_range(
        self, file: ShardFile, offset: int, length: int, cancelled: threading.Event
    ) -> bytes: ...


class _LocalFiles(ShardFiles):
    def map_calls(
        self, function: Callable[[InputT], ResultT], items: Iterable[InputT]
    ) -> Iterator[ResultT]:
        return map(function, items)

    def _list_directory(self, directory: str) -> dict[str, bool]:
        with os.scandir(self.root + directory) as entries:
            return {entry.name: entry.is_dir() for entry in entries}

    def _describe_file(self, name: str) -> list[ShardFile]:
        status = os.stat(self.root + name)
        # ctime also detects an edit that restores the mtime.
        file = ShardFile(name, status.st_size, f"{status.st_mtime_ns} {status.st_ctime_ns}")
        return [file] if stat.S_ISREG(status.st_mode) else []

    def _read_range(
        self, file: ShardFile, offset: int, length: int, cancelled: threading.Event
    ) -> bytes:
        with open(self.root + file.name, "rb") as stream:
            size = os.fstat(stream.fileno()).st_size
            if size != file.size:
                raise OSError(errno.EINVAL, f"its size changed from {file.size} to {size} bytes")
            stream.seek(offset)
            return stream.read(length)


class _RemoteFiles(ShardFiles):
    def __init__(self, urls: list[str], storage_options: Mapping[str, Any]) -> None:
        import fsspec

        try:
            self._filesystem, _ = fsspec.url_to_fs(urls[0], **storage_options)
        except (ImportError, ValueError) as error:
            raise UsageError(f"cannot open {urls[0]!r}: {error}") from error
        self._listed_entries: dict[str, Any] = {}
        paths = [fsspec.core.strip_protocol(url) for url in urls]
        super().__init__(paths, "" if "://" in paths[0] else f"{_get_scheme(urls[0])}://")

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
        return [] if entry["type"] == "directory" else [ShardFile(name, entry["size"], version)]

    def _read_range(
        self, file: ShardFile, offset: int, length: int, cancelled: threading.Event
    ) -> bytes:
        def fetch_range() -> bytes:
            path = self.root + file.name
            return bytes(self._filesystem.cat_file(path, start=offset, end=offset + length))

        return self._call_with_retries(fetch_range, file.name, cancelled)

    def _call_with_retries(
        self, function: Callable[[], ResultT], name: str, cancelled: threading.Event | None = None
    ) -> ResultT:
        return call_with_retries(function, f"cannot read {self.get_path(name)!r}", cancelled)


@contextmanager
def _report_permanent_errors(description: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if is_permanent(error):
            raise DataError(f"cannot read {description}: {error!s}") from error
        error.add_note(f"while reading {description}")
        raise


def _get_scheme(path: str) -> str:
    return path.partition("://")[0] if "://" in path else ""


def create_shard_files(paths: Paths, storage_options: Mapping[str, Any] | None) -> ShardFiles:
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
    if schemes[0]:
        return _RemoteFiles(patterns, storage_options or {})
    return _LocalFiles([os.path.abspath(os.path.expanduser(pattern)) for pattern in patterns])
