"""Manifest files in a real directory."""

import errno
import os
import random

import pytest

from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.manifests.catalog import EMPTY_CATALOG, build_catalog
from stepmark.quorum.manifests.files import compute_file_digest
from stepmark.storage.control_files import fence_earlier_writers
from stepmark.storage.live_objects import NodeIdentities
from stepmark.storage.manifest_directory import ManifestDirectory
from stepmark.storage.manifest_store import DeleteManifests, ManifestStore, SyncManifests
from tests.unit.quorum.synthetic_records import FIRST_NODE_ID, add_checkpoint, create_record

RECORD = add_checkpoint(create_record(20), random.Random(0))
CATALOG = build_catalog(RECORD, EMPTY_CATALOG)
NODE_ID = FIRST_NODE_ID + 9


@pytest.fixture
def store(tmp_path):
    return ManifestStore(ManifestDirectory(tmp_path, fence_earlier_writers(tmp_path)))


def sync_files(store, files=None, digest=CATALOG.digest):
    return store.sync_files(SyncManifests(files or {}, (digest,), NodeIdentities(NODE_ID), True))


def list_digests(data_dir):
    return {bytes.fromhex(path.name) for path in data_dir.glob("manifests/*")}


def test_catalog_is_complete_only_with_every_file(store):
    catalog_digest, *digests = CATALOG.files
    assert sync_files(store).missing == {catalog_digest: [catalog_digest]}
    result = sync_files(store, {catalog_digest: CATALOG.files[catalog_digest]})
    assert (result.complete, result.missing) == ({}, {catalog_digest: digests})
    objects = sync_files(store, CATALOG.files).complete[catalog_digest]
    fragments = (pair for stored in RECORD.iterate_objects() for pair in stored.list_fragments())
    assert objects.own_fragments == {fragment for fragment, node in fragments if node == NODE_ID}
    for stored in RECORD.iterate_objects():
        assert objects.has_key(stored.key) and not objects.has_key(stored.key._replace(rank=20))


def test_scrub_finds_a_corrupt_file_which_stays_until_it_is_replaced(store, tmp_path):
    sync_files(store, CATALOG.files)
    *_, digest = CATALOG.files
    (path := tmp_path / "manifests" / digest.hex()).write_bytes(b"corrupt")
    *_, result = (sync_files(store) for _ in CATALOG.files)
    assert (result.missing, path.read_bytes()) == ({CATALOG.digest: [digest]}, b"corrupt")
    assert sync_files(store, {digest: CATALOG.files[digest]}).complete


@pytest.mark.parametrize("successful_count", range(len(CATALOG.files) + 2))
def test_catalog_is_incomplete_while_any_sync_fails(store, monkeypatch, successful_count):
    calls = iter(range(successful_count))

    def fail_late_sync(_descriptor):
        if next(calls, None) is None:
            raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_late_sync)
        assert "Input/output error" in sync_files(store, CATALOG.files).error
        assert not sync_files(store).complete
    assert sync_files(store, CATALOG.files).complete


def test_malformed_catalog_is_never_complete(store):
    digest = compute_file_digest(content := encode_envelope("another type"))
    assert not sync_files(store, {digest: content}, digest).complete


def test_nothing_is_deleted_without_every_kept_catalog_or_after_a_takeover(store, tmp_path):
    files = {**CATALOG.files, compute_file_digest(b"retired"): b"retired"}
    sync_files(store, files)
    store.delete_retired_files(DeleteManifests((CATALOG.digest, bytes(16))))
    successor = ManifestStore(ManifestDirectory(tmp_path, fence_earlier_writers(tmp_path)))
    with pytest.raises(FileNotFoundError):
        store.delete_retired_files(DeleteManifests(()))
    assert list_digests(tmp_path) == files.keys()
    successor.delete_retired_files(DeleteManifests((CATALOG.digest,)))
    assert list_digests(tmp_path) == CATALOG.files.keys()
