"""Shard files on a local file system or behind fsspec."""

import copy
import errno
import functools
import os
import re
import stat
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import MappingProxyType
from typing import Any

from stepmark.data.files.library_draws import isolate_client_draws
from stepmark.data.files.s3_listing import find_s3_filesystem, list_prefix
from stepmark.data.files.shard_files import (
    DirectoryMatcher,
    InputT,
    Paths,
    Ranges,
    ResultT,
    ShardFile,
    ShardFiles,
    check_size,
)
from stepmark.data.rules import apply_rule
from stepmark.errors import DataError, UsageError, redact_credentials
from stepmark.retries import call_with_retries, get_refusing_status, store_monitor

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
_HTTP_QUERY = re.compile(r"https?://[^?]*\?")
_CHAINED_TARGET = re.compile(r"::(?![\w:]*\])")  # The brackets of an IPv6 address do not chain.
_CREDENTIAL_OPTION = re.compile(
    "key|secret|token|passw|passphrase|credential|auth|header|cookie|connection_string",
    re.IGNORECASE,
)
# Credentials and tuning. Any other storage option may select the data.
_ACCESS_OPTION = re.compile(
    f"{_CREDENTIAL_OPTION.pattern}|cache|config_kwargs|timeout|retr|block_size", re.IGNORECASE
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
            return {
                entry.name: not os.path.isfile(entry) if entry.is_symlink() else entry.is_dir()
                for entry in entries
            }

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

    def _fetch_size(self, file: ShardFile, cancelled: threading.Event) -> int:
        return os.stat(self.root + file.name).st_size

    def _read_ranges(self, file: ShardFile, ranges: Ranges, cancelled: threading.Event) -> bytes:
        descriptor = os.open(self.root + file.name, os.O_RDONLY)
        try:
            parts = []
            for offset, length in ranges:
                end = offset + length
                while offset < end:  # One read returns less than 2 GiB.
                    parts.append(os.pread(descriptor, end - offset, offset))
                    check_size(file, os.fstat(descriptor).st_size)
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


class _RemoteFiles(ShardFiles):
    is_remote = True
    stream_buffer_bytes = 8 * 2**20
    _queries: Mapping[str, str] = MappingProxyType({})
    """By path. A query may be a signature, so it must not enter a name, which is stored."""

    def __init__(
        self,
        urls: list[str],
        match_directory: DirectoryMatcher | None,
        storage_options: Mapping[str, Any],
    ) -> None:
        import fsspec

        try:
            filesystem, _ = fsspec.url_to_fs(urls[0], **_copy_options(storage_options))
            self._filesystems = {os.getpid(): filesystem}
            paths = [self._resolve_url(url, storage_options) for url in urls]
        except (ImportError, ValueError) as error:
            raise UsageError(redact_credentials(f"cannot open {urls[0]!r}: {error}")) from error
        isolate_client_draws()
        _register_fork_handler()
        self._listed_entries: dict[str, Any] = {}
        if queries := dict(_split_query(path) for path in paths if _HTTP_QUERY.match(path)):
            self._queries = queries
            paths = [_split_query(path)[0] for path in paths]
        url_prefix = "" if "://" in paths[0] else f"{_get_scheme(urls[0])}://"
        super().__init__(paths, match_directory, url_prefix)
        self._set_probe(paths[0].removeprefix(self.root))

    @property
    def _filesystem(self) -> Any:
        """A forked child needs its own event loop and connections, and must not close its parent's.

        A copy is constructed from the same arguments.
        """
        if (process_id := os.getpid()) not in self._filesystems:
            self._filesystems[process_id] = copy.copy(next(iter(self._filesystems.values())))
        return self._filesystems[process_id]

    def _resolve_url(self, url: str, storage_options: Mapping[str, Any]) -> str:
        """Return the path in the file system."""
        import fsspec

        if not _CHAINED_TARGET.search(url):
            return str(fsspec.core.strip_protocol(url))
        filesystem, path = fsspec.url_to_fs(url, **_copy_options(storage_options))
        if _remove_access_options(filesystem.storage_options) != self.describe_store():
            raise UsageError(redact_credentials(f"paths must share one file system, got {url!r}"))
        return str(path)

    def _get_target(self, name: str) -> str:
        return self.root + name + self._queries.get(self.root + name, "")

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

    def describe_store(self) -> object:
        return _remove_access_options(self._filesystem.storage_options) + sorted(
            self._queries.items()
        )

    def describe_credentials(self) -> object:
        return sorted(_list_credentials(self._filesystem.storage_options, ""))

    def _list_directory(self, directory: str) -> dict[str, bool]:
        if directory not in self._listed_entries:
            self._listed_entries[directory] = self._classify_entries(directory)
        files, directories = self._listed_entries[directory]
        return dict.fromkeys(files, False) | dict.fromkeys(directories, True)

    def _classify_entries(self, directory: str) -> tuple[dict[str, Any], set[str]]:
        """Return the files and subdirectories. In an object store, one name may be both."""
        entries, path = self._fetch_entries(directory), self.get_path(directory)
        files = {e["name"]: e for e in entries if e["type"] != "directory" and e["name"]}
        directories = {entry["name"] for entry in entries if entry["type"] == "directory"}
        if "" in directories and not apply_rule(2, f"the keys below {path + '/'!r} are omitted"):
            directories.remove("")
        for name in files.keys() & directories:
            # An empty object is the directory's placeholder.
            if not (files[name]["size"] and apply_rule(2, f"{path + name!r} is omitted")):
                del files[name]
        return files, directories

    def _fetch_entries(self, directory: str) -> list[dict[str, Any]]:
        """Return the result of `ls` with relative names."""
        path = self.root + directory
        if path and (s3 := find_s3_filesystem(self._filesystem)):
            return list(list_prefix(s3, path, f"cannot read {self.get_path(directory)!r}"))
        listing = self._call_with_retries(lambda: self._filesystem.ls(path, detail=True), directory)
        # An object store lists a directory's placeholder object too, under the directory's name.
        return [
            entry | {"name": name}
            for entry in listing
            if entry["name"].startswith(path) and (name := entry["name"][len(path) :].rstrip("/"))
        ]

    def _describe_file(self, name: str) -> list[ShardFile]:
        base_name = name.rpartition("/")[2]
        files, directories = self._listed_entries.get(name.removesuffix(base_name), ({}, ()))
        if base_name not in files and base_name in directories:
            return []
        try:
            entry = files.get(base_name)
            if entry is None or entry["size"] is None:  # The links of an HTML page have no size.
                target = self._get_target(name)
                entry = self._call_with_retries(lambda: self._filesystem.info(target), name)
        except FileNotFoundError as error:
            path, status = self.get_path(name), get_refusing_status(error)
            if status and apply_rule(5, f"{path!r} is omitted, because its server refuses it"):
                raise DataError(f"the server refuses {path!r} with HTTP status {status}") from None
            # s3fs also raises it if the listing of that prefix is cut.
            if find_s3_filesystem(self._filesystem) and self._list_directory(f"{name}/"):
                return []
            raise
        if entry["size"] is None:
            raise DataError(f"the server does not report the size of {self.get_path(name)!r}")
        version = " ".join(str(entry[field]) for field in _VERSION_FIELDS if field in entry)
        file = ShardFile(os.fsencode(name), entry["size"], version)
        return [] if entry["type"] == "directory" else [file]

    def _fetch_size(self, file: ShardFile, cancelled: threading.Event) -> int:
        path = self._get_target(file.name)
        self._filesystem.invalidate_cache(path)
        return int(
            self._call_with_retries(lambda: self._filesystem.size(path), file.name, cancelled)
        )

    def _read_ranges(self, file: ShardFile, ranges: Ranges, cancelled: threading.Event) -> bytes:
        path = self._get_target(file.name)
        self._set_probe(file.name)

        def fetch_range(offset: int, length: int) -> bytes:
            data = bytes(self._filesystem.cat_file(path, start=offset, end=offset + length))
            if len(data) != length:  # This is transient unless the object has changed.
                self._filesystem.invalidate_cache(path)
                check_size(file, self._filesystem.info(path)["size"])
                if len(data) > length:
                    raise OSError(errno.EINVAL, "the server does not support range requests")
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
        read_byte = functools.partial(
            self._filesystem.cat_file, self._get_target(name), start=0, end=1
        )
        store_monitor.set_probe(lambda: self._call_with_retries(read_byte, name))

    def _call_with_retries(
        self, function: Callable[[], ResultT], name: str, cancelled: threading.Event | None = None
    ) -> ResultT:
        return call_with_retries(function, f"cannot read {self.get_path(name)!r}", cancelled)


@functools.cache
def _register_fork_handler() -> None:
    """fsspec 2024.12 leaves a forked child with its parent's event loop, which has no thread."""
    import fsspec.asyn

    os.register_at_fork(after_in_child=fsspec.asyn.reset_lock)


def _copy_options(value: Any) -> Any:
    """Copy nested dicts, which botocore edits in place. Sessions and credentials stay shared."""
    if not isinstance(value, dict):
        return value
    return {name: _copy_options(item) for name, item in value.items()}


def _remove_access_options(options: Mapping[Any, Any]) -> list[tuple[str, object]]:
    """Also remove objects, whose text may hold an address."""
    items: dict[str, object] = {}
    for name, value in options.items():
        if _ACCESS_OPTION.search(str(name)):
            continue
        if isinstance(value, Mapping):
            items[str(name)] = _remove_access_options(value)
        elif isinstance(value, str | int | os.PathLike):
            items[str(name)] = redact_credentials(str(value))
    return sorted(item for item in items.items() if item[1])


def _list_credentials(value: Any, path: str) -> Iterator[tuple[str, str]]:
    if isinstance(value, Mapping):
        for name, item in value.items():
            yield from _list_credentials(item, f"{path}.{name}")
    elif _CREDENTIAL_OPTION.search(path) and isinstance(value, str | bytes | tuple | os.PathLike):
        yield path, repr(value)


def _split_query(path: str) -> tuple[str, str]:
    base, separator, query = path.partition("?")
    if separator and "*" in base:
        raise UsageError(redact_credentials(f"{path!r} has a wildcard and a query"))
    return base, separator + query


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
