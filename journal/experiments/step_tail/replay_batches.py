"""Simulates a night of moves with a restart, on recorded steps: python replay_batches.py [POLICY...]

"product" is the leader's planner, of whichever version is on PYTHONPATH. "every-N" gives the spares the slowest ranks each
N steps. The last machines of a trace stand in for the spares, and a policy sees only their steal time.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import numpy as np
from stepmark.agent.step_window import WINDOW_SAMPLES
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.recovery.failures import FailureHistory
from stepmark.coordinator.scheduling.moves import Moves
from stepmark.coordinator.scheduling.speeds import add_moves
from stepmark.coordinator.scheduling.trial import TrialPhase
from stepmark.protocol.config import JobConfig
from stepmark.protocol.launch import LaunchRequirements
from stepmark.protocol.progress import StepTimes
from stepmark.quorum.launch_options import LaunchOptions
from stepmark.quorum.speeds import Speeds

from traces import EXCHANGE_SECONDS, SPARE_COUNT, Trace, create_night, load_traces

RESTART_SECONDS, STEP_COUNT, PLAN_STEPS, SEED_COUNT = 10.5, 10_000, 10, 4


class ProductPolicy:
    def __init__(self, machine_count):
        fields = {"worker_is_ready": True, "job_id": 0, "environment": {}, "load_error": None, "options": LaunchOptions()}
        infos = (SimpleNamespace(name=str(m), machine=str(m), is_in_local_cluster=False) for m in range(machine_count))
        self.agents = {machine: SimpleNamespace(info=info, **fields) for machine, info in enumerate(infos)}
        registry = SimpleNamespace(agents=self.agents, coordinators={})
        self.context = CoordinatorContext(SimpleNamespace(machine="leader"), JobConfig(), registry)
        self.context.measurements.held_commit_seconds = RESTART_SECONDS - self.context.config.retry_seconds
        diagnostics = SimpleNamespace(speeds=Speeds(), failure_log=SimpleNamespace(entries=()))
        self.record = SimpleNamespace(job_id=0, world_size=machine_count, checkpoints=[], diagnostics=diagnostics)
        self.record.get_launch_checkpoint = self.record.needs_resharding = lambda: None
        self.moves = Moves(self.context, FailureHistory(), self.record)

    def __call__(self, step, window, steal, machines):
        step_seconds, count = window.max(1).mean() + EXCHANGE_SECONDS, len(window)
        ordered = np.sort(window, axis=0)
        quartiles = np.stack([ordered[count // 4], np.median(window, axis=0), ordered[-1 - count // 4]]).T.tolist()
        for machine, fraction in enumerate(steal.tolist()):
            self.agents[machine].steal_fraction = fraction
        for machine, mean, row in zip(machines, window.mean(0).tolist(), quartiles, strict=True):
            self.agents[machine].step_times = StepTimes(mean, 0.0, float(step_seconds) - mean, count, tuple(row))
        group = SimpleNamespace(step=step, step_count=STEP_COUNT, is_running=True, extra_agent_names=(), assignments=machines)
        group.requirements, group.reports = LaunchRequirements(LaunchOptions(), {}), [self.agents[m] for m in machines]
        group.checkpoints, group.trial = SimpleNamespace(last_error=""), SimpleNamespace(phase=TrialPhase.WAITING)
        self.context.launch.start_generation(JobConfig(speed_sample_seconds=PLAN_STEPS * step_seconds))
        if steal_times := getattr(self.context, "steal_times", None):
            steal_times.expire_estimates(step * 1e3)
        self.moves.plan_batch(step * 1e3, self.record, group, set())  # Every call is due.
        if batch := self.moves.batch:
            self.record.diagnostics.speeds = add_moves(self.moves.speeds, batch, step)
            self.moves = Moves(self.context, FailureHistory(), self.record)
        return {move.rank: int(move.target) for move in batch}


def plan_periodic_batch(period_steps, step, window, steal, machines):
    """Only a spare with less steal time than the source takes its rank."""
    if step % period_steps != WINDOW_SAMPLES % period_steps:
        return {}
    spares = sorted(set(range(len(steal))) - set(machines), key=steal.__getitem__)
    pairs = zip(np.argsort(-window.mean(0)), spares, strict=False)
    return {rank: spare for rank, spare in pairs if steal[spare] <= steal[machines[rank]]}


def simulate_night(policy_name, stretch_names, is_permanent, slowness, seed):
    """Return the percentage by which the night is shorter than without moves, and the number of batches."""
    traces = load_traces()
    traces |= {f"earlier{half}": Trace(*(np.array_split(a, 2)[half] for a in traces["earlier"])) for half in (0, 1)}
    seconds, steal, _ = create_night([traces[name] for name in stretch_names], STEP_COUNT, is_permanent, np.random.default_rng(seed))
    seconds[:, 0] *= (slowness and slowness * np.median(seconds) / np.median(seconds[:, 0])) or 1
    machines = list(range(seconds.shape[1] - SPARE_COUNT))
    baseline, total, batch_count, start_step = (seconds[:, machines].max(1) + EXCHANGE_SECONDS).sum(), 0.0, 0, 0
    if policy_name == "product":
        policy = ProductPolicy(seconds.shape[1])
    else:
        policy = lambda *arguments: plan_periodic_batch(int(policy_name.removeprefix("every-")), *arguments)  # noqa: E731
    for step in range(PLAN_STEPS, STEP_COUNT + 1, PLAN_STEPS):
        total += (seconds[step - PLAN_STEPS : step, machines].max(1) + EXCHANGE_SECONDS).sum()
        if batch := policy(step, seconds[max(start_step, step - WINDOW_SAMPLES) : step, machines], steal[step - 1], machines):
            machines = [batch.get(rank, machine) for rank, machine in enumerate(machines)]
            total, batch_count, start_step = total + RESTART_SECONDS, batch_count + 1, step
    return 100 * (1 - total / baseline), batch_count


if __name__ == "__main__":
    recorded, earlier = ("first", "second"), ("earlier0", "earlier1")
    cases = [(names, is_permanent, 0) for names in (recorded, earlier) for is_permanent in (False, True)]
    cases += [(names, False, slowness) for names in (recorded, earlier) for slowness in (1.5, 2.0)]
    with ProcessPoolExecutor(3) as executor:
        for policy_name in sys.argv[1:] or ["product"]:
            for case in cases:
                futures = [executor.submit(simulate_night, policy_name, *case, seed) for seed in range(SEED_COUNT)]
                gains, batch_counts = np.array([future.result() for future in futures]).T
                print(
                    f"{policy_name}, {case[0][0]}, {'permanent' if case[1] else 'fading'}, slowness {case[2]}: {gains.mean():.1f}%",
                    f"({gains.min():.1f} to {gains.max():.1f}), {batch_counts.mean():.0f} batches",
                    flush=True,
                )
