"""Byte ranges of a checkpoint's parts, from real fragment servers."""

import random
from contextlib import closing

import pytest

from stepmark.errors import CorruptionError
from stepmark.parts.blocks import BLOCK_BYTES
from stepmark.parts.ranges.checkpoint import CheckpointRanges
from stepmark.parts.ranges.objects import ObjectRanges
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.quorum.record import Checkpoint, Part
from tests.unit.agent.test_shared_uploads import store_checkpoint
from tests.unit.storage.fragment_cluster import JOB_ID, FragmentCluster

MIB = 1 << 20


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    with closing(FragmentCluster(tmp_path_factory.mktemp("storage"), 5)) as cluster:
        yield cluster


def open_ranges(storage, checkpoint, unreachable=()):
    """Return the reader, and the transfer that counts the bytes that it has received."""
    objects = ObjectRanges(storage.create_source(unreachable), transfer := Transfer(JOB_ID))
    digests = {s.digest: objects.fetch_block_digests(s) for s in checkpoint.list_objects()}
    return CheckpointRanges(checkpoint.parts, checkpoint.shared, digests, objects), transfer


def store_part(storage, data, **settings):
    stored = storage.upload_object(data, storage.holders, 2, **settings)
    return Checkpoint(1, 1, 1, 0.0, (Part(len(data), stored.digest, stored),)), stored


def read_range(ranges, rank, offset, size):
    ranges.read_into(rank, offset, memoryview(data := bytearray(size)))
    return data


def assert_ranges_match(ranges, buffers):
    rng = random.Random(1)
    for rank, buffer in enumerate(buffers):
        offsets = [rng.randrange(len(buffer)) for _ in range(12)]
        bounds = [(o, min(len(buffer) - o, int(2 ** rng.uniform(0, 22)))) for o in offsets]
        for offset, size in [(0, len(buffer)), (len(buffer), 0), *bounds]:
            is_equal = read_range(ranges, rank, offset, size) == buffer[offset : offset + size]
            assert is_equal, (rank, offset, size)


def flip_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


@pytest.mark.parametrize("unreachable", [(), (1,), (2, 3), (3, 5)])
@pytest.mark.parametrize(
    ("size", "data_count"),
    [(1, 3), (BLOCK_BYTES, 3), (3 * MIB, 3), (7 * MIB + 12_345, 3), (2 * MIB + 1, 1)],
)
def test_ranges_equal_the_object_without_any_two_nodes(storage, size, data_count, unreachable):
    data = random.Random(size).randbytes(size)
    checkpoint, _ = store_part(storage, data, data_fragments=data_count)
    assert_ranges_match(open_ranges(storage, checkpoint, unreachable)[0], [data])


@pytest.mark.parametrize("own_size", [1000, 3 * MIB + 77])
def test_ranges_follow_shared_content_deltas_and_compressed_remainders(storage, own_size):
    rng, known_bases = random.Random(own_size), {}
    common = rng.randbytes(9 * MIB)
    buffers = [bytearray(rng.randbytes(64) + common + rng.randbytes(own_size)) for _ in range(3)]
    first = store_checkpoint(storage, list(map(memoryview, buffers)), known_bases)
    assert_ranges_match(open_ranges(storage, first)[0], buffers)
    for buffer in buffers:
        for offset in (MIB, MIB + BLOCK_BYTES, 5 * MIB, len(buffer) - 1):
            buffer[offset] ^= 1
    second = store_checkpoint(storage, list(map(memoryview, buffers)), known_bases, first)
    assert any(share.delta for content in second.shared for share in content)
    assert {(p.is_compressed, bool(p.delta)) for p in second.parts} == {
        (own_size < MIB, own_size > MIB)
    }
    assert_ranges_match(open_ranges(storage, second, unreachable=(2,))[0], buffers)


def test_range_costs_its_blocks_and_not_the_part(storage):
    checkpoint, _ = store_part(storage, random.Random(0).randbytes(40 * MIB + 5))
    ranges, transfer = open_ranges(storage, checkpoint)
    assert transfer.total_bytes < 3 * BLOCK_BYTES
    transfer.total_bytes = 0
    read_range(ranges, 0, 13 * MIB + 1, MIB)
    assert transfer.total_bytes == MIB + BLOCK_BYTES


def test_ranges_of_one_call_may_overlap_and_read_each_needed_block_once(storage):
    rng = random.Random(5)
    data = rng.randbytes(30 * MIB + 5)
    ranges, transfer = open_ranges(storage, store_part(storage, data)[0])
    offsets = [len(data) - 9, 8 * MIB, *(rng.randrange(len(data)) for _ in range(60))]
    bounds = [(o, min(len(data), o + int(2 ** rng.uniform(0, 21)))) for o in offsets]
    buffers = [(start, memoryview(bytearray(end - start))) for start, end in bounds]
    transfer.total_bytes = 0
    ranges.read_ranges(0, buffers)
    assert all(buffer == data[start : start + len(buffer)] for start, buffer in buffers)
    blocks = {i for s, e in bounds for i in range(s // BLOCK_BYTES, (e - 1) // BLOCK_BYTES + 1)}
    assert transfer.total_bytes == sum(
        min(BLOCK_BYTES, len(data) - index * BLOCK_BYTES) for index in blocks
    )


def test_comparison_reads_only_what_is_stored_twice(storage):
    rng = random.Random(2)
    common, size = rng.randbytes(20 * MIB), 20 * MIB
    buffers = [memoryview(rng.randbytes(64) + common + rng.randbytes(2 * MIB)) for _ in range(2)]
    ranges, transfer = open_ranges(storage, store_checkpoint(storage, buffers))
    transfer.total_bytes = 0
    assert ranges.are_ranges_equal(0, 64, 1, 64, size)
    assert transfer.total_bytes < 2 * MIB
    assert not ranges.are_ranges_equal(0, 64, 1, 64, size + 4)
    assert not ranges.are_ranges_equal(0, 60, 1, 60, size)
    assert not ranges.are_ranges_equal(0, MIB, 1, MIB + 1, MIB)


@pytest.mark.parametrize("is_damaged_after_digests", [False, True])
def test_damaged_fragment_is_never_returned(storage, is_damaged_after_digests):
    data = random.Random(3).randbytes(6 * MIB)
    checkpoint, stored = store_part(storage, data)
    ranges = open_ranges(storage, checkpoint)[0] if is_damaged_after_digests else None
    flip_byte(storage.list_paths(stored)[1], MIB)
    assert_ranges_match(ranges or open_ranges(storage, checkpoint)[0], [data])


def test_outage_is_told_from_a_loss(storage):
    checkpoint, stored = store_part(storage, random.Random(4).randbytes(6 * MIB))
    with pytest.raises(TransferError, match="unavailable storage nodes"):
        open_ranges(storage, checkpoint, unreachable=(1, 2, 3))
    for path in storage.list_paths(stored)[:3]:
        path.unlink()
    with pytest.raises(CorruptionError, match="damaged beyond repair"):
        open_ranges(storage, checkpoint)
