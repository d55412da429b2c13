import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.divergence.faults import choose_faults
from stepmark.errors import UsageError


@settings(derandomize=True, deadline=None)
@given(st.integers(4, 10**9), st.integers(1, 512), st.integers())
def test_each_fault_follows_its_own_commit(step_count, worker_count, seed):
    faults = choose_faults(step_count, worker_count, seed)
    previous_kill_step = 0
    for fault in faults:
        assert previous_kill_step < fault.checkpoint_step <= fault.kill_step < step_count
        assert 0 <= fault.rank < worker_count
        previous_kill_step = fault.kill_step
    assert len({fault.rank for fault in faults if fault.kind == "rank"}) == min(2, worker_count)
    assert [fault.kind for fault in faults].count("job") == 1


def test_too_short_job_is_refused():
    with pytest.raises(UsageError, match="at least 4 steps, got 3"):
        choose_faults(3, 2, 0)
