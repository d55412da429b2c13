"""Keeps one machine's damaged copy of a file from becoming the reference for the others.

Ranks whose listings have equal versions read the same copy, as on a shared disk or in one store.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

import msgspec
import xxhash

from stepmark.data.files.shard_files import ShardFile
from stepmark.data.index.gathering import gather_results
from stepmark.data.index.scanning import Scanner, assign_files
from stepmark.data.index.shard_index import Shard
from stepmark.data.source import InputContext
from stepmark.errors import DataError, MismatchError


def verify_scans(
    context: InputContext,
    scanner: Scanner,
    listed_files: list[ShardFile],
    shards_by_rank: list[list[Shard]],
) -> None:
    """Scan each file again in another copy, if there is one. This is a collective.

    `listed_files` is empty on a rank that has not listed its copy.
    """
    copies = context.all_gather(_hash_value(listed_files) if listed_files else b"")
    if len(set(copies) - {b""}) < 2:
        return
    expected = {shard.file: shard for shards in shards_by_rank for shard in shards}
    share = _choose_share(context.rank, copies, shards_by_rank)

    def report_fraction(fraction: float) -> None:
        label = f"Comparing the machines' shards ({int(100 * fraction)}%)"
        context.report_progress(label, int(len(expected) * fraction), len(expected))

    scan_files = partial(scanner.scan_files, report_fraction=report_fraction)
    differences = gather_results(
        context,
        lambda: [shard.file for shard in scan_files(share) if shard != expected[shard.file]],
        list[ShardFile],
    )
    if files := [file for files in differences for file in files]:
        try:
            _find_damaged_copy(context, copies, files[0], scan_files, scanner.files.get_path)
        finally:  # A result has the version in one rank's listing, so it would outlast a repair.
            scanner.discard_results(files)


def _choose_share(
    rank: int, copies: list[bytes], shards_by_rank: list[list[Shard]]
) -> list[ShardFile]:
    """The files that one copy's ranks have scanned go to as many of the ranks that follow them."""
    share = []
    for copy in dict.fromkeys(copies):
        owners = [other for other, other_copy in enumerate(copies) if other_copy == copy]
        following = (*range(owners[-1], len(copies)), *range(owners[-1]))
        ranks = [other for other in following if copies[other] not in (copy, b"")][: len(owners)]
        if rank in ranks:
            files = sorted(
                (shard.file for owner in owners for shard in shards_by_rank[owner]),
                key=lambda file: file.encoded_name,
            )
            share += assign_files(files, len(ranks))[ranks.index(rank)]
    return share


def _find_damaged_copy(
    context: InputContext,
    copies: list[bytes],
    file: ShardFile,
    scan_files: Callable[[list[ShardFile]], list[Shard]],
    get_path: Callable[[str], str],
) -> None:
    """Raise DataError for the ranks that differ from most copies, or else MismatchError."""
    digests = gather_results(context, lambda: _hash_value(scan_files([file])), bytes)
    votes = Counter(digest for _, digest in set(zip(copies, digests, strict=True)))
    [(expected, count), *others] = sorted(votes.items(), key=lambda vote: (-vote[1], vote[0]))
    job_ranks = context.job_ranks or range(context.world_size)
    reference_rank, path = job_ranks[digests.index(expected)], get_path(file.name)
    if others and others[0][1] == count:
        raise MismatchError(
            f"{path!r} has other content on rank {job_ranks[digests.index(others[0][0])]} than on "
            f"rank {reference_rank}, and neither is in the majority. Give every machine the same "
            "files."
        )

    def check_digest() -> bool:
        if digests[context.rank] != expected:
            raise DataError(
                f"{path!r} on rank {job_ranks[context.rank]} differs from the {count} equal copies "
                f"of other machines, such as that of rank {reference_rank}. Copy it again."
            )
        return True

    gather_results(context, check_digest, bool)
    raise DataError(f"{path!r} changed while it was indexed")


def _hash_value(value: object) -> bytes:
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode(value))
