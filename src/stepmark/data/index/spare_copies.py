"""Compares the ranks' copy of a local dataset with those of the other machines."""

import os
import time

import xxhash
from msgspec.structs import replace

from stepmark.data.files.directories import match_parquet_directory, match_saved_directory
from stepmark.data.files.file_systems import create_shard_files
from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.data.rules import get_rules_version
from stepmark.data.source import InputContext
from stepmark.errors import DataError
from stepmark.quorum.file_lists import ListingProbe, ListingTotals

INITIAL_DIRECTORY = os.path.join(os.getcwd(), "")
_PROCESS_START_TIME = time.time()
MAX_HASHED_NAMES = 131_072
_MATCHERS = {each.__name__: each for each in (match_parquet_directory, match_saved_directory)}


def check_spare_copies(
    context: InputContext, key: str, files: ShardFiles, listed: list[ShardFile]
) -> None:
    """Raise DataError if another machine has a file or bytes that this one lacks.

    A spare cannot list files by version 1 of the input rules, and has no credentials for a URL.
    """
    if context.file_lists is None or files.is_remote or get_rules_version() == 1:
        return
    # The job writes the new files, and a spare may still have those of an earlier launch.
    if all(_is_new_entry(files, file) for file in listed):
        return
    patterns = ((files.root + each).removeprefix(INITIAL_DIRECTORY) for each in files.patterns)
    hashes = b"".join(map(_hash_name, listed)) if len(listed) <= MAX_HASHED_NAMES else b""
    probe = ListingProbe(key, tuple(patterns), files.matcher_name, name_hashes=hashes)
    own = _compute_totals(listed, "")
    others = context.file_lists.list_spares(probe, context.world_size)
    if not (others := tuple(o for o in others if o.other_name or _has_more_data(o, own))):
        return
    # On a shared file system, the other machine may have seen a file that was added meanwhile.
    own = _compute_totals(current := files.list_files(), "")
    own_names = {b"", *(file.encoded_name for file in current)}
    is_rewritten = any(_is_new_entry(files, file) for file in listed)
    for other in others:
        has_more = other.other_name not in own_names or _has_more_data(other, own)
        if other.file_count > own.file_count if is_rewritten else has_more:
            difference = f"{other.file_count} with {other.total_bytes}"
            if other.file_count <= own.file_count and other.names_digest != own.names_digest:
                difference = "files of other names"
            raise DataError(
                f"{files.get_path(files.patterns[0])!r} has {own.file_count} files with "
                f"{own.total_bytes} bytes here, but {difference} on the machine {other.machine}. "
                "Give every machine the same files."
            )


def _has_more_data(other: ListingTotals, own: ListingTotals) -> bool:
    if other.file_count != own.file_count:
        return other.file_count > own.file_count
    return other.names_digest != own.names_digest or other.total_bytes > own.total_bytes


def list_probed_files(probe: ListingProbe, machine: str) -> ListingTotals:
    """A machine that lacks the dataset has no totals. It is refused if it ever opens it."""
    patterns = [os.path.join(INITIAL_DIRECTORY, pattern) for pattern in probe.patterns]
    try:
        files = create_shard_files(patterns, None, _MATCHERS.get(probe.directory_matcher))
        listed = files.list_files()
    except (DataError, OSError):
        return ListingTotals()
    hashes = {probe.name_hashes[i : i + 4] for i in range(0, len(probe.name_hashes), 4)}
    names = (file.encoded_name for file in listed if hashes and _hash_name(file) not in hashes)
    return replace(_compute_totals(listed, machine), other_name=next(names, b""))


def _hash_name(file: ShardFile) -> bytes:
    return xxhash.xxh32_digest(file.encoded_name)


def is_new_file(files: ShardFiles, file: ShardFile) -> bool:
    """Whether a local file has changed since this process started, most likely through the job."""
    return not files.is_remote and get_change_time(file) > _PROCESS_START_TIME


def get_change_time(file: ShardFile) -> float:
    """Return a local file's st_ctime. An extracted or copied file may keep an old st_mtime."""
    return int(file.version.split()[1]) / 1e9


def _is_new_entry(files: ShardFiles, file: ShardFile) -> bool:
    """Like is_new_file, but for a symbolic link itself, with which a job may select its shards."""
    try:
        return os.lstat(files.root + file.name).st_ctime > _PROCESS_START_TIME
    except FileNotFoundError:
        return True


def _compute_totals(files: list[ShardFile], machine: str) -> ListingTotals:
    names_digest = xxhash.xxh3_64_digest(b"\0".join(file.encoded_name for file in files))
    return ListingTotals(len(files), sum(file.size for file in files), machine, names_digest)
