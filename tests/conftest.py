import pytest

pytest.register_assert_rewrite("tests.cluster.harness")

from tests.cluster.harness import Cluster  # noqa: E402
from tests.s3_server import s3_server as s3_server  # noqa: E402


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
