"""Tells the files that this process has written from those of other programs.

Only the kernel knows who wrote a file, whichever library did it. fanotify reports that without
privileges since Linux 5.13. Where it is unavailable, as in many containers, an audit hook can
report the writes of Python code.
"""

import contextlib
import ctypes
import os
import select
import struct
import sys
import threading
from collections.abc import Iterable
from typing import Any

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
_PATH_INDEXES = {"open": 0, "os.mkdir": 0, "os.rename": 1, "os.link": 1, "os.symlink": 1}
"""By audit event, the argument with the path of the entry that it may create."""
_POLL_MILLISECONDS = 1000


class OwnWrites:
    def __init__(self) -> None:
        self._process_id, self._descriptor = 0, -1
        self._handles: dict[str, set[bytes]] = {}
        self._lock = threading.Lock()
        self._reader: threading.Thread | None = None
        self._audited_paths: set[str] | None = None
        self._has_audit_hook = False

    def watch_directories(self, directories: Iterable[str]) -> bool:
        """Return whether the kernel watches all of them."""
        if self._process_id != os.getpid():  # A fork must not take its parent's events.
            self._process_id, self._handles = os.getpid(), {}
            self._lock, self._reader, self._audited_paths = threading.Lock(), None, None
            self._descriptor = _LIBC.fanotify_init(_INIT_FLAGS, os.O_RDONLY)
        mask = ctypes.c_uint64(_EVENT_MASK)
        results = [  # Some file systems have no file handles.
            _LIBC.fanotify_mark(self._descriptor, _MARK_ADD, mask, _AT_FDCWD, os.fsencode(path))
            for path in directories
        ]
        return not any(results)

    def start_reader(self) -> None:
        """Keep the kernel's queue empty, because it drops the events beyond the first 16,384."""
        if self._process_id == os.getpid() and self._descriptor >= 0 and self._reader is None:
            self._reader = threading.Thread(
                target=self._read_continuously, name="stepmark-writes", daemon=True
            )
            self._reader.start()

    def start_auditing(self) -> None:
        """Also record the entries that Python code creates. The hook slows down each `id`."""
        if self._audited_paths is None:
            self._audited_paths = set()
        if not self._has_audit_hook:
            self._has_audit_hook = True
            sys.addaudithook(self._record_event)

    def _record_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _PATH_INDEXES or self._audited_paths is None:
            return
        if event != "open" or arguments[2] & os.O_CREAT:
            with contextlib.suppress(TypeError, OSError, ValueError):  # It may be a descriptor.
                self._audited_paths.add(_resolve_entry(arguments[_PATH_INDEXES[event]]))

    def _read_continuously(self) -> None:
        (poll := select.poll()).register(self._descriptor, select.POLLIN)
        while self._reader is threading.current_thread():
            if poll.poll(_POLL_MILLISECONDS):
                self.read_entries()

    def has_any_write(self) -> bool:
        return bool(self._audited_paths or self.read_entries())

    def has_written(self, path: str) -> bool:
        """Whether it has created or written that entry of a watched directory."""
        if self._audited_paths and _resolve_entry(path) in self._audited_paths:
            return True
        directory, name = os.path.split(path)
        if not (handles := self.read_entries().get(name)):
            return False
        handle = _read_handle(directory or ".")
        return handle is None or handle in handles

    def read_entries(self) -> dict[str, set[bytes]]:
        """Return the handles of the directories in which it has written each name."""
        if self._process_id != os.getpid():
            return {}
        with self._lock, contextlib.suppress(OSError):  # The queue is empty, or there is none.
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
            with self._lock:
                os.close(self._descriptor)
                self._descriptor = -1
        self._process_id, self._reader, self._audited_paths = 0, None, None


def _resolve_entry(path: Any) -> str:
    directory, name = os.path.split(os.fsdecode(path))
    return os.path.join(os.path.realpath(directory), name)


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
