import pytest

from tests.unit.storage.fragment_cluster import FragmentCluster


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    cluster = FragmentCluster(tmp_path_factory.mktemp("storage"), 12)
    yield cluster
    cluster.close()
