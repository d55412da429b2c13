"""Compares the files that the ranks have listed. See journal/large-index.md."""

import os
from collections.abc import Callable

import msgspec
import xxhash

from stepmark.data.files.shard_files import ShardFile
from stepmark.data.index.gathering import gather_results
from stepmark.data.source import InputContext
from stepmark.errors import DataError


class _Summary(msgspec.Struct, array_like=True, frozen=True, order=True):
    file_count: int
    total_bytes: int
    digest: bytes


def compare_file_lists(
    context: InputContext,
    list_files: Callable[[], list[ShardFile]],
    get_path: Callable[[str], str],
    reference_rank: int | None,
) -> list[ShardFile]:
    """Return list_files(), or raise DataError if its non-empty results differ in names or sizes.

    This is a collective. By default the reference is the longest list and not the most common one,
    so that replacing the failed ranks' machines never makes the dataset smaller.
    """
    files, sizes = list[ShardFile](), dict[bytes, int]()

    def summarize_files() -> _Summary:
        files.extend(list_files())
        sizes.update((file.encoded_name, file.size) for file in files)
        digest = xxhash.xxh3_128_digest(msgspec.msgpack.encode(sizes))
        return _Summary(len(sizes), sum(sizes.values()), digest)

    summaries = gather_results(context, summarize_files, _Summary)
    if len({other for other in summaries if other.file_count}) == 1:
        return files
    if reference_rank is None:
        reference_rank = summaries.index(max(summaries))
    expected = gather_results(
        context, lambda: sizes if context.rank == reference_rank else {}, dict[bytes, int]
    )[reference_rank]

    def check_sizes() -> bool:
        if sizes and (differences := sizes.items() ^ expected.items()):
            name, job_ranks = min(differences)[0], context.job_ranks or range(context.world_size)
            raise DataError(
                f"{get_path(os.fsdecode(name))!r} {describe_size(sizes.get(name))} on rank "
                f"{job_ranks[context.rank]}, but {describe_size(expected.get(name))} on rank "
                f"{job_ranks[reference_rank]}. Give every machine the same files."
            )
        return True

    gather_results(context, check_sizes, bool)
    raise AssertionError("the lists have different digests but equal entries")


def describe_size(size: int | None) -> str:
    return "is missing" if size is None else f"has {size} bytes"
