import pytest

pytest.register_assert_rewrite("tests.cluster.acceptance.support")

from tests.cluster.acceptance.support import ControlledJob, check_exactly_once  # noqa: E402
from tests.cluster.harness import Cluster  # noqa: E402


@pytest.fixture
def job(cluster):
    return ControlledJob(cluster)


@pytest.fixture(scope="session")
def expected_output(tmp_path_factory):
    """The output of jobs.train with no failure. Each line holds a digest of the state."""
    cluster = Cluster(tmp_path_factory.mktemp("reference") / "run")
    try:
        ControlledJob(cluster).run()
    finally:
        cluster.kill()
    output = cluster.read_output()
    check_exactly_once(output)
    return output
