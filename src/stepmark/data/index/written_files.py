"""Detects that the job has rewritten files which this process has already indexed."""

import os
from pathlib import Path

from stepmark.data.files.shard_files import ShardFiles
from stepmark.data.index.shard_index import ShardIndex
from stepmark.data.index.spare_copies import is_new_file
from stepmark.errors import DataError

_Version = tuple[int, int] | None

# By cache path and file path. The versions in an index may be those of another machine's copy.
_local_versions: dict[Path, dict[str, _Version]] = {}


def track_written_files(cache_path: Path, files: ShardFiles, index: ShardIndex) -> None:
    """Track nothing if all files of `index` are older than this process."""
    shards = index.data.shards
    is_written = any(is_new_file(files, shard.file) for shard in shards)
    paths = [files.root + shard.file.name for shard in shards] if is_written else []
    _local_versions[cache_path] = {path: _read_version(path) for path in paths}


def has_rewritten_files(cache_path: Path) -> bool:
    versions = _local_versions[cache_path]
    return any(_read_version(path) not in (None, version) for path, version in versions.items())


def has_added_files(cache_path: Path, files: ShardFiles) -> bool:
    try:
        listed = files.list_files()
    except (OSError, DataError):  # The scan lists the files again, and raises on every rank.
        return False
    return any(files.root + file.name not in _local_versions[cache_path] for file in listed)


def _read_version(path: str) -> _Version:
    try:
        status = os.stat(path)
    except OSError:  # Only a read of this file needs to fail.
        return None
    return status.st_size, status.st_ctime_ns
