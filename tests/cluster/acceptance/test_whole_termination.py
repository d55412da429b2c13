"""SIGTERM to all machines with --keep-serving, each of which then starts again, as a pod does."""

import psutil

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import wait_until

OPTIONS = ("--keep-serving", "--coordinators", 1, "--failure-timeout", 30)


def test_job_resumes_although_one_machine_restarts_before_another_has_seen_the_stop(tmp_path):
    machines = Machines(tmp_path, host_count=3)
    try:
        machines.configure(epochs=10**5)
        machines.hold_at("step-6")
        machines.set_flag("expects-stop")
        machines.start(range(3), "--create", *OPTIONS)
        machines.wait_for_arrivals(describe=machines.read_logs)
        late_launcher = psutil.Process(machines.processes[2].pid)
        late_launcher.suspend()
        # The leader's machine stays for the others only if its own drain precedes the job's end.
        machines.processes[0].terminate()
        machines.wait_for_stop_requests(machines.read_logs)
        for index in (1, 2):
            machines.processes[index].terminate()
        machines.hold_at(None)
        machines.wait(75, [1])
        machines.start([1], *OPTIONS)
        log_path = tmp_path / "machine-1.log"
        wait_until(lambda: "of the ended launch" in log_path.read_text(), machines.read_logs, 25)
        late_launcher.resume()
        machines.wait(75, [0, 2])
        assert "after SIGTERM" not in machines.read_logs()
        machines.start([0, 2], *OPTIONS)
        machines.wait_for_status(lambda status: status["state"] == "running")
    finally:
        machines.kill()


def test_leader_whose_sigterm_follows_the_end_stays_for_a_late_launcher(tmp_path):
    machines = Machines(tmp_path, host_count=3)
    try:
        machines.configure(epochs=10**5)
        machines.hold_at("step-6")
        machines.start(range(3), "--create", *OPTIONS)
        machines.wait_for_arrivals(describe=machines.read_logs)
        machines.wait_for_status(lambda status: status["state"] == "running")
        launchers = [psutil.Process(machines.processes[index].pid) for index in (0, 2)]
        for launcher in launchers:
            launcher.suspend()
        machines.hold_at(None)
        machines.call("stop")
        machines.terminate()
        launchers[0].resume()
        machines.wait_for_status(lambda status: status["superseded_launch_ids"])
        launchers[1].resume()
        machines.wait(75)
        assert "after SIGTERM" not in machines.read_logs()
    finally:
        machines.kill()
