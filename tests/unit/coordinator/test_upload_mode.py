"""The leader's choice between paced and gated uploads, over sequences of commits."""

from array import array
from dataclasses import dataclass
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stepmark.coordinator.checkpoint.measurements import CommitMeasurements
from stepmark.coordinator.checkpoint.upload_mode import FIRST_PROBE_PERIOD, PROBE_PERIOD
from stepmark.coordinator.checkpoint.upload_model import (
    FIXED_STEP_COUNT,
    LossModel,
    MachineLoad,
    UploadModel,
)
from stepmark.protocol.progress import StepLog, StepTimes

MAIN_MODEL = LossModel(0.05, 10800.0, None)
FLEET_MODEL = LossModel(0.6, 3600.0, None, True)
COMMIT_COUNT = 3 * PROBE_PERIOD
MAX_PROBE_COUNT = 3
SAMPLE_COUNT = 15
GATED_SEQUENCE = [index not in (0, FIRST_PROBE_PERIOD) for index in range(SAMPLE_COUNT)]


@dataclass
class Job:
    """The defaults are the main job's. Costs are a checkpoint's delay and its commit latency."""

    step_seconds: float = 2.47
    idle_seconds: tuple = (0.7,)
    """Of each rank of a machine."""
    paced_costs: tuple = (2.0, 15.0)
    gated_costs: tuple = (0.3, 30.0)
    work_share: float = 1.0
    """Of the delay, the part in the mean rank's own work. It waits for others in the rest."""
    machine_bytes: tuple = (500e6,) * 4
    pause_seconds: tuple = (0.05,) * 4
    generation: int = 1
    is_held: bool = False

    def __post_init__(self):
        self.measurements, self.step, self.log = CommitMeasurements(), 0, None
        self.modes = self.measurements.upload_modes

    def run_commits(self, count, model=MAIN_MODEL):
        """Return whether each was gated."""
        return [self.run_commit(self.modes.choose_gated_seconds(model) > 0) for _ in range(count)]

    def start_generation(self):
        self.generation, self.log = self.generation + 1, None

    def run_commit(self, is_gated, was_hurried=False):
        """20 of 100 steps overlap the checkpoint."""
        delay, latency = self.gated_costs if is_gated else self.paced_costs
        reports = [
            self.create_report(m, seconds) for m in range(4) for seconds in self.idle_seconds
        ]
        self.modes.add_commit(reports, is_gated, (latency, latency), was_hurried)
        self.measurements.add_snapshots([report.upload for report in reports], latency)
        work = self.step_seconds - min(self.idle_seconds)
        columns = (
            array("f", [seconds + added / 20] * 20 + [seconds] * 44).tobytes()
            for seconds, added in ((work, self.work_share * delay), (self.step_seconds, delay))
        )
        self.step, self.log = self.step + 100, StepLog(self.step, 1, 20, *columns)
        return is_gated

    def create_report(self, machine, idle_seconds):
        work = self.step_seconds - idle_seconds
        return SimpleNamespace(
            info=SimpleNamespace(machine=machine),
            step_times=StepTimes(work, 0.0, idle_seconds, 30, (work,) * 3, idle_seconds),
            is_memory_bounded=False,
            steal_fraction=0.0,
            upload=SimpleNamespace(
                snapshot=SimpleNamespace(
                    generation=self.generation,
                    step=self.step,
                    step_log=self.log,
                    held=self.is_held,
                    cost_seconds=self.pause_seconds[machine],
                    local_cost_seconds=self.pause_seconds[machine],
                ),
                prepared=SimpleNamespace(stored_bytes=self.machine_bytes[machine]),
            ),
        )


def create_fleet_job(**settings):
    """Its largest parts fit into no upload's waits."""
    sizes = (0.2e9, 1.2e9, 2.2e9, 3.3e9)
    costs = {"paced_costs": (16.0, 31.0), "gated_costs": (5.0, 60.0), "work_share": 0.2}
    return Job(2.0, (0.4,), machine_bytes=sizes, **costs | settings)


@pytest.mark.parametrize("mean_seconds", [10800.0, 43200.0])
def test_main_job_is_gated_from_its_second_checkpoint(mean_seconds):
    job, model = Job(), LossModel(0.05, mean_seconds, None)
    assert job.run_commits(SAMPLE_COUNT, model) == GATED_SEQUENCE
    assert job.run_commits(COMMIT_COUNT, model).count(False) <= MAX_PROBE_COUNT


@pytest.mark.parametrize(
    ("settings", "model"),
    [
        pytest.param({"idle_seconds": (0.0,)}, MAIN_MODEL, id="no_waits"),
        pytest.param({"idle_seconds": (0.0, 0.7)}, MAIN_MODEL, id="one_busy_rank_per_machine"),
        pytest.param({"machine_bytes": (1e6,) * 4, "paced_costs": (0, 1)}, MAIN_MODEL, id="small"),
        pytest.param({}, LossModel(0.05, 20.0, None), id="frequent_failures"),
        pytest.param({}, LossModel(0.05, 10800.0, 10.0), id="short_interval"),
        pytest.param({"step_seconds": 180.0, "idle_seconds": (60.0,)}, MAIN_MODEL, id="long_steps"),
    ],
)
def test_job_that_cannot_gain_is_never_gated(settings, model):
    assert not any(Job(**settings).run_commits(COMMIT_COUNT, model))


def test_job_with_failures_every_30_seconds_is_gated_only_for_probes():
    is_gated = Job().run_commits(COMMIT_COUNT, LossModel(0.05, 30.0, None))
    assert is_gated.count(True) <= MAX_PROBE_COUNT


def test_job_with_a_free_core_is_gated_only_until_its_first_upload_has_a_baseline():
    job = Job(paced_costs=(0.0, 15.0), gated_costs=(0.0, 30.0))
    assert job.run_commits(COMMIT_COUNT) == [False, True] + [False] * (COMMIT_COUNT - 2)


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
    assert 0 < job.modes.choose_gated_seconds(model) <= 32 - FIXED_STEP_COUNT * job.step_seconds


def test_held_and_hurried_commits_and_the_first_of_a_generation_are_no_measurements():
    held, hurried, restarted = Job(is_held=True), Job(), Job()
    for _ in range(SAMPLE_COUNT):
        held.run_commits(1)
        hurried.run_commit(is_gated=False, was_hurried=True)
        restarted.start_generation()
        restarted.run_commits(1)
    for job in (held, hurried, restarted):
        assert job.modes.estimate_delay(is_gated=False) is None


def choose_seconds(job, model):
    job.run_commits(SAMPLE_COUNT, model)
    return job.modes.choose_gated_seconds(model)


def test_parts_that_exceed_the_waits_are_gated_from_the_second_checkpoint():
    job = create_fleet_job()
    assert job.run_commits(SAMPLE_COUNT, FLEET_MODEL) == GATED_SEQUENCE


@pytest.mark.parametrize(
    "change",
    [
        {"is_adoptable": False},
        {"seconds_between_machine_losses": 450.0},
        {"seconds_between_process_failures": 300.0},
        {"fixed_interval_seconds": 40.0},
    ],
    ids=lambda change: next(iter(change)),
)
def test_upload_is_shorter_if_its_latency_costs_more(change):
    loads = [MachineLoad(500_000_000, share) for share in (0.08, 0.2, 0.3, 0.4)]
    model, loss = UploadModel(loads, 2.0), LossModel(0.05, 1800.0, None, True)
    seconds = model.choose_gated_seconds(loss._replace(**change), 1.0, 0.01)
    assert 0 < seconds < model.choose_gated_seconds(loss, 1.0, 0.01)


def test_upload_is_longer_if_bytes_during_steps_cost_more():
    model = UploadModel([MachineLoad(500_000_000, 0.2)], 2.0)
    cheap, dear = (model.choose_gated_seconds(FLEET_MODEL, factor, 0.03) for factor in (0.3, 1.0))
    assert 0 < cheap < dear


def test_upload_is_shorter_if_gated_ones_delay_every_step():
    settings = {"paced_costs": (2.7, 15.0), "machine_bytes": (100e6, 100e6, 100e6, 800e6)}
    contended, quiet = Job(gated_costs=(2.0, 25.0), **settings), Job(**settings)
    assert 0 < choose_seconds(contended, MAIN_MODEL) < choose_seconds(quiet, MAIN_MODEL)


def test_upload_of_large_parts_does_not_fill_the_interval():
    job = create_fleet_job()
    job.run_commits(1)
    assert job.modes.choose_gated_seconds(FLEET_MODEL._replace(fixed_interval_seconds=145.0)) == 44


def test_estimate_counts_the_expensive_half_of_the_uploads():
    job = create_fleet_job()
    job.run_commits(1)
    job.modes.choose_gated_seconds(FLEET_MODEL)
    for delay in (1.0, 3.0, 20.0, 25.0, 22.0, 5.0, 0.0):  # The last is not known yet.
        job.gated_costs = (delay, 60.0)
        job.run_commit(is_gated=True)
    assert 10 < job.modes.estimate_delay(is_gated=True) < 14


@pytest.mark.parametrize("sample_count", [1, 2, 3])
def test_first_estimates_count_the_delay_of_one_starved_sender(sample_count):
    job = Job(gated_costs=(2.5, 30.0), work_share=0.0)
    create_report = job.create_report

    def create_starved_report(machine, idle_seconds):
        report = create_report(machine, idle_seconds)
        if machine == 0 and (log := job.log):
            work = array("f", [seconds - idle_seconds for seconds in array("f", log.step_seconds)])
            report.upload.snapshot.step_log = replace(log, work_seconds=work.tobytes())
        return report

    job.create_report = create_starved_report
    job.run_commits(1)
    job.modes.choose_gated_seconds(MAIN_MODEL)
    for _ in range(sample_count + 1):
        job.run_commit(is_gated=True)
    assert job.modes.estimate_delay(is_gated=True) == pytest.approx(2.5, abs=0.01)


def test_repeated_choices_do_not_raise_the_weight_of_one_sample():
    job = Job(gated_costs=(100.0, 30.0))
    assert job.run_commits(3) == [False, True, True]
    for _ in range(10):
        job.modes.choose_gated_seconds(MAIN_MODEL)
    assert job.modes.estimate_delay(is_gated=True) < 4


def test_cost_is_the_delay_of_whole_steps_and_of_the_longest_pauses():
    job = create_fleet_job(pause_seconds=(0.02, 0.1, 0.2, 0.5))
    for _ in range(3):
        job.run_commit(is_gated=False)
    job.start_generation()
    job.run_commit(is_gated=False)
    assert job.measurements.costs == pytest.approx((16.5, 0.5, 31.0))


def test_interval_assumes_the_cost_of_the_preferred_mode():
    job = create_fleet_job()
    assert job.run_commits(FIRST_PROBE_PERIOD + 1, FLEET_MODEL)[-1] is False
    assert job.measurements.costs.checkpoint_seconds == pytest.approx(5.05)


@pytest.mark.parametrize("outlier_seconds", [-300.0, 300.0])
@pytest.mark.parametrize("outlier_index", range(4))
def test_one_straggler_does_not_decide_the_estimate(outlier_index, outlier_seconds):
    job = Job()
    job.run_commit(is_gated=False, was_hurried=True)
    for index in range(5):
        job.paced_costs = (outlier_seconds if index == outlier_index else 2.0, 15.0)
        job.run_commit(is_gated=False)
        assert index == 0 or 0 <= job.modes.estimate_delay(is_gated=False) < 8
    assert job.modes.estimate_delay(is_gated=False) == pytest.approx(2.0, abs=0.4)


def test_probes_of_a_much_dearer_mode_add_little_to_the_cost():
    job = Job(paced_costs=(7.6, 15.0))
    job.run_commits(SAMPLE_COUNT)
    assert 1 <= job.run_commits(400).count(False) <= 2


@pytest.mark.parametrize("outlier_index", range(3))
def test_outlier_among_the_first_uploads_delays_the_choice_only_until_the_first_probe(
    outlier_index,
):
    job = Job()
    for index in range(FIRST_PROBE_PERIOD + 2):
        delay = 60.0 * (index == outlier_index)
        job.paced_costs, job.gated_costs = (delay, 15.0), (delay, 30.0)
        job.run_commits(1)
    assert not any(job.run_commits(COMMIT_COUNT))


def test_steps_after_an_aborted_snapshot_are_no_measurement():
    job = Job()
    job.run_commit(is_gated=False)
    job.log = replace(job.log, first_step=job.log.first_step + 50)
    job.run_commit(is_gated=False)
    assert job.modes.estimate_delay(is_gated=False) is None


@pytest.mark.parametrize(("idle_seconds", "steal_fraction"), [(0.1, 0.0), (0.7, 0.5)])
def test_machine_that_has_slowed_since_the_commit_receives_nothing(idle_seconds, steal_fraction):
    job = Job()
    job.run_commits(1)
    reports = [job.create_report(machine, 0.7 if machine else idle_seconds) for machine in range(4)]
    reports[0].steal_fraction = steal_fraction
    job.modes.update_receiver_weights(reports)
    assert sorted(job.modes.receiver_weights) == [1, 2, 3]


@pytest.mark.parametrize("was_hurried", [True, False], ids=["hurried", "aborted"])
def test_probe_that_gives_no_sample_is_not_repeated_at_once(was_hurried):
    job, probe_count = Job(gated_costs=(3.0, 30.0)), 0
    job.run_commits(SAMPLE_COUNT)
    for _ in range(COMMIT_COUNT):
        is_probe = job.modes.choose_gated_seconds(MAIN_MODEL) > 0
        job.run_commit(is_gated=False, was_hurried=is_probe and was_hurried)
        probe_count += is_probe
    assert 1 <= probe_count <= MAX_PROBE_COUNT


def test_alternating_modes_each_get_their_own_delay():
    job = Job(paced_costs=(7.6, 15.0))
    for index in range(9):
        job.run_commit(is_gated=index % 2 == 1)
    estimates = [job.modes.estimate_delay(is_gated) for is_gated in (False, True)]
    assert estimates == pytest.approx([7.6, 0.3], abs=1e-3)
