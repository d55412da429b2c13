"""Tells the files that this process has written from those of other programs.

Only the kernel knows who wrote a file, whichever library did it. fanotify reports that without
privileges since Linux 5.13. Where it is unavailable, as in many containers, no write is reported.
"""

import contextlib
import ctypes
import os
import struct
from collections.abc import Iterable

from stepmark.system_calls import check_result

_LIBC = ctypes.CDLL(None, use_errno=True)
_INIT_FLAGS = 0xC03  # FAN_REPORT_DFID_NAME | FAN_NONBLOCK | FAN_CLOEXEC
_MARK_ADD = 1
# FAN_ONDIR | FAN_EVENT_ON_CHILD | FAN_CREATE | FAN_MOVED_TO | FAN_CLOSE_WRITE
_EVENT_MASK = 0x48000188
_AT_FDCWD = -100
_AT_SYMLINK_FOLLOW, _AT_HANDLE_FID = 0x400, 0x200  # The second needs Linux 6.5.
_MAX_HANDLE_SIZE = 128
_EVENT = struct.Struct("=I16xi")
"""The length and the process id in struct fanotify_event_metadata."""
_HANDLE = struct.Struct("=12xI4x")
"""The length of the directory's handle in struct fanotify_event_info_fid. The name follows it."""


class OwnWrites:
    def __init__(self) -> None:
        self._process_id, self._descriptor = 0, -1
        self._handles: dict[str, set[bytes]] = {}

    def watch_directories(self, directories: Iterable[str]) -> None:
        if self._process_id != os.getpid():  # A fork must not take its parent's events.
            self._process_id, self._handles = os.getpid(), {}
            self._descriptor = _LIBC.fanotify_init(_INIT_FLAGS, os.O_RDONLY)
        mask = ctypes.c_uint64(_EVENT_MASK)
        for path in map(os.fsencode, directories) if self._descriptor >= 0 else ():
            with contextlib.suppress(OSError):  # Some file systems have no file handles.
                check_result(
                    _LIBC.fanotify_mark(self._descriptor, _MARK_ADD, mask, _AT_FDCWD, path)
                )

    def has_written(self, path: str) -> bool:
        """Whether it has created or written that entry of a watched directory."""
        directory, name = os.path.split(path)
        if not (handles := self.read_entries().get(name)):
            return False
        handle = _read_handle(directory or ".")
        return handle is None or handle in handles

    def read_entries(self) -> dict[str, set[bytes]]:
        """Return the handles of the directories in which it has written each name."""
        if self._process_id != os.getpid():
            return {}
        with contextlib.suppress(OSError):  # The queue is empty, or there is none.
            while events := os.read(self._descriptor, 1 << 16):
                offset = 0
                while offset < len(events):
                    length, process_id = _EVENT.unpack_from(events, offset)
                    record, offset = events[offset + _EVENT.size : offset + length], offset + length
                    if process_id == self._process_id and record:
                        end = _HANDLE.size + _HANDLE.unpack_from(record)[0]
                        name = os.fsdecode(record[end:].partition(b"\0")[0])
                        self._handles.setdefault(name, set()).add(record[_HANDLE.size : end])
        return self._handles

    def close(self) -> None:
        if self._process_id == os.getpid() and self._descriptor >= 0:
            os.close(self._descriptor)
        self._process_id = 0


def _read_handle(directory: str) -> bytes | None:
    """Return the `f_handle` that fanotify reports for `directory`, or None if that is unknown."""
    for flags in (_AT_SYMLINK_FOLLOW | _AT_HANDLE_FID, _AT_SYMLINK_FOLLOW):
        buffer = ctypes.create_string_buffer(
            struct.pack("=I", _MAX_HANDLE_SIZE), 8 + _MAX_HANDLE_SIZE
        )
        mount_id = ctypes.byref(ctypes.c_int())
        if _LIBC.name_to_handle_at(_AT_FDCWD, os.fsencode(directory), buffer, mount_id, flags) == 0:
            return buffer.raw[8 : 8 + struct.unpack_from("=I", buffer.raw)[0]]
    return None


own_writes = OwnWrites()
