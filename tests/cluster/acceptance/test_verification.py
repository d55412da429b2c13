"""Every resume is compared with the first execution, in a fresh process."""

import os
import signal

import psutil
import pytest

import stepmark
from tests.cluster.acceptance.support import wait_for_exits
from tests.cluster.harness import wait_until

OPTIONS = {"target": "verified_jobs.py:depend_on_process", "workers": 2, "checkpoint_steps": 4}
COUNTING = {"target": "verified_jobs.py:count_steps", "workers": 1}


def format_lines(count):
    return b"".join(b"%d\n" % step for step in range(count))


def interrupt_after_commit(job, defect):
    job.hold_at("step-5")
    job.start(defect, **OPTIONS)
    job.wait_at_gate(4, count=2)
    job.kill_all()


@pytest.mark.parametrize(
    ("defect", "expected"),
    [
        ("state", ["rank 1 there is a difference in state key 'model/bias'.", "unverified_keys"]),
        ("batch", ["a difference in the batch.", "--allow-change dataset"]),
        ("output", ["a difference in its output."]),
    ],
)
def test_difference_is_named_and_nothing_commits(job, defect, expected):
    interrupt_after_commit(job, defect)
    job.run(defect, exit_code=1, **OPTIONS | {"checkpoint_steps": 1})
    status = job.cluster.get_status()
    assert status.committed_step == 4
    assert all(text in status.message for text in ["step 4 ran again", *expected])


def test_excluded_key_and_collective_may_differ(job):
    interrupt_after_commit(job, "excluded")
    assert "unverified" not in job.run("excluded", **OPTIONS)
    assert job.cluster.read_output(1) == format_lines(12)


def test_batches_are_still_checked_after_an_accepted_change(job):
    interrupt_after_commit(job, "state")
    log = job.run("batch", exit_code=1, allow_change="args", **OPTIONS)
    assert "a difference in the batch." in log
    job.run("batch", allow_change=["args", "dataset"], **OPTIONS)
    assert job.cluster.read_output(1) == format_lines(12)


def test_killed_worker_leaves_the_digests_of_all_its_steps(job):
    job.hold_at("step-5")
    job.start("late", **OPTIONS)
    job.wait_at_gate(4, count=2)  # The manifest covers only step 4.
    job.hold_at("step-7")
    pids = job.wait_at_gate(4, count=2)
    os.kill(pids[1], signal.SIGKILL)
    assert "step 6 ran again, and on rank 1 " in job.cluster.wait(1).read_log()


@pytest.mark.parametrize(("offset", "allowed_changes"), [(0, ["replay"]), (8, [])])
def test_resume_from_local_snapshots_checks_every_repeated_step(job, offset, allowed_changes):
    """The manifest covers the step at offset 0. Only the agent's log covers the one at offset 8."""
    target = "verified_jobs.py:differ_after_crash"
    options = {"checkpoint_seconds": 3600, "snapshot_seconds": 4, "allow_change": allowed_changes}
    job.start(target=target, workers=1, **options)
    snapshots = wait_until(lambda: job.cluster.read_events("snapshot"), job.cluster.read_log)
    step = snapshots[0]["step"] + offset
    job.set_flag(f"defect-{step}")
    wait_until(lambda: job.list_executed_steps()[-1] > step)
    job.set_flag("crash")
    assert f"step {step} ran again" in job.cluster.wait(1).read_log()
    [commit] = job.cluster.read_events("commit")
    assert commit["on_demand"] and commit["step"] == step - offset


def test_stop_raises_rollback_and_its_resume_is_verified(job):
    job.set_flag("slow")
    job.start("process", **COUNTING)
    wait_until(job.list_executed_steps, job.cluster.read_log)
    job.cluster.wait_for_status(lambda status: status.state == "running")
    job.call("stop")
    step = job.cluster.wait(75).get_status().committed_step
    assert job.read_lines("rollbacks") == [[0]]
    job.set_flag(f"defect-{step}")
    assert f"step {step} ran again" in job.run("process", exit_code=1, **COUNTING)


def test_resume_is_reported_as_unverified_if_one_rank_has_no_digests(job):
    options = OPTIONS | {"target": "verified_jobs.py:fail_after_held_snapshot"}
    options["checkpoint_steps"] = 10**6
    job.start(**options).wait_for_status(lambda status: status.state == "running")
    job.call("stop")
    step = job.cluster.wait(75).get_status().committed_step
    assert f"the resume from step {step} is unverified" in job.run(**options)


def test_trial_restore_finds_a_difference_that_reaches_only_the_state(job):
    job.set_flag("slow")
    job.hold_at("generation-2")
    job.start("process", trial_restore_seconds=3, checkpoint_seconds=3600, **COUNTING)
    step = job.cluster.wait_for_status(lambda status: status.committed_step).committed_step
    job.set_flag(f"defect-{step + 10}")
    job.hold_at(None)
    status = job.cluster.wait(1).get_status()
    [trial] = job.cluster.read_events("trial")
    assert status.committed_step == trial["restored_step"] == step
    assert f"step {trial['step']} ran again" in status.message
    assert "state key 'total'" in status.message


def test_range_can_be_extended_and_a_final_manifest_is_unverified(job):
    for step_count in (3, 6):
        job.environment["STEP_COUNT"] = str(step_count)
        log = job.run(**COUNTING)
    assert "the resume from step 3 is unverified" in log
    assert job.cluster.read_output() == format_lines(6)
    assert stepmark.load_state(job.cluster.run_dir) == {"total": 15}


def test_job_can_be_extended_after_finish(job):
    job.run("finish", **COUNTING)
    assert "to run further steps, pass --continue-after 5" in job.run("finish", **COUNTING)
    assert job.cluster.read_output() == format_lines(5)
    for _ in range(2):  # The option does not apply to the second call of finish.
        job.run("finish", continue_after=5, **COUNTING)
        assert job.cluster.read_output() == format_lines(8)


def test_standby_replaces_the_worker_once_its_process_tree_is_gone(job):
    options = {"target": "verified_jobs.py:leave_descendants", "workers": 1, "checkpoint_steps": 2}
    worker = psutil.Process(job.run_until("step-3", 2, **options)[0])
    agent = worker.parent()
    wait_until(lambda: len(agent.children(recursive=True)) == 4)
    descendants = worker.children(recursive=True)
    [standby] = set(agent.children()) - {worker}
    worker.kill()
    assert job.wait_at_gate(2, count=1, generation=2) == {0: standby.pid}
    assert not any(process.is_running() for process in descendants)
    processes = agent.children(recursive=True)
    job.hold_at(None)
    job.cluster.wait()
    wait_for_exits(processes)


@pytest.mark.parametrize(("kind", "expected"), [("call", "signal 11"), ("timer", "with code 3")])
def test_worker_that_crashes_at_once_fails_the_job_with_its_cause(job, kind, expected):
    target = "verified_jobs.py:crash_at_once"
    job.run(kind, target=target, workers=1, checkpoint_seconds=3600, restart_limit=1, exit_code=1)
    assert expected in job.cluster.get_status().message


def test_import_that_is_killed_each_time_fails_the_job(job, tmp_path):
    script = tmp_path / "killed.py"
    script.write_text("import os\n\nos.kill(os.getpid(), 9)\n")
    log = job.run(target=f"{script}:train", workers=1, exit_code=1)
    assert "signal 9 (Killed) while importing the job" in log


def test_full_digest_log_makes_a_checkpoint_due(job):
    target = "verified_jobs.py:fill_digest_log"
    job.run_until("step-1", target=target, workers=1, checkpoint_steps=1000)
    job.hold_at(None)
    job.cluster.wait()
    assert job.list_committed_steps() == [5, 8]
