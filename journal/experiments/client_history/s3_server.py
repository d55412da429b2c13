"""s3_server.py DIRECTORY HOST: runs SeaweedFS on loopback, and a proxy on HOST that injects faults.

Run it in a private network namespace. DIRECTORY/fault.json selects the fault of each request.
"""

import contextlib
import http.client
import json
import random
import subprocess
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PROXY_PORT, SERVER_PORT, BUCKET = 9000, 8333, "bucket"
FAULTS = ("status_503", "status_500", "close", "lose_reply", "truncate_reply", "delay_request", "delay_reply")


def create_environment(host):
    return {
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test-secret",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "FSSPEC_S3_ENDPOINT_URL": f"http://{host}:{PROXY_PORT}",
        "NO_PROXY": host,
        "no_proxy": host,
    }


class ProxyRequest(BaseHTTPRequestHandler):
    def choose_fault(self):
        with contextlib.suppress(OSError, ValueError):
            fault = json.loads((self.server.directory / "fault.json").read_text())
            if self.command in fault["methods"] and random.random() * 100 < fault["percent"]:
                return fault["name"], random.uniform(0, fault["max_seconds"])
        return None, 0

    def handle_request(self):
        if "Expect" in self.headers:
            self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        size = int(self.headers.get("Content-Length", 0))
        body, start_time = self.rfile.read(size), time.time()
        fault, delay_seconds = self.choose_fault()
        if len(body) != size or fault == "close":
            return
        if fault in ("status_503", "status_500"):
            self.send_response_only(int(fault[-3:]))
            self.send_header("Content-Length", "0")
            self.end_headers()
            return
        time.sleep(delay_seconds * (fault == "delay_request"))
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", SERVER_PORT)) as upstream:
            upstream.request(self.command, self.path, body or None, dict(self.headers))
            response = upstream.getresponse()
            content = response.read()
        print(start_time, time.time(), self.client_address[0], self.command, self.path, response.status, fault)
        time.sleep(delay_seconds * (fault == "delay_reply"))
        if fault == "lose_reply":
            return
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in ("connection", "transfer-encoding", "content-length"):
                self.send_header(name, value)
        self.send_header("Content-Length", response.getheader("Content-Length", len(content)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(content[: len(content) // 2] if fault == "truncate_reply" else content)

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = handle_request

    def log_message(self, format, *arguments):
        """handle_request prints each forwarded request."""


class ProxyServer(ThreadingHTTPServer):
    request_queue_size = 128

    def server_bind(self):
        """HTTPServer.server_bind would send a reverse DNS query."""
        self.socket.bind(self.server_address)

    def handle_error(self, request, client_address):
        """A client may close its connection at any time."""


def run_server(directory, host):
    import s3fs

    credentials = [{"accessKey": "test", "secretKey": "test-secret"}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "List", "Write"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    ports = iter(range(20000 + (port_offset := random.randrange(1200) * 8), 20008 + port_offset))
    flags = [
        f"-{service}.{name}={SERVER_PORT if (service, name) == ('s3', 'port') else next(ports)}"
        for service in ("master", "volume", "filer", "s3")
        for name in ("port", "port.grpc")
    ]
    flags += ["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]
    flags += ["-master.telemetry=false", "-master.peers=none", "-volume.max=64", "-volume.minFreeSpace=64MiB"]
    flags += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    subprocess.Popen(["weed", "server", *flags], cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    filesystem = s3fs.S3FileSystem(endpoint_url=f"http://127.0.0.1:{SERVER_PORT}", use_listings_cache=False)
    for _ in range(30):
        with contextlib.suppress(Exception):
            filesystem.mkdir(BUCKET)
            break
        time.sleep(1)
    filesystem.pipe(f"{BUCKET}/startup", b"1")
    server = ProxyServer((host, PROXY_PORT), ProxyRequest)
    server.directory = directory
    (directory / "ready").touch()
    server.serve_forever()


if __name__ == "__main__":
    run_server(Path(sys.argv[1]), sys.argv[2])
