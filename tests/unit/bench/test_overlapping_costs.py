"""C and c in a constructed log whose local snapshots fall into uploads and between them."""

import pytest

from stepmark.bench.cost import find_cycles, find_local_cycles, select_quiet_periods
from stepmark.bench.run_log import Period, RunLog

INTERVAL_STEPS, UPLOAD_STEPS = 30, 16
STEP_SECONDS, UPLOAD_DELAY_SECONDS, SNAPSHOT_DELAY_SECONDS = 2.0, 0.1, 0.03


def create_log(local_offsets):
    """Each step of an upload is delayed, and so are the two steps after any snapshot."""
    periods, events, now = [], [], 0.0
    for step in range(8 * INTERVAL_STEPS):
        offset = step % INTERVAL_STEPS
        is_uploading = offset < UPLOAD_STEPS
        follows_snapshot = any(0 <= offset - start < 2 for start in (0, *local_offsets))
        seconds = STEP_SECONDS + is_uploading * UPLOAD_DELAY_SECONDS
        seconds += follows_snapshot * SNAPSHOT_DELAY_SECONDS
        event = {"generation": 1, "time": now + 1, "held": False}
        if offset == UPLOAD_STEPS - 1:
            events.append(event | {"event": "commit", "step": step - offset})
        if offset - 1 in local_offsets:
            events.append(
                event | {"event": "snapshot", "step": step - 1, "during_upload": is_uploading}
            )
        now += seconds
        periods.append(Period(1, step, seconds, now, 0.0, []))
    return RunLog([], [], [], [], events), periods


@pytest.mark.parametrize("local_offsets", [(8,), (22,), (5, 11, 22), (8, 15, 22)])
def test_costs_are_separated_wherever_the_local_snapshots_fall(local_offsets):
    log, periods = create_log(local_offsets)
    local_cost = 2 * SNAPSHOT_DELAY_SECONDS
    delays = [cycle.compute_delay("raw") for cycle in find_cycles(log, periods)]
    assert delays == pytest.approx([UPLOAD_STEPS * UPLOAD_DELAY_SECONDS + local_cost] * 4)
    local_delays = [cycle.compute_delay("raw") for cycle in find_local_cycles(log, periods)]
    assert len(local_delays) >= 5
    assert local_delays == pytest.approx([local_cost] * len(local_delays))
    assert {period.seconds for period in select_quiet_periods(log, periods)} == {STEP_SECONDS}
