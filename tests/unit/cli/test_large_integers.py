import pytest

from stepmark.errors import UsageError
from tests.cluster.harness import read_command_output


@pytest.mark.parametrize("name", ["stop_at_step", "checkpoint_steps", "milestone_steps"])
def test_integer_that_no_message_holds_is_refused_by_name(tmp_path, name):
    option = f"--{name.replace('_', '-')}={2**64}"
    with pytest.raises(UsageError, match=f"{name}={2**64} exceeds the largest integer"):
        read_command_output("run", "json:loads", "--workers", 1, "--dir", tmp_path, option)
    assert not list(tmp_path.iterdir())
