"""The credentials of a dataset's store stay out of errors, logs and the job's status."""

import json
import shlex
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote_plus

import pytest

from stepmark import retries
from stepmark.data.files.file_systems import create_shard_files
from stepmark.data.files.shard_files import ShardFile
from stepmark.errors import DataError, redact_credentials
from stepmark.worker.error_text import describe_error

SECRET = "hunter2"


class StatusHandler(BaseHTTPRequestHandler):
    """Replies with the status that the path names."""

    def do_GET(self):
        self.server.authorizations.append(self.headers["Authorization"])
        self.send_error(int(self.path[1:]))


@pytest.fixture
def server(monkeypatch):
    pytest.importorskip("aiohttp")
    monkeypatch.setattr(retries, "RETRY_DELAYS_SECONDS", (0.0,))
    monkeypatch.setattr(retries, "store_monitor", retries.StoreMonitor())
    with ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        server.authorizations = []
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("status", [404, 503])
@pytest.mark.parametrize(
    ("user_info", "options"),
    [(f"user:{SECRET}@", {}), ("", {"headers": {"Authorization": f"Bearer {SECRET}"}})],
    ids=["password", "header"],
)
def test_failed_read_shows_no_credential(server, caplog, status, user_info, options):
    location = f"127.0.0.1:{server.server_port}/{status}"
    files = create_shard_files(f"http://{user_info}{location}", options, None)
    with pytest.raises((DataError, ConnectionError), match=location) as raised:
        files.read_ranges(ShardFile(b"%d" % status, 1, ""), [(0, 1)], threading.Event())
    text = "\n".join([str(raised.value), describe_error(raised.value), caplog.text])
    assert SECRET not in text and server.authorizations[0].split()[1] not in text


@pytest.mark.parametrize(
    ("arguments", "variable", "is_hidden"),
    [
        (["--api-key", SECRET], "UNUSED", True),
        ([f"--token={SECRET}"], "UNUSED", True),
        ([f"database.password={SECRET}"], "UNUSED", True),
        ([], "AWS_SECRET_ACCESS_KEY", True),
        ([], "GITHUB_TOKEN", True),
        (["--sort-key", SECRET, "--eos-token", SECRET], "TOKENIZER_NAME", False),
    ],
)
def test_exception_text_hides_credentials_of_the_job(monkeypatch, arguments, variable, is_hidden):
    monkeypatch.setattr("sys.argv", ["job.py", *arguments])
    monkeypatch.setenv(variable, SECRET)
    expected = f"PermissionError: {'***' if is_hidden else SECRET} was refused"
    assert describe_error(PermissionError(f"{SECRET} was refused")) == expected


@pytest.mark.parametrize("option", ["--github-token", "--wandb_key", "--password"])
@pytest.mark.parametrize("encode", [repr, json.dumps, quote_plus, shlex.quote, str.encode])
@pytest.mark.parametrize("characters", ["\\", "'", "'\"", "\u00e9 /"])
def test_exception_text_hides_an_escaped_credential(monkeypatch, option, encode, characters):
    secret = f"{SECRET}{characters}{SECRET}{SECRET}"
    monkeypatch.setattr("sys.argv", ["job.py", option, secret])
    text = describe_error(PermissionError(f"{encode(secret)} was refused"))
    assert "***" in text and SECRET not in text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exception_text_holds_secret")
def test_exception_text_hides_a_credential_from_a_file(tmp_path):
    (path := tmp_path / "key").write_text(SECRET)
    assert SECRET not in describe_error(PermissionError(f"{path.read_text()} was refused"))


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("'sftp://user:p@ss@host:22/a': lost", "'sftp://user:***@host:22/a': lost"),
        ("url='https://host/a?X-Sig=1&b=2' failed", "url='https://host/a?***' failed"),
        ("s3://bucket/shard-?.jsonl", "s3://bucket/shard-?.jsonl"),
        ("abfs://data@account/a and http://h:80/a@b", "abfs://data@account/a and http://h:80/a@b"),
    ],
)
def test_only_passwords_and_queries_are_redacted(text, expected):
    assert redact_credentials(text) == expected
