import shutil
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from tests.unit.storage.fragment_cluster import FragmentCluster


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    cluster = FragmentCluster(tmp_path_factory.mktemp("storage"), 12)
    yield cluster
    cluster.close()


@pytest.fixture
def memory_path(tmp_path):
    """A directory for tests with a short failure_timeout, which a busy disk's fsync may exceed."""
    has_memory_directory = Path("/dev/shm").is_dir() and shutil.disk_usage("/dev/shm").free > 2**30
    with tempfile.TemporaryDirectory(
        dir="/dev/shm" if has_memory_directory else tmp_path, ignore_cleanup_errors=True
    ) as directory:
        yield Path(directory)


@pytest.fixture
def memory_storage(memory_path):
    with closing(FragmentCluster(memory_path, 5)) as cluster:
        yield cluster
