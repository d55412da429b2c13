"""The seal of a large part."""

import random

import pytest
import xxhash

from stepmark.parts import blocks
from stepmark.parts.blocks import BLOCK_BYTES, compute_digests_in_threads


@pytest.mark.parametrize("size", [0, 1, 2 * BLOCK_BYTES, 4 * BLOCK_BYTES, 7 * BLOCK_BYTES + 5])
@pytest.mark.parametrize("thread_count", [1, 3])
def test_digests_do_not_depend_on_the_thread_count(monkeypatch, size, thread_count):
    monkeypatch.setattr(blocks, "DIGEST_TASK_BYTES", 2 * BLOCK_BYTES)
    data = random.Random(size).randbytes(size)
    expected = [
        xxhash.xxh3_128_digest(data[start : start + BLOCK_BYTES])
        for start in range(0, size, BLOCK_BYTES)
    ]
    assert compute_digests_in_threads(memoryview(data), thread_count) == expected
