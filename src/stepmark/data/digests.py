"""Digests of batches, which are equal in every process that reads the same input."""

import xxhash

from stepmark.data.batch import Batch


def compute_batch_digest(batch: object) -> int:
    """Return a 64-bit digest. It does not count as a read of the batch."""
    return xxhash.xxh3_64_intdigest(batch._ids.tobytes() if isinstance(batch, Batch) else b"")
