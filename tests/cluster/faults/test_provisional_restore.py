"""Workers restore the local snapshots while stalled disks delay their commit."""

import os
import signal
from pathlib import Path

import pytest

from tests.cluster.faults.scenario import STOPPED_EXIT_CODE, get_worker_pid
from tests.cluster.harness import wait_until

TARGET = f"{Path(__file__).with_name('provisional_job.py')}:train"
STORAGE_NAMES = [f"storage-{index}" for index in range(3)]


def read_process_ids(scenario, phase):
    path = scenario.control_directory / phase
    return set(path.read_text().split()) if path.exists() else set()


@pytest.mark.parametrize("is_committed", [True, False])
def test_job_gets_the_restored_state_only_after_its_commit(scenario, is_committed):
    scenario.start(
        TARGET,
        scenario.control_directory,
        environment=scenario.create_environment(),
        workers=2,
        storage_nodes=len(STORAGE_NAMES),
        spares=0,
        checkpoint_steps=1_000_000,
        snapshot_seconds=0.2,
        no_trial_restore=True,
        failure_timeout=20,
    )
    scenario.wait_for_event("snapshot")
    agent, first_workers = scenario.find_node(rank=1), read_process_ids(scenario, "resumed")
    for name in STORAGE_NAMES:
        scenario.set_disk_fault(name, "stalled")
    os.kill(get_worker_pid(agent), signal.SIGKILL)
    wait_until(lambda: len(read_process_ids(scenario, "restored")) == 2, scenario.read_log)
    provisional_workers = read_process_ids(scenario, "restored")
    assert read_process_ids(scenario, "resumed") == first_workers
    assert not scenario.read_events("commit")
    if not is_committed:
        os.kill(agent.pid, signal.SIGKILL)
        scenario.wait_for_event("abort")
    for name in STORAGE_NAMES:
        scenario.set_disk_fault(name, "")
    wait_until(lambda: len(scenario.read_events("running")) == 2, scenario.read_log)
    assert (scenario.read_events("running")[1]["step"] > 0) == is_committed
    scenario.process.terminate()
    scenario.wait(STOPPED_EXIT_CODE)
    resumed_workers = read_process_ids(scenario, "resumed") & provisional_workers
    assert resumed_workers == (provisional_workers if is_committed else set())
    totals = list(map(int, scenario.read_output(rank=1).split()))
    assert totals == [step * (step + 1) for step in range(max(1, len(totals)))]
