"""Reads an object from its fragments, in parallel, and verifies it."""

import mmap
import time
import zlib
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from functools import partial

import xxhash

from stepmark.errors import CorruptionError
from stepmark.parts.blocks import BlockView, combine_digests, decode_bitmap
from stepmark.parts.coding import ErasureCode
from stepmark.parts.extents import ExtentList, find_remainder, locate_shares
from stepmark.parts.fragment_source import FragmentSource, SlowReadError
from stepmark.parts.messages import Refusal, RefusedError
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.protocol.limits import describe_allocation
from stepmark.quorum.record import Part, SharedContent, StoredObject

READ_BYTES = 1 << 20
FIRST_READ_BYTES = 32 << 10
"""A slow holder is noticed only between two reads, so they grow from this size to READ_BYTES."""
SLOW_READ_SECONDS = 1.0
SLOW_READ_FACTOR = 3
MIN_BYTES_PER_SECOND = 2e6
"""Of a whole download. It gives a read its limit until half of the others have finished."""
MIN_REMAINING_FACTOR = 3
"""All links may be that slow, so the read's rest must also take so many times its duration."""


def allocate_buffer(size: int) -> memoryview:
    with describe_allocation(size, "reading a stored object"):
        return memoryview(mmap.mmap(-1, size + 1, mmap.MAP_PRIVATE))[:size]


class Workspace:
    """Provides the memory of a download's parity fragments, and observes its writes."""

    def get_parity_buffer(self, index: int, size: int) -> memoryview:
        """The buffers of one size and different indexes do not overlap."""
        return allocate_buffer(size)

    def count_access(self, size: int) -> None:
        """Called, from any thread, before up to size bytes are received."""


_ANONYMOUS_MEMORY = Workspace()


def get_buffer_size(part: Part, contents: Sequence[SharedContent] = ()) -> int:
    """A base that is longer than its current content overflows past the end of the part."""
    overflows = [share.base.size - share.size for content in contents for share in content]
    overflows.append(part.base.size - find_remainder(part.size, part.shared).size)
    return part.size + max(0, *overflows)


def download_part(
    source: FragmentSource,
    part: Part,
    buffer: memoryview,
    transfer: Transfer,
    workspace: Workspace = _ANONYMOUS_MEMORY,
    contents: Sequence[SharedContent] = (),
) -> dict[bytes, list[bytes]]:
    read_object = partial(download_object, source, transfer=transfer, workspace=workspace)
    return assemble_part(read_object, part, buffer, contents)


def assemble_part(
    read_object: Callable[[StoredObject, BlockView], list[bytes]],
    part: Part,
    buffer: memoryview,
    contents: Sequence[SharedContent],
) -> dict[bytes, list[bytes]]:
    """Fill buffer[:part.size]. Return the block digests of each base, by the base's digest."""
    shares = [(part, find_remainder(part.size, part.shared)), *locate_shares(part, contents)]
    first = int.from_bytes(part.digest) % len(shares)  # Ranks start at different storage nodes.
    base_digests = {}
    for share, extents in shares[first:] + shares[:first]:
        if share is part and part.is_compressed:
            compressed = allocate_buffer(part.base.size)
            read_object(part.base, BlockView(compressed))
            extents.scatter_bytes(zlib.decompress(compressed), buffer)
            continue
        padded = ExtentList([*extents.extents, (part.size, len(buffer))])
        base, view = share.base, padded.select_range(0, share.base.size).create_view(buffer)
        base_digests[base.digest] = read_object(base, view)
        if share.delta:
            view = extents.select_blocks(decode_bitmap(share.changed_blocks)).create_view(buffer)
            read_object(share.delta, view)
    is_verified = part.base.digest == part.digest and not (part.delta or part.shared)
    if not is_verified and not matches_digest(buffer[: part.size], part.digest):
        subject = describe_object(part.delta or part.base)
        raise CorruptionError(f"{subject} does not match its digest")
    return base_digests


def matches_digest(data: memoryview, digest: bytes) -> bool:
    return combine_digests(BlockView(data).compute_block_digests()) == digest


def download_object(
    source: FragmentSource,
    stored: StoredObject,
    view: BlockView,
    transfer: Transfer,
    workspace: Workspace = _ANONYMOUS_MEMORY,
) -> list[bytes]:
    """Fill view and return its block digests. No thread writes to view after this returns.

    Raises CorruptionError if too many fragments are known to be lost, and TransferError if
    enough may exist on nodes that do not answer now.
    """
    code = ErasureCode(view, stored.data_count, len(stored.holders) - stored.data_count)
    fragments = _read_required_fragments(source, stored, code, transfer, workspace)
    if parity := {n: ranges[0] for n, ranges in fragments.items() if code.is_parity(n)}:
        code.reconstruct_fragments(
            [n for n in range(stored.data_count) if n not in fragments], parity
        )
    block_digests = view.compute_block_digests()
    if combine_digests(block_digests) != stored.digest:
        raise CorruptionError(f"{describe_object(stored)} does not match its digest")
    return block_digests


def _read_required_fragments(
    source: FragmentSource,
    stored: StoredObject,
    code: ErasureCode,
    transfer: Transfer,
    workspace: Workspace,
) -> dict[int, list[memoryview]]:
    """Return the memory of data_count verified fragments, by number.

    A read that is much slower than the others is postponed once, in favour of another holder.
    """
    is_reachable = [source.is_reachable(node_id) for node_id in stored.holders]
    is_slow = [source.is_slow(node_id) for node_id in stored.holders]
    unread = sorted(range(len(stored.holders)), key=lambda n: (not is_reachable[n], is_slow[n]))
    complete: dict[int, list[memoryview]] = {}
    durations: list[float] = []
    postponed: set[int] = set()
    errors: dict[int, BaseException] = {}

    def read(number: int) -> list[memoryview]:
        if code.is_parity(number):
            ranges = [workspace.get_parity_buffer(number - code.data_count, code.share_size)]
        else:
            ranges = code.list_data_ranges(number, 0, code.share_size)
        chunks, read_count, read_bytes = _split_ranges(ranges), 0, 0
        start_time = chunk_time = time.monotonic()

        def begin_chunk() -> None:
            nonlocal chunk_time
            workspace.count_access(len(chunks[read_count]))
            if number in postponed:
                return
            previous_time, chunk_time = chunk_time, time.monotonic()
            if 2 * len(durations) < stored.data_count:
                remaining_count = (code.share_size - read_bytes) / len(
                    chunks[max(0, read_count - 1)]
                )
                remaining_seconds = remaining_count * (chunk_time - previous_time)
                if remaining_seconds < MIN_REMAINING_FACTOR * (chunk_time - start_time):
                    return
                size = (read_bytes + READ_BYTES) * stored.data_count
                limit = SLOW_READ_SECONDS + size / MIN_BYTES_PER_SECOND
            else:
                limit = SLOW_READ_SECONDS + SLOW_READ_FACTOR * max(durations)
            has_alternative = any(is_reachable[n] and n not in postponed for n in unread[:])
            if has_alternative and chunk_time - start_time > limit:
                raise SlowReadError

        for chunk in iterate_fragment(source, stored, number, chunks, transfer, begin_chunk):
            read_count, read_bytes = read_count + 1, read_bytes + len(chunk)
        durations.append(time.monotonic() - start_time)
        return ranges

    running: dict[Future[list[memoryview]], int] = {}
    with ThreadPoolExecutor(stored.data_count) as executor:
        while len(complete) < stored.data_count and (unread or running):
            while unread and len(complete) + len(running) < stored.data_count:
                number = unread.pop(0)
                running[executor.submit(read, number)] = number
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                number = running.pop(future)
                try:
                    complete[number] = future.result()
                except SlowReadError:
                    postponed.add(number)
                    unread.append(number)
                except OSError as error:
                    errors[number] = error
    if len(complete) < stored.data_count:
        raise _create_error(source, stored, errors)
    return complete


def _split_ranges(ranges: list[memoryview]) -> list[memoryview]:
    """Return chunks that are not empty, and have at most READ_BYTES."""
    chunks, offset = [], 0
    for data in ranges:
        while data:
            size = min(READ_BYTES, max(FIRST_READ_BYTES, offset))
            chunks.append(data[:size])
            data, offset = data[size:], offset + len(chunks[-1])
    return chunks


def iterate_fragment(
    source: FragmentSource,
    stored: StoredObject,
    number: int,
    ranges: list[memoryview],
    transfer: Transfer,
    begin_chunk: Callable[[], None] = lambda: None,
) -> Generator[memoryview]:
    """Fill and yield each range, then verify the fragment. Raises OSError or TransferError."""
    fragment, node_id = stored.list_fragments()[number]
    hasher = xxhash.xxh3_64()
    with source.open(fragment, node_id) as (header, read_into):
        if header.size != sum(map(len, ranges)):
            raise RefusedError(Refusal("lost", f"fragment has the wrong size, {header.size}"))
        for target in ranges:
            for start in range(0, len(target), READ_BYTES):
                transfer.check_cancelled()
                begin_chunk()
                chunk = target[start : start + READ_BYTES]
                read_into(chunk)
                hasher.update(chunk)
                transfer.total_bytes += len(chunk)
            yield target
    if hasher.intdigest() != header.digest:
        source.report_corruption(fragment, node_id)
        raise RefusedError(Refusal("lost", "fragment does not match its digest"))


def is_lost(error: BaseException) -> bool:
    return isinstance(error, RefusedError) and error.reason == "lost"


def describe_object(stored: StoredObject) -> str:
    generation, attempt, rank, kind = stored.key
    name = f"the shared object {rank}" if kind == "share" else f"the {kind} of rank {rank}"
    return f"{name} (generation={generation}, attempt={attempt})"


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
