"""One S3 server for all schedules, and in each schedule a proxy that injects errors."""

import dataclasses
import json
import os
import secrets
from contextlib import contextmanager

from tests.s3_server import FaultProxy, S3Server, run_s3_server

SERVER_VARIABLE = "AUDIT_S3_SERVER"


@contextmanager
def share_s3_server(directory):
    """Yield the environment variables by which open_object_store finds the server."""
    with run_s3_server(directory) as server:
        yield {SERVER_VARIABLE: json.dumps(dataclasses.asdict(server))}


@contextmanager
def open_object_store(directory):
    """Upload the dataset, and point the job and the commands at the proxy."""
    server = S3Server(**json.loads(os.environ[SERVER_VARIABLE]))
    url = f"s3://{server.bucket}/{secrets.token_hex(8)}"
    with FaultProxy(server.port) as proxy:
        options = server.get_storage_options(proxy.server_port)
        os.environ.update(
            AWS_EC2_METADATA_DISABLED="true",
            AWS_ACCESS_KEY_ID=server.key,
            AWS_SECRET_ACCESS_KEY=server.secret,
            AWS_DEFAULT_REGION="us-east-1",
            FSSPEC_S3_ENDPOINT_URL=options["endpoint_url"],
        )
        filesystem = server.create_filesystem()
        for path in (directory / "data").iterdir():
            filesystem.pipe(f"{url}/data/{path.name}", path.read_bytes())
        (directory / "s3.json").write_text(json.dumps([f"{url}/data", options]))
        yield url, proxy
        for name in filesystem.find(url):
            filesystem.rm_file(name)
