"""The files in a run directory, apart from those of its storage nodes."""

import os
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from stepmark.errors import StepmarkError, UsageError
from stepmark.files import replace_file
from stepmark.protocol.process import read_stat_fields
from stepmark.protocol.text import get_natural_order
from stepmark.quorum.envelope import FORMAT_VERSION, decode_envelope, get_format_version
from stepmark.quorum.record import ControlRecord
from stepmark.reader.lease import find_remote_holder
from stepmark.storage.control_files import STATE_FILE, read_state
from stepmark.transport.handshake import Credentials, TlsFiles
from stepmark.transport.sockets import Address
from stepmark.transport.tokens import read_secret

TOKEN_NAME = "token"
CREATED_NAME = "created"
"""Exists once the job is created. From then on, empty storage is an error, not a new job.

It holds the job's id, except in a format before version 4.
"""
LAUNCH_NAME = "launch.json"
DirectoryIdentity = tuple[str, int]
"""A path and an inode."""


class LaunchInfo(msgspec.Struct, frozen=True):
    """How to reach the processes of the last launch."""

    pid: int
    start_ticks: str
    coordinators: tuple[Address, ...]
    is_local: bool
    token_file: str
    job_name: str
    tls: TlsFiles | None
    is_network_trusted: bool = False
    directory_inode: int | None = None
    """Tells the run directory from a copy of it."""
    failure_domains: dict[str, str] = {}
    """The last --failure-domain of each --host that has used the run directory."""
    machine_address: Address | None = None
    """Where the machine runs a coordinator, or refers to one."""

    is_copy: bool = False
    """The directory is a copy of another, and has not been launched with --archive since."""
    directories: tuple[DirectoryIdentity, ...] = ()
    """The originals that the last launch has found, and then the run directory itself."""

    def load_credentials(self) -> Credentials:
        secret = read_secret(Path(self.token_file), self.job_name)
        return Credentials(secret, self.job_name, self.tls, self.is_network_trusted)


def read_start_ticks(pid: int) -> str | None:
    """Return what tells a live process from a later one with the same pid."""
    try:
        fields = read_stat_fields(pid)
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if fields[0] == b"Z" else fields[19].decode()


def write_launch_info(
    run_dir: Path,
    coordinators: tuple[Address, ...],
    is_local: bool,
    token_file: Path,
    credentials: Credentials,
    failure_domains: dict[str, str] | None = None,
    machine_address: Address | None = None,
    is_copy: bool = False,
    originals: Iterable[DirectoryIdentity] = (),
) -> None:
    pid, inode = os.getpid(), run_dir.stat().st_ino
    info = LaunchInfo(
        pid,
        read_start_ticks(pid) or "",
        coordinators,
        is_local,
        str(token_file.resolve()),
        credentials.job_name,
        credentials.tls,
        credentials.is_network_trusted,
        inode,
        failure_domains or {},
        machine_address,
        is_copy,
        (*originals, (str(run_dir), inode)),
    )
    replace_file(run_dir / LAUNCH_NAME, msgspec.json.encode(info))


class LaunchFileRestorer:
    """Writes a running launch's files again after a wipe of its run directory."""

    def __init__(self, run_dir: Path) -> None:
        self._run_dir = run_dir
        self._info = read_launch_info(run_dir)
        self._was_created = False

    def restore_files(self) -> None:
        """CREATED_NAME waits until a node holds the job again. Raises OSError."""
        run_dir = self._run_dir
        if not os.path.lexists(run_dir / LAUNCH_NAME):
            info = msgspec.structs.replace(self._info, directory_inode=run_dir.stat().st_ino)
            replace_file(run_dir / LAUNCH_NAME, msgspec.json.encode(info))
        if os.path.lexists(run_dir / CREATED_NAME):
            self._was_created = True
        elif self._was_created and (job_id := read_job_id(run_dir)):
            write_job_id(run_dir, job_id)


def read_launch_info(run_dir: Path, timeout_seconds: float = 0.0) -> LaunchInfo:
    deadline = time.monotonic() + timeout_seconds
    while not (run_dir / LAUNCH_NAME).exists() and time.monotonic() < deadline:
        time.sleep(0.02)
    try:
        return msgspec.json.decode((run_dir / LAUNCH_NAME).read_bytes(), type=LaunchInfo)
    except (FileNotFoundError, NotADirectoryError):
        raise UsageError(f"{run_dir} is not a run directory: it has no {LAUNCH_NAME}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UsageError(
            f"{run_dir / LAUNCH_NAME} is damaged ({error}); the next launch writes it again"
        ) from None


def is_copied_directory(run_dir: Path) -> bool:
    """Whether the archive that its record names is written from another directory."""
    try:
        info = read_launch_info(run_dir)
    except (UsageError, OSError):
        return False
    return info.is_copy or info.directory_inode not in (None, run_dir.stat().st_ino)


def is_running_on_this_host(run_dir: Path, info: LaunchInfo) -> bool:
    is_alive = read_start_ticks(info.pid) == info.start_ticks
    is_original = info.directory_inode in (None, run_dir.stat().st_ino)
    return is_alive and is_original and not find_remote_holder(run_dir)


def write_job_id(run_dir: Path, job_id: int) -> None:
    replace_file(run_dir / CREATED_NAME, b"%x\n" % job_id)


def read_job_id(run_dir: Path) -> int:
    """Return the job that the directory of a `node` command belongs to, or 0."""
    try:
        return int((run_dir / CREATED_NAME).read_bytes(), 16)
    except (FileNotFoundError, ValueError):
        pass
    for name in ("storage", "witness"):
        with suppress(OSError):  # The node reports an unreadable file itself.
            if (state := read_state(run_dir / name)) and state.job_id:
                return state.job_id
    return 0


def read_stored_vote(run_dir: Path) -> tuple[int, ControlRecord] | None:
    """Return the node id and the record of a `node` command's storage node or witness."""
    for name in ("storage", "witness"):
        with suppress(OSError, StepmarkError):  # The node reports an unreadable file itself.
            if (state := read_state(run_dir / name)) and state.encoded_record:
                return state.node_id, decode_envelope(state.encoded_record, ControlRecord)
    return None


def list_known_machines(run_dir: Path, info: LaunchInfo) -> list[Address]:
    """Return the machines beyond info.coordinators that may lead to the job's coordinators."""
    addresses = [info.machine_address] if info.machine_address else []
    if not is_running_on_this_host(run_dir, info) and (vote := read_stored_vote(run_dir)):
        coordinators = vote[1].membership.coordinators
        addresses += [*coordinators.appointed, *coordinators.successors.values()]
    return addresses


def count_nodes_per_disk(run_dir: Path) -> int | None:
    """Return the largest number of a local run's storage nodes on one file system."""
    counts: Counter[int] = Counter()
    for path in list_storage_directories(run_dir):
        with suppress(FileNotFoundError):
            counts[path.stat().st_dev] += 1
    return max(counts.values(), default=None)


def read_format_version(run_dir: Path) -> int:
    """Return the newest format of the nodes' votes, or the current one if none is readable."""
    versions = []
    for directory in list_node_directories(run_dir):
        with suppress(OSError):  # The node reports an unreadable file itself.
            versions.append(get_format_version((directory / STATE_FILE).read_bytes()))
    return max(filter(None, versions), default=FORMAT_VERSION)


def list_node_directories(run_dir: Path) -> list[Path]:
    """Return those of the storage nodes and witnesses, of a local run or of one machine."""
    paths = [path for path in (run_dir / "storage", run_dir / "witness") if path.is_dir()]
    return paths + list_storage_directories(run_dir) + list_witness_directories(run_dir)


def list_storage_directories(run_dir: Path) -> list[Path]:
    return _list_node_directories(run_dir, "storage-")


def list_witness_directories(run_dir: Path) -> list[Path]:
    return _list_node_directories(run_dir, "witness-")


def _list_node_directories(run_dir: Path, prefix: str) -> list[Path]:
    """A user's copy, such as storage-0.backup, is not a node."""
    paths = (p for p in run_dir.glob(f"{prefix}*/") if p.name.removeprefix(prefix).isdecimal())
    return sorted(paths, key=lambda path: get_natural_order(path.name))
