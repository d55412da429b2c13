"""Replaces some fragments of a stored object. See journal/fragment-repairs.md.

A new fragment has the name and the bytes of the one that it replaces, so the others stay valid.
"""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache

from msgspec.structs import replace

from stepmark.parts.blocks import BlockHasher, BlockView
from stepmark.parts.coding import ErasureCode, compute_share_size
from stepmark.parts.download import (
    READ_BYTES,
    SLOW_READ_FACTOR,
    SLOW_READ_SECONDS,
    iterate_fragment,
)
from stepmark.parts.fragment_source import FragmentSource
from stepmark.parts.slow_targets import SlowTargets
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import FragmentReplacement
from stepmark.quorum.record import StoredObject

COPY_BYTES = READ_BYTES // 8
"""A slow holder is noticed only between two such reads."""


def replace_fragments(
    stored: StoredObject,
    replacement: FragmentReplacement,
    source: FragmentSource,
    uploader: Uploader,
    transfer: Transfer,
    allocate_view: Callable[[int], BlockView],
    download_object: Callable[[list[int]], BlockView],
) -> StoredObject:
    """Return stored with its new holders. Raises TransferError or CorruptionError.

    A fragment that cannot be copied, or only slowly, is encoded again from the result of
    download_object, which gets that holder's id.
    A target that is much slower than that read gives way to the next one.
    """
    targets, holders = list(replacement.targets), dict[int, int]()
    avoided_ids, slow_targets = list[int](), SlowTargets()
    parity_count = len(stored.holders) - stored.data_count
    estimate_rebuild = cache(lambda: _estimate_rebuild_seconds(source, stored, replacement))

    def upload_fragments(
        code: ErasureCode, stored: StoredObject, numbers: list[int], read_seconds: float
    ) -> dict[int, int]:
        slow_targets.blocked_seconds = SLOW_READ_SECONDS + SLOW_READ_FACTOR * read_seconds
        slow_targets.node_count = len(replacement.numbers) - len(holders)
        return uploader.upload_fragments(code, stored, numbers, targets, transfer, slow_targets)

    for number in replacement.numbers if replacement.may_copy else ():
        if not source.is_reachable(stored.holders[number]):
            break
        size = _get_fragment_size(stored, number)
        view, digest, start_time = allocate_view(size), None, time.monotonic()
        with suppress(OSError):
            digest = _read_fragment(source, stored, number, view, transfer, estimate_rebuild)
        if digest is None:
            avoided_ids.append(stored.holders[number])
            break
        copy, code = replace(stored, digest=digest), ErasureCode(view, 1, parity_count)
        holders |= upload_fragments(code, copy, [number], time.monotonic() - start_time)
    if numbers := [number for number in replacement.numbers if number not in holders]:
        start_time = time.monotonic()
        code = ErasureCode(download_object(avoided_ids), stored.data_count, parity_count)
        read_seconds = (time.monotonic() - start_time) * len(numbers) / stored.data_count
        holders |= upload_fragments(code, stored, numbers, read_seconds)
    return stored.replace_holders(holders)


def _get_fragment_size(stored: StoredObject, number: int) -> int:
    share_size = compute_share_size(stored.size, stored.data_count)
    start = number * share_size if number < stored.data_count else 0
    return max(0, min(share_size, stored.size - start))


def _estimate_rebuild_seconds(
    source: FragmentSource, stored: StoredObject, replacement: FragmentReplacement
) -> float:
    """Return the time to read the object at the rate of one chunk from a holder that stays."""
    for fragment, node_id in stored.list_fragments():
        if fragment.number in replacement.numbers or not source.is_reachable(node_id):
            continue
        start_time, seconds = time.monotonic(), None
        with suppress(OSError), source.open(fragment, node_id) as (header, read_into):
            read_into(chunk := memoryview(bytearray(min(READ_BYTES, header.size))))
            seconds = (time.monotonic() - start_time) * stored.size / max(1, len(chunk))
            raise ConnectionAbortedError  # A connection with unread bytes must not be pooled.
        if seconds is not None:
            return seconds
    return math.inf


def _read_fragment(
    source: FragmentSource,
    stored: StoredObject,
    number: int,
    view: BlockView,
    transfer: Transfer,
    estimate_rebuild: Callable[[], float],
) -> bytes:
    """Fill view, and return its digest as an object.

    Raises OSError if the fragment is damaged, or if its rest would take longer than a rebuild.
    """
    hasher, offset, start_time = BlockHasher(), 0, time.monotonic()
    ranges = [
        view.read_range(start, start + COPY_BYTES) for start in range(0, view.size, COPY_BYTES)
    ]
    chunks = iterate_fragment(source, stored, number, ranges, transfer)
    for data in chunks:
        hasher.update(offset, view.read_range(offset, offset + len(data)))
        offset += len(data)
        seconds = time.monotonic() - start_time
        remaining_seconds = seconds * (view.size - offset) / offset
        if (
            min(seconds, remaining_seconds) > SLOW_READ_SECONDS
            and remaining_seconds > estimate_rebuild()
        ):
            message = f"read {offset} of {view.size} bytes in {seconds:.1f} s"
            chunks.throw(ConnectionAbortedError(message))
    return hasher.compute_digest()
