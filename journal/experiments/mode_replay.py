"""Scores the leader's choice of the upload mode, on recorded steps with planted delays.

Usage: PYTHON mode_replay.py TRACE [NIGHT_COUNT [FLEET...]]

It drives the UploadModes of the Python that runs it, which may be that of release 0.5.0. TRACE is
`first` or `second`, from time_profile/step_times.npz, or `speeds`, for machine_speeds.csv.
The estimator was tuned on `first` only. Runs of their steps are resampled, so all figures are
simulated. A choice is right if it loses less time with the planted costs. Probes count as wrong.
See journal/arrival-costs.md.
"""

import statistics
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from stepmark.coordinator.checkpoint.upload_mode import UploadModes
from stepmark.coordinator.checkpoint.upload_model import LossModel, UploadCosts
from stepmark.protocol import progress

CHECKPOINT_COUNT = 240
"""Eight hours, at the interval that a cost of 0.7 s gives."""
INTERVAL_STEPS = 40
RUN_STEPS = 12
BUSY_STEPS = {False: 4, True: 15}
"""Of a paced and a gated upload. The commit falls into the last, which the ranks have not ended."""
LOSS = LossModel(0.05, 10800.0, None)
EXCHANGE_SECONDS, EXCHANGE_SIGMA = 0.115, 0.5
"""The median and the log-normal spread of the recorded exchanges in quiet steps."""
OUTLIER_SECONDS = 60.0
OUTLIER_INDEXES = (0, 1, 2, 30)
"""In turn, a night's one stall of the exchange falls into the upload with that index."""
PLANS = {
    "recorded": (("late ranks", 7.6), ("all ranks", 0.5)),
    "close": (("late ranks", 2.7), ("slowest", 1.0)),
    "dear exchange": (("late ranks", 2.0), ("exchange", 4.0)),
    "dear slowest": (("late ranks", 2.0), ("slowest", 4.0)),
    "free core": (("all ranks", 0.1), ("all ranks", 0.1)),
}
"""Whom a paced and a gated upload delay, and by how many seconds they delay the job."""
FLEETS = ("480", "64", "10", "1", "uneven", "always last", "drift")


def read_trace(name):
    directory = Path(__file__).parent
    if name == "speeds":
        return np.loadtxt(directory / "machine_speeds.csv", delimiter=",")[:, :480] * 0.0167
    return np.load(directory / "time_profile" / "step_times.npz")[name].astype(float)


def create_fleet(trace, fleet, generator):
    """Return the work of each step and rank."""
    rank_count = int(fleet) if fleet.isdigit() else 480 if fleet == "drift" else 64
    work = trace[:, generator.permutation(trace.shape[1])[:rank_count]]
    if fleet == "uneven":
        return work * generator.uniform(0.4, 1.3, rank_count)
    return work * np.where((fleet == "always last") & (np.arange(rank_count) == 1), 2.2, 1.0)


def draw_steps(work, count, generator):
    starts = generator.integers(len(work), size=-(-count // RUN_STEPS))
    return work[(starts[:, None] + np.arange(RUN_STEPS)).ravel()[:count] % len(work)]


def draw_delays(work, kind, generator):
    """Return the added work of each step and rank, before scaling."""
    if kind == "late ranks":  # As recorded: each rank loses time, and the late ones the most.
        return work**2 * generator.lognormal(0, 0.5, work.shape)
    if kind == "slowest":  # The rank that waits least sends during its steps.
        return np.ones_like(work) * (np.arange(work.shape[1]) == work.mean(0).argmax())
    return np.full_like(work, kind == "all ranks")


def calibrate_delays(work, kind, seconds, step_count, generator):
    """Return the factor at which the mean upload delays the job by seconds."""
    steps = [draw_steps(work, step_count, generator) for _ in range(100)]
    delays = np.concatenate([draw_delays(rows, kind, generator) for rows in steps])
    steps, low, high = np.concatenate(steps), 0.0, 20.0
    for _ in range(20):
        factor = (low + high) / 2
        delay = step_count * ((steps + factor * delays).max(1) - steps.max(1)).mean()
        low, high = (factor, high) if delay < seconds else (low, factor)
    return factor


class Job:
    """Creates the reports that the installed version's workers would send."""

    def __init__(self):
        self.step, self.logs, self.totals, self.unreported = 0, None, 0.0, 0.0

    def create_reports(self, work, seconds, busy_count):
        """The arguments are a cycle's, from its snapshot to the next."""
        idle = np.maximum(0.0, (work.max(1, keepdims=True) - work).mean(0) - 0.01)
        step_seconds, logs = seconds.mean(), self.logs or [None] * work.shape[1]
        totals = self._add_totals(work, seconds, busy_count)
        reports = [
            SimpleNamespace(
                info=SimpleNamespace(machine=rank),
                step_times=SimpleNamespace(step_seconds=step_seconds, idle_seconds=idle_seconds),
                progress=SimpleNamespace(totals=totals),
                is_memory_bounded=False,
                upload=SimpleNamespace(
                    snapshot=SimpleNamespace(
                        generation=1, step=self.step, held=False, step_log=logs[rank]
                    ),
                    prepared=SimpleNamespace(stored_bytes=533e6),
                ),
            )
            for rank, idle_seconds in enumerate(idle.tolist())
        ]
        if hasattr(progress, "StepLog"):
            times = seconds.astype("f").tobytes()
            self.logs = [
                progress.StepLog(self.step, 1, busy_count, column.tobytes(), times)
                for column in work.T.astype("f")
            ]
        self.step += len(work)
        return reports

    def _add_totals(self, work, seconds, busy_count):
        """Return the mean rank's StepTotals of release 0.5.0 at the commit."""
        mean, zeros = work.mean(1), np.zeros(len(work))
        is_busy = np.arange(len(work)) < busy_count
        columns = (zeros + 1, mean, zeros, seconds - mean, zeros, is_busy, is_busy * mean)
        rows = np.array([*columns, is_busy * seconds]).T
        self.totals = self.totals + self.unreported + rows[: busy_count - 1].sum(0)
        self.unreported = rows[busy_count - 1 :].sum(0)
        return self.totals.tolist()


def simulate_night(trace, fleet, plan, seed, outlier_index):
    """Return the share of right choices, the estimates' ratios to C, and the excess lost time."""
    generator = np.random.default_rng(seed)
    fleet_work, modes, job = create_fleet(trace, fleet, generator), UploadModes(), Job()
    factors = [
        calibrate_delays(fleet_work, *plan[mode], BUSY_STEPS[mode], generator)
        for mode in (False, True)
    ]
    night = draw_steps(fleet_work, CHECKPOINT_COUNT * INTERVAL_STEPS, generator)
    if fleet == "drift":  # By 40% and back, every 12 checkpoints.
        phases = np.arange(len(night)) / (12 * INTERVAL_STEPS) % 1
        night = night * (0.8 + 0.8 * abs(phases - 0.5))[:, None]
    latencies = [BUSY_STEPS[mode] * night.max(1).mean() for mode in (False, True)]
    costs = [
        UploadCosts(p[1], latency, latency) for p, latency in zip(plan, latencies, strict=True)
    ]
    fractions = [LOSS.compute_lost_fraction(mode_costs) for mode_costs in costs]
    if fleet == "1":  # It never waits, so gating would only be slower pacing.
        fractions[True] = 1.0
    choices, ratios = [], []
    for index, work in enumerate(np.split(night, CHECKPOINT_COUNT)):
        is_gated = bool(modes.choose_gated_seconds(LOSS))
        (kind, delay), busy_count = plan[is_gated], BUSY_STEPS[is_gated]
        choices.append(is_gated)
        estimate = LOSS.snapshot_seconds + (modes.estimate_delay(modes.prefers_gating) or 0.0)
        ratios.append(estimate / (LOSS.snapshot_seconds + delay))
        work[:busy_count] += factors[is_gated] * draw_delays(work[:busy_count], kind, generator)
        seconds = work.max(1) + EXCHANGE_SECONDS * generator.lognormal(0, EXCHANGE_SIGMA, len(work))
        seconds[:busy_count] += (kind == "exchange") * delay / busy_count
        seconds[1] += OUTLIER_SECONDS * (index == outlier_index)
        reports = job.create_reports(work, seconds, busy_count)
        modes.add_commit(reports, is_gated, (latencies[is_gated],) * 2)
    losses = [compute_loss(costs[mode], ratio) for mode, ratio in zip(choices, ratios, strict=True)]
    right_share = statistics.fmean(fractions[mode] == min(fractions) for mode in choices)
    lost_fraction = statistics.fmean(*zip(*losses, strict=True))
    return right_share, ratios[20:], lost_fraction / min(fractions) - 1


def compute_loss(costs, ratio):
    """Return the lost fraction, and the interval that ratio times the true cost gives."""
    cost = ratio * (LOSS.snapshot_seconds + costs.delay_seconds)
    best_seconds = (2 * cost * LOSS.seconds_between_machine_losses) ** 0.5
    interval = min(600.0, max(1.5 * costs.latency_seconds, best_seconds))
    return LOSS._replace(fixed_interval_seconds=interval).compute_lost_fraction(costs), interval


def main(trace_name, night_count="4", *fleets):
    trace = read_trace(trace_name)
    print(
        "fleet | plan | right, mean and worst night | with an outlier | estimate / C | excess loss"
    )
    for fleet in fleets or FLEETS:
        for name, plan in PLANS.items():
            seeds = range(int(night_count))
            shares, ratios, excesses = zip(
                *(simulate_night(trace, fleet, plan, seed, None) for seed in seeds), strict=True
            )
            disturbed = [
                simulate_night(trace, fleet, plan, seed, OUTLIER_INDEXES[seed % 4])[0]
                for seed in seeds
            ]
            low, middle, high = np.percentile(ratios, (10, 50, 90))
            print(
                f"{fleet} | {name} | {np.mean(shares):.1%}, {min(shares):.1%}"
                f" | {np.mean(disturbed):.1%}, {min(disturbed):.1%}"
                f" | {middle:.2f} ({low:.2f} to {high:.2f}) | {np.mean(excesses):.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
