"""Simulates the moves of the main job: the agents' windows and the planner, with drawn step times.

Usage: python journal/experiments/move_convergence.py RANKS SPARES STEP_NOISE
It needs the planner of release 0.5.0 on PYTHONPATH. step_tail/replay_batches.py runs any version's.
"""

import random
import statistics
import sys
from types import SimpleNamespace

from stepmark.agent.step_window import StepWindow
from stepmark.coordinator.scheduling.moves import INITIAL_BATCHES
from stepmark.coordinator.scheduling.speeds import (
    add_moves,
    evaluate_moves,
    measure_ranks,
    plan_moves,
)
from stepmark.protocol.progress import Progress, StepTotals
from stepmark.quorum.speeds import Speeds

STEP_COUNT = 90


def simulate_job(seed, rank_count, spare_count, noise):
    """Return the first, last and best step time over the median work, and the moves' steps."""
    rng, speeds, move_steps, step_times = random.Random(seed), Speeds(), [], []
    # Of 48 such machines, the fastest takes about 1.49 s, the median 1.62 s and the slowest 1.97 s.
    seconds = {
        f"m{i}": 1.4 + rng.lognormvariate(-1.51, 0.43) for i in range(rank_count + spare_count)
    }
    infos = {name: SimpleNamespace(name=name, machine=name) for name in seconds}
    machines = list(seconds)[:rank_count]
    windows, totals = [StepWindow(1.5) for _ in machines], [StepTotals()] * rank_count
    for step in range(STEP_COUNT):
        work = [seconds[machine] * rng.lognormvariate(0, noise) for machine in machines]
        step_times.append(step_seconds := max(work))
        reports = []
        for rank, window in enumerate(windows):
            count, compute, _, exchange, *_ = totals[rank]
            exchange += step_seconds - work[rank]
            totals[rank] = StepTotals(count + 1, compute + work[rank], 0.0, exchange)
            window.observe_progress(Progress(len(move_steps) + 1, totals=totals[rank]))
            reports.append(SimpleNamespace(info=infos[machines[rank]], step_times=window.times))
        if len(move_steps) == INITIAL_BATCHES or not (measured := measure_ranks(reports)):
            continue
        speeds = evaluate_moves(speeds, measured, step) if speeds.moves else speeds
        spares = [infos[name] for name in sorted(infos.keys() - set(machines))]
        if moves := plan_moves(speeds, measured, spares, step)[0]:
            speeds, totals = add_moves(speeds, moves, step), [StepTotals()] * rank_count
            move_steps.append(step + 1)
            for move in moves:
                machines[move.rank] = move.target
    median = statistics.median(seconds.values())
    first, last = (statistics.fmean(t) / median for t in (step_times[:10], step_times[-10:]))
    fastest = sorted(seconds.values())[:rank_count]
    best = statistics.fmean(
        max(s * rng.lognormvariate(0, noise) for s in fastest) for _ in range(30)
    )
    return first, last, best / median, move_steps


if __name__ == "__main__":
    for seed in range(8):
        result = simulate_job(seed, int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]))
        print("{:.3f} -> {:.3f} (at best {:.3f}), moves after steps {}".format(*result))
