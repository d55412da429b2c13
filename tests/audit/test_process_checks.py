"""A later fault excuses repeated steps after a drain only if it can have caused them."""

import pytest

from tests.audit.process_checks import check_planned_stops_exact


@pytest.mark.parametrize(
    ("generation_time", "kill_time", "violation_count"), [(13, 12, 0), (13, 14, 1), (10.8, 12, 1)]
)
def test_repeated_step_after_a_drain(generation_time, kill_time, violation_count):
    history = [
        {"kind": "apply", "generation": 1, "step": 7, "time": 10.5},
        {"kind": "fault", "name": "drain", "target": 0, "start": 10, "time": 11},
        {"kind": "fault", "name": "kill_worker", "target": 0, "start": kill_time, "time": 15},
        {"kind": "logged", "event": "generation", "generation": 2, "time": generation_time},
        {"kind": "restore", "generation": 2, "step": 5, "time": 16},
    ]
    assert len(list(check_planned_stops_exact(None, history, None))) == violation_count
