import itertools
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.parts.blocks import BLOCK_BYTES, BlockView, decode_bitmap, encode_bitmap
from stepmark.parts.coding import CHUNK_BYTES, ErasureCode
from stepmark.parts.extents import ExtentList
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.quorum.tolerance import choose_data_count


def encode_parity_fragments(code, range_bytes=2 * CHUNK_BYTES):
    copy, fragments = StripeCopy(code, range_bytes), [b""] * code.parity_count
    for start in range(0, code.share_size, range_bytes):
        copy.load_ranges(start)
        for index in range(code.parity_count):
            fragments[index] += copy.read_range(code.data_count + index)
    return fragments


def check_erasure_patterns(size, data_count, parity_count, patterns=None):
    data = random.Random(size).randbytes(size)
    code = ErasureCode(BlockView(memoryview(data)), data_count, parity_count)
    parity = dict(enumerate(map(memoryview, encode_parity_fragments(code)), data_count))
    assert sum(map(code.get_fragment_size, range(data_count))) == size
    for erased in patterns or itertools.combinations(
        range(data_count + parity_count), parity_count
    ):
        missing = [number for number in erased if number < data_count]
        if not missing:
            continue
        buffer = bytearray(data)
        damaged = ErasureCode(BlockView(memoryview(buffer)), data_count, parity_count)
        for number in missing:
            for target in damaged.list_data_ranges(number, 0, code.share_size):
                target[:] = b"\xa5" * len(target)
        damaged.reconstruct_fragments(missing, {n: p for n, p in parity.items() if n not in erased})
        is_identical = buffer == data
        assert is_identical, erased


@pytest.mark.parametrize("parity_count", [1, 2])
def test_every_width_survives_every_erasure_pattern(parity_count):
    for data_count in range(2, 25):
        check_erasure_patterns(data_count * CHUNK_BYTES - 1, data_count, parity_count)


@pytest.mark.parametrize("parity_count", range(3, 9))
def test_wide_codes_survive_random_and_consecutive_erasures(parity_count):
    rng = random.Random(parity_count)
    for data_count in range(2, 33):
        numbers = range(data_count + parity_count)
        patterns = [sorted(rng.sample(numbers, parity_count)) for _ in range(8)]
        patterns += (numbers[start : start + parity_count] for start in range(data_count))
        check_erasure_patterns(data_count * CHUNK_BYTES - 1, data_count, parity_count, patterns)


@pytest.mark.parametrize(
    ("size", "expected"), [(100, 1), (1 << 20, 4), (8 << 20, 8), (20 << 20, 20), (1 << 30, 32)]
)
def test_small_objects_have_few_fragments(size, expected):
    assert choose_data_count(size, 42, 8, 32) == expected


@pytest.mark.parametrize("data_count", [2, 3, 5])
def test_every_size_around_a_chunk_boundary(data_count):
    for chunk_count, offset in itertools.product(range(1, 2 * data_count + 9), (-1, 0, 1)):
        check_erasure_patterns(chunk_count * CHUNK_BYTES + offset, data_count, 2)


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 1 << 32), st.integers(0, 40), st.integers(1, 2), st.integers(1, 24))
def test_width_never_lowers_redundancy(size, node_count, parity_count, maximum):
    data_count = choose_data_count(size, node_count, parity_count, maximum)
    assert data_count + parity_count <= node_count
    assert (1 <= data_count <= maximum) == (node_count > parity_count)


@settings(derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 5)), st.integers(0, 6 * BLOCK_BYTES), st.integers(0, 1 << 20))
def test_view_is_the_concatenation_of_its_blocks(indexes, start, length):
    data = random.Random(0).randbytes(5 * BLOCK_BYTES + 17)
    expected = b"".join(data[i * BLOCK_BYTES :][:BLOCK_BYTES] for i in sorted(indexes))
    decoded = decode_bitmap(encode_bitmap(sorted(indexes)))
    view = ExtentList([(0, len(data))]).select_blocks(decoded).create_view(memoryview(data))
    assert view.size == len(expected)
    assert b"".join(view.list_ranges(start, start + length)) == expected[start : start + length]
