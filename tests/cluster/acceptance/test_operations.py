"""Stop, checkpoint, drain, pin and rollback on a local cluster."""

import os
import signal

from tests.cluster.acceptance.support import STEP_COUNT, check_exactly_once, list_descendants
from tests.cluster.harness import wait_until

EPOCHS = 400
"""Enough slow steps for any command to arrive before the end."""


def start_slow_job(job, **options):
    job.configure(epochs=EPOCHS)
    job.set_flag("slow")
    executed_count = len(job.list_executed_steps())
    cluster = job.start(checkpoint_seconds=3600, **options)
    wait_until(lambda: len(job.list_executed_steps()) > executed_count, cluster.read_log)
    # Until every agent has reported its rank's restore, a stop takes no checkpoint.
    cluster.wait_for_status(lambda status: status.state == "running")
    return cluster


def finish_with_one_repeated_step_per_stop(job):
    """Resume with just enough epochs, which are not part of the fingerprint."""
    epochs = len(job.list_executed_steps()) // 10 + 2
    job.configure(epochs=epochs)
    job.clear_flag("slow")
    job.run()
    held_steps = [event["step"] for event in job.cluster.read_events("commit") if event["held"]]
    assert len(held_steps) == 4  # Three stops or moves, and the job's end.
    for rank in range(3):
        assert job.list_executed_steps(rank) == sorted([*range(10 * epochs), *held_steps[:3]])
    check_exactly_once(job.cluster.read_output(), epochs=epochs)


def test_stop_and_sigterm_repeat_only_the_reference_step(job):
    def stop_by_command():
        assert job.call("stop").stdout.startswith(b"stopped: ")

    def signal_every_process():
        for process in [*list_descendants(job.cluster.process), job.cluster.process]:
            os.kill(process.pid, signal.SIGTERM)

    for stop in (stop_by_command, lambda: job.cluster.process.terminate(), signal_every_process):
        cluster = start_slow_job(job)
        stop()
        status = cluster.wait(75).get_status()
        assert "Traceback" not in cluster.read_log()
        assert (status.state, status.committed_step) == ("stopped", job.list_executed_steps()[-1])
        assert cluster.read_output(0).count(b"\n") == status.committed_step
    assert b"not running" in job.call("checkpoint", check=False).stderr
    finish_with_one_repeated_step_per_stop(job)


def test_checkpoint_and_drain_repeat_only_the_reference_step(job):
    cluster = start_slow_job(job, spares=1, coordinators=2, storage_nodes=4)
    executed_count = len(job.list_executed_steps())
    step = int(job.call("checkpoint").stdout.split()[-1])
    assert executed_count <= step == cluster.get_status().committed_step
    cluster.wait_for_status(lambda status: len(status.nodes) == 10)

    for fields in ({"rank": 1}, {"leader": True}, {"name": "storage-0"}):
        node = cluster.find_node(**fields)
        assert job.call("drain", node.name).stdout == f"{node.name} is drained\n".encode()
        os.killpg(node.pid, signal.SIGSTOP)  # The job no longer depends on it.
        job.call("checkpoint")
    assert cluster.read_events("failure") == []
    assert (
        b"add a spare first"
        in job.call("drain", cluster.find_node(rank=0).name, check=False).stderr
    )
    assert b"must name one live machine" in job.call("drain", "absent", check=False).stderr
    job.call("stop")
    cluster.wait(75)
    finish_with_one_repeated_step_per_stop(job)


def test_retention_pin_and_rollback(job, expected_output):
    def list_retained():
        return [(row["step"], row["pinned"]) for row in job.read_json("checkpoints")]

    job.run_until("step-6", 5, checkpoint_steps=5, keep_checkpoints=3)
    job.call("pin", "--step", 5)
    assert b"retained steps: 5" in job.call("pin", "--step", 4, check=False).stderr
    assert b"the job is running" in job.call("rollback", "--step", 5, check=False).stderr
    for step in range(10, STEP_COUNT, 5):
        job.hold_at(f"step-{step + 1}")
        job.wait_at_gate(step)
    job.hold_at(None)
    job.cluster.wait()
    assert list_retained() == [(5, True), (20, False), (25, False), (30, False)]

    job.call("pin", "--step", 5, "--remove")
    assert job.read_json("status")["state"] == "finished"
    job.call("rollback", "--step", 5)
    assert list_retained() == [(5, False)]
    assert job.cluster.get_status().state == "stopped"
    assert job.cluster.read_output(0) == b"".join(expected_output.splitlines(True)[:5])
    job.run()
    assert job.list_executed_steps() == [*range(STEP_COUNT), *range(5, STEP_COUNT)]
    assert job.cluster.read_output() == expected_output
