"""The report, on constructed logs whose true figures are known."""

import json
import math
import random

import msgspec
import pytest
from msgspec.structs import replace

from stepmark.bench.cost import estimate_mean
from stepmark.bench.model import compute_expected_output
from stepmark.bench.report import create_report
from stepmark.bench.run_log import read_run_log
from stepmark.bench.spec import JobSpec
from stepmark.bench.timing import CopyTiming, Fault, StartTiming, Step
from stepmark.errors import UsageError

SPEC = JobSpec(steps=60, state_mb=1, hash_rounds=1, exchange_mb=0.001, records=999, shards=3)
WORLD_SIZE, INTERVAL, START_TIME = 3, 5, 1000.0
WORK, PAUSE, BACKGROUND, LATENCY, RECOVERY = 2.0, 0.04, 0.13, 3.0, 1.5
COST = PAUSE + 2 * BACKGROUND


def write_logs(directory, fault_step=None, drift=0.0, spec=SPEC, has_one_host=False, cpu_share=1.0):
    """A checkpoint slows two steps; a warm-up one slows them far more. Return the faults."""
    generator, entries, events, faults = random.Random(1), [], [], []
    now, generation, step, first_step = START_TIME + 7, 1, 0, 0
    while step < spec.steps:
        for rank in range(WORLD_SIZE) if step == first_step else ():
            host = "host" if has_one_host else f"host{rank}"
            entries.append(
                StartTiming(rank, generation, step, now, now, WORLD_SIZE, host, [0, 1], spec)
            )
        if step == fault_step and not faults:
            faults.append(Fault("kill", now + 1))
            now, generation = now + 1 + RECOVERY, generation + 1
            step = first_step = step - step % INTERVAL
            continue
        is_busy = step % INTERVAL < 2 and step - step % INTERVAL > first_step
        pause = PAUSE if is_busy and step % INTERVAL == 0 else 0.0
        if pause:
            events.append(create_commit(now + LATENCY, generation, step))
        cpu = WORK + generator.uniform(-drift, drift)
        work = cpu / cpu_share + is_busy * BACKGROUND * (1 if step >= 4 * INTERVAL else 3)
        begin, now = now + pause, now + pause + work
        for rank in range(WORLD_SIZE):
            times = (begin, now, now, work, cpu, 0.01 * (1 + rank), pause)
            entries.append(Step(rank, generation, step, *times, 1000 + rank, 50))
        step += 1
    events.append(create_commit(now + LATENCY, generation, step) | {"held": True})
    entries += [CopyTiming(rank, PAUSE / 2) for rank in range(WORLD_SIZE)]
    for rank in range(WORLD_SIZE):
        (directory / f"host{rank}").mkdir()
        lines = msgspec.json.Encoder().encode_lines([e for e in entries if e.rank == rank])
        (directory / f"host{rank}" / "timing-host-1.jsonl").write_bytes(lines)
    (directory / "host0" / "events.jsonl").write_text("".join(f"{json.dumps(e)}\n" for e in events))
    return faults


def create_commit(time, generation, step):
    return {
        "time": time,
        "event": "commit",
        "generation": generation,
        "step": step,
        "held": False,
        "commit_latency_seconds": LATENCY,
        "pause_seconds": PAUSE,
        "max_pause_seconds": 0.05,
        "digest_pause_seconds": 0.02,
        "max_digest_pause_seconds": 0.03,
        "part_bytes": 300,
        "sent_bytes": 400,
        "stored_bytes": 500,
    }


def summarize_run(directory, faults=()):
    output = compute_expected_output(SPEC, WORLD_SIZE)
    return create_report(read_run_log(directory, faults), output, 10_800, START_TIME)


def test_metrics_equal_the_true_values(tmp_path):
    report = summarize_run(tmp_path, write_logs(tmp_path, fault_step=43))
    assert report["correct"]
    assert report["label"] == "measured"
    assert report["cold_start_seconds"] == 7
    # Of the checkpoints of steps 20 to 55, the fault touches that of step 40.
    assert report["checkpoint_cost"]["raw"]["delays"] == pytest.approx([COST] * 7)
    assert report["pause"]["ratio_to_plain_copy"] == pytest.approx(2)
    assert report["digest_pause"] == {"median_seconds": 0.02, "slowest_rank_seconds": 0.03}
    assert report["step"]["exchange_seconds"] == 0.01
    assert report["peak_slot_memory_bytes"] == 1052
    assert report["bytes"]["disk_per_run"] == 12 * 500
    (fault,) = report["faults"]
    assert fault["recovery_seconds"] == pytest.approx(RECOVERY)
    assert (fault["resumed_step"], fault["repeated_steps"]) == (40, 3)
    assert report["projected_lost_time"]["raw"]["fraction"] == pytest.approx(
        math.sqrt(2 * COST / 10_800) + (LATENCY + RECOVERY) / 10_800
    )
    observed = report["observed_lost_time"]
    lost_seconds = 3 * (PAUSE + 6 * BACKGROUND) + 8 * COST + 3 * WORK + 1 + RECOVERY
    assert observed["measured_fraction"] * observed["wall_seconds"] == pytest.approx(lost_seconds)


def test_drift_widens_the_raw_interval_and_not_the_corrected_one(tmp_path):
    write_logs(tmp_path, drift=0.1)
    cost = summarize_run(tmp_path)["checkpoint_cost"]
    low, high = cost["raw"]["interval_95"]
    assert low < COST < high
    assert high - low > 0.05
    assert cost["drift_corrected"]["interval_95"] == pytest.approx((COST, COST))


def test_a_checkpoint_that_fills_its_interval_still_counts(tmp_path):
    write_logs(tmp_path)
    path = tmp_path / "host0" / "events.jsonl"
    events = [json.loads(line) for line in path.read_text().splitlines()]
    events[5]["time"] += 7
    path.write_text("".join(f"{json.dumps(event)}\n" for event in events))
    report = summarize_run(tmp_path)
    assert report["step"]["samples"] == 7 * 3
    assert report["checkpoint_cost"]["raw"]["delays"] == pytest.approx([COST] * 8)


def test_a_checkpoint_that_outlasts_the_last_step_gives_no_sample(tmp_path):
    write_logs(tmp_path, spec=replace(SPEC, steps=56))
    assert summarize_run(tmp_path)["checkpoint_cost"]["raw"]["delays"] == pytest.approx([COST] * 7)


def test_missing_truncated_and_copied_files_change_no_figure(tmp_path):
    faults = write_logs(tmp_path, fault_step=43)
    (tmp_path / "host2" / "timing-host-1.jsonl").unlink()
    truncated = tmp_path / "host1" / "timing-host-1.jsonl"
    truncated.write_bytes(truncated.read_bytes()[:5003])
    (tmp_path / "events.jsonl").write_bytes((tmp_path / "host0" / "events.jsonl").read_bytes())
    report = summarize_run(tmp_path, faults)
    assert (report["ranks_observed"], report["commits"]) == (2, 12)
    assert report["checkpoint_cost"]["raw"]["seconds"] == pytest.approx(COST)
    assert report["faults"][0]["recovery_seconds"] == pytest.approx(RECOVERY)


def test_a_fault_without_a_new_generation_is_not_given_a_later_faults_recovery(tmp_path):
    faults = [Fault("stop", START_TIME + 20), *write_logs(tmp_path, fault_step=43)]
    recoveries = [fault["recovery_seconds"] for fault in summarize_run(tmp_path, faults)["faults"]]
    assert recoveries == [None, pytest.approx(RECOVERY)]


@pytest.mark.parametrize(
    "options",
    [
        {"spec": replace(SPEC, control_plane_sleep_seconds=0.01)},
        {"has_one_host": True},
        {"cpu_share": 0.5},
    ],
)
def test_a_sleeping_or_oversubscribed_run_gives_no_lost_time(tmp_path, options):
    write_logs(tmp_path, **options)
    report = summarize_run(tmp_path)
    assert report["checkpoint_cost"]
    assert report["label"] == "control-plane"
    assert report["projected_lost_time"] is report["observed_lost_time"] is None


def test_a_directory_must_hold_exactly_one_run(tmp_path):
    with pytest.raises(UsageError, match="describe 0 jobs"):
        read_run_log(tmp_path)
    for name, drift in (("first", 0.0), ("second", 0.1)):
        (tmp_path / name).mkdir()
        write_logs(tmp_path / name, drift=drift)
    with pytest.raises(UsageError, match="more than one run"):
        read_run_log(tmp_path)


@pytest.mark.parametrize(("count", "quantile"), [(2, 12.706), (12, 2.201), (32, 2.040)])
def test_the_interval_follows_students_t(count, quantile):
    mean, (_, high) = estimate_mean([-1.0, 1.0] * (count // 2))
    assert mean == 0
    assert high * math.sqrt(count - 1) == pytest.approx(quantile, abs=0.003)
