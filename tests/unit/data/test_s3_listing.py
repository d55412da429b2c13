"""Listings and scans of a store with the flat key space of Amazon S3, which SeaweedFS lacks."""

import threading
import zlib
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import pytest

from stepmark import retries
from stepmark.data import JsonlDataset, ParquetDataset
from stepmark.data.index.indexing import get_cache_name
from stepmark.errors import DataError, UsageError
from tests.s3_server import HOST, S3Server
from tests.unit.data.support import read_values, simulate_process_restart

PAGE_SIZE = 2


class StoreHandler(BaseHTTPRequestHandler):
    """The server's `cut_listings` has the indexes of the listings that lose their body."""

    def send_reply(self):
        url, store = urlsplit(self.path), self.server
        key = unquote(url.path).removeprefix("/bucket").removeprefix("/")
        status, body = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        if not key:
            status, body = 200, self.list_page(dict(parse_qsl(url.query)))
            store.listing_count += 1
            store.objects |= store.later_objects
            if store.listing_count - 1 in store.cut_listings:
                body = b""
        elif key in store.objects:
            status, body = 200, store.objects[key]
            if "Range" in self.headers:
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                status, body = 206, body[first : last + 1]
        self.send_response(status)
        if body:
            self.send_header("Content-Length", len(body))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_GET = do_HEAD = send_reply

    def list_page(self, options):
        prefix, entries = options.get("prefix", ""), {}
        for key, data in sorted(self.server.objects.items()):
            if key.startswith(prefix):
                end = key.find("/", len(prefix)) + 1
                entries[key[:end] or key] = (
                    f"<CommonPrefixes><Prefix>{key[:end]}</Prefix></CommonPrefixes>"
                    if end
                    else f"<Contents><Key>{key}</Key><Size>{len(data)}</Size>"
                    f"<ETag>{zlib.crc32(data)}</ETag></Contents>"
                )
        start = int(options.get("continuation-token", 0))
        stop = start + PAGE_SIZE
        page = list(entries.values())[start:stop]
        return (
            f"<ListBucketResult><IsTruncated>{str(stop < len(entries)).lower()}</IsTruncated>"
            f"<NextContinuationToken>{stop}</NextContinuationToken><KeyCount>{len(page)}</KeyCount>"
            f"{''.join(page)}</ListBucketResult>"
        ).encode()

    def log_message(self, format, *args):
        """Keep requests out of the test output."""


@pytest.fixture
def create_store(monkeypatch):
    """A store's object i holds the record i."""
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setattr(retries, "RETRY_DELAYS_SECONDS", (0.001,) * 5)

    def create_store(keys):
        store = stack.enter_context(ThreadingHTTPServer((HOST, 0), StoreHandler))
        store.objects = {key: b"%d\n" % index for index, key in enumerate(keys)}
        store.later_objects, store.cut_listings, store.listing_count = {}, set(), 0
        store.options = S3Server(store.server_port, "test", "test").get_storage_options()
        threading.Thread(target=store.serve_forever, args=(0.01,), daemon=True).start()
        stack.callback(store.shutdown)
        return store

    with ExitStack() as stack:
        yield create_store


def read_store(store, pattern, cache_directory):
    dataset = JsonlDataset(f"s3://bucket/{pattern}", storage_options=store.options)
    return sorted(read_values(dataset, cache_directory))


@pytest.mark.parametrize("index", range(4))
def test_listing_that_ends_after_its_headers_is_repeated(tmp_path, create_store, index):
    store = create_store(["a/0.jsonl", "a/1.jsonl", "a/2.jsonl", "b/3.jsonl"])
    store.cut_listings.add(index)
    assert read_store(store, "*/*.jsonl", tmp_path) == [0, 1, 2, 3]


@pytest.mark.parametrize("key", ["web/b//0.jsonl", "web//0.jsonl", "web/a.jsonl/0.jsonl"])
def test_recursive_pattern_matches_every_key(tmp_path, create_store, key):
    store = create_store(["web/a.jsonl", key])
    assert read_store(store, "web/**/*.jsonl", tmp_path) == [0, 1]


def test_placeholders_of_directories_are_no_shards(tmp_path, create_store):
    store = create_store(["web/a/0.jsonl"])
    store.objects |= dict.fromkeys(["web/", "web/a", "web/a/"], b"")
    dataset = JsonlDataset("s3://bucket/web/**", storage_options=store.options)
    assert dataset.get_shard_sizes() == [1]


def test_object_that_grows_between_listing_and_scan_is_refused(tmp_path, create_store):
    store = create_store(["0.jsonl"])
    store.later_objects["0.jsonl"] = b"7\n8\n"
    with pytest.raises(DataError, match=r"0\.jsonl'.*size changed from 2 to 4"):
        read_store(store, "*.jsonl", tmp_path)


def test_stores_with_one_url_have_their_own_indexes(tmp_path, create_store):
    assert read_store(create_store(["0.jsonl"]), "*.jsonl", tmp_path) == [0]
    assert read_store(create_store(["0.jsonl", "1.jsonl"]), "*.jsonl", tmp_path) == [0, 1]


def test_credentials_do_not_enter_the_name_of_an_index(create_store):
    options = create_store([]).options
    credentials = {"key": "other", "secret": "other", "token": "other", "config_kwargs": {}}
    datasets = [
        JsonlDataset("s3://bucket/*", storage_options=options | other)
        for other in ({}, credentials)
    ]
    assert len({get_cache_name("", dataset._files) for dataset in datasets}) == 1


def test_one_url_with_two_credentials_is_refused(tmp_path, create_store):
    store = create_store(["0.jsonl"])
    read_store(store, "*.jsonl", tmp_path)
    store.options = store.options | {"default_block_size": 2**23}
    assert read_store(store, "*.jsonl", tmp_path) == [0]
    store.options = store.options | {"key": "other"}
    store.objects["1.jsonl"] = b"1\n"  # Stands for an object that only the other key may list.
    with pytest.raises(UsageError, match="with other credentials"):
        read_store(store, "*.jsonl", tmp_path)
    assert read_store(store, "?*.jsonl", tmp_path) == [0, 1]
    simulate_process_restart()
    assert read_store(store, "*.jsonl", tmp_path) == [0, 1]


@pytest.mark.parametrize("pattern", ["table", "table/day=1/*.parquet"])
def test_delta_lake_table_is_refused(create_store, pattern):
    store = create_store(["table/_delta_log/0.json", "table/day=1/0.parquet"])
    with pytest.raises(DataError, match="'s3://bucket/table/_delta_log/' is the log"):
        ParquetDataset(f"s3://bucket/{pattern}", storage_options=store.options).get_shard_sizes()
