"""The leader's choice between paced and gated uploads, over sequences of commits."""

from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from stepmark.coordinator.checkpoint.upload_mode import (
    FIXED_STEP_COUNT,
    PROBE_PERIOD,
    SAMPLE_COUNT,
    LossModel,
    UploadModes,
)
from stepmark.protocol.progress import StepTimes, StepTotals

MAIN_MODEL = LossModel(0.05, 10800.0, None)
COMMIT_COUNT = 3 * PROBE_PERIOD
MAX_PROBE_COUNT = 3


@dataclass
class Job:
    """The defaults are the main job's. Costs are a checkpoint's delay and its commit latency."""

    step_seconds: float = 2.47
    idle_seconds: tuple = (0.7,)
    """Of each rank of a machine."""
    paced_costs: tuple = (2.0, 15.0)
    gated_costs: tuple = (0.3, 30.0)
    rank_bytes: int = 500_000_000
    generation: int = 1
    is_held: bool = False

    def __post_init__(self):
        self.modes, self.totals = UploadModes(), StepTotals()

    def run_commits(self, count, model=MAIN_MODEL):
        """Return whether each was gated."""
        return [self._run_commit(self.modes.choose_gated_rate(model) > 0) for _ in range(count)]

    def _run_commit(self, is_gated):
        """20 of 100 steps overlap the checkpoint."""
        delay, latency = self.gated_costs if is_gated else self.paced_costs
        idle = min(self.idle_seconds)
        work = self.step_seconds - idle
        busy = 20, 20 * work + delay, 20 * self.step_seconds + delay
        cycle = StepTotals(100, 100 * work + delay, 0.0, 100 * idle, 100 * idle, *busy)
        self.totals = self.totals.add_totals(cycle)
        reports = [self._create_report(m, seconds) for m in "abcd" for seconds in self.idle_seconds]
        self.modes.add_commit(reports, is_gated, latency)
        return is_gated

    def _create_report(self, machine, idle_seconds):
        work = self.step_seconds - idle_seconds
        return SimpleNamespace(
            info=SimpleNamespace(machine=machine),
            step_times=StepTimes(work, 0.0, idle_seconds, 30, (work,) * 3, idle_seconds),
            progress=SimpleNamespace(totals=self.totals),
            upload=SimpleNamespace(
                snapshot=SimpleNamespace(generation=self.generation, held=self.is_held),
                prepared=SimpleNamespace(stored_bytes=self.rank_bytes),
            ),
        )


@pytest.mark.parametrize("mean_seconds", [10800.0, 43200.0])
def test_main_job_is_gated_once_pacing_is_measured(mean_seconds):
    job, model = Job(), LossModel(0.05, mean_seconds, None)
    assert job.run_commits(SAMPLE_COUNT, model)[0] is False
    assert job.run_commits(COMMIT_COUNT, model).count(False) <= MAX_PROBE_COUNT


@pytest.mark.parametrize(
    ("settings", "model"),
    [
        pytest.param({"idle_seconds": (0.0,)}, MAIN_MODEL, id="no_waits"),
        pytest.param({"idle_seconds": (0.0, 0.7)}, MAIN_MODEL, id="one_busy_rank_per_machine"),
        pytest.param({"paced_costs": (0.0, 15.0)}, MAIN_MODEL, id="free_core"),
        pytest.param({}, LossModel(0.05, 30.0, None), id="frequent_failures"),
        pytest.param({}, LossModel(0.05, 10800.0, 10.0), id="short_interval"),
        pytest.param({"step_seconds": 180.0, "idle_seconds": (60.0,)}, MAIN_MODEL, id="long_steps"),
    ],
)
def test_job_that_cannot_gain_is_never_gated(settings, model):
    assert not any(Job(**settings).run_commits(COMMIT_COUNT, model))


@pytest.mark.parametrize("gated_costs", [(3.0, 30.0), (1.9, 60.0)])
def test_choice_follows_the_measured_costs_of_gating(gated_costs):
    job = Job(gated_costs=gated_costs)
    assert any(job.run_commits(2 * SAMPLE_COUNT))
    assert job.run_commits(COMMIT_COUNT).count(True) <= MAX_PROBE_COUNT
    job.gated_costs = Job.gated_costs
    job.run_commits(SAMPLE_COUNT * PROBE_PERIOD)
    assert job.run_commits(COMMIT_COUNT).count(False) <= MAX_PROBE_COUNT


def test_gated_upload_ends_within_a_fixed_interval():
    job, model = Job(), LossModel(0.05, 10800.0, 40.0)
    job.run_commits(SAMPLE_COUNT, model)
    assert job.modes.choose_gated_rate(model) * 40.0 > job.rank_bytes


def test_held_commits_and_the_first_of_a_generation_are_no_measurements():
    assert not any(Job(is_held=True).run_commits(COMMIT_COUNT))
    job = Job()
    for job.generation in range(1, COMMIT_COUNT):
        assert job.run_commits(1) == [False]


@pytest.mark.parametrize(
    ("model", "expected_seconds"),
    [
        pytest.param(MAIN_MODEL, 36.0, id="not_adoptable"),
        pytest.param(LossModel(0.05, 10800.0, None, True), 48.0, id="adoptable"),
        pytest.param(LossModel(0.05, 1800.0, None, True), 36.0, id="short_best_interval"),
        pytest.param(LossModel(0.05, 10800.0, 50.0, True), 40.0, id="fixed_interval"),
    ],
)
def test_slow_ranks_get_more_time_only_if_a_recovery_finishes_the_attempt(model, expected_seconds):
    job = Job()
    job.run_commits(SAMPLE_COUNT, model)
    upload_seconds = job.rank_bytes / job.modes.choose_gated_rate(model)
    assert upload_seconds + FIXED_STEP_COUNT * job.step_seconds == pytest.approx(expected_seconds)
