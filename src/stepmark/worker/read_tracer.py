"""A program that traces the file accesses of its parent, and of its threads and descendants.

It runs without site-packages, so it imports only the standard library. It prints one line when it
has attached and one when it exits: the reason to discard the parent, or nothing. Its exit ends the
tracing, so the promoted process pays nothing. See journal/prestart.md.
"""

import ctypes
import os
import signal
import stat
import struct
import sys
from contextlib import suppress
from pathlib import PurePath

SETUP_END_PATH, EXIT_PATH = "/proc/stepmark/setup-end", "/proc/stepmark/exit"
"""The parent sends a request by accessing one, which orders it after its other accesses."""
_SYSCALL, _SEIZE, _INTERRUPT, _LISTEN, _GET_SYSCALL_INFO = 24, 0x4206, 0x4207, 0x4208, 0x420E
_OPTIONS = 0x1F  # PTRACE_O_TRACE{SYSGOOD,FORK,VFORK,CLONE,EXEC}
_EVENT_STOP, _WAIT_ALL, _AT_FDCWD, _MAX_PATH_BYTES = 128, 0x40000000, -100, 4096
_SYSCALL_STOP, _SYSCALL_ENTRY = signal.SIGTRAP | 0x80, 1
_SYSCALL_INFO = struct.Struct("=B3xI16x7Q")
_Operands = list[tuple[int | None, int | None]]
_CALLS: tuple[tuple[int, int | None, str, _Operands], ...] = (
    # The numbers on x86-64 and AArch64, the access, and the argument indexes of each directory
    # descriptor and path. The flags of an "open" follow its path.
    (2, None, "open", [(None, 0)]),  # open
    (257, 56, "open", [(0, 1)]),  # openat
    (437, 437, "read", [(0, 1)]),  # openat2
    (59, 221, "read", [(None, 0)]),  # execve
    (322, 281, "read", [(0, 1)]),  # execveat
    (78, None, "list", [(0, None)]),  # getdents
    (217, 61, "list", [(0, None)]),  # getdents64
    (4, None, "stat", [(None, 0)]),  # stat
    (6, None, "stat", [(None, 0)]),  # lstat
    (21, None, "stat", [(None, 0)]),  # access
    (89, None, "stat", [(None, 0)]),  # readlink
    (262, 79, "stat", [(0, 1)]),  # newfstatat
    (267, 78, "stat", [(0, 1)]),  # readlinkat
    (269, 48, "stat", [(0, 1)]),  # faccessat
    (332, 291, "stat", [(0, 1)]),  # statx
    (439, 439, "stat", [(0, 1)]),  # faccessat2
    (82, None, "write", [(None, 0), (None, 1)]),  # rename
    (83, None, "write", [(None, 0)]),  # mkdir
    (84, None, "write", [(None, 0)]),  # rmdir
    (85, None, "write", [(None, 0)]),  # creat
    (86, None, "write", [(None, 1)]),  # link
    (87, None, "write", [(None, 0)]),  # unlink
    (88, None, "write", [(None, 1)]),  # symlink
    (258, 34, "write", [(0, 1)]),  # mkdirat
    (263, 35, "write", [(0, 1)]),  # unlinkat
    (264, 38, "write", [(0, 1), (2, 3)]),  # renameat
    (265, 37, "write", [(2, 3)]),  # linkat
    (266, 36, "write", [(1, 2)]),  # symlinkat
    (316, 276, "write", [(0, 1), (2, 3)]),  # renameat2
)
_CALLS_BY_ARCHITECTURE: dict[int, dict[int | None, tuple[str, _Operands]]] = {
    0xC000003E: {call[0]: call[2:] for call in _CALLS},
    0xC00000B7: {call[1]: call[2:] for call in _CALLS},
}
_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.ptrace.argtypes = (ctypes.c_long,) * 4


class FileVersions:
    """What the set-up has seen of the file system."""

    def __init__(self) -> None:
        self._versions: dict[tuple[str, bool], object] = {}
        """By path, and by whether it is the listing of a directory."""
        self._read_paths: set[str] = set()
        self._written_paths: set[str] = set()

    def record_access(self, path: str, access: str) -> None:
        """Call it before a read, and after a write that has succeeded."""
        is_volatile = path.startswith(("/proc/", "/sys/", "/dev/")) or "/__pycache__" in path
        if is_volatile and not path.startswith("/dev/shm/"):
            return
        if access == "write":
            self._written_paths.add(path)
            return
        if access == "read":
            self._read_paths.add(path)
        if (key := (path, access == "list")) not in self._versions:
            self._versions[key] = _read_version(*key)

    def accept_own_writes(self) -> None:
        """Compare what the set-up has written itself only from now on."""
        written = self._written_paths
        parents = set(map(os.path.dirname, written))
        for key in list(self._versions) if written else ():
            path, is_listing = key
            if path in written and not is_listing and path not in self._read_paths:
                del self._versions[key]  # Such as a log, to which the running worker appends too.
            elif path in (parents if is_listing else written) or not written.isdisjoint(
                map(str, PurePath(path).parents)
            ):
                self._versions[key] = _read_version(*key)

    def find_changed_path(self) -> str | None:
        versions = self._versions.items()
        return next((key[0] for key, old in versions if _read_version(*key) != old), None)


def _read_version(path: str, is_listing: bool) -> object:
    """The change time is left out, because a new hard link changes it."""
    try:
        if is_listing:
            return hash(frozenset(os.listdir(path)) - {"__pycache__"})
        status = os.stat(path)
    except OSError:
        return None
    if stat.S_ISREG(status.st_mode):
        return status.st_ino, status.st_size, status.st_mtime_ns
    return status.st_ino


class Tracer:
    def __init__(self, pid: int) -> None:
        self.versions = FileVersions()
        self._pid = pid
        self._info = ctypes.create_string_buffer(_SYSCALL_INFO.size)
        self._pending_writes: dict[int, list[str]] = {}
        """By thread id: the paths that its current call changes if it succeeds."""
        self._is_done = False

    def attach_threads(self) -> None:
        """The kernel attaches the threads that an attached thread starts."""
        known: set[str] = set()
        while new := set(os.listdir(f"/proc/{self._pid}/task")) - known:
            known |= new
            for thread_id in map(int, new):
                with suppress(ProcessLookupError, FileNotFoundError):
                    if not _is_attached_or_exiting(thread_id):
                        _call_ptrace(_SEIZE, thread_id, 0, _OPTIONS)
                        _call_ptrace(_INTERRUPT, thread_id)

    def record_open_files(self) -> None:
        """The set-up may read what the job's import has opened or mapped. Code does not count."""
        directory = f"/proc/{self._pid}"
        with open(f"{directory}/maps", errors="surrogateescape") as file:
            mappings = [line.rstrip("\n").split(maxsplit=5) for line in file]
        paths = {m[-1] for m in mappings} - {m[-1] for m in mappings if "x" in m[1]}
        for link in os.scandir(f"{directory}/fd"):
            with suppress(FileNotFoundError):
                if link.stat(follow_symlinks=False).st_mode & stat.S_IRUSR:
                    paths.add(os.readlink(link))
        for path in filter(os.path.isabs, paths):
            self.versions.record_access(path, "read")

    def trace_calls(self) -> None:
        """Return when the parent requests it, or has exited."""
        while not self._is_done:
            thread_id, status = os.waitpid(-1, _WAIT_ALL)
            if not os.WIFSTOPPED(status):
                self._is_done = thread_id == self._pid
                continue
            number, event = os.WSTOPSIG(status), status >> 16
            with suppress(ProcessLookupError):  # The thread has been killed.
                if number == _SYSCALL_STOP:
                    self._handle_call(thread_id)
                is_suspended = event == _EVENT_STOP and number != signal.SIGTRAP
                delivered = 0 if event or number == _SYSCALL_STOP else number
                _call_ptrace(_LISTEN if is_suspended else _SYSCALL, thread_id, 0, delivered)

    def _handle_call(self, thread_id: int) -> None:
        _call_ptrace(_GET_SYSCALL_INFO, thread_id, len(self._info), ctypes.addressof(self._info))
        stage, architecture, number, *arguments = _SYSCALL_INFO.unpack(self._info)
        if stage != _SYSCALL_ENTRY:
            has_failed = arguments[0] & 0xFF
            for path in self._pending_writes.pop(thread_id, ()):
                if not has_failed:
                    self.versions.record_access(path, "write")
            return
        if architecture not in _CALLS_BY_ARCHITECTURE:
            raise OSError(f"the system calls of architecture {architecture:#x} are unknown")
        access, operands = _CALLS_BY_ARCHITECTURE[architecture].get(number, ("", []))
        for directory_index, path_index in operands:
            descriptor = _AT_FDCWD if directory_index is None else arguments[directory_index]
            address = None if path_index is None else arguments[path_index]
            if not (path := _resolve_path(thread_id, ctypes.c_int(descriptor).value, address)):
                continue
            flags = arguments[path_index + 1] if access == "open" and path_index is not None else 0
            if path == SETUP_END_PATH:
                self.versions.accept_own_writes()
            self._is_done |= path == EXIT_PATH
            if access == "write" or flags & (os.O_ACCMODE | os.O_CREAT):
                self._pending_writes.setdefault(thread_id, []).append(path)
            if access != "write" and not flags & (os.O_WRONLY | os.O_TRUNC):
                self.versions.record_access(path, "read" if access == "open" else access)


def _resolve_path(thread_id: int, descriptor: int, address: int | None) -> str:
    """Return the absolute path at address, or that of descriptor. Empty if the call has none."""
    try:
        name = ""
        if address is not None:
            with open(f"/proc/{thread_id}/mem", "rb", buffering=0) as memory:
                data = os.pread(memory.fileno(), _MAX_PATH_BYTES, address)
            if not (name := os.fsdecode(data.partition(b"\0")[0])):
                return ""
        if not name.startswith("/"):
            link = "cwd" if descriptor == _AT_FDCWD else f"fd/{descriptor}"
            name = os.path.join(os.readlink(f"/proc/{thread_id}/{link}"), name)
    except PermissionError:
        raise
    except (OSError, OverflowError):  # The call fails too, or its thread has been killed.
        return ""
    return str(PurePath(name))


def _is_attached_or_exiting(thread_id: int) -> bool:
    with open(f"/proc/{thread_id}/status", "rb") as file:
        status = file.read()
    return b"\nTracerPid:\t%d\n" % os.getpid() in status or b"\nVmSize:" not in status


def _call_ptrace(request: int, thread_id: int, address: int = 0, data: int = 0) -> None:
    if _LIBC.ptrace(request, thread_id, address, data) < 0:
        raise OSError(ctypes.get_errno(), f"ptrace: {os.strerror(ctypes.get_errno())}")


def main() -> None:
    for number in (signal.SIGINT, signal.SIGTERM):  # The whole process group may get them.
        signal.signal(number, signal.SIG_IGN)
    tracer = Tracer(int(sys.argv[1]))
    os.read(0, 1)  # The parent has permitted the tracing.
    try:
        tracer.attach_threads()
        tracer.record_open_files()
        os.write(1, b"\n")
        tracer.trace_calls()
        path = tracer.versions.find_changed_path()
        reason = f"{path} has changed since its set-up read it" if path else ""
    except OSError as error:
        reason = f"the reads of its set-up cannot be traced: {error}"
    with suppress(BrokenPipeError):
        os.write(1, os.fsencode(reason.replace("\n", " ")) + b"\n")
    os._exit(0)


if __name__ == "__main__":
    main()
