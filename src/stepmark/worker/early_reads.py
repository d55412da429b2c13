"""Follows what a set-up reads before its assignment. See journal/prestart.md."""

import os
import stat
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any

_PROGRAM_EVENTS = frozenset(("subprocess.Popen", "os.system", "os.posix_spawn", "os.exec"))
_VOLATILE_DIRECTORIES = ("/proc/", "/sys/", "/dev/")
_Version = tuple[int, int, int]


class EarlyReads:
    """Sees what Python's own functions open and start. A process has at most one."""

    def __init__(self, handle_program_start: Callable[[], object]) -> None:
        self._handle_program_start = handle_program_start
        self._versions: dict[str, _Version | None] = {}
        """By path. None if the file is missing, or if this process has written it."""
        self._events = {"open", *_PROGRAM_EVENTS}
        events, handle_event = self._events, self._handle_event

        def filter_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event in events:
                handle_event(event, arguments)

        sys.addaudithook(filter_event)  # Python cannot remove it again.

    def find_changed_file(self) -> str | None:
        """Stop following, and return a file that has other content than the set-up may have read.

        A file that has been deleted does not count, because a set-up removes its temporary files.
        """
        self._events.clear()
        versions, self._versions = self._versions.copy(), {}
        return next(
            (
                path
                for path, old in versions.items()
                if old and _read_version(path) not in (old, None)
            ),
            None,
        )

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event != "open":
            self._handle_program_start()
            return
        file, _, flags = arguments
        if isinstance(file, int):
            return
        with suppress(OSError):  # The working directory may have been deleted.
            path = os.path.abspath(os.fsdecode(file))
            if flags & os.O_ACCMODE != os.O_RDONLY:
                self._versions[path] = None
            elif path not in self._versions and not _is_volatile(path):
                self._versions[path] = _read_version(path)


def _is_volatile(path: str) -> bool:
    return path.startswith(_VOLATILE_DIRECTORIES) or "/__pycache__/" in path


def _read_version(path: str) -> _Version | None:
    with suppress(OSError, ValueError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return status.st_ino, status.st_size, status.st_mtime_ns  # A new link changes ctime.
    return None
