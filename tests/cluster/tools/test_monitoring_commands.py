import http.client
import json
import re
import signal
import subprocess
import time
from contextlib import ExitStack, closing

from prometheus_client.parser import text_string_to_metric_families

from stepmark.monitoring.events import read_events
from stepmark.protocol.timeline_builder import build_timeline
from tests.cluster.harness import COMMAND, read_command_output, run_command, signal_node, wait_until
from tests.cluster.tools.support import OPTIONS, STEP_COUNT, TARGET, WORKERS

FAILURE_TIMEOUT = 2


def parse_metrics(data):
    families = text_string_to_metric_families(data.decode())
    return {
        ":".join([sample.name.removeprefix("stepmark_"), *sample.labels.values()]): sample.value
        for family in families
        for sample in family.samples
    }


def scrape_metrics(port):
    with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", "/metrics")
        return parse_metrics(connection.getresponse().read())


def test_metrics_of_a_finished_job_are_printed_once(finished_run_dir):
    metrics = parse_metrics(run_command("metrics", "--dir", finished_run_dir).stdout)
    assert metrics["committed_step"] == STEP_COUNT
    assert (metrics["state:finished"], metrics["state:running"]) == (1, 0)
    assert metrics["live_nodes:agent"] == 0 and "commits_total" not in metrics


def test_every_report_of_redundancy_names_the_shared_disk(cluster):
    cluster.start(TARGET, 1_000_000, 0, **OPTIONS).wait_for_status(lambda status: status.redundancy)
    for command in ("status", "verify"):
        arguments = (command, "--dir", cluster.run_dir)
        assert b", but 3 storage nodes share one disk" in read_command_output(*arguments)
        assert json.loads(read_command_output(*arguments, "--json"))["storage_nodes_per_disk"] == 3
    metrics = parse_metrics(read_command_output("metrics", "--dir", cluster.run_dir))
    assert metrics["storage_nodes_per_disk"] == 3


def test_report_is_private_and_may_go_to_a_pipe(finished_run_dir, tmp_path):
    command = ("report", "--dir", finished_run_dir, "--output")
    (tmp_path / "old.html").write_bytes(b"x" * 1_000_000)
    (tmp_path / "old.html").chmod(0o644)
    piped = run_command(*command, "/dev/stdout").stdout
    for path in (tmp_path / "old.html", tmp_path / "new.html"):
        read_command_output(*command, path)
        assert path.stat().st_mode & 0o777 == 0o600
        assert piped == path.read_bytes() + b"wrote /dev/stdout\n"


def test_metrics_and_report_follow_a_failure_and_a_relaunch(cluster, tmp_path):
    def start_job():
        cluster.start(TARGET, 1_000_000, 0, **OPTIONS, spares=1, failure_timeout=FAILURE_TIMEOUT)

    def wait_for_metrics(condition):
        return wait_until(lambda: condition(m := scrape_metrics(port)) and m, cluster.read_log)

    start_job()
    cluster.wait_for_status(lambda status: status.committed_step)
    with ExitStack() as stack:
        command = [*COMMAND, "metrics", "--dir", cluster.run_dir, "--port", "0"]
        server = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(server.kill)
        port = int(re.search(rb"http://127\.0\.0\.1:(\d+)/", server.stdout.readline())[1])
        metrics = wait_for_metrics(lambda m: m["live_nodes:agent"] == WORKERS + 1)
        assert metrics["commits_total"] > 0 and metrics["live_nodes:storage"] == 3
        assert metrics["pause_seconds"] > 0 and metrics["part_bytes"] > 7_000_000
        assert metrics["slow_machine_count"] == 0
        assert metrics["redundancy"] == metrics["up"] == 1

        signal_node(cluster.find_node(rank=1), signal.SIGSTOP)
        metrics = wait_for_metrics(lambda m: m.get("failures_total") and m["state:running"])
        kill_start_time = time.time()
        cluster.kill()
        wait_for_metrics(lambda m: m["state:interrupted"])
        kill_end_time = time.time()
        start_job()
        wait_for_metrics(lambda m: m["generation"] > metrics["generation"] and m["state:running"])
    run_command("stop", "--dir", cluster.run_dir)

    run_command("report", "--dir", cluster.run_dir, "--output", tmp_path / "report.html")
    assert "the agent of rank 1 exited or is silent" in (tmp_path / "report.html").read_text()
    timeline = build_timeline(read_events([cluster.run_dir / "events.jsonl"])[0])
    # The kernel kills the nodes one by one, so the coordinator can log a real loss meanwhile.
    assert [
        (event["cause"], event["ranks"])
        for event in cluster.read_events("failure")
        if not kill_start_time <= event["time"] <= kill_end_time
    ] == [("lost", [1])]
    causes = {entry.cause: entry for entry in reversed(timeline.interruptions)}
    assert {"startup", "lost", "relaunch"} <= causes.keys()
    assert causes["lost"].detection_seconds > FAILURE_TIMEOUT / 2
    assert (timeline.launch_count, timeline.state) == (2, "stopped")
    assert timeline.downtime_seconds > 0
