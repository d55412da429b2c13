"""Every node restarts, and a minority of the disks is lost."""

import os
import shutil
from contextlib import ExitStack

import pytest

from stepmark.storage.control_files import STATE_FILE
from tests.cluster.faults.machines import start_machine
from tests.cluster.faults.scenario import STOPPED_EXIT_CODE, flip_bit
from tests.cluster.faults.test_failure_domains import is_serving
from tests.cluster.harness import kill_launchers, run_command, wait_until


@pytest.mark.parametrize("node_count", [3, 5])
def test_local_run_resumes_without_a_minority_and_with_an_old_control_file(scenario, node_count):
    scenario.launch_and_commit(storage_nodes=node_count)
    control_path = scenario.run_dir / "storage-2" / STATE_FILE
    old_content = control_path.read_bytes()
    step = scenario.wait_for_commits().committed_step
    kill_launchers([scenario.process])
    scenario.wipe_storage("storage-0")
    if node_count == 5:
        flip_bit(scenario.run_dir / "storage-1" / STATE_FILE)
    control_path.write_bytes(old_content)
    scenario.launch_and_commit()
    assert scenario.read_events("running")[-1]["step"] >= step
    scenario.stop_and_check()


@pytest.mark.parametrize("evidence", ["witness", "shutdown"])
def test_machines_resume_with_one_of_three_disks_wiped(scenario, evidence):
    *hosts, witness_host = (
        f"127.{110 + i}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}" for i in range(4)
    )
    options = ("--workers", 1, "--checkpoint-steps", 5)
    with ExitStack() as resources:

        def start_machines():
            roles = {host: ("--agents", int(host == hosts[0])) for host in hosts}
            if evidence == "witness":
                roles[witness_host] = ("--no-storage",)
            started = [
                start_machine(scenario, h, hosts, resources, *options, *roles[h]) for h in roles
            ]
            wait_until(lambda: is_serving(scenario), scenario.read_log)
            return started

        launchers = start_machines()
        step = scenario.wait_for_commits().committed_step
        if evidence == "witness":
            wait_until(lambda: scenario.read_record().membership.witnesses)
            kill_launchers(launchers)
        else:
            run_command("stop", "--dir", scenario.run_dir)
            assert {launcher.wait(60) for launcher in launchers} == {STOPPED_EXIT_CODE}
        shutil.rmtree(scenario.run_dir.with_name(hosts[1]))
        start_machines()
        assert scenario.wait_for_commits().committed_step > step
        assert scenario.read_events("running")[-1]["step"] >= step
