"""Samples the files that a dataset's variables name. It may read them at any time."""

import os
from contextlib import suppress
from pathlib import PurePath
from typing import Any

import numpy as np
import xxhash

from stepmark.worker.user_code import START_TIME

MAX_VARIABLE_COUNT = 32
_MAX_FILE_COUNT, _RUN_COUNT, _RUN_BYTES = 32, 64, 8 * 1024
"""Of one variable. Its digest must not depend on how many others there are."""


def list_named_files(value: Any) -> list[str]:
    """Accept a path, or a list of paths or of records that begin with one.

    Return nothing if a file is newer than this process, as the log or a cache of its set-up is.
    """
    items = value if type(value) in (list, tuple) else [value]
    if not items or not os.path.isfile(_get_path(items[0])):
        return []
    indexes = np.linspace(0, len(items) - 1, min(len(items), _MAX_FILE_COUNT), dtype=int)
    paths = [_get_path(items[index]) for index in indexes]
    return [] if any(is_newer_than_process(time) for _, time in read_versions(paths)) else paths


def is_newer_than_process(change_time_ns: int) -> bool:
    return change_time_ns / 1e9 > START_TIME


def list_all_paths(value: Any) -> list[str]:
    """Call it for a value that `list_named_files` accepts."""
    return list(map(_get_path, value if type(value) in (list, tuple) else [value]))


def read_versions(paths: list[str]) -> list[tuple[int, int]]:
    """Return the size and the change time of each of them that exists."""
    versions = []
    for path in paths:
        with suppress(OSError, ValueError):
            status = os.stat(path)
            versions.append((status.st_size, status.st_ctime_ns))
    return versions


def compute_files_digest(paths: list[str]) -> int:
    """Cover each size, and all bytes or else evenly spaced runs of them."""
    hasher = xxhash.xxh3_64()
    run_count = _RUN_COUNT // len(paths)
    for path in filter(os.path.isfile, paths):
        with suppress(OSError), open(path, "rb", buffering=0) as file:
            size = os.fstat(file.fileno()).st_size
            hasher.update(size.to_bytes(8))
            count = min(run_count, -(-size // _RUN_BYTES))
            for offset in np.linspace(0, max(size - _RUN_BYTES, 0), count, dtype=int):
                hasher.update(os.pread(file.fileno(), _RUN_BYTES, offset))
    return hasher.intdigest()


def _get_path(item: Any) -> str:
    item = item[0] if type(item) in (list, tuple) and item else item
    return str(item) if isinstance(item, str | PurePath) else ""
