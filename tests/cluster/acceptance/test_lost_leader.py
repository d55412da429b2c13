"""`status`, `metrics` and `report --join` after the loss of the leader's machine and its files."""

import re
import shutil
from contextlib import closing

import psutil
from pytest import approx

from stepmark.reader.job import Job, create_stored_status
from tests.cluster.acceptance.test_bad_machines import Deployment
from tests.cluster.harness import has_ended, kill_launchers, read_command_output, wait_until
from tests.cluster.tools.test_monitoring_commands import parse_metrics


def get_committed_lost_seconds(job):
    return create_stored_status(job.get_view(refresh=True).record).lost_time.by_machine


def test_failures_and_their_cost_outlast_the_leaders_machine(tmp_path, request):
    def read_output(*arguments):
        return read_command_output(*arguments, *deployment.connection_options)

    deployment = Deployment(tmp_path)
    request.addfinalizer(deployment.kill)
    deployment.write_datasets()
    deployment.launch_with_spares("--checkpoint-steps", 100, "--no-trial-restore")
    for step in (120, 140):
        deployment.set_flag(f"kill-3-{step}")
    deployment.hold_at("step-150")
    before = deployment.wait_for_status(lambda s: (s["step"], s["committed_step"]) == (150, 100))
    leader = next(node["machine"] for node in before["nodes"] if node["leader"])
    bad, index = deployment.names[3], deployment.names.index(leader)
    with closing(Job.open_directory(tmp_path / deployment.hosts[index])) as job:
        # The leader reports the end of a recovery before its write of that event has committed.
        expected_seconds = before["lost_time"]["by_machine"][bad]
        wait_until(lambda: get_committed_lost_seconds(job).get(bad) == expected_seconds)
    # A new leader gives a rank to an agent whose exit is late, and counts a second failure.
    nodes = {n["role"]: psutil.Process(n["pid"]) for n in before["nodes"] if n["machine"] == leader}
    psutil.Process(deployment.processes[index].pid).suspend()
    nodes["coordinator"].suspend()
    nodes["agent"].kill()
    wait_until(lambda: has_ended(nodes["agent"]))
    kill_launchers([deployment.processes.pop(index)])
    shutil.rmtree(tmp_path / deployment.hosts[index])
    deployment.wait_for_status(lambda status: status["generation"] > before["generation"])
    deployment.hold_at(None)
    status = deployment.check_exact_end()

    assert deployment.list_failures() == [("coordinator", [leader])]
    count, lost_time = before["failures_by_machine"][bad], status["lost_time"]
    assert status["failures_by_machine"] == {bad: count, leader: 1}
    assert lost_time["by_machine"][bad] == before["lost_time"]["by_machine"][bad] > 0
    assert 0 < lost_time["by_machine"][leader] == approx(lost_time["by_cause"]["coordinator"])
    text = read_output("status").decode()
    assert f"failures: {count + 1} ({count} on {bad}, 1 on {leader})" in text
    assert f"dead machines: {leader}\n" in text and "lost time: " in text
    metrics = parse_metrics(read_output("metrics"))
    assert (metrics["failures_total"], metrics[f"machine_failures_total:{bad}"]) == (
        count + 1,
        count,
    )
    assert metrics[f"machine_dead:{leader}"] == metrics["dead_machines"] == 1
    assert metrics[f"machine_lost_seconds:{leader}"] == lost_time["by_machine"][leader]
    read_output("report", "--output", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert f"<td>{leader}</td><td>dead</td><td>1 (1 coordinator failover)</td>" in page
    assert f"<td>{count} ({count} worker exit)</td>" in page and "<dd>finished</dd>" in page
    assert set(re.findall("<pre>on (.*?)</pre>", page)) == {bad, leader}
    assert re.search(r"<tr><td>coordinator failover</td>.*\(50\)</td>", page)  # Repeated steps.

    deployment.kill()
    new_leader = next(node["machine"] for node in status["nodes"] if node["leader"])
    run_dir = tmp_path / deployment.hosts[deployment.names.index(new_leader)]
    read_command_output("report", "--dir", run_dir, "--output", tmp_path / "report.html")
    assert f"<td>{count} ({count} worker exit)</td>" in (tmp_path / "report.html").read_text()
