"""Reads an object from its fragments, in parallel, and verifies it."""

import mmap
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

import xxhash

from stepmark.errors import CorruptionError
from stepmark.parts.blocks import BlockView, combine_digests, decode_bitmap
from stepmark.parts.coding import Code
from stepmark.parts.fragment_source import FragmentSource
from stepmark.parts.messages import Refusal, RefusedError
from stepmark.parts.upload import Transfer, TransferError
from stepmark.quorum.record import Part, StoredObject

READ_BYTES = 1 << 20


def allocate_buffer(size: int) -> memoryview:
    return memoryview(mmap.mmap(-1, size + 1, mmap.MAP_PRIVATE))[:size]


def get_buffer_size(part: Part) -> int:
    return max(part.size, part.base.size)


def download_part(
    source: FragmentSource, part: Part, buffer: memoryview, transfer: Transfer
) -> list[bytes]:
    """Fill buffer[:part.size]. Return the block digests of the part's base."""
    base_digests = download_object(source, part.base, BlockView(buffer[: part.base.size]), transfer)
    if part.delta:
        view = BlockView(buffer[: part.size], decode_bitmap(part.changed_blocks))
        download_object(source, part.delta, view, transfer)
        if not matches_digest(buffer[: part.size], part.digest):
            raise CorruptionError(f"{describe_object(part.delta)} does not match its digest")
    return base_digests


def matches_digest(data: memoryview, digest: bytes) -> bool:
    return combine_digests(BlockView(data).compute_block_digests()) == digest


def download_object(
    source: FragmentSource, stored: StoredObject, view: BlockView, transfer: Transfer
) -> list[bytes]:
    """Fill view and return its block digests. No thread writes to view after this returns.

    Raises CorruptionError if too many fragments are known to be lost, and TransferError if
    enough may exist on nodes that do not answer now.
    """
    code = Code(view, stored.data_count, len(stored.holders) - stored.data_count)
    parity: dict[int, memoryview] = {}

    def read(number: int) -> None:
        if code.is_parity(number):
            parity[number] = allocate_buffer(code.share_size)
            ranges = [parity[number]]
        else:
            ranges = code.list_data_ranges(number, 0, code.share_size)
        read_fragment(source, stored, number, ranges, transfer)

    numbers = range(len(stored.holders))
    unread = sorted(numbers, key=lambda number: not source.is_reachable(stored.holders[number]))
    errors: dict[int, BaseException] = {}
    running: dict[Future[None], int] = {}
    complete: set[int] = set()
    with ThreadPoolExecutor(stored.data_count) as executor:
        while len(complete) < stored.data_count and (unread or running):
            while unread and len(complete) + len(running) < stored.data_count:
                running[executor.submit(read, unread[0])] = unread[0]
                del unread[0]
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                number = running.pop(future)
                if error := future.exception():
                    errors[number] = error
                else:
                    complete.add(number)
    if len(complete) < stored.data_count:
        raise _create_error(source, stored, errors)
    if used_parity := {number: data for number, data in parity.items() if number in complete}:
        code.reconstruct([n for n in range(stored.data_count) if n not in complete], used_parity)
    block_digests = view.compute_block_digests()
    if combine_digests(block_digests) != stored.digest:
        raise CorruptionError(f"{describe_object(stored)} does not match its digest")
    return block_digests


def read_fragment(
    source: FragmentSource,
    stored: StoredObject,
    number: int,
    ranges: list[memoryview],
    transfer: Transfer,
) -> None:
    """Fill ranges with one fragment and verify it. Raises OSError or TransferError."""
    fragment, node_id = stored.list_fragments()[number]
    hasher = xxhash.xxh3_64()
    with source.open(fragment, node_id) as (header, read_into):
        if header.size != sum(map(len, ranges)):
            raise RefusedError(Refusal("lost", f"fragment has the wrong size, {header.size}"))
        for target in ranges:
            for start in range(0, len(target), READ_BYTES):
                transfer.check_cancelled()
                piece = target[start : start + READ_BYTES]
                read_into(piece)
                hasher.update(piece)
                transfer.total_bytes += len(piece)
    if hasher.intdigest() != header.digest:
        source.report_corruption(fragment, node_id)
        raise RefusedError(Refusal("lost", "fragment does not match its digest"))


def is_lost(error: BaseException) -> bool:
    return isinstance(error, RefusedError) and error.reason == "lost"


def describe_object(stored: StoredObject) -> str:
    generation, attempt, rank, kind = stored.key
    return f"the {kind} of rank {rank} (generation={generation}, attempt={attempt})"


def _create_error(
    source: FragmentSource, stored: StoredObject, errors: dict[int, BaseException]
) -> Exception:
    details = "; ".join(
        f"{source.get_name(stored.holders[number])}: {error}"
        for number, error in sorted(errors.items())
    )
    if len(stored.holders) - sum(map(is_lost, errors.values())) < stored.data_count:
        return CorruptionError(f"{describe_object(stored)} is damaged beyond repair: {details}")
    return TransferError(f"{describe_object(stored)} is on unavailable storage nodes: {details}")
