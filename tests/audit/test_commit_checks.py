"""The failures that permit an unverified manifest, or a second trial restore."""

import pytest

from tests.audit.commit_checks import check_manifests_verified, check_trial_once
from tests.audit.scenario import Scenario, create_workload


@pytest.mark.parametrize(
    ("event_times", "violation_count"),
    [
        ({"hold": 9, "crash": 10.5}, 0),
        ({"hold": 9, "exception": 10.5}, 0),
        ({"hold": 9, "crash": 12, "exception": 12}, 1),
        ({"hold": 9}, 1),
        ({"crash": 10.5}, 1),
    ],
)
def test_only_an_earlier_failure_in_a_stop_permits_it(event_times, violation_count):
    scenario = Scenario(1, create_workload(1, world_size=3), True, (), ())
    events = [
        {"kind": "apply", "step": 4, "time": 10},
        {"kind": "accepted", "step": 5, "manifest": "g1-a1", "is_verified": False, "time": 11},
        *({"kind": kind, "time": time} for kind, time in event_times.items()),
    ]
    history = [event | {"generation": 1} for event in events]
    assert len(list(check_manifests_verified(scenario, history, None))) == violation_count


@pytest.mark.parametrize(
    ("names", "violation_count"), [(["outcome"], 0), (["commit", "outcome"], 1), ([], 1)]
)
def test_trial_is_repeated_only_after_a_failure_before_the_next_commit(names, violation_count):
    scenario = Scenario(0, create_workload(0, 3), is_local=True, options=(), episodes=())
    history = [
        {"kind": "logged", "event": name, "time": index, "generation": index, "state": "failed"}
        for index, name in enumerate(["trial", *names, "trial"])
    ]
    for event in history:
        if event["event"] != "outcome":
            del event["state"]
    assert len(list(check_trial_once(scenario, history, None))) == violation_count


@pytest.mark.parametrize(
    ("is_verified", "resumed_step", "violation_count"), [(False, 5, 1), (True, 5, 2), (False, 1, 2)]
)
def test_unverified_resume_permits_one_further_trial(is_verified, resumed_step, violation_count):
    scenario = Scenario(0, create_workload(0, 3), is_local=True, options=(), episodes=())
    trials = [{"kind": "logged", "event": "trial", "restored_step": step} for step in (1, 6, 9)]
    trials.insert(1, {"kind": "accepted", "step": 5, "is_verified": is_verified})
    trials.insert(1, {"kind": "restore", "step": 1})
    trials.insert(3, {"kind": "restore", "step": resumed_step})
    history = [event | {"time": index, "generation": index} for index, event in enumerate(trials)]
    assert len(list(check_trial_once(scenario, history, None))) == violation_count
