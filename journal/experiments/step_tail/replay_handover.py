"""Simulates hand-overs without a restart, on recorded steps: python replay_handover.py

The source takes a snapshot and sends it while it steps. That delays its steps by send_seconds times its slowness. The spare
loads the state, repeats the steps since the snapshot at its own recorded speed, and joins once it is no later than the source.
With is_shadow the source goes on too, and the first of the two to finish a step counts, until one is needed as a spare again.
If send_seconds is None, the source sends only while it waits for the other ranks, and that is free.
Parameters are tuned on one trace and scored on the others.
"""

import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np

from traces import EXCHANGE_SECONDS, SPARE_COUNT, load_traces

TRANSFER_SECONDS, LOAD_SECONDS = 2.75, 1.5
"""The median download of a part, and the load of the state, in the recorded run."""
WARM_UP_STEPS, SEED_COUNT, SLOW_WORK = 10, 6, 1.2
THRESHOLDS, DECAYS, TRANSFER_LIMITS = (0.01, 0.02, 0.05, 0.1, 0.2, 0.4), (0.6, 0.8, 0.9), (1, 3)


@dataclass
class Handover:
    source: int
    target: int
    unsent_fraction: float = 1.0
    backlog_steps: float = 0.0
    """The target's remaining work, in its own steps."""


def simulate_steps(trace, send_seconds, is_shadow, parameters, seed):
    """Return the total time, and the number of hand-overs."""
    threshold, decay, transfer_limit = parameters
    columns = np.random.default_rng(seed).permutation(trace.seconds.shape[1])
    is_active, scores = np.arange(len(columns)) >= SPARE_COUNT, np.zeros(len(columns))
    handovers, shadows, lags, step_seconds, count = [], {}, np.zeros(len(columns)), [], 0
    for row, steal in zip(trace.seconds[:, columns], trace.steal[:, columns], strict=True):
        slowness, arrivals, sent = row / np.median(row), row + lags, {}
        for handover in handovers if send_seconds is not None else ():
            duration = TRANSFER_SECONDS * slowness[handover.source]
            sent[handover.source] = min(handover.unsent_fraction, np.mean(step_seconds[-3:]) / duration)
            # All of the delay counts against the source's work, although it sends also while it waits.
            arrivals[handover.source] += sent[handover.source] * send_seconds * slowness[handover.source]
        effective = arrivals.copy()
        for owner, shadow in shadows.items():
            effective[owner] = min(arrivals[owner], arrivals[shadow])
        step_seconds.append(seconds := effective[is_active].max() + EXCHANGE_SECONDS)
        is_running = is_active.copy()
        is_running[list(shadows.values())] = True
        lags = np.where(is_running, np.maximum(0, arrivals - seconds), 0)
        scores = np.where(is_running, decay * scores + (1 - decay) * np.maximum(slowness - SLOW_WORK, 0) ** 2, 0.97 * scores)
        for handover in list(handovers):
            source, target = handover.source, handover.target
            if handover.unsent_fraction > 0:
                start_seconds = arrivals[source] if send_seconds is None else 0.0
                duration = TRANSFER_SECONDS * slowness[source]
                sent.setdefault(source, min(handover.unsent_fraction, max(0.0, seconds - start_seconds) / duration))
                free_seconds = max(0.0, seconds - start_seconds - sent[source] * duration)
                handover.unsent_fraction -= sent[source]
                if handover.unsent_fraction > 0:
                    free_seconds = 0.0
                else:
                    handover.backlog_steps += LOAD_SECONDS / np.median(row)
            else:
                free_seconds = seconds
            handover.backlog_steps = max(0.0, handover.backlog_steps + 1 - free_seconds / row[target])
            if handover.unsent_fraction <= 0 and (handover.backlog_steps + 1) * row[target] <= max(row[source], row[target]):
                is_active[source], is_active[target], lags[target] = False, True, handover.backlog_steps * row[target]
                handovers.remove(handover)
                if is_shadow:
                    shadows[target] = source
        busy = {machine for handover in handovers for machine in (handover.source, handover.target)}
        # A spare's own steps are unknown. Its steal time and its last rank's steps stand in for them.
        target_scores = np.maximum(scores, np.maximum(1 + 2 * steal - SLOW_WORK, 0) ** 2) + 1e-3 * steal
        sources = [m for m in np.argsort(-scores)[: 2 * SPARE_COUNT] if is_active[m] and m not in busy and m not in shadows]
        targets = sorted((m for m in np.flatnonzero(~is_active) if m not in busy), key=target_scores.__getitem__)
        for source, target in zip(sources[:transfer_limit], targets, strict=False):
            if scores[source] > target_scores[target] + threshold:
                shadows = {owner: shadow for owner, shadow in shadows.items() if shadow != target}
                handovers.append(Handover(source, target))
                count += 1
    return sum(step_seconds[WARM_UP_STEPS:]), count


def measure_gain(trace, send_seconds, is_shadow, parameters):
    """Return the percentage by which steps are shorter, its least value among the seeds, and the hand-overs in each step."""
    runs = np.array([simulate_steps(trace, send_seconds, is_shadow, parameters, seed) for seed in range(SEED_COUNT)])
    baselines = [simulate_steps(trace, 0, False, (np.inf, 0, 0), seed)[0] for seed in range(SEED_COUNT)]
    gains = 100 * (1 - runs[:, 0] / baselines)
    return gains.mean(), gains.min(), runs[:, 1].mean() / len(trace.seconds)


if __name__ == "__main__":
    traces, grid = load_traces(), list(itertools.product(THRESHOLDS, DECAYS, TRANSFER_LIMITS))
    with ProcessPoolExecutor(3) as executor:
        for is_shadow, send_seconds in itertools.product((False, True), (0.0, 0.3, 0.6, 1.5, None)):
            results = {name: list(executor.map(partial(measure_gain, t, send_seconds, is_shadow), grid)) for name, t in traces.items()}
            for scored, tuned in (("first", "second"), ("second", "first"), ("earlier", "first")):
                index = np.argmax([gain for gain, _, _ in results[tuned]])
                print(
                    f"shadow {is_shadow}, send {send_seconds} s, {scored} tuned on {tuned} {grid[index]}:",
                    "{:.1f}% (at least {:.1f}), {:.2f} per step;".format(*results[scored][index]),
                    f"tuned on itself {max(results[scored])[0]:.1f}%",
                    flush=True,
                )
