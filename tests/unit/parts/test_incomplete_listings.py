"""A listing of an archive or an export counts only if the store marks it as complete."""

import fsspec
import pytest
from s3fs import S3FileSystem

from stepmark.errors import UsageError
from stepmark.export.destination import open_destination
from stepmark.parts.archive_update import read_archive_owner
from stepmark.parts.external_directory import open_external_directory
from tests.unit.data.test_s3_listing import create_store  # noqa: F401

URL = "s3://bucket/out"
SIZES = {"a": 1, "b": 2, "c": 3, "writer.1-7-1-1": 4}


@pytest.fixture
def store(create_store, monkeypatch):  # noqa: F811
    """A listing of URL has three pages."""
    store = create_store(["out/", "out/objects/d", "outer"])
    store.objects |= {f"out/{name}": bytes(size) for name, size in SIZES.items()}
    monkeypatch.setitem(fsspec.config.conf, "s3", store.options)
    monkeypatch.setattr(S3FileSystem, "cachable", False)
    return store


@pytest.mark.parametrize("url", [URL, f"simplecache::{URL}"])
def test_destination_is_not_empty_after_a_reply_without_a_body(store, url):
    store.cut_listings.add(0)
    store.objects.pop("out/")
    with pytest.raises(UsageError, match="is not empty"):
        open_destination(url, overwrite=False)


@pytest.mark.parametrize("page_index", range(3))
def test_page_without_a_body_is_requested_again(store, page_index):
    store.cut_listings.add(page_index)
    assert open_external_directory(URL).list_sizes() == SIZES | {"objects": 0}
    assert store.listing_count == 4


def test_archive_keeps_its_owner_after_a_reply_without_a_body(store):
    store.cut_listings.add(1)
    assert read_archive_owner(open_external_directory(URL)) == (7, None, None)


def test_listing_fails_after_max_retries(store):
    store.cut_listings.update(range(100))
    with pytest.raises(ConnectionError, match=f"cannot list {URL}/.*incomplete"):
        open_external_directory(URL, max_retries=1).list_sizes()
    assert store.listing_count == 2
