"""A directory outside the cluster: on a local file system, or under an fsspec URL."""

import errno
import math
import os
import posixpath
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Protocol, TypeVar

from stepmark.errors import UsageError
from stepmark.files import create_directory, create_file, sync_directory
from stepmark.retries import call_with_retries, is_permanent

PARTIAL_SUFFIX = ".partial"
_OBJECT_STORE_PROTOCOLS = ("s3", "s3a", "gs", "gcs", "abfs", "az")
"""They show a file only once it is complete. Any other backend gets a write and a rename."""
_LOCAL_PREFIX = re.compile(r"^(file|local)://")
_CACHE_PREFIX = re.compile(r"(simple|file|block)cache::")
_MISTYPED_URL = re.compile(rf"[A-Za-z][\w+.:-]*:/|({'|'.join(_OBJECT_STORE_PROTOCOLS)}):")
"""`pathlib` makes `s3:/bucket` of `s3://bucket`."""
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
        """Like write, for a file of any size. With size, a remote store needs a smaller buffer."""

    def link_file(self, source: str, name: str) -> bool:
        """Replace a file atomically by a hard link. Return False if the store has none."""

    def sync_entries(self, subdirectory: str) -> None:
        """Make each listed file durable, also one whose writer failed just after its rename."""

    def delete(self, name: str) -> None: ...

    def abort_uploads(self, subdirectory: str, is_obsolete: Callable[[str], bool]) -> None:
        """Delete the incomplete multipart uploads whose base name satisfies is_obsolete."""


def open_external_directory(
    url: str,
    max_retries: float = math.inf,
    partial_suffix: str = PARTIAL_SUFFIX,
    check_retry: Callable[[], None] = lambda: None,
) -> ExternalDirectory:
    """partial_suffix names a file until it is complete. Writers of one name each need their own."""
    if not url:
        raise UsageError("the directory or URL is empty")
    if is_local_path(url):
        return _LocalDirectory(url, partial_suffix)
    return _RemoteDirectory(url, max_retries, partial_suffix, check_retry)


def is_local_path(url: str) -> bool:
    return "://" not in url or bool(_LOCAL_PREFIX.match(url))


def may_be_unmounted(url: str) -> bool:
    """Whether an absent file system could explain that url has no files. Raises OSError.

    It leaves an empty mount point, or in a container a missing top-level directory.
    """
    if not is_local_path(url):
        return False
    root = _LocalDirectory(url)._root
    directory = root if root.exists() else root.parent
    if not directory.exists() or directory == directory.parent:
        return True
    return not any(directory.iterdir())


def normalize_url(url: str) -> str:
    return url.rstrip("/") if "://" in url else str(Path(url).expanduser().absolute())


def check_destination_url(url: str) -> None:
    """Refuse a url whose files would be written to another location than it names."""
    if _CACHE_PREFIX.match(url) and is_local_path(url):
        raise UsageError(
            f"{url} has no '://', so it would be a relative path; "
            f"add a protocol after '::', remove the cache, or use ./{url}"
        )
    if "://" not in url and _MISTYPED_URL.match(url):
        raise UsageError(
            f"{url} has no '://', so it would be a relative path; "
            f"add '//' after the protocol, or use ./{url}"
        )
    # Some stores normalize the key of a write but not the prefix of a listing.
    protocol, _, path = url.rpartition("://")
    normalized = posixpath.normpath(f"/{path}").lstrip("/")
    if is_object_store(url) and path.rstrip("/") != normalized:
        raise UsageError(
            f"the path of {url} has an empty, '.' or '..' component; use {protocol}://{normalized}"
        )


def check_local_destination(option: str, path: Path) -> None:
    """Refuse a value of option that would become a directory below the working directory."""
    if _MISTYPED_URL.match(f"{path}/"):
        raise UsageError(f"{option} must be a local path, but {path} looks like a URL")
    if str(path).startswith("~"):
        raise UsageError(f"the shell has not expanded '~' in {option} {path}; pass the full path")


def is_object_store(url: str) -> bool:
    """In a chain such as `simplecache::s3://`, the last protocol is that of the store."""
    return url.rpartition("://")[0].rpartition("::")[2] in _OBJECT_STORE_PROTOCOLS


class _LocalDirectory:
    def __init__(self, url: str, partial_suffix: str = PARTIAL_SUFFIX) -> None:
        self.url = url
        self._partial_suffix = partial_suffix
        path = Path(_LOCAL_PREFIX.sub("", url))
        try:
            path = path.expanduser()
        except RuntimeError:
            raise UsageError(
                f"cannot open {url!r}: the home directory of {path.parts[0]} is unknown"
            ) from None
        # Unresolved, `missing/../existing` would list as empty until a write creates `missing`.
        self._root = Path(os.path.realpath(path))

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
        path, partial_path = self._root / name, self._root / (name + self._partial_suffix)
        create_directory(path.parent)
        try:
            with create_file(partial_path) as file:
                file.writelines(iterate_chunks())
                file.flush()
                os.fsync(file.fileno())
                # A read-back must come from the device, and not from the page cache.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            partial_path.replace(path)
        finally:
            partial_path.unlink(missing_ok=True)
        sync_directory(path.parent)

    def link_file(self, source: str, name: str) -> bool:
        partial_path = self._root / (name + self._partial_suffix)
        try:
            partial_path.hardlink_to(self._root / source)
        except OSError:
            return False
        partial_path.replace(self._root / name)
        sync_directory(self._root)
        return True

    def sync_entries(self, subdirectory: str) -> None:
        sync_directory(self._root / subdirectory)
        sync_directory(self._root)

    def delete(self, name: str) -> None:
        (self._root / name).unlink(missing_ok=True)

    def abort_uploads(self, subdirectory: str, is_obsolete: Callable[[str], bool]) -> None:
        """An incomplete file has PARTIAL_SUFFIX, and list_sizes shows it."""


class _RemoteDirectory:
    def __init__(
        self, url: str, max_retries: float, partial_suffix: str, check_retry: Callable[[], None]
    ) -> None:
        import fsspec  # Imported here because it doubles the start-up time of a node.
        from fsspec.implementations.cached import CachingFileSystem

        self.url = url.rstrip("/")
        self._max_retries = max_retries
        self._check_retry = check_retry
        self._partial_suffix = partial_suffix
        try:
            self._filesystem, root = fsspec.url_to_fs(url, use_listings_cache=False)
        except (ImportError, ValueError) as error:
            raise UsageError(f"cannot open {url!r}: {error}") from error
        self._root = root.rstrip("/")
        # A cache may stage a write, but a read must show what the store holds.
        self._writer = self._filesystem
        while isinstance(self._filesystem, CachingFileSystem):
            self._filesystem = self._filesystem.fs

    def list_sizes(self, subdirectory: str = "") -> dict[str, int]:
        """`ls` is the only listing call of fsspec that reports errors. That of s3fs misses some."""
        from stepmark.data.files import s3_listing  # Its package is slow to import.

        prefix = f"{self._root}/{subdirectory}".rstrip("/") + "/"
        try:
            if s3 := s3_listing.find_s3_filesystem(self._filesystem):
                with self._describe_errors("list", subdirectory) as description:
                    entries = s3_listing.list_prefix(s3, prefix, description, self._max_retries)
                    sizes = {entry["name"]: entry["size"] for entry in entries}
            else:
                entries = self._call_store(
                    "list", subdirectory, lambda: self._filesystem.ls(prefix, True)
                )
                sizes = {e["name"].removeprefix(prefix).rstrip("/"): e["size"] for e in entries}
        except FileNotFoundError:
            return {}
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
        self._replace_file(name, lambda path: self._writer.pipe_file(path, bytes(data)))

    def write_chunks(self, name: str, iterate_chunks: ChunkSource, size: int = 0) -> None:
        from fsspec.spec import AbstractBufferedFile

        block_size = max(_MINIMUM_UPLOAD_PART_BYTES, size // _UPLOAD_PART_COUNT) if size else None

        def write_file(path: str) -> None:
            with self._writer.open(path, "wb", block_size) as file:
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

        self._replace_file(name, write_file)

    def link_file(self, source: str, name: str) -> bool:
        return False

    def sync_entries(self, subdirectory: str) -> None:
        """fsspec has no such call."""

    def delete(self, name: str) -> None:
        with suppress(FileNotFoundError):
            self._call_store(
                "delete", name, lambda: self._filesystem.rm_file(f"{self._root}/{name}")
            )

    def abort_uploads(self, subdirectory: str, is_obsolete: Callable[[str], bool]) -> None:
        """Only S3 keeps them without a time limit. One call covers the first 1,000."""
        if (call_s3 := getattr(self._filesystem, "call_s3", None)) is None:
            return
        bucket, _, prefix = f"{self._root}/{subdirectory}/".partition("/")

        def abort_listed_uploads() -> None:
            listing = call_s3("list_multipart_uploads", Bucket=bucket, Prefix=prefix)
            for upload in listing.get("Uploads", ()):
                key, upload_id = upload["Key"], upload["UploadId"]
                if key == prefix + (name := posixpath.basename(key)) and is_obsolete(name):
                    call_s3("abort_multipart_upload", Bucket=bucket, Key=key, UploadId=upload_id)

        self._call_store("abort the uploads in", subdirectory, abort_listed_uploads)

    def _replace_file(self, name: str, write_file: Callable[[str], object]) -> None:
        path = f"{self._root}/{name}"

        def write_and_rename() -> None:
            # The asynchronous backends are object stores, whose makedirs would create a bucket.
            if not self._filesystem.async_impl:
                self._filesystem.makedirs(path.rpartition("/")[0], exist_ok=True)
            if is_object_store(self.url):
                write_file(path)
                return
            try:
                write_file(path + self._partial_suffix)
                self._rename_file(path + self._partial_suffix, path)
            except BaseException:
                with suppress(Exception):
                    self._filesystem.rm_file(path + self._partial_suffix)
                raise

        self._call_store("write", name, write_and_rename)

    def _rename_file(self, source: str, target: str) -> None:
        from fsspec.spec import AbstractFileSystem

        if type(self._filesystem).mv is AbstractFileSystem.mv:  # It expands glob characters.
            self._filesystem.cp_file(source, target)
            self._filesystem.rm_file(source)
        else:
            self._filesystem.mv(source, target)

    def _call_store(self, verb: str, name: str, function: Callable[[], ResultT]) -> ResultT:
        with self._describe_errors(verb, name) as description:
            return call_with_retries(
                function, description, max_retries=self._max_retries, check_retry=self._check_retry
            )

    @contextmanager
    def _describe_errors(self, verb: str, name: str) -> Iterator[str]:
        """Yield a description of the operation, and add it to a permanent error."""
        description = f"cannot {verb} {self.url}/{name}"
        try:
            yield description
        except OSError as error:
            if is_permanent(error):
                raise type(error)(f"{description}: {error}") from error
            raise
