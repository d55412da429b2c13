"""Fixed fault schedules keep every promise, and the checker rejects mutated histories."""

import copy
from pathlib import Path

import pytest
from msgspec.structs import replace

import stepmark
from tests.audit.checker import CHECKS, find_violations
from tests.audit.history import read_history, select_events
from tests.audit.history_mutations import EXPECTED_CHECKS
from tests.audit.model import compute_model
from tests.audit.planted_bugs import BUGS
from tests.audit.recording import record_scenario
from tests.audit.scenario import Episode, Scenario, create_workload

OPTIONS = ("--failure-timeout", "2", "--scrub-seconds", "1", "--checkpoint-steps", "5")
LOCAL_SCENARIO = Scenario(
    seed=1,
    workload=create_workload(1, world_size=3),
    is_local=True,
    options=(*OPTIONS, "--spares", "1", "--coordinators", "2", "--milestone-steps", "30"),
    archive_seconds=2,
    episodes=(
        # The damage comes first: it needs a step boundary, and pin and export need its commit.
        Episode(0.15, ("pin", "export"), damage="corrupt_parts_before_checkpoint"),
        Episode(0.1, ("kill_leader", "kill_worker"), damage="flip_fragment_bits"),
        Episode(0.2, ("kill_all_processes",)),
    ),
)
MACHINES_SCENARIO = Scenario(
    seed=2,
    workload=replace(
        create_workload(2, world_size=3), file_format="jsonl.zst", composition="packed"
    ),
    is_local=False,
    options=(*OPTIONS, "--snapshot-seconds", "0.1"),
    episodes=(Episode(0.2, ("kill_leader", "kill_agent"), damage="wipe_disks"),),
    uses_tls=True,
)


def record_run(scenario, directory):
    record_scenario(scenario, directory)
    return scenario, read_history(directory), compute_model(scenario.workload, directory)


@pytest.fixture(scope="module")
def local_run(tmp_path_factory):
    return record_run(LOCAL_SCENARIO, tmp_path_factory.mktemp("audit"))


def assert_promises_kept(scenario, history, model):
    assert find_violations(scenario, history, model) == {}
    fired = {e["name"] for e in select_events(history, "fault") if e["target"] is not None}
    assert fired == {n for e in scenario.episodes for n in (*e.faults, e.damage) if n}
    assert any(event["step"] for event in select_events(history, "restore"))


def test_each_planted_bug_matches_the_source():
    source_directory = Path(stepmark.__file__).parent
    for name, bug in BUGS.items():
        assert bug.original in (source_directory / bug.path).read_text(), name
        assert bug.expected_check in CHECKS, name


def test_local_schedule_keeps_promises(local_run):
    assert_promises_kept(*local_run)


def test_schedule_on_five_machines_keeps_promises(tmp_path):
    assert_promises_kept(*record_run(MACHINES_SCENARIO, tmp_path))


def test_each_check_rejects_a_mutated_history(local_run):
    """One test, so that parallel test processes do not each record the run."""
    scenario, history, model = local_run
    assert set(EXPECTED_CHECKS.values()) == set(CHECKS)
    for mutate_history, name in EXPECTED_CHECKS.items():
        mutated = copy.deepcopy(history)
        mutate_history(mutated)
        assert not list(CHECKS[name](scenario, history, model))
        assert list(CHECKS[name](scenario, mutated, model)), mutate_history.__name__
