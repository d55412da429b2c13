import pytest

pytest.register_assert_rewrite("tests.cluster.faults.scenario")

from tests.cluster.faults.scenario import Scenario  # noqa: E402


@pytest.fixture
def scenario(tmp_path):
    created = Scenario(tmp_path)
    yield created
    created.kill()
