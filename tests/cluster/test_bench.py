"""`stepmark bench`, `bench-report` and `demo` on real clusters."""

import json
import os
import signal
import subprocess

import psutil
import pytest

from tests.cluster.harness import COMMAND, run_command, wait_until

SMALL = [
    *("--workers=2", "--storage-nodes=3", "--cores-per-worker=0", "--step-seconds=0.02"),
    *("--state-mb=1", "--exchange-mb=0.01", "--records=50001", "--shards=30"),
]


def run_bench(directory, *options):
    return json.loads(run_command("bench", "--dir", directory, *SMALL, *options).stdout)


def test_demo_survives_both_faults_and_leaves_no_file(tmp_path):
    text = run_command("demo", env=os.environ | {"TMPDIR": str(tmp_path)}).stdout.decode()
    for phrase in ("with SIGKILL", "takes rank 1", "with SIGSTOP", "takes rank 2", "rejoins"):
        assert phrase in text
    assert text.count("  ok: ") == 4
    assert not list(tmp_path.iterdir())


def test_ctrl_c_with_a_paused_worker_leaves_no_process_or_file(tmp_path):
    with subprocess.Popen(
        [*COMMAND, "demo"], stdout=subprocess.PIPE, env=os.environ | {"TMPDIR": str(tmp_path)}
    ) as demo:
        assert any(b"SIGSTOP" in line for line in demo.stdout)
        children = psutil.Process(demo.pid).children(recursive=True)
        demo.send_signal(signal.SIGINT)
        assert demo.wait() != 0

    def is_alive(process):
        try:
            return process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    assert len(children) >= 10
    wait_until(lambda: not any(map(is_alive, children)))
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("fault", "option"),
    [
        ("kill-worker", "--frozen-fraction=0.9"),
        ("stop", "--failure-timeout=1"),
        ("hang", "--step-timeout=1"),
        ("coordinator", "--state-skew=0.5"),
    ],
)
def test_each_fault_fires_and_the_result_is_correct(tmp_path, fault, option):
    """The job is too short for the planned step, so each fault strikes at the last step's gate."""
    report = run_bench(tmp_path, "--fault", fault, "--steps=6", option)
    assert report["correct"]
    assert [(entry["kind"], entry["recovery_seconds"] > 0) for entry in report["faults"]] == [
        (fault, True)
    ]
    assert not list(tmp_path.iterdir())


def test_bench_report_repeats_the_figures_and_rejects_wrong_output(tmp_path):
    report = run_bench(
        tmp_path,
        "--fault=kill",
        "--fault-count=2",
        "--near-end",
        "--keep-files",
        "--checkpoint-steps=4",
    )
    assert [entry["cause"] for entry in report["faults"]] == ["lost", "lost"]
    assert report["pause"]["ratio_to_plain_copy"] > 0
    assert report["digest_pause"]["median_seconds"] > 0
    assert report["bytes"]["wire_per_checkpoint"] > report["bytes"]["state_per_checkpoint"] > 2e6
    directory, output_path = report["directory"], tmp_path / "output"
    output = run_command("output", "--dir", f"{directory}/run").stdout
    assert f"records={25_001 % 326} ".encode() in output
    output_path.write_bytes(output)
    repeated = json.loads(run_command("bench-report", directory, "--output", output_path).stdout)
    for name in ("correct", "pause", "checkpoint_cost", "faults", "projected_lost_time"):
        assert repeated[name] == report[name]

    output_path.write_bytes(output.replace(b"wrong_bytes=0", b"wrong_bytes=8", 1))
    result = run_command("bench-report", directory, "--output", output_path, check=False)
    assert result.returncode == 1
    assert "wrong_bytes=8" in json.loads(result.stdout)["difference"]


def test_simultaneous_losses_repeat_the_set_up(tmp_path):
    options = ("--fault=lose-memory", "--fault-ranks=2", "--setup-seconds=0.05", "--steps=6")
    report = run_bench(tmp_path, *options)
    assert report["correct"]
    assert report["job"]["setup_hash_rounds"] > 0
    assert sorted(fault["rank"] for fault in report["faults"]) == [0, 1]
    assert sum(entry["fault_count"] for entry in report["interruptions"]) == 2
    for entry in report["interruptions"]:
        assert entry["lost_seconds"] == pytest.approx(sum(entry["parts"].values()), abs=1e-4)


def test_a_notice_in_the_last_step_is_refused(tmp_path):
    options = ("--fault=notice", "--steps=6")
    result = run_command("bench", "--dir", tmp_path, *SMALL, *options, check=False)
    assert result.returncode == 2
    assert "a notice needs steps after it" in result.stderr.decode()


def test_bare_loop_mode_takes_only_the_final_checkpoint(tmp_path):
    report = run_bench(tmp_path, "--bare-loop", "--spares=0", "--steps=6")
    assert report["correct"]
    assert report["commits"] == 1
    assert report["step_overhead"]["bare_step_seconds"] > 0


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--cores-per-worker=9999", "need 19998 cores"),
        ("--mean-fault-seconds=5", "needs --fault and --steps"),
        ("--fault-ranks=3", "exceeds --workers 2"),
        ("--frozen-fraction=2", "frozen_fraction=2.0"),
    ],
)
def test_bad_options_are_refused(tmp_path, option, message):
    result = run_command("bench", "--dir", tmp_path, *SMALL, option, check=False)
    assert result.returncode == 2
    assert message in result.stderr.decode()
    assert not list(tmp_path.iterdir())
