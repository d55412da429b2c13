"""Replaces some fragments of a stored object. See journal/fragment-repairs.md.

A new fragment has the name and the bytes of the one that it replaces, so the others stay valid.
"""

from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from stepmark.parts.blocks import BlockHasher, BlockView
from stepmark.parts.coding import ErasureCode, compute_share_size
from stepmark.parts.download import READ_BYTES, iterate_fragment
from stepmark.parts.fragment_source import FragmentSource
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import FragmentReplacement
from stepmark.quorum.record import StoredObject


def replace_fragments(
    stored: StoredObject,
    replacement: FragmentReplacement,
    source: FragmentSource,
    uploader: Uploader,
    transfer: Transfer,
    allocate_view: Callable[[int], BlockView],
    download_object: Callable[[], BlockView],
) -> StoredObject:
    """Return stored with its new holders. Raises TransferError or CorruptionError.

    A fragment that cannot be copied is encoded again from the result of download_object.
    """
    targets, holders = list(replacement.targets), dict[int, int]()
    parity_count = len(stored.holders) - stored.data_count
    for number in replacement.numbers if replacement.may_copy else ():
        size = _get_fragment_size(stored, number)
        view, digest = allocate_view(size), None
        with suppress(OSError):
            digest = _read_fragment(source, stored, number, view, transfer)
        if digest is None:
            break
        copy, code = replace(stored, digest=digest), ErasureCode(view, 1, parity_count)
        holders |= uploader.upload_fragments(code, copy, [number], targets, transfer)
    if numbers := [number for number in replacement.numbers if number not in holders]:
        code = ErasureCode(download_object(), stored.data_count, parity_count)
        holders |= uploader.upload_fragments(code, stored, numbers, targets, transfer)
    return stored.replace_holders(holders)


def _get_fragment_size(stored: StoredObject, number: int) -> int:
    share_size = compute_share_size(stored.size, stored.data_count)
    start = number * share_size if number < stored.data_count else 0
    return max(0, min(share_size, stored.size - start))


def _read_fragment(
    source: FragmentSource, stored: StoredObject, number: int, view: BlockView, transfer: Transfer
) -> bytes:
    """Fill view, and return its digest as an object. Raises OSError if the fragment is damaged."""
    hasher, offset = BlockHasher(), 0
    ranges = [
        view.read_range(start, start + READ_BYTES) for start in range(0, view.size, READ_BYTES)
    ]
    for data in iterate_fragment(source, stored, number, ranges, transfer):
        hasher.update(offset, view.read_range(offset, offset + len(data)))
        offset += len(data)
    return hasher.compute_digest()
