import subprocess

from stepmark.divergence.faults import choose_faults
from stepmark.monitoring.events import read_events
from tests.cluster.harness import COMMAND, TIMEOUT_SECONDS, run_command, wait_until
from tests.cluster.tools import checked_jobs

TARGET = f"{checked_jobs.__file__}:train"
STEP_COUNT = 12
FAULTS = choose_faults(STEP_COUNT, 2, seed=0)


def run_check(defect, *options, step_count=STEP_COUNT, exit_code=1):
    command = ("check", TARGET, "--workers", 2, *options, "--", step_count, defect)
    result = run_command(*command, check=False)
    text = (result.stderr + result.stdout).decode()
    assert result.returncode == exit_code, text
    return text


def test_correct_job_of_any_length_passes_through_every_fault(tmp_path):
    options = ("--steps", STEP_COUNT, "--dir", tmp_path)
    text = run_check("none", *options, step_count=10**9, exit_code=0)
    assert f"IDENTICAL: state and output of 2 ranks over {STEP_COUNT} steps" in text
    assert all(fault.describe_recovery(fault.checkpoint_step) in text for fault in FAULTS)
    events, _ = read_events([tmp_path / "faulty" / "events.jsonl"])
    assert len({event.launch_id for event in events if event.event == "generation"}) == 2
    starts = [event.step for event in events if event.event == "running"]
    assert starts == [0, *(fault.checkpoint_step for fault in FAULTS)]
    assert "is not empty" in run_check("none", *options, exit_code=2)


def test_unregistered_state_is_named_by_step_rank_and_key():
    text = run_check("global")
    step = FAULTS[0].checkpoint_step
    assert "DIVERGED" in text
    assert text.endswith(f"first difference: step {step}, rank 1, state key 'model/bias'\n")


def test_difference_only_in_the_output_is_located():
    text = run_check("output")
    step = FAULTS[0].checkpoint_step
    assert "DIVERGED" in text
    assert f"output of rank 0, byte {8 * step + 6}, line {step + 1}\n" in text


def test_additional_output_of_a_stopped_run_is_located():
    text = run_check("rare output", "--steps", STEP_COUNT, step_count=10**9)
    assert "DIVERGED" in text
    assert f"after step {FAULTS[0].checkpoint_step}, rank 0 has emitted 24 and 48 bytes" in text


def test_nondeterministic_job_is_told_apart():
    text = run_check("random")
    assert "NOT DETERMINISTIC" in text and "DIVERGED" not in text
    assert "first difference: step 5, rank 0, state key 'model/bias'" in text


def test_job_that_fails_by_itself_is_an_error():
    text = run_check("exception")
    assert "the job fails without faults" in text and "ValueError: a defect in the job" in text


def test_terminated_check_reports_no_result(tmp_path):
    options = ("--workers", "1", "--dir", tmp_path, "--", str(10**9), "none")
    with subprocess.Popen([*COMMAND, "check", TARGET, *options], stderr=subprocess.PIPE) as check:
        try:
            wait_until((tmp_path / "reference" / "trace").exists)
            check.terminate()
            _, errors = check.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            check.kill()
    assert check.returncode == 1 and b"stopped before its end" in errors
