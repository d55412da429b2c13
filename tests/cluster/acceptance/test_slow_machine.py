"""A slow machine is named by the status, the metrics and the report, and loses its rank."""

import pytest

from stepmark.monitoring.events import read_events
from stepmark.protocol.timeline_builder import build_timeline
from tests.cluster.acceptance.machines import Machines
from tests.cluster.acceptance.speed_jobs import STEP_COUNT
from tests.cluster.acceptance.support import WORKERS
from tests.cluster.harness import run_command


@pytest.mark.parametrize("function", ["train_numpy", "train_ddp"])
def test_slow_machine_is_shown_and_replaced(tmp_path, request, function):
    machines = Machines(tmp_path)
    request.addfinalizer(machines.kill)
    options = ("--create", "--keep-serving", *["--no-trial-restore"] * (function == "train_ddp"))
    machines.start(range(WORKERS + 1), *options, job=f"speed_jobs.py:{function}")
    profile = machines.wait_for_status(lambda s: s["step"] >= 20 and s["profile"])["profile"]
    fast, slow = profile["ranks"][:2]
    assert slow["compute_seconds"] > slow["exchange_seconds"]
    assert fast["compute_seconds"] < fast["exchange_seconds"]
    name = slow["machine"]
    assert profile["slowest_machines"][0]["machine"] == name
    assert f"slow: {name} (rank 1)" in machines.call("status").stdout.decode()
    metrics = machines.call("metrics").stdout.decode()
    assert f'stepmark_machine_delay_seconds{{machine="{name}"}}' in metrics
    assert f'stepmark_rank_step_seconds{{machine="{name}",phase="input",rank="1"}}' in metrics

    status = machines.wait_for_status(lambda status: status["state"] == "finished")
    assert {node["rank"] for node in status["nodes"] if node["machine"] == name} == {None}
    expected = b"".join(b"%d\n" % step for step in range(STEP_COUNT)) * WORKERS
    assert machines.call("output").stdout == expected
    logs = list(tmp_path.glob("*/events.jsonl"))
    timeline = build_timeline(read_events(logs)[0])
    assert [item.cause for item in timeline.interruptions] == ["startup", "move"]
    assert max(timeline.delay_seconds, key=timeline.delay_seconds.get) == (name, 1)
    run_command("report", "--events", *logs, "--output", tmp_path / "report.html")
    assert f"<td>{name}</td>" in (tmp_path / "report.html").read_text()
