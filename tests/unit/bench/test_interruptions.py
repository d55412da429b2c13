"""The cost of interruptions and the projections, in constructed logs with steps of 2 s."""

import math

import pytest

from stepmark.bench.lost_time import compute_effective_latency
from stepmark.bench.report import summarize_log
from stepmark.bench.run_log import RunLog
from stepmark.bench.spec import JobSpec
from stepmark.bench.timing import Fault, StartTiming, Step
from stepmark.coordinator.checkpoint.intervals import LATENCY_FACTOR
from tests.unit.bench.test_bench_report import LATENCY, create_commit

STEP_SECONDS, COST_SECONDS, INTERVAL_STEPS = 2.0, 0.5, 10


class LogBuilder:
    def __init__(self):
        self.log = RunLog([], [], [], [], [])
        self.time, self.generation, self.step = 0.0, 0, 0
        self.start_generation(0, 0.0)

    def start_generation(self, step, seconds, setup_seconds=0.0, call_offset=0.0):
        call_time = self.time + call_offset
        self.time, self.generation, self.step = self.time + seconds, self.generation + 1, step
        fields = (self.time, call_time, 1, "host", [0], JobSpec(), call_time + setup_seconds)
        self.log.starts.append(StartTiming(0, self.generation, step, *fields))

    def run_steps(self, count, has_checkpoints=False, delay=0.0):
        for _ in range(count):
            begin_time, self.time = self.time, self.time + STEP_SECONDS + delay
            if has_checkpoints and self.step % INTERVAL_STEPS == 0:
                self.log.events.append(
                    create_commit(begin_time + LATENCY, self.generation, self.step)
                )
                self.time += COST_SECONDS
            times = (begin_time, self.time, self.time, STEP_SECONDS, STEP_SECONDS, 0.0, 0.0)
            self.log.steps.append(Step(0, self.generation, self.step, *times, 0, 0))
            self.step += 1

    def add_fault(self, kind, offset, detection_seconds=None):
        self.time += offset
        self.log.faults.append(Fault(kind, self.time))
        if detection_seconds is not None:
            self.time += detection_seconds
            event = {"event": "failure", "time": self.time, "generation": self.generation}
            self.log.events.append(event | {"cause": "lost", "message": ""})

    def create_report(self):
        return summarize_log(self.log, 10_800)


@pytest.fixture
def builder():
    builder = LogBuilder()
    builder.run_steps(64, has_checkpoints=True)
    return builder


@pytest.mark.parametrize(("call_offset", "setup_seconds"), [(0, 60), (-50, 10), (-70, 0)])
def test_the_parts_of_a_lost_machine(builder, call_offset, setup_seconds):
    """A prestarted process is called before the fault. The first repeated step is 1 s slower."""
    builder.add_fault("machine", 0.5, detection_seconds=5)
    builder.start_generation(60, setup_seconds + 3, 60, call_offset)
    builder.run_steps(1, delay=1)
    builder.run_steps(9)
    (entry,) = builder.create_report()["interruptions"]
    expected = {"detection": 5, "setup": setup_seconds, "recovery": 3, "repeated_steps": 9.5}
    assert entry["parts"] == pytest.approx(expected)
    assert entry["lost_seconds"] == pytest.approx(sum(expected.values()))
    assert entry["fixed_seconds"] == pytest.approx(5 + setup_seconds + 3 + 1)


def test_the_steps_after_a_notice_are_not_lost(builder):
    builder.add_fault("notice", 0.5)
    builder.time -= 0.5
    builder.run_steps(3, delay=0.25)
    builder.start_generation(66, 4)
    builder.run_steps(5)
    (entry,) = builder.create_report()["interruptions"]
    assert entry["lost_seconds"] == pytest.approx(3 * 0.25 + 4 + STEP_SECONDS)
    assert entry["parts"]["repeated_steps"] == pytest.approx(STEP_SECONDS)


def test_simultaneous_and_overlapping_faults_count_no_time_twice(builder):
    builder.add_fault("machine", 0.5)
    builder.add_fault("machine", 0.1, detection_seconds=1)
    builder.start_generation(60, 3)
    builder.run_steps(2)
    builder.add_fault("kill", 1.5, detection_seconds=0)
    builder.start_generation(60, 2)
    builder.run_steps(10)
    report = builder.create_report()
    first, second = report["interruptions"]
    assert list(report["interruptions_by_kind"]) == ["kill", "machine x2"]
    assert (first["fixed_seconds"], second["fixed_seconds"]) == (None, pytest.approx(2))
    lost_seconds = builder.time - 70 * STEP_SECONDS - 7 * COST_SECONDS
    assert first["lost_seconds"] + second["lost_seconds"] == pytest.approx(lost_seconds)


def test_the_preemptible_fleet_needs_each_kind_and_shows_later_delays(builder):
    for kind, seconds in (("machine", 9), ("kill-worker", 3), ("notice", 6)):
        assert builder.create_report()["projected_lost_time"]["preemptible_fleet"] is None
        builder.add_fault(kind, 0.0)
        builder.start_generation(builder.step, seconds)
        builder.run_steps(1)
        builder.run_steps(9, delay=0.1)
    projection = builder.create_report()["projected_lost_time"]["preemptible_fleet"]
    gap = 2400
    assert math.sqrt(2 * COST_SECONDS * gap) > LATENCY_FACTOR * LATENCY
    expected = math.sqrt(2 * COST_SECONDS / gap) + LATENCY / gap + 9 / 3600 + (3 + 6) / 7200
    assert projection["fraction"] == pytest.approx(expected)
    assert projection["later_delay_fraction"] == pytest.approx((0.9 - COST_SECONDS) / 1800)


@pytest.mark.parametrize(
    ("durable", "finish", "expected"), [(10, 8, 12), (10, None, 30), (10, 200, 30), (30, 8, 30)]
)
def test_the_effective_latency_pays_for_finishing_an_attempt(durable, finish, expected):
    latencies = {"mean_seconds": 30, "part_durable_seconds": durable, "finish_seconds": finish}
    assert compute_effective_latency({"commit_latency": latencies}, 80) == pytest.approx(expected)


def test_a_finished_attempt_is_neither_a_sample_of_l_nor_counted_twice(builder):
    builder.add_fault("machine", 0.5, detection_seconds=1)
    flags = {"adopted": True, "on_demand": True, "commit_latency_seconds": 7.0}
    builder.log.events.append(create_commit(builder.time + 7, 2, 63) | flags)
    builder.start_generation(63, 9)
    builder.run_steps(5)
    report = builder.create_report()
    assert not report["interruptions"][0]["from_memory"]
    assert report["commit_latency"]["max_seconds"] == LATENCY
    assert report["commit_latency"]["finish_seconds"] == 7
    assert report["projected_lost_time"]["recovery_seconds"] == pytest.approx(1 + 9 - 7)
