"""The bounded log files of a run directory, and the request with which a command reads them."""

import os
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

LOG_DIRECTORY_NAME = "logs"
ENTRY_DIRECTORY_NAME = "log-entries"
"""It has each rank's log again, as one LogEntry for each line of JSON."""
MAX_FILE_BYTES = 16 << 20
MAX_EVENT_LOG_BYTES = 256 << 20
_rotation_lock = threading.Lock()


class LogEntry(Struct, frozen=True, omit_defaults=True, gc=False):
    """Lines that an agent has received together from its worker."""

    unix_time: float
    machine: str
    rank: int
    generation: int
    step: int | None
    """The one in progress when the lines arrived. None before the worker has begun its steps."""
    text: str


class ReadLogs(Struct, frozen=True, tag=True):
    """The storage node replies with the JSON lines of each file as bytes, and then with None."""

    job_id: int
    rank: Annotated[int, Meta(ge=0)] | None


def get_rotated_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.1")


def append_to_log(path: Path, data: bytes, max_bytes: int, must_sync: bool = False) -> None:
    """A file that would exceed max_bytes first replaces the previous one. Raises OSError."""
    with _rotation_lock:
        if path.is_file() and 0 < path.stat().st_size > max_bytes - len(data):
            path.replace(get_rotated_path(path))
    with path.open("ab") as log:
        log.write(data)
        if must_sync:
            log.flush()
            os.fsync(log.fileno())


def append_entry(run_dir: str, entry: LogEntry) -> None:
    (directory := Path(run_dir, ENTRY_DIRECTORY_NAME)).mkdir(exist_ok=True)
    data = msgspec.json.encode(entry) + b"\n"
    append_to_log(directory / f"rank-{entry.rank}.jsonl", data, MAX_FILE_BYTES)


def read_entry_files(run_dir: str | Path, rank: int | None) -> Iterator[bytes]:
    """Skip a file that cannot be read, as one that a rotation has just renamed."""
    directory = Path(run_dir, ENTRY_DIRECTORY_NAME)
    for path in sorted(directory.glob(f"rank-{'*' if rank is None else rank}.jsonl*")):
        with suppress(OSError):
            yield path.read_bytes()
