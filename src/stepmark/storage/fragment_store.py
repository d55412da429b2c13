"""Fragment files: the data, padded to whole blocks, then one block with a trailer.

A fragment is written under incoming/, and renamed into fragments/ once it is verified and
synced. Deleted files return to incoming/ for reuse, because overwriting allocated blocks with
direct I/O costs a tenth of the CPU time of writing a new file through the page cache.
"""

import errno
import fcntl
import io
import os
import re
import secrets
import shutil
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import xxhash

from stepmark.errors import CorruptionError
from stepmark.files import (
    RESERVED_BYTES,
    check_free_space,
    create_directory,
    is_directory_deleted,
    sync_directory,
)
from stepmark.parts.messages import FragmentHeader
from stepmark.quorum.envelope import decode_envelope, encode_envelope
from stepmark.quorum.record import FragmentId
from stepmark.storage.io_buffers import IO_BYTES, borrow_buffer

BLOCK_BYTES = 4096
_DAMAGED_SUFFIX = ".damaged"
_NAME_PATTERN = re.compile(r"g(\d+)-a(\d+)-r(\d+)\.(part|share|output)\.k(\d+)-(\d+)")


def get_fragment_path(data_dir: Path, fragment: FragmentId) -> Path:
    (generation, attempt, rank, kind), data_count, number = fragment
    return (
        data_dir / "fragments" / f"g{generation}-a{attempt}-r{rank}.{kind}.k{data_count}-{number}"
    )


@contextmanager
def open_fragment(
    data_dir: Path, fragment: FragmentId
) -> Iterator[tuple[io.FileIO, FragmentHeader]]:
    """Raises FileNotFoundError or CorruptionError if it is lost, and OSError if it may not be."""
    with get_fragment_path(data_dir, fragment).open("rb", buffering=0) as file:
        yield file, _read_trailer(file, fragment)


def read_uncached(
    file: io.FileIO,
    size: int,
    consume_data: Callable[[memoryview], None],
    begin_read: Callable[[], None] = lambda: None,
) -> int:
    """Pass the first size bytes to consume_data, and return how many the file had."""
    _enable_direct_io(file.fileno())
    total = 0
    with borrow_buffer() as buffer:
        for offset in range(0, size, IO_BYTES):
            begin_read()
            count = min(os.preadv(file.fileno(), [buffer], offset), size - offset)
            consume_data(buffer[:count])
            total += count
    return total


def _read_trailer(file: io.FileIO, fragment: FragmentId) -> FragmentHeader:
    file_size = os.fstat(file.fileno()).st_size
    trailer = os.pread(file.fileno(), BLOCK_BYTES, max(0, file_size - BLOCK_BYTES))
    header = decode_envelope(trailer, FragmentHeader)
    if header.fragment != fragment or _round_up(header.size) + BLOCK_BYTES != file_size:
        raise CorruptionError(f"{file.name} holds {header} in {file_size} bytes")
    return header


class FragmentStore:
    """Thread-safe."""

    def __init__(self, data_dir: Path) -> None:
        self.data_dir = data_dir
        self._incoming_dir = data_dir / "incoming"
        self._fragments_dir = data_dir / "fragments"
        shutil.rmtree(self._incoming_dir, ignore_errors=True)
        create_directory(self._incoming_dir)
        create_directory(self._fragments_dir)
        sync_directory(self._fragments_dir)  # The previous process may have died after a rename.
        self._lock = threading.Lock()
        self._free_files: list[tuple[int, Path]] = []
        self._undeleted: list[FragmentId] = []
        self._largest_deletion_count = self._largest_write_count = 0
        """Of the files that may be reused. Either bounds the number of _free_files."""
        self._write_count = 0
        """Since the last call of delete, which each commit makes."""
        self._refused_size: int | None = None

    def has_directories(self) -> bool:
        return not any(map(is_directory_deleted, (self._incoming_dir, self._fragments_dir)))

    def measure_capacity(self) -> int:
        """Return the free bytes of the disk, plus those of fragments and reusable files."""
        capacity = shutil.disk_usage(self.data_dir).free
        for path in (*self._incoming_dir.iterdir(), *self._fragments_dir.iterdir()):
            with suppress(FileNotFoundError):
                capacity += path.stat().st_size
        return capacity

    def is_full(self) -> bool:
        """Whether the last fragment that found no room would still find none."""
        size = self._refused_size
        if size is not None and shutil.disk_usage(self.data_dir).free >= size + RESERVED_BYTES:
            self._refused_size = size = None
        return size is not None

    def list_fragments(self) -> list[FragmentId]:
        return _parse_names(os.listdir(self._fragments_dir))

    def set_aside(self, fragment: FragmentId) -> None:
        """Keep a file that has failed its checksum: the read may have returned the wrong bytes."""
        path = get_fragment_path(self.data_dir, fragment)
        _rename_unless_exists(path, path.with_name(path.name + _DAMAGED_SUFFIX))

    def restore_damaged_files(self) -> list[FragmentId]:
        """Undo each set_aside, and return those fragments for another check.

        A file that has appeared under the fragment's name, as from a backup, is not replaced.
        """
        paths = list(self._fragments_dir.glob(f"*{_DAMAGED_SUFFIX}"))
        for path in paths:
            _rename_unless_exists(path, path.with_suffix(""))
        return _parse_names(path.stem for path in paths)

    def write(
        self,
        fragment: FragmentId,
        size: int,
        begin: Callable[[], None],
        receive_into: Callable[[memoryview], None],
        receive_digest: Callable[[], int],
    ) -> None:
        """Store a fragment durably, or raise. begin() is called once there is room for it."""
        final_path = get_fragment_path(self.data_dir, fragment)
        if not _NAME_PATTERN.fullmatch(final_path.name):
            raise OSError(errno.EINVAL, f"{fragment} has a negative number")
        path = self._take_file(size)
        try:
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                begin()
                digest = _copy_to_file(descriptor, fragment, size, receive_into)
                if digest != receive_digest():
                    raise CorruptionError(f"{fragment} does not match the sender's digest")
                os.fsync(descriptor)
                # A reader of a reused file's previous fragment may have cached stale pages.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            finally:
                os.close(descriptor)
            path = path.replace(final_path)
            sync_directory(self._fragments_dir)
        except BaseException as error:
            # Freeing the blocks of cancelled uploads would delay an election. A network file system
            # raises ConnectionError too, perhaps after the rename.
            is_cancelled = isinstance(error, ConnectionError) and path != final_path
            if is_cancelled and (allocated := path.stat().st_size) >= IO_BYTES:
                self._add_free_files([(allocated, path)])
            else:  # No inventory lists the file, so nothing else would delete it.
                path.unlink(missing_ok=True)
            raise

    def is_intact(
        self,
        fragment: FragmentId,
        check_data: bool = True,
        begin_read: Callable[[], None] = lambda: None,
    ) -> bool:
        """Check the trailer, and the data if check_data, as read from the disk and no cache.

        Raises OSError if the file cannot be read, which shows neither damage nor its absence.
        """
        path = get_fragment_path(self.data_dir, fragment)
        begin_read()
        try:
            with path.open("rb", buffering=0) as file:
                # For the trailer, and for the data on a file system without O_DIRECT.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                header = _read_trailer(file, fragment)
                if not check_data:
                    return True
                hasher = xxhash.xxh3_64()
                read_uncached(file, header.size, hasher.update, begin_read)
                return hasher.intdigest() == header.digest
        except (CorruptionError, FileNotFoundError):
            return False

    def get_file_version(self, fragment: FragmentId) -> tuple[int, ...] | None:
        """Return a value that any write to the fragment's file changes, or None on an error."""
        try:
            status = get_fragment_path(self.data_dir, fragment).stat()
        except OSError:
            return None
        return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns

    def delete(self, fragments: Iterable[FragmentId]) -> None:
        """Raises OSError if a fragment stays. The next call tries it again."""
        with self._lock:
            pending, self._undeleted = [*self._undeleted, *fragments], []
            self._write_count = 0
        freed, errors = [], dict[FragmentId, OSError]()
        for fragment in pending:
            path = get_fragment_path(self.data_dir, fragment)
            try:
                path.with_name(path.name + _DAMAGED_SUFFIX).unlink(missing_ok=True)
                status = path.stat()
                if status.st_size < IO_BYTES or status.st_nlink > 1:  # A backup shares the file.
                    path.unlink()
                else:
                    freed.append((status.st_size, path.rename(self._create_incoming_path())))
            except FileNotFoundError:
                pass
            except OSError as error:
                errors[fragment] = error
        with self._lock:
            self._undeleted += errors
        if freed:
            try:
                sync_directory(self._fragments_dir)
            except OSError:  # After a crash, a reused file could appear under its old name.
                for _, path in freed:
                    path.unlink(missing_ok=True)
                raise
        with self._lock:
            self._largest_deletion_count = max(self._largest_deletion_count, len(freed))
        self._add_free_files(freed)
        if errors:
            raise next(iter(errors.values()))

    def release_free_files(self, keep_count: int = 0) -> None:
        with self._lock:
            excess = self._free_files[: max(0, len(self._free_files) - keep_count)]
            del self._free_files[: len(excess)]
        for _, path in excess:
            path.unlink(missing_ok=True)

    def _add_free_files(self, files: list[tuple[int, Path]]) -> None:
        with self._lock:
            self._free_files += files
        self.release_free_files(min(self._largest_deletion_count, self._largest_write_count))

    def _create_incoming_path(self) -> Path:
        """A fenced process on another host may still write here, so a counter is not unique."""
        return self._incoming_dir / secrets.token_hex(8)

    def _take_file(self, size: int) -> Path:
        """Return a path that only the caller uses."""
        allocated, path = 0, self._create_incoming_path()
        with self._lock:
            self._write_count += size >= IO_BYTES
            self._largest_write_count = max(self._largest_write_count, self._write_count)
            if self._free_files and size >= IO_BYTES:
                allocated, path = min(self._free_files, key=lambda file: abs(file[0] - size))
                self._free_files.remove((allocated, path))
        if size > allocated and shutil.disk_usage(self.data_dir).free < size + RESERVED_BYTES:
            path.unlink(missing_ok=True)
            self.release_free_files()
            try:
                check_free_space(self.data_dir, size, "a fragment")
            except OSError:
                self._refused_size = size
                raise
        return path


def _rename_unless_exists(source: Path, destination: Path) -> None:
    """An unverified file never replaces another, which may be the intact one."""
    if not destination.exists():
        source.rename(destination)


def _parse_names(names: Iterable[str]) -> list[FragmentId]:
    return [
        msgspec.convert((match.groups()[:4], *match.groups()[4:]), FragmentId, strict=False)
        for match in map(_NAME_PATTERN.fullmatch, names)
        if match
    ]


def _copy_to_file(
    descriptor: int, fragment: FragmentId, size: int, receive_into: Callable[[memoryview], None]
) -> int:
    """Write size received bytes and the trailer. Return the digest of those bytes."""
    _enable_direct_io(descriptor)
    hasher = xxhash.xxh3_64()
    with borrow_buffer() as buffer:
        for offset in range(0, size, IO_BYTES):
            data = buffer[: min(IO_BYTES, size - offset)]
            receive_into(data)
            hasher.update(data)
            _write_fully(descriptor, buffer[: _round_up(len(data))], offset)
        # A repair writes it before the commit that converts the record.
        trailer = encode_envelope(
            FragmentHeader(fragment, size, hasher.intdigest()), retains_format=True
        )
        buffer[:BLOCK_BYTES] = trailer.ljust(BLOCK_BYTES, b"\0")
        _write_fully(descriptor, buffer[:BLOCK_BYTES], _round_up(size))
    os.ftruncate(descriptor, _round_up(size) + BLOCK_BYTES)
    return hasher.intdigest()


def _enable_direct_io(descriptor: int) -> None:
    with suppress(OSError):  # Some file systems lack O_DIRECT. Durability comes from fsync.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)


def _write_fully(descriptor: int, data: memoryview, offset: int) -> None:
    """After a short write, the next call raises the error that caused it."""
    while data:
        count = os.pwrite(descriptor, data, offset)
        data, offset = data[count:], offset + count


def _round_up(size: int) -> int:
    return -(-size // BLOCK_BYTES) * BLOCK_BYTES
