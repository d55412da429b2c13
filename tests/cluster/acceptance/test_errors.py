"""Each mistake gives an error that names its cause, and loses nothing."""

import json
import shutil

import pytest

from tests.cluster.acceptance.support import JOB_DIRECTORY, STEP_COUNT, check_exactly_once
from tests.cluster.harness import run_command


def test_changed_settings_are_refused_by_name(job, tmp_path):
    shard, script = tmp_path / "shard-0.jsonl", tmp_path / "jobs.py"
    records = "".join(json.dumps({"value": 3 * index}) + "\n" for index in range(100))
    shard.write_text(records)
    shutil.copy(JOB_DIRECTORY / "jobs.py", script)
    settings, target = {"pattern": str(shard)}, f"{script}:train"
    job.configure(**settings)
    job.run_until("step-6", 5, checkpoint_steps=5, target=target)
    second = job.call("run", target, "--workers", 3, check=False)
    assert second.returncode == 2
    assert b"is in use" in second.stderr
    assert job.read_json("status")["nodes"]
    job.kill_all()
    executed = job.read_lines("executed")

    def run_refused(*args, **options):
        return job.run(*args, target=target, exit_code=1, **options).splitlines()[-1]

    assert "--workers 2: the job has a worker count of 3" in run_refused(workers=2)
    job.configure(**settings, seed=8, batch_size=5)
    shard.write_text(records.replace('"value": 3}', '"value": 4}'))
    message = run_refused()
    assert "seed is 8, expected 7" in message
    assert "batch_size is 5, expected 4" in message
    job.configure(**settings)
    for text in (message, run_refused()):  # The edit keeps the size of the file.
        assert "dataset is " in text
        assert "shard-0.jsonl' changed in bytes 0 to" in text
    shard.write_text(records)
    script.write_text(script.read_text() + "# An edit.\n")
    message = run_refused("--fast")
    assert "args differ at argument 1 (--fast)" in message
    assert "--allow-change code" in message
    status = job.read_json("status")
    assert (status["state"], status["committed_step"]) == ("interrupted", 5)
    assert "the last launch was refused" in status["message"]
    assert job.read_lines("executed") == executed

    job.run(target=target, allow_change="code")
    check_exactly_once(job.cluster.read_output(), record_count=100)


def test_errors_in_a_step_keep_the_last_checkpoint(job, expected_output):
    job.run_until("step-6", 5, checkpoint_steps=5)
    job.set_flag("raise-1-7")
    job.hold_at(None)
    message = job.cluster.wait(1).read_log().partition("\nfailed: ")[2]
    assert "rank 1 at step 7: Traceback" in message
    assert 'jobs.py", line' in message
    assert "ValueError: injected error" in message
    assert job.list_executed_steps(1).count(7) == 3

    job.clear_flag("raise-1-7")
    job.set_flag("unsupported-2-8")
    assert "state['model']['handle'][0]" in job.run(checkpoint_steps=5, exit_code=1)
    status = job.read_json("status")
    assert (status["state"], status["committed_step"]) == ("failed", 5)
    assert "rank 2 at step 10" in status["message"]

    job.clear_flag("unsupported-2-8")
    assert f"completed {STEP_COUNT}" in job.run()
    assert job.cluster.read_output() == expected_output


def test_target_that_cannot_be_loaded(job, tmp_path):
    script = tmp_path / "broken.py"
    options = {"target": f"{script}:train", "workers": 1}
    assert "broken.py does not exist" in job.run(exit_code=2, **options)
    script.write_text("import absent_package\n")
    assert "No module named 'absent_package'" in job.run(exit_code=1, **options)
    script.write_text("def main(worker): pass\n")
    assert "has no function named 'train'" in job.run(exit_code=1, **options)
    result = run_command("status", "--dir", tmp_path, check=False)
    assert result.returncode == 2
    assert b"is not a run directory" in result.stderr


def test_misuse_raises_at_the_call(job):
    log = job.run(target="misuse_jobs.py:catch_misuse", workers=1)
    errors = json.loads(log.partition("[rank-0] ")[2].splitlines()[0])
    expected = {
        "emit before": "outside the loop",
        "finish before": "outside the loop",
        "state type": "must be a dict or a list",
        "loader type": "must be a stepmark.Loader",
        "stale batch": "batch.records of step 0 was read after",
        "emit text": "takes bytes",
        "steps inside": "called twice",
        "batch after": "batch.ids of step 11 was read after",
        "emit after": "outside the loop",
        "steps after": "called twice",
    }
    assert {name: text for name, text in expected.items() if text not in errors[name]} == {}
    assert job.cluster.read_output() == b""


@pytest.mark.parametrize(
    ("function", "workers", "expected"),
    [
        ("break_loop", 1, "call worker.finish()"),
        ("return_on_one_rank", 2, "left before its end"),
        ("collect_batches", 1, "list(worker.steps(...))"),
        ("collect_range", 1, "list(worker.steps(...))"),
        ("look_ahead", 1, "look-ahead wrapper"),
        ("omit_loop", 1, "without calling worker.steps()"),
        ("mismatch_collectives", 2, "ranks must make the same collective calls"),
        ("mismatch_shapes", 2, "(3,)"),
        ("mismatch_step_counts", 2, "differs from rank 0's: step count is 12, expected 6"),
        ("finish_on_one_rank", 2, "worker.finish()"),
    ],
)
def test_misuse_stops_the_job_with_nothing_committed(job, function, workers, expected):
    job.run(target=f"misuse_jobs.py:{function}", workers=workers, checkpoint_steps=50, exit_code=1)
    status = job.cluster.get_status()
    assert (status.state, status.committed_step) == ("failed", 0)
    assert expected in status.message.rpartition("Error: ")[2]


def test_job_whose_steps_change_nothing_may_change_its_state_after_the_loop(job):
    job.run(target="misuse_jobs.py:search_without_matches", workers=2)
    assert job.cluster.get_status().state == "finished"


def test_rank_with_idle_steps_may_change_its_state_after_the_loop(job):
    job.run(target="misuse_jobs.py:work_on_one_rank", workers=2)
    assert job.cluster.get_status().state == "finished"


def test_replay_check_blocks_until_overridden(job):
    options = {"target": "jobs.py:omit_state", "workers": 2, "checkpoint_steps": 4}
    job.run_until("step-6", 4, **options)
    job.cluster.kill_node(rank=0)
    job.cluster.wait(1)
    job.hold_at(None)
    for log in (job.cluster.read_log(), job.run(exit_code=1, **options)):
        assert "replay check failed: step 4 ran again" in log
    job.run(allow_change="replay", **options)
    assert job.cluster.read_output(1) == b"".join(b"%d\n" % step for step in range(8))


def test_replay_check_after_a_cold_restart(job):
    options = {"target": "jobs.py:omit_state", "workers": 2, "checkpoint_steps": 4}
    job.run_until("step-6", 4, upload_mb_per_second=1, **options)
    job.kill_all()
    log = job.run(exit_code=1, **options)
    assert "step 4 ran again, and on rank 1 there is a difference in its input to a coll" in log
