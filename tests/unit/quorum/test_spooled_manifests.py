"""A leader keeps only its newest checkpoints in memory."""

import contextlib
import gc
import os
import random
import tracemalloc

import pytest

from stepmark.coordinator import spool as disk_spool
from stepmark.coordinator.spool import DiskSpool
from stepmark.quorum.manifests import catalog as catalogs
from stepmark.quorum.manifests.catalog import EMPTY_CATALOG, CatalogLoader, build_catalog
from stepmark.quorum.manifests.spooled import is_spooled, keep_in_memory
from tests.simulation.manifest_checker import load_catalog
from tests.unit.quorum.synthetic_records import add_checkpoint, create_record, repair_objects


@pytest.fixture(autouse=True)
def spool_all_but_three_checkpoints(monkeypatch):
    monkeypatch.setattr(catalogs, "MAX_DECODED_PARTS", 0)


def commit_record(record, catalog, spool):
    catalog = build_catalog(record, catalog, spool)
    return record.replace_index(checkpoints=catalog.checkpoints), catalog


def fetch_catalog(source, spool):
    loader = CatalogLoader(spool=spool)
    while (catalog := loader.load_catalog(source.digest)) is None:
        loader.add_files([source.files[loader.missing_digests[0]]])
    return catalog


def test_spooled_checkpoints_are_repaired_rolled_back_and_served_like_others(tmp_path):
    spool, catalog = DiskSpool(str(tmp_path)).store_content, EMPTY_CATALOG
    record = expected = create_record(100)
    edits = [add_checkpoint] * 3 + [lambda record, rng: repair_objects(record, rng, 9)] * 2
    edits += [lambda record, _: record.truncate_history(record.checkpoints[-4].step)]
    for seed, edit in enumerate([add_checkpoint] * 4 + edits * 3 + edits[:-1]):
        expected = edit(expected, random.Random(seed))
        record, catalog = commit_record(edit(record, random.Random(seed)), catalog, spool)
        assert load_catalog(catalog.digest, dict(catalog.files)).checkpoints == expected.checkpoints
        for actual in (record, fetch_catalog(catalog, spool)):
            assert actual.checkpoints == expected.checkpoints
            assert all(map(is_spooled, actual.checkpoints[:-3]))
            summaries = [checkpoint.object_summary for checkpoint in actual.checkpoints]
            assert summaries == [checkpoint.object_summary for checkpoint in expected.checkpoints]
    assert not catalog.can_be_inlined(1 << 30)


@pytest.mark.parametrize("is_new_leader", [False, True])
def test_memory_for_a_milestone_does_not_grow_with_its_parts(tmp_path, monkeypatch, is_new_leader):
    # Python 3.15 caches the integers up to 1,024, so small sizes would take memory only later.
    monkeypatch.setattr("tests.unit.quorum.synthetic_records.SEGMENT_BYTES", 2000)
    spool, sizes = DiskSpool(str(tmp_path)).store_content, []
    record, catalog = create_record(1000), EMPTY_CATALOG
    tracemalloc.start()
    try:
        for seed in range(12):
            record = add_checkpoint(record, random.Random(seed)).replace_index(outputs={})
            record, catalog = commit_record(record, catalog, spool)
            if seed in (5, 11):
                catalog = fetch_catalog(catalog, spool) if is_new_leader else catalog
                record = record.replace_index(checkpoints=catalog.checkpoints)
                gc.collect()
                sizes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    manifest_size = min(file.size for file in catalog.files.files.values() if file.size > 10_000)
    assert (sizes[1] - sizes[0]) / 6 < manifest_size / 4


def test_spool_frees_unused_segments_and_detects_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(disk_spool, "SEGMENT_BYTES", 1)
    spool = DiskSpool(str(tmp_path))
    first, second = spool.store_content(b"first"), spool.store_content(b"second")
    assert (first(), second(), list(tmp_path.iterdir())) == (b"first", b"second", [])
    descriptor = first.args[0].descriptor
    os.pwrite(descriptor, b"F", 0)
    with pytest.raises(RuntimeError, match="does not match its checksum"):
        first()
    # Another thread may reuse the descriptor's number, so compare the file that it refers to.
    link_path = f"/proc/self/fd/{descriptor}"
    assert os.path.realpath(link_path).startswith(str(tmp_path))
    del first
    gc.collect()
    with contextlib.suppress(FileNotFoundError):  # realpath races with that thread's close.
        assert not os.path.realpath(link_path).startswith(str(tmp_path))


def test_content_stays_in_memory_without_a_usable_disk(tmp_path):
    assert DiskSpool(str(tmp_path / "deleted")).store_content(b"content")() == b"content"


@pytest.mark.xfail(strict=True, reason="a new leader fetches and decodes every retained manifest")
def test_new_leader_needs_only_the_newest_manifests():
    record = create_record(10)
    for seed in range(10):
        record = add_checkpoint(record, random.Random(seed))
    source, loader = build_catalog(record, EMPTY_CATALOG), CatalogLoader(spool=keep_in_memory)
    oldest_digest = source.checkpoint_chains[0][0].file.digest
    for _ in range(2):
        loader.load_catalog(source.digest)
        loader.add_files(source.files[d] for d in loader.missing_digests if d != oldest_digest)
    assert loader.load_catalog(source.digest)
