"""The planner, the uploads and the downloads of common content, on real fragment servers."""

import random
from contextlib import closing
from itertools import count
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from stepmark.agent.actions import StartUpload
from stepmark.agent.part_upload import PartUpload
from stepmark.coordinator.checkpoint import sharing
from stepmark.coordinator.checkpoint.sharing import SharingPlanner, collect_shares, matches_shares
from stepmark.errors import CorruptionError
from stepmark.parts.blocks import BLOCK_BYTES, BlockView, combine_digests
from stepmark.parts.download import allocate_buffer, download_part, get_buffer_size
from stepmark.parts.extents import find_remainder
from stepmark.parts.transfer import Transfer
from stepmark.parts.units import PAGE_BYTES, digest_body, list_units, sample_digests
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import Placement, Seal, Snapshot, Upload
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import Checkpoint, Part
from tests.unit.state.helpers import capture_state
from tests.unit.storage.fragment_cluster import (
    CREDENTIALS,
    GENERATION,
    JOB_ID,
    TIMEOUT_SECONDS,
    FragmentCluster,
)

ATTEMPTS = count(1)


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    with closing(FragmentCluster(tmp_path_factory.mktemp("storage"), 5)) as cluster:
        yield cluster


def plan_uploads(buffers):
    """Return each rank's sealed upload, and the planner after both of its rounds."""
    attempt, planner, uploads = next(ATTEMPTS), SharingPlanner(), []
    digests = [BlockView(buffer).compute_block_digests() for buffer in buffers]
    for buffer, blocks in zip(buffers, digests, strict=True):
        snapshot = Snapshot(GENERATION, attempt, 1, len(buffer), 0, 0, 0, False, False, {})
        seal = Seal(combine_digests(blocks), b"", sample_digests(blocks), digest_body(blocks))
        uploads.append(Upload(snapshot, seal=seal))
    planner.update_plan(uploads)
    for rank, plan in planner.plans.items():
        if plan.contents is None:
            units = list_units(buffers[rank], digests[rank], plan.stride)
            uploads[rank] = replace(uploads[rank], unit_ids=b"".join(units))
    planner.update_plan(uploads)
    return uploads, planner


def store_checkpoint(storage, buffers, known_bases=None, earlier=None):
    known_bases = {} if known_bases is None else known_bases
    uploads, planner = plan_uploads(buffers)
    uploader = Uploader(CREDENTIALS, JobConfig(failure_timeout=TIMEOUT_SECONDS))
    placement, prepared = Placement(tuple(storage.holders), 2), []
    contents = enumerate(earlier.shared if earlier else ())
    bases = {(i, j): share.base for i, content in contents for j, share in enumerate(content)}
    for rank, (buffer, upload) in enumerate(zip(buffers, uploads, strict=True)):
        plan = planner.plans[rank]
        plans = [
            replace(c, delta_base=bases.get((c.content_index, c.share_index)))
            for c in plan.contents
        ]
        base, plan = earlier and earlier.parts[rank].base, replace(plan, contents=plans)
        action = StartUpload(upload.snapshot, upload.seal, rank, 0, placement, base, plan)
        digests = BlockView(buffer).compute_block_digests()
        task = PartUpload(action, buffer, digests, uploader, Transfer(JOB_ID), known_bases)
        prepared.append(task.prepare_part(memoryview(b"")))
        known_bases |= task.used_bases
    shared = collect_shares(prepared)
    assert all(matches_shares(part, shared) for part in prepared)
    parts = tuple(
        Part(
            len(buffer),
            p.digest,
            p.base,
            p.delta,
            p.changed_blocks,
            shared=p.shared,
            is_compressed=p.is_compressed,
        )
        for buffer, p in zip(buffers, prepared, strict=True)
    )
    return Checkpoint(1, GENERATION, uploads[0].snapshot.attempt, 0.0, parts, shared=shared)


def assert_restored(storage, checkpoint, buffers, unreachable=()):
    source = storage.create_source(unreachable)
    for rank, (part, expected) in enumerate(zip(checkpoint.parts, buffers, strict=True)):
        contents = checkpoint.get_shared_contents(rank)
        buffer = allocate_buffer(get_buffer_size(part, contents))
        download_part(source, part, buffer, Transfer(JOB_ID), contents=contents)
        is_identical = bytes(buffer[: part.size]) == bytes(expected)
        assert is_identical


def serialize_state(state):
    capture = capture_state(state)
    buffer = memoryview(bytearray(b"\xff") * capture.size_bytes)
    capture.write_into(buffer, 1)
    return buffer


def create_array(seed, size):
    return np.frombuffer(np.random.default_rng(seed).bytes(size), np.uint8).copy()


@settings(derandomize=True, deadline=None, max_examples=15)
@given(st.integers(0, 1 << 32), st.integers(2, 4), st.sampled_from([8, 2048]))
def test_parts_are_reassembled_after_edits_and_with_two_nodes_lost(
    storage, seed, rank_count, unit_count
):
    rng = random.Random(seed)
    pool = [bytes(BLOCK_BYTES), *(rng.randbytes(BLOCK_BYTES) for _ in range(20))]

    def edit_blocks(blocks):
        start = rng.randrange(len(blocks))
        return blocks[:start] + rng.choices(pool, k=rng.randrange(3)) + blocks[start + 1 :]

    common, known_bases, checkpoint = rng.choices(pool, k=18), {}, None
    ranks = [b"".join(edit_blocks(common)) for _ in range(rank_count)]
    limits = {"MINIMUM_SAVED_BYTES": 1, "MINIMUM_SHARE_BYTES": 1 << 20}
    for _ in range(2):
        offset, end = rng.randrange(14 * BLOCK_BYTES), -rng.randrange(1, 2 * BLOCK_BYTES)
        buffers = [
            memoryview(data[:offset] + b"changed" + data[offset + 7 : end]) for data in ranks
        ]
        with patch.multiple(sharing, MAX_UNIT_COUNT=unit_count, **limits):
            checkpoint = store_checkpoint(storage, buffers, known_bases, checkpoint)
        assert checkpoint.shared
        assert_restored(storage, checkpoint, buffers, rng.sample(range(1, 6), 2))


def test_distinct_parts_report_no_unit_ids():
    uploads, planner = plan_uploads([memoryview(create_array(rank, 2 << 20)) for rank in range(3)])
    assert [upload.unit_ids for upload in uploads] == [b""] * 3
    assert [plan.contents for plan in planner.plans.values()] == [()] * 3


MODELS = {
    "large": lambda: [create_array(index, 3_000_000) for index in range(4)],
    "small": lambda: [create_array(i, size) for i in range(300) for size in (40_000, 400)],
    "zeros": lambda: [create_array(0, 3_000_000), np.zeros(9_000_000, np.uint8)],
    "copies": lambda: [create_array(0, 24 * BLOCK_BYTES) for _ in range(2)],
}


@pytest.mark.parametrize("own_size", [1001, 300_001])
@pytest.mark.parametrize("kind", MODELS)
def test_model_is_shared_after_arrays_whose_size_depends_on_the_rank(storage, kind, own_size):
    model = MODELS[kind]()
    states = [{"own": create_array(1000 + r, r * own_size), "model": model} for r in range(3)]
    buffers = list(map(serialize_state, states))
    checkpoint = store_checkpoint(storage, buffers)
    for rank, part in enumerate(checkpoint.parts):
        assert find_remainder(part.size, part.shared).size < rank * own_size + 3 * BLOCK_BYTES
    assert_restored(storage, checkpoint, buffers)


def test_groups_of_equal_ranks_each_store_one_copy(storage):
    shards = [create_array(group, 9 << 20) for group in range(2)]
    buffers = [serialize_state({"rank": rank, "shard": shards[rank % 2]}) for rank in range(4)]
    checkpoint = store_checkpoint(storage, buffers)
    assert sum(stored.size for stored in checkpoint.list_objects()) < 2.01 * len(buffers[0])
    assert_restored(storage, checkpoint, buffers)
    with pytest.raises(CorruptionError, match="does not match its digest"):
        assert_restored(storage, replace(checkpoint, shared=checkpoint.shared[::-1]), buffers)


def test_unlisted_rank_with_another_page_stores_its_pages_and_shares_the_body(storage):
    data = bytes(create_array(0, 12 * BLOCK_BYTES))
    buffers = [memoryview(data[:-1] + bytes([rank])) for rank in range(6)]
    buffers[4] = memoryview(b"other" + data[5:])
    with patch.multiple(sharing, MAX_LISTED_RANKS=2, MINIMUM_SAVED_BYTES=1):
        uploads, _ = plan_uploads(buffers)
        checkpoint = store_checkpoint(storage, buffers)
    assert [rank for rank, upload in enumerate(uploads) if upload.unit_ids] == [0, 3]
    sizes = [find_remainder(part.size, part.shared).size for part in checkpoint.parts]
    assert sizes == [2 * PAGE_BYTES] * 4 + [4 * BLOCK_BYTES, 2 * PAGE_BYTES]
    assert_restored(storage, checkpoint, buffers)
