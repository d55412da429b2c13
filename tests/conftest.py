import gc
import signal

import pytest

pytest.register_assert_rewrite("tests.cluster.harness")

from tests.cluster.harness import Cluster  # noqa: E402
from tests.s3_server import s3_server as s3_server  # noqa: E402


def pytest_sessionstart():
    gc.set_threshold(50_000)  # The default of 700 allocations slows imports and the simulation.
    # A shell starts a background job with SIGINT ignored, which the Ctrl-C tests' processes
    # would inherit.
    signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_finish():
    """Later collections need not visit imported modules, such as PyTorch."""
    gc.freeze()


@pytest.fixture
def create_cluster(tmp_path):
    """Return a function that makes a Cluster. Its processes are killed after the test."""
    clusters = []

    def create(name="run"):
        clusters.append(Cluster(tmp_path / name))
        return clusters[-1]

    yield create
    for cluster in clusters:
        cluster.kill()


@pytest.fixture
def cluster(create_cluster):
    return create_cluster()
