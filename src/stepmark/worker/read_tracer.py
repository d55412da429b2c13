"""A program that traces the file accesses of its parent, and of its threads and descendants.

It runs without site-packages, so it imports only the standard library. It prints one line when it
has attached and one when it exits: the reason to discard the parent, or nothing. It exits at the
first such reason, or when asked. That ends the tracing, so the promoted process pays nothing.
See journal/prestart.md.
"""

import ctypes
import os
import signal
import stat
import struct
import sys
from contextlib import suppress
from pathlib import PurePath
from typing import NamedTuple

EXIT_PATH = "/proc/stepmark/exit"
"""The parent requests the exit by accessing it, which orders that after its other accesses."""
_NAME_SERVICE_DIRECTORIES = ("/var/run/nscd/", "/var/lib/sss/", "/run/systemd/")
"""Of the sockets through which the C library looks up users and hosts."""
_SYSCALL, _SEIZE, _INTERRUPT, _LISTEN, _GET_SYSCALL_INFO = 24, 0x4206, 0x4207, 0x4208, 0x420E
_OPTIONS = 0x1F  # PTRACE_O_TRACE{SYSGOOD,FORK,VFORK,CLONE,EXEC}
_EVENT_STOP, _WAIT_ALL, _AT_FDCWD, _MAX_PATH_BYTES = 128, 0x40000000, -100, 4096
_SYSCALL_STOP, _SYSCALL_ENTRY = signal.SIGTRAP | 0x80, 1
_SOCKET_FAMILY_BYTES = 2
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
    (80, 49, "stat", [(None, 0)]),  # chdir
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
    (76, 45, "write", [(None, 0)]),  # truncate
    (280, 88, "write", [(0, 1)]),  # utimensat
    (1, 64, "write", [(0, None)]),  # write
    (18, 68, "write", [(0, None)]),  # pwrite64
    (20, 66, "write", [(0, None)]),  # writev
    (40, 71, "write", [(0, None)]),  # sendfile
    (77, 46, "write", [(0, None)]),  # ftruncate
    (285, 47, "write", [(0, None)]),  # fallocate
    (296, 70, "write", [(0, None)]),  # pwritev
    (326, 285, "write", [(2, None)]),  # copy_file_range
    (328, 287, "write", [(0, None)]),  # pwritev2
    (42, 203, "connect", []),  # connect
    (0, 63, "receive", []),  # read
    (19, 65, "receive", []),  # readv
    (45, 207, "receive", []),  # recvfrom
    (47, 212, "receive", []),  # recvmsg
)
_CALLS_BY_ARCHITECTURE: dict[int, dict[int | None, tuple[str, _Operands]]] = {
    0xC000003E: {call[0]: call[2:] for call in _CALLS},
    0xC00000B7: {call[1]: call[2:] for call in _CALLS},
}
_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.ptrace.argtypes = (ctypes.c_long,) * 4


class DiscardError(Exception):
    """A new process might read something else than the traced one has."""


class _Version(NamedTuple):
    content: tuple[int, ...] | None
    """The inode, and the size and mtime of a regular file. None if the path is missing."""
    link_count: int = 0
    change_time: int = 0

    def differs_from(self, other: "_Version", compares_change_time: bool) -> bool:
        """A new hard link changes the ctime too."""
        is_touched = self.link_count == other.link_count and self.change_time != other.change_time
        return self.content != other.content or (compares_change_time and is_touched)


class FileVersions:
    """What the set-up has seen of the file system, with its own changes applied.

    A version is compared before each of the set-up's own writes, and replaced after it. So another
    process's change shows, whenever it happens.
    """

    def __init__(self) -> None:
        self._versions: dict[str, _Version] = {}
        self._listings: dict[str, set[str]] = {}
        self._aliases: dict[str, set[str]] = {}
        """The recorded paths, by their resolved form."""
        self._read_paths: set[str] = set()
        self._written_paths: set[str] = set()
        self._pending_writes: dict[int, tuple[list[str], set[str]]] = {}
        """By thread id, the paths of its current call and the recorded paths that it may change."""

    def record_access(self, path: str, access: str) -> None:
        """Call it before a read."""
        if _is_volatile(path):
            return
        if access == "list":
            if path not in self._listings:
                self._listings[path] = _list_names(path)
        elif path not in self._versions or (access == "read" and self._is_log(path)):
            self._versions[path] = _read_version(path)
            self._aliases.setdefault(os.path.realpath(path), set()).add(path)
        if access == "read":
            self._read_paths.add(path)

    def begin_write(self, thread_id: int, paths: list[str], is_overwrite: bool) -> None:
        """`is_overwrite` means that the call gives the set-up no access to earlier content."""
        paths = [path for path in paths if not _is_volatile(path)]
        roots = {*paths, *map(os.path.realpath, paths)}
        affected = {alias for root in roots for alias in self._aliases.get(root, ())}
        affected |= roots & self._versions.keys()
        if is_overwrite:
            self._written_paths |= roots | affected
        if any(os.path.isdir(path) or os.path.islink(path) for path in paths):
            prefixes = tuple(f"{root}/" for root in roots)
            affected.update(path for path in self._versions if path.startswith(prefixes))
        in_progress = [path for _, others in self._pending_writes.values() for path in others]
        for path in affected.difference(in_progress):
            self._check_version(path)
        self._pending_writes[thread_id] = paths, affected

    def end_write(self, thread_id: int, has_failed: bool) -> None:
        paths, affected = self._pending_writes.pop(thread_id, ((), ()))
        for path in () if has_failed else affected:
            self._versions[path] = _read_version(path)
            self._aliases.setdefault(os.path.realpath(path), set()).add(path)
        for directory, name in () if has_failed else map(os.path.split, paths):
            names = self._listings.get(os.path.realpath(directory), set())
            (names.add if os.path.lexists(f"{directory}/{name}") else names.discard)(name)

    def check_versions(self) -> None:
        for path in self._versions:
            self._check_version(path)
        for path, names in self._listings.items():
            if _list_names(path) != names:
                raise _create_change_error(path)

    def _check_version(self, path: str) -> None:
        """The calls that change only a ctime, such as chmod, are not traced."""
        is_own = path in self._written_paths
        if not self._is_log(path) and _read_version(path).differs_from(
            self._versions[path], not is_own
        ):
            raise _create_change_error(path)

    def _is_log(self, path: str) -> bool:
        """Whether the set-up has written a file without reading it. The running worker may too."""
        return path in self._written_paths and path not in self._read_paths


def _create_change_error(path: str) -> DiscardError:
    return DiscardError(f"{path} has changed since its set-up read it")


def _is_volatile(path: str) -> bool:
    """The link of a pipe's or a socket's descriptor is no absolute path."""
    is_virtual = path.startswith(("/proc/", "/sys/", "/dev/")) and not path.startswith("/dev/shm/")
    return is_virtual or "/__pycache__" in path or not path.startswith("/")


def _list_names(directory: str) -> set[str]:
    try:
        return set(os.listdir(directory)) - {"__pycache__"}
    except OSError:
        return set()


def _read_version(path: str) -> _Version:
    try:
        status = os.stat(path)
    except OSError:
        return _Version(None)
    if not stat.S_ISREG(status.st_mode):
        return _Version((status.st_ino,))
    content = status.st_ino, status.st_size, status.st_mtime_ns
    return _Version(content, status.st_nlink, status.st_ctime_ns)


class Tracer:
    def __init__(self, pid: int) -> None:
        self.versions = FileVersions()
        self._pid = pid
        self._info = ctypes.create_string_buffer(_SYSCALL_INFO.size)
        self._server_sockets: set[str] = set()
        """The links of the Unix sockets that the set-up has connected to a server."""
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
            self.versions.end_write(thread_id, has_failed=bool(arguments[0] & 0xFF))
            return
        if architecture not in _CALLS_BY_ARCHITECTURE:
            raise OSError(f"the system calls of architecture {architecture:#x} are unknown")
        access, operands = _CALLS_BY_ARCHITECTURE[architecture].get(number, ("", []))
        if access in ("connect", "receive"):
            self._handle_socket_call(thread_id, access, arguments)
            return
        paths = []
        for directory_index, path_index in operands:
            descriptor = _AT_FDCWD if directory_index is None else arguments[directory_index]
            address = 0 if path_index is None else arguments[path_index]
            if path := _resolve_path(thread_id, ctypes.c_int(descriptor).value, address):
                paths.append(path)
        if not paths:
            return
        self._is_done |= paths == [EXIT_PATH]
        flags = arguments[(operands[0][1] or 0) + 1] if access == "open" else 0
        is_overwrite = access == "write" or bool(flags & (os.O_WRONLY | os.O_TRUNC))
        if not is_overwrite:
            self.versions.record_access(paths[0], "read" if access == "open" else access)
        if is_overwrite or flags & os.O_CREAT:
            self.versions.begin_write(thread_id, paths, is_overwrite)

    def _handle_socket_call(self, thread_id: int, access: str, arguments: list[int]) -> None:
        """No comparison can show whether a server would answer a new process differently."""
        path = f"/proc/{thread_id}/fd/{ctypes.c_int(arguments[0]).value}"
        with suppress(FileNotFoundError):
            if not (link := os.readlink(path)).startswith("socket:"):
                return
            protocol = os.getxattr(path, "system.sockprotoname")
            if access == "connect" and protocol.startswith(b"UNIX"):
                name = _read_string(thread_id, arguments[1] + _SOCKET_FAMILY_BYTES)
                if not name.startswith(_NAME_SERVICE_DIRECTORIES):
                    self._server_sockets.add(link)
            elif access == "receive" and (b"TCP" in protocol or link in self._server_sockets):
                raise DiscardError(
                    "its set-up has read from a server, whose data cannot be compared; read that "
                    "after the first collective, or from a file"
                )


def _read_string(thread_id: int, address: int) -> str:
    """Return an empty string if the call fails too, or its thread has been killed."""
    try:
        with open(f"/proc/{thread_id}/mem", "rb", buffering=0) as memory:
            data = os.pread(memory.fileno(), _MAX_PATH_BYTES, address)
    except PermissionError:
        raise
    except (OSError, OverflowError):
        return ""
    return os.fsdecode(data.partition(b"\0")[0])


def _resolve_path(thread_id: int, descriptor: int, address: int) -> str:
    """Return the path at address, or for a null address that of descriptor. Empty if none."""
    name = _read_string(thread_id, address) if address else ""
    if address and not name:
        return ""
    if not name.startswith("/"):
        link = "cwd" if descriptor == _AT_FDCWD else f"fd/{descriptor}"
        try:
            name = os.path.join(os.readlink(f"/proc/{thread_id}/{link}"), name)
        except (FileNotFoundError, ProcessLookupError):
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
        tracer.versions.check_versions()
        reason = ""
    except DiscardError as error:
        reason = str(error)
    except OSError as error:
        reason = f"the reads of its set-up cannot be traced: {error}"
    with suppress(BrokenPipeError):
        os.write(1, os.fsencode(reason.replace("\n", " ")) + b"\n")
    os._exit(0)


if __name__ == "__main__":
    main()
