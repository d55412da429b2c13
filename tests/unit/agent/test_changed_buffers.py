"""An upload stores the sealed bytes or fails, whenever and for however long its buffer changes."""

import random
from contextlib import closing
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.agent.part_upload import PartUpload
from stepmark.errors import CorruptionError
from stepmark.export.archive_writer import _RankArchiver
from stepmark.parts.blocks import BLOCK_BYTES, BlockHasher, BlockView
from stepmark.parts.coding import ErasureCode
from stepmark.parts.download import allocate_buffer, download_object
from stepmark.parts.stripe_copy import StripeCopy
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.quorum.record import Checkpoint, Part
from tests.unit.agent import test_shared_uploads as uploads
from tests.unit.storage.fragment_cluster import JOB_ID, FragmentCluster, compute_digest


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    with closing(FragmentCluster(tmp_path_factory.mktemp("storage"), 5)) as cluster:
        yield cluster


def create_buffer(size):
    return memoryview(bytearray(random.Random(size).randbytes(size)))


def call_before(monkeypatch, owner, name, callback):
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *args: (callback(*args), original(*args))[1])


def flip_bit(buffer, offset):
    buffer[offset] ^= 1


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.integers(0, 1 << 32), st.sampled_from([50, BLOCK_BYTES, 3 * BLOCK_BYTES, 900_001]))
def test_digest_does_not_depend_on_the_order_of_ranges(seed, size):
    rng, buffer, hasher = random.Random(seed), create_buffer(size), BlockHasher()
    offsets = [0, *sorted(rng.sample(range(1, size), rng.randrange(20))), size]
    for index in rng.sample(range(len(offsets) - 1), len(offsets) - 1):
        hasher.update(offsets[index], buffer[offsets[index] : offsets[index + 1]])
    assert hasher.compute_digest() == compute_digest(BlockView(buffer))


@pytest.mark.parametrize("data_count", [1, 3])
@pytest.mark.parametrize("is_undone", [False, True])
def test_byte_that_differs_when_it_is_sent_fails_the_upload(
    storage, monkeypatch, data_count, is_undone
):
    buffer, flips = create_buffer(4_000_001), [600_000] * (1 + is_undone)
    call_before(
        monkeypatch, StripeCopy, "hash_ranges", lambda *_: flips and flip_bit(buffer, flips.pop())
    )
    with pytest.raises(CorruptionError, match="changed after it was sealed"):
        storage.upload_object(buffer, storage.holders, 2, data_fragments=data_count)


def test_parity_matches_the_data_although_a_byte_changes_between_them(storage, monkeypatch):
    buffer = create_buffer(1_000_001)
    expected, restored = bytes(buffer), allocate_buffer(len(buffer))
    call_before(monkeypatch, ErasureCode, "encode_parity", lambda *_: flip_bit(buffer, 7))
    stored = storage.upload_object(buffer, storage.holders, 2)
    source = storage.create_source(unreachable=stored.holders[:2])
    download_object(source, stored, BlockView(restored), Transfer(JOB_ID))
    assert restored == expected != buffer


def test_byte_that_changes_before_a_resend_fails_the_upload(storage, monkeypatch):
    buffer = create_buffer(1_000_001)

    def fail_parity_stream(_uploader, streams):
        if len(streams) > 1:
            streams[-1].close_with_error(ConnectionResetError())
            flip_bit(buffer, 7)

    call_before(monkeypatch, Uploader, "_finish_streams", fail_parity_stream)
    with pytest.raises(CorruptionError):
        storage.upload_object(buffer, storage.holders, 2, data_fragments=2)


@pytest.mark.parametrize("rank_count", [1, 2], ids=["alone", "shared"])
@pytest.mark.parametrize("has_base", [False, True], ids=["full", "delta"])
def test_part_is_restored_as_sealed_or_not_prepared(storage, monkeypatch, rank_count, has_base):
    model, known_bases, failed_offsets = uploads.create_array(0, 9 << 20), {}, []

    def create_buffers():
        return [uploads.serialize_state({"rank": r, "model": model}) for r in range(rank_count)]

    earlier = uploads.store_checkpoint(storage, create_buffers(), known_bases) if has_base else None
    model[1 << 20 : 2 << 20] += 1
    call_before(
        monkeypatch,
        PartUpload,
        "prepare_part",
        lambda upload, _: upload.action.rank or flip_bit(upload.part, offset),
    )
    for offset in (0, 10_000, 3 << 19, 7 << 20, -100_000, -1):
        try:
            checkpoint = uploads.store_checkpoint(storage, create_buffers(), known_bases, earlier)
        except CorruptionError:
            failed_offsets.append(offset)
        else:
            uploads.assert_restored(storage, checkpoint, create_buffers(), unreachable=(1, 2))
    assert 3 << 19 in failed_offsets


def test_byte_that_changes_while_it_is_archived_fails_the_archive():
    buffer = create_buffer(1000)
    part = Part(len(buffer), compute_digest(BlockView(buffer)), None)
    reader = SimpleNamespace(
        checkpoint=Checkpoint(1, 1, 1, 0.0, (part,)),
        read_part=lambda _: buffer,
        iterate_output=lambda _: (),
    )
    directory = SimpleNamespace(write=lambda *_: flip_bit(buffer, 7))
    with pytest.raises(CorruptionError, match="the archive is incomplete"):
        _RankArchiver(reader, directory).copy_part(0)
