"""Replays a trace of work times through the agents' summaries and the leader's Moves.

A trace has a row for each step and a column for each machine, as multiples of the median.
"""

from types import SimpleNamespace
from typing import NamedTuple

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

WORK_SECONDS, EXCHANGE_SECONDS, MOVE_SECONDS, PART_BYTES = 1.67, 0.033, 11.0, 400_000_000
SPARSE_PLAN_STEPS = 101
"""Once the window is full, the planner runs only once in this many steps."""


class ReplayResult(NamedTuple):
    net_gain_seconds: float
    move_steps: list[int]
    machines: list[int]
    """The last machine of each rank."""


def generate_trace(seed, machine_deviation=0.08, step_count=136, machine_count=511):
    """The defaults are the statistics of 511 VMs: 8% noise with an autocorrelation of 0.2."""
    rng = np.random.default_rng(seed)
    noise = rng.normal(0, 0.08, (step_count, machine_count))
    for step in range(1, step_count):
        noise[step] += 0.2 * noise[step - 1]
    return np.exp(noise + rng.normal(0, machine_deviation, machine_count))


def create_report(machine, step_times=None):
    info = SimpleNamespace(name=str(machine), machine=str(machine), is_in_local_cluster=False)
    return SimpleNamespace(
        info=info,
        step_times=step_times,
        steal_fraction=0.0,
        worker_is_ready=True,
        job_id=0,
        environment={},
        load_error=None,
        options=LaunchOptions(),
    )


def summarize_window(window, machines):
    count, step_seconds = len(window), window.max(axis=1).mean() + EXCHANGE_SECONDS
    ordered = np.sort(window, axis=0)
    quartiles = np.stack([ordered[count // 4], np.median(window, axis=0), ordered[-1 - count // 4]])
    rows = zip(machines, window.mean(axis=0).tolist(), quartiles.T.tolist(), strict=True)
    return [
        create_report(machine, StepTimes(mean, 0.0, float(step_seconds) - mean, count, tuple(row)))
        for machine, mean, row in rows
    ]


def replay_job(trace, spare_count, step_count, drift_steps=np.inf):
    """Plan on the first half of trace, repeated, and score on the second. Spares come last.

    Each machine swaps its column with another's once in drift_steps, on average.
    """
    trace, rng = WORK_SECONDS * trace, np.random.default_rng(0)
    planning, scoring = np.array_split(trace, 2)
    machines = list(range(trace.shape[1] - spare_count))
    agents = {machine: create_report(machine) for machine in range(trace.shape[1])}
    registry = SimpleNamespace(storage={}, witnesses={}, agents=agents, coordinators={})
    context = CoordinatorContext(SimpleNamespace(machine="leader"), JobConfig(), registry)
    record = SimpleNamespace(
        job_id=0,
        world_size=len(machines),
        checkpoints=[SimpleNamespace(parts=[SimpleNamespace(size=PART_BYTES)])],
        diagnostics=SimpleNamespace(speeds=Speeds(), failure_log=SimpleNamespace(entries=())),
        get_committed_step=lambda: 0,
        get_launch_checkpoint=lambda: None,
        needs_resharding=lambda: False,
    )
    group = SimpleNamespace(
        step=0,
        step_count=step_count,
        is_running=True,
        extra_agent_names=(),
        requirements=LaunchRequirements(LaunchOptions(), {}),
        assignments=machines,
        checkpoints=SimpleNamespace(last_error=""),
        trial=SimpleNamespace(phase=TrialPhase.WAITING),
    )
    moves, move_steps = Moves(context, FailureHistory(), record), []
    net_gain_seconds, sample_count = 0.0, 0
    while remaining_steps := step_count - group.step:
        stride = min(remaining_steps, 1 if sample_count < WINDOW_SAMPLES else SPARSE_PLAN_STEPS)
        group.step += stride
        sample_count = min(WINDOW_SAMPLES, sample_count + stride)
        drifting = np.flatnonzero(rng.random(trace.shape[1]) < stride / drift_steps)
        trace[:, drifting] = trace[:, rng.permutation(drifting)]
        net_gain_seconds += stride * scoring[:, : len(machines)].max(axis=1).mean()
        net_gain_seconds -= stride * scoring[:, machines].max(axis=1).mean()
        window = planning.take(range(group.step - sample_count, group.step), axis=0, mode="wrap")
        group.reports = summarize_window(window[:, machines], machines)
        seconds = stride * group.reports[0].step_times.step_seconds
        context.launch.start_generation(JobConfig(speed_sample_seconds=seconds))
        moves.plan_batch(group.step * 1e3, record, group, set())  # Every call is due.
        if moves.batch:
            for move in moves.batch:
                machines[move.rank] = int(move.target)
            record.diagnostics.speeds = add_moves(moves.speeds, moves.batch, group.step)
            moves, sample_count = Moves(context, FailureHistory(), record), 0
            move_steps.append(group.step)
            net_gain_seconds -= MOVE_SECONDS
    return ReplayResult(float(net_gain_seconds), move_steps, machines)
