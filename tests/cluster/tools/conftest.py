import json

import fsspec
import pytest

from tests.cluster.harness import Cluster
from tests.cluster.tools.support import ARGUMENTS, OPTIONS, TARGET
from tests.s3_server import FaultProxy


@pytest.fixture
def proxy(s3_server, monkeypatch):
    """Points this process and its children at the server, through the proxy."""
    with FaultProxy(s3_server.port) as proxy:
        options = s3_server.get_storage_options(proxy.server_port)
        monkeypatch.setenv("FSSPEC_S3", json.dumps(options))
        monkeypatch.setitem(fsspec.config.conf, "s3", options)
        yield proxy


@pytest.fixture(scope="session")
def finished_run_dir(tmp_path_factory):
    """A finished counting job with all its checkpoints. Tests must not change it."""
    cluster = Cluster(tmp_path_factory.mktemp("finished-counting-job") / "run")
    try:
        cluster.run(TARGET, *ARGUMENTS, **OPTIONS | {"storage_nodes": 5}, keep_checkpoints=100)
    finally:
        cluster.kill()
    return cluster.run_dir
