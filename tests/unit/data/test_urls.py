"""File datasets read the forms of URL that fsspec.open_files reads."""

import shutil
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from stepmark import retries
from stepmark.data import JsonlDataset
from stepmark.data.index import indexing
from stepmark.errors import DataError, UsageError
from tests.s3_server import HOST
from tests.unit.data.support import read_values, write_jsonl_shards

pytest.importorskip("aiohttp")


class RangeHandler(SimpleHTTPRequestHandler):
    """Each request consumes one of the server's `statuses`, and must have its `query`."""

    def do_GET(self):
        path, _, query = self.path.partition("?")
        if self.server.statuses or query != self.server.query:
            self.send_error(self.server.statuses.pop() if self.server.statuses else 403)
        elif path in self.server.refused_paths:
            self.send_error(403)
        elif "Range" in self.headers and self.server.has_ranges:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            body = Path(self.translate_path(path)).read_bytes()[first : last + 1]
            self.send_response(206)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)
        else:
            (super().do_GET if self.command == "GET" else super().do_HEAD)()

    do_HEAD = do_GET

    def log_message(self, format, *args):
        """Keep requests out of the test output."""


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setattr(retries, "RETRY_DELAYS_SECONDS", (0.001,) * 5)
    write_jsonl_shards(tmp_path / "data", [2, 1])
    with ThreadingHTTPServer((HOST, 0), partial(RangeHandler, directory=tmp_path)) as server:
        server.statuses, server.query, server.has_ranges = [], "", True
        server.refused_paths = []
        server.url = f"http://{HOST}:{server.server_port}/data"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def read_ids(paths, directory):
    return [record["id"] for record in read_values(JsonlDataset(paths), directory / "cache")]


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize("name", ["000.jsonl", "*0.jsonl"])
def test_http_outage_is_retried(tmp_path, server, status, name):
    server.statuses += [status] * 4
    assert read_ids(f"{server.url}/{name}", tmp_path) == [0, 1]


def test_server_without_range_requests_is_refused(tmp_path, server):
    server.has_ranges = False
    (tmp_path / "data/000.jsonl").write_text('{"id": 0}\n' * 100_000)
    with pytest.raises(DataError, match="does not support range requests"):
        read_ids(f"{server.url}/000.jsonl", tmp_path)


def test_refused_http_file_below_a_wildcard_is_not_omitted(tmp_path, server):
    for name in ("a", "b"):
        write_jsonl_shards(tmp_path / "data" / name, [2])
    (tmp_path / "data/empty").mkdir()
    assert len(read_ids(f"{server.url}/[abe]*/000.jsonl", tmp_path / "first")) == 4
    server.refused_paths.append("/data/b/000.jsonl")
    with pytest.raises(DataError, match=r"refuses .*b/000.jsonl' with HTTP status 403"):
        read_ids(f"{server.url}/[abe]*/000.jsonl", tmp_path / "second")


def test_missing_http_file_is_not_retried(tmp_path, server, caplog):
    with pytest.raises(DataError, match="no file matches"):
        read_ids(f"{server.url}/absent.jsonl", tmp_path)
    assert not [
        message for message in caplog.messages if "retrying" in message and server.url in message
    ]


@pytest.mark.parametrize("prefix", ["", "simplecache::"])
def test_http_pattern_matches_the_links_of_a_directory(tmp_path, server, prefix):
    assert read_ids(f"{prefix}{server.url}/*.jsonl", tmp_path) == [0, 1, 2]


def test_query_is_sent_and_is_no_part_of_a_name(tmp_path, server):
    server.query = "signature=a/b*"
    urls = [f"{server.url}/00{index}.jsonl?{server.query}" for index in range(2)]
    assert read_ids(urls, tmp_path) == [0, 1, 2]
    index = list(indexing.active_indexes.values())[-1]
    assert [shard.file.name for shard in index.data.shards] == ["000.jsonl", "001.jsonl"]
    with pytest.raises(UsageError, match="a wildcard and a query"):
        JsonlDataset(f"{server.url}/*.jsonl?{server.query}")


def test_chained_urls_need_one_target(tmp_path, server):
    first, second = (shutil.make_archive(tmp_path / n, "zip", tmp_path / "data") for n in "ab")
    assert read_ids(f"zip://*.jsonl::{first}", tmp_path) == [0, 1, 2]
    with pytest.raises(UsageError, match="must share one file system"):
        JsonlDataset([f"zip://000.jsonl::{first}", f"zip://001.jsonl::{second}"])
