import pytest

from tests.cluster.harness import Cluster
from tests.cluster.tools.support import ARGUMENTS, OPTIONS, TARGET


@pytest.fixture(scope="session")
def finished_run_dir(tmp_path_factory):
    """A finished counting job with all its checkpoints. Tests must not change it."""
    cluster = Cluster(tmp_path_factory.mktemp("finished-counting-job") / "run")
    try:
        cluster.run(TARGET, *ARGUMENTS, **OPTIONS | {"storage_nodes": 5}, keep_checkpoints=100)
    finally:
        cluster.kill()
    return cluster.run_dir
