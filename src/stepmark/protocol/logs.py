"""The bounded log files of a run directory, and the request with which a command reads them."""

import os
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

LOG_DIRECTORY_NAME = "logs"
ENTRY_DIRECTORY_NAME = "log-entries"
"""It has each rank's log again, as one LogEntry for each line of JSON."""
MAX_FILE_BYTES = 16 << 20
MAX_ENTRY_FILE_BYTES = 16 * MAX_FILE_BYTES
"""An entry has about 110 bytes beside its text, so only lines of a few characters reach this."""
DROPPED_LINES_TEXT = "[stepmark: this machine no longer has the rank's earlier lines]\n"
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


def append_to_log(
    path: Path, data: bytes, max_bytes: int, must_sync: bool = False, header: bytes = b""
) -> bool:
    """Return whether the file would have exceeded max_bytes, and has replaced the previous one.

    The new file then starts with header. Raises OSError.
    """
    with _rotation_lock:
        if is_full := path.is_file() and 0 < path.stat().st_size > max_bytes - len(data):
            path.replace(get_rotated_path(path))
    with path.open("ab") as log:
        log.write(header + data if is_full else data)
        if must_sync:
            log.flush()
            os.fsync(log.fileno())
    return is_full


def append_line(
    path: Path, line: bytes, max_bytes: int, must_sync: bool = False, header: bytes = b""
) -> None:
    """Like append_to_log. A full disk may have torn the last line, which must not swallow line."""
    is_torn = False
    with suppress(OSError), path.open("rb") as log:
        log.seek(-1, os.SEEK_END)
        is_torn = log.read() != b"\n"
    append_to_log(path, b"\n" * is_torn + line + b"\n", max_bytes, must_sync, header)


def append_entry(run_dir: str, entry: LogEntry, must_rotate: bool = False) -> None:
    """The entries rotate with the plain log. A file with a predecessor starts with a newline."""
    (directory := Path(run_dir, ENTRY_DIRECTORY_NAME)).mkdir(exist_ok=True)
    path, data = directory / f"rank-{entry.rank}.jsonl", msgspec.json.encode(entry)
    append_line(path, data, 0 if must_rotate else MAX_ENTRY_FILE_BYTES, header=b"\n")


def read_entry_files(run_dir: str | Path, rank: int | None) -> Iterator[bytes]:
    """Yield whole lines. Skip a file that cannot be read, as one that a rotation has renamed."""
    directory = Path(run_dir, ENTRY_DIRECTORY_NAME)
    for path in sorted(directory.glob(f"rank-{'*' if rank is None else rank}.jsonl*")):
        with suppress(OSError), path.open("rb") as file:
            if path.suffix == ".1" and file.readline() == b"\n":
                with suppress(msgspec.DecodeError):
                    yield _encode_drop_notice(msgspec.json.decode(file.readline(), type=LogEntry))
            file.seek(0)
            while content := file.read(MAX_FILE_BYTES) + file.readline():
                yield content


def _encode_drop_notice(first: LogEntry) -> bytes:
    notice = replace(first, unix_time=first.unix_time - 1e-6, text=DROPPED_LINES_TEXT)
    return msgspec.json.encode(notice) + b"\n"
