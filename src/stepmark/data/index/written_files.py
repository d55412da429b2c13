"""Datasets whose files the job writes itself."""

import os
import time
from pathlib import Path, PurePosixPath

from stepmark.data.files.shard_files import ShardFiles
from stepmark.data.index.launch_lists import find_launch_list, list_launch_files
from stepmark.data.index.own_writes import own_writes
from stepmark.data.index.shard_index import ShardIndex
from stepmark.data.index.spare_copies import get_change_time, is_new_file
from stepmark.data.rules import apply_rule
from stepmark.data.source import InputContext
from stepmark.errors import DataError, UsageError

_Version = tuple[int, int] | None
_CLOCK_TICK_SECONDS = 0.011
"""Linux stamps files with a clock that advances at least 100 times a second."""

# By cache path and file path. The versions in an index may be those of another machine's copy.
_local_versions: dict[Path, dict[str, _Version]] = {}
_unwatched_roots: set[str] = set()
_loop_times: list[float] = []
"""When this process began and ended each of its loops."""


def record_loop_boundary() -> None:
    _loop_times.append(time.time())


def check_step_output(context: InputContext, key: str, files: ShardFiles) -> None:
    """Refuse a wildcard or directory over files that a step has written.

    The launch's list would omit the files of later steps. A new listing would give them to an
    earlier step that a recovery repeats.
    """
    if not _loop_times or files.is_remote:
        return
    _audit_unwatched_roots(files)
    file_list = find_launch_list(context, key)
    is_older = bool(file_list and file_list.content_digest)  # The files preceded the job.
    if is_older and not own_writes.has_any_write():
        return
    try:
        listed = files.list_files()
        omitted = set(listed).difference(
            list_launch_files(context, key, files) if file_list else listed
        )
    except (OSError, DataError):  # The scan or a read raises it, if the files are needed.
        return
    if is_older:  # A launch ignores those that another program adds.
        omitted = {file for file in omitted if _is_own_file(files, file.name)}
    is_step_output = (
        not is_older
        and len(_loop_times) % 2 == 1
        and [file.name for file in listed] != files.patterns
        and all(is_new_file(files, file) for file in listed)
        and any(get_change_time(file) > _loop_times[-1] for file in listed)
    )
    path = files.get_path(files.patterns[0])
    defect = f"the files that a step adds to {path!r} are omitted"
    if (is_step_output or omitted) and apply_rule(5 if is_older else 3, defect):
        raise UsageError(
            f"{path!r} matches files that this job has written while it ran, so a recovery could "
            "match other files. Pass the list of the paths that the job has written, instead of "
            "a wildcard or directory."
        )


def _is_own_file(files: ShardFiles, name: str) -> bool:
    """A new directory is not watched, so the files in one that this process has created count."""
    path = PurePosixPath(name)
    return any(own_writes.has_written(f"{files.root}{p}") for p in (path, *path.parents[:-1]))


def watch_directories(files: ShardFiles, index: ShardIndex) -> None:
    """Let `check_step_output` see the files that this process adds to a wildcard's."""
    names = [shard.file.name for shard in index.data.shards]
    if not files.is_remote and names != files.patterns:
        directories = {name.rpartition("/")[0] for name in names}
        parents = {str(parent) for name in directories for parent in PurePosixPath(name).parents}
        if not own_writes.watch_directories(files.root + name for name in directories | parents):
            _unwatched_roots.add(files.root)
        own_writes.start_reader()
        _audit_unwatched_roots(files)


def _audit_unwatched_roots(files: ShardFiles) -> None:
    """Only a job whose steps open such a wildcard pays for the audit hook."""
    if len(_loop_times) % 2 == 1 and files.root in _unwatched_roots:
        own_writes.start_auditing()


def track_written_files(cache_path: Path, files: ShardFiles, index: ShardIndex) -> None:
    """Track nothing if all files of `index` are older than this process."""
    shards = index.data.shards
    is_written = any(is_new_file(files, shard.file) for shard in shards)
    paths = [files.root + shard.file.name for shard in shards] if is_written else []
    _local_versions[cache_path] = {path: _read_version(path) for path in paths}
    _wait_for_next_timestamp([v[1] for v in _local_versions[cache_path].values() if v])


def _wait_for_next_timestamp(change_times_ns: list[int]) -> None:
    """Let the job's next write change a file's version, although its size may stay."""
    if change_times_ns:
        has_whole_seconds = not any(value % 10**9 for value in change_times_ns)
        resolution = has_whole_seconds + _CLOCK_TICK_SECONDS
        remaining = max(change_times_ns) / 1e9 + resolution - time.time()
        time.sleep(min(max(remaining, 0), resolution))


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
