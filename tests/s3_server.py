"""A SeaweedFS S3 server on loopback, and a proxy that injects transient errors.

The `s3_server` fixture is shared by all modules, so each test uses its own key prefix.
"""

import http.client
import json
import os
import secrets
import shutil
import socket
import subprocess
import threading
import time
from collections import deque
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from tests.ports import allocate_port_ranges

HOST = "127.0.0.1"
STARTUP_TIMEOUT_SECONDS = 90


@dataclass(frozen=True)
class S3Server:
    port: int
    key: str
    secret: str
    bucket: str = "stepmark-test"

    def get_storage_options(self, port=None):
        """Return s3fs options for this server, or for a proxy to it on `port`."""
        return {
            "key": self.key,
            "secret": self.secret,
            "endpoint_url": f"http://{HOST}:{port or self.port}",
            "client_kwargs": {"region_name": "us-east-1"},
            "config_kwargs": {"retries": {"total_max_attempts": 1}, "proxies": {}},
        }

    def create_filesystem(self):
        import s3fs

        return s3fs.S3FileSystem(**self.get_storage_options())


@contextmanager
def run_s3_server(directory):
    """Run `weed` with its data in `directory`, and yield an S3Server with one bucket."""
    services = ("master", "volume", "filer", "s3")
    flags = [f"-{service}.{name}" for service in services for name in ("port", "port.grpc")]
    ports = dict(zip(flags, allocate_port_ranges(len(flags), 1), strict=True))
    server = S3Server(ports["-s3.port"], "test", secrets.token_hex(16))
    identity = {
        "name": "test",
        "credentials": [{"accessKey": server.key, "secretKey": server.secret}],
        "actions": ["Admin", "Read", "List", "Write"],
    }
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = [
        *("weed", "server", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-dir=."),
        *(f"-ip={HOST}", f"-ip.bind={HOST}", "-master.telemetry=false", "-master.peers=none"),
        *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"),
        *("-volume.max=64", "-volume.minFreeSpace=64MiB"),
        *(f"{flag}={port}" for flag, port in ports.items()),
    ]
    log_path = directory / "weed.log"
    with pytest.MonkeyPatch.context() as patch, log_path.open("wb") as log:
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        try:
            wait_for_port(server.port, process, log_path)
            filesystem = server.create_filesystem()
            filesystem.mkdir(server.bucket)
            # After its first write, a new master defers writes until it is 15 s old, and
            # concurrent ones fail meanwhile. The second write returns when that period ends.
            for _ in range(2):
                filesystem.pipe(f"{server.bucket}/startup", b"1")
            filesystem.rm_file(f"{server.bucket}/startup")
            yield server
        finally:
            process.kill()
            process.wait()
            # SeaweedFS has no option for the location of these sockets.
            for service in services:
                port = ports[f"-{service}.port.grpc"]
                Path(f"/tmp/seaweedfs-{service}-grpc-{port}.sock").unlink(missing_ok=True)


def wait_for_port(port, process, log_path):
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        with suppress(ConnectionRefusedError), socket.create_connection((HOST, port)):
            return
        time.sleep(0.05)
    pytest.fail(f"SeaweedFS did not listen on port {port}:\n{log_path.read_text()[-4000:]}")


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory):
    if shutil.which("weed") is None:
        report = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        report("SeaweedFS is not installed: `weed` is not on PATH")
    with run_s3_server(tmp_path_factory.mktemp("seaweedfs")) as server:
        yield server


class FaultProxy(ThreadingHTTPServer):
    """Forwards requests to `upstream_port`. Each request consumes one entry of `faults`.

    An entry is None (no fault), an HTTP status, "disconnect" or "truncate".
    """

    request_queue_size = 64

    def __init__(self, upstream_port):
        super().__init__((HOST, 0), _ProxyHandler)
        self.upstream_port = upstream_port
        self.faults = deque()

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()


class _ProxyHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        if "Expect" in self.headers:  # An upload sends its body only after this interim response.
            self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = None
        with suppress(IndexError):
            fault = self.server.faults.popleft()
        if fault == "disconnect":
            return
        if isinstance(fault, int):
            self.send_response(fault)
            self.send_header("Content-Length", "0")
            self.end_headers()
            return
        with closing(http.client.HTTPConnection(HOST, self.server.upstream_port)) as upstream:
            upstream.request(self.command, self.path, body or None, dict(self.headers))
            response = upstream.getresponse()
            content = response.read()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in ("connection", "transfer-encoding", "content-length"):
                self.send_header(name, value)
        self.send_header("Content-Length", response.getheader("Content-Length", len(content)))
        self.end_headers()
        self.wfile.write(content[: len(content) // 2] if fault == "truncate" else content)

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = forward_request

    def log_message(self, format, *args):
        """Keep requests out of the test output."""
