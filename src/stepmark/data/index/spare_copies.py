"""Compares the ranks' copy of a local dataset with those of the spares."""

import os
import time

from stepmark.data.files.directories import match_parquet_directory, match_saved_directory
from stepmark.data.files.file_systems import create_shard_files
from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.data.rules import LATEST_RULES_VERSION, get_rules_version
from stepmark.data.source import InputContext
from stepmark.errors import DataError
from stepmark.quorum.file_lists import ListingProbe, ListingTotals

INITIAL_DIRECTORY = os.path.join(os.getcwd(), "")
_PROCESS_START_TIME = time.time()
_MATCHERS = {each.__name__: each for each in (match_parquet_directory, match_saved_directory)}


def check_spare_copies(
    context: InputContext, key: str, files: ShardFiles, listed: list[ShardFile]
) -> None:
    """Raise DataError if a spare has more files or bytes than this machine.

    A spare does not know a stored job's earlier rules, and has no credentials for a URL.
    """
    if context.file_lists is None or files.is_remote or get_rules_version() < LATEST_RULES_VERSION:
        return
    patterns = ((files.root + each).removeprefix(INITIAL_DIRECTORY) for each in files.patterns)
    probe = ListingProbe(key, tuple(patterns), files.matcher_name)
    spare = context.file_lists.list_spares(probe, context.world_size)
    if spare <= _compute_totals(listed, spare.machine):
        return
    if _are_files_new(files, listed):  # The job writes them, and a spare has not run it yet.
        return
    # On a shared file system, the spare may have seen a file that was added meanwhile.
    if spare > (own := _compute_totals(files.list_files(), spare.machine)):
        raise DataError(
            f"{files.get_path(files.patterns[0])!r} has {own.file_count} files with "
            f"{own.total_bytes} bytes here, but {spare.file_count} with {spare.total_bytes} on the "
            f"spare {spare.machine}. Give every machine the same files."
        )


def list_probed_files(probe: ListingProbe, machine: str) -> ListingTotals:
    """A spare that lacks the dataset has no totals. It is refused if it ever opens it."""
    patterns = [os.path.join(INITIAL_DIRECTORY, pattern) for pattern in probe.patterns]
    try:
        files = create_shard_files(patterns, None, _MATCHERS.get(probe.directory_matcher))
        return _compute_totals(files.list_files(), machine)
    except (DataError, OSError):
        return ListingTotals()


def _are_files_new(files: ShardFiles, listed: list[ShardFile]) -> bool:
    """Use st_ctime, because an extracted or copied file may keep its source's st_mtime."""
    return all(os.lstat(files.root + file.name).st_ctime > _PROCESS_START_TIME for file in listed)


def _compute_totals(files: list[ShardFile], machine: str) -> ListingTotals:
    return ListingTotals(len(files), sum(file.size for file in files), machine)
