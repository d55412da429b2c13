import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.cluster.faults.machines import start_machine
from tests.cluster.harness import kill_launchers, wait_until

SLOW_STEP = 40


@pytest.mark.parametrize("frozen_bytes", [0, 24 << 20], ids=["separate", "shared"])
def test_job_resumes_from_the_upload_that_a_lost_machine_had_finished(scenario, frozen_bytes):
    # Loopback addresses that are unique to this process, because machines use fixed ports.
    hosts = [f"127.{110 + i}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}" for i in range(4)]
    marker = scenario.control_directory / "durable"
    injection = Path(__file__).with_name("slow_upload")
    prefix = ("env", f"PYTHONPATH={injection}", f"SLOW_UPLOAD_MARKER={marker}")
    scenario.configure_job(frozen_bytes=frozen_bytes, output_bytes=1000, step_seconds=0.05)
    with ExitStack() as resources:
        processes = {
            host: start_machine(
                *(scenario, host, hosts, resources),
                *("--workers", 2, "--checkpoint-steps", SLOW_STEP, "--snapshot-seconds", 1000),
                *("--agents", int(host != hosts[0]), "--coordinators", 1, "--no-trial-restore"),
                command_prefix=prefix,
            )
            for host in hosts
        }
        wait_until(marker.exists, scenario.read_log)
        kill_launchers([processes[scenario.find_node(rank=1).machine.partition(":")[0]]])
        commit = scenario.wait_for_event("commit")
        assert (commit["step"], commit.get("adopted")) == (SLOW_STEP, True), scenario.read_events()
        assert scenario.wait_for_event("adoption")["lost_ranks"] == [1]
        running = scenario.wait_for_event("running", generation=commit["generation"])
        assert running["step"] == SLOW_STEP
        scenario.wait_for_commits(1)
        assert scenario.check_output() > SLOW_STEP
        assert bool(scenario.read_record().checkpoints[-1].shared) == bool(frozen_bytes)
        scenario.wait_for_redundancy(1)
