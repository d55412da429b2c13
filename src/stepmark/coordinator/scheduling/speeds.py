"""Estimates the speeds of machines, and which moves of ranks would shorten the step.

A rank's work is its compute and input time per step, as a multiple of the median rank's. It is
modelled as the rank's weight times its machine's slowness. Both are 1 until a move shows otherwise.
See journal/roles-by-speed.md and journal/step-tail.md.
"""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.protocol.agent import AgentReport
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.speeds import Move, Speeds

MINIMUM_SAMPLES = 10
MINIMUM_RANK_GAIN = 0.02
MINIMUM_STEP_GAIN = 0.03
MAX_SLOW_MACHINES = 2048
"""Machines come and go, so the record keeps only the newest measurements."""
MINIMUM_WORK = 1e-6
NOISE_STANDARD_ERRORS = 4
MEDIAN_ERROR_PER_QUARTILE_RANGE = 0.93
"""The standard error of the median of n normal samples is this times their IQR over sqrt(n)."""
HALF_LIFE_SECONDS = 1800.0
HEAVY_BATCH_FRACTION = 0.9


class Measurement(NamedTuple):
    """The lists are indexed by rank."""

    machines: list[str]
    work: list[float]
    persistent_work: list[float]
    """What the work reached in three quarters of the samples."""
    peak_work: list[float]
    """What it reached in a quarter of them."""
    standard_error: float
    """Of a rank's work, as a share of it."""
    median_seconds: float
    step_seconds: float
    sample_count: int

    @property
    def noise_factor(self) -> float:
        """Two measurements of equal work may differ by this factor."""
        return 1 + NOISE_STANDARD_ERRORS * self.standard_error


def measure_ranks(
    reports: Sequence[AgentReport], minimum_samples: int = MINIMUM_SAMPLES
) -> Measurement | None:
    """Return None until every rank has minimum_samples."""
    times = [report.step_times for report in reports if report.step_times]
    if len(times) < len(reports) or (count := min(t.sample_count for t in times)) < minimum_samples:
        return None
    quartiles = [t.work_quartiles for t in times]
    unit = max(1e-6, statistics.median_low(median for _, median, _ in quartiles))
    quartile_range = statistics.median((q[2] - q[0]) / max(1e-6, q[1]) for q in quartiles)
    # With few ranks, unit and quartile_range are noisy themselves.
    quartile_range *= 1 + 4 / len(times)
    return Measurement(
        [report.info.machine for report in reports],
        [max(MINIMUM_WORK, median / unit) for _, median, _ in quartiles],
        [max(MINIMUM_WORK, lower / unit) for lower, _, _ in quartiles],
        [upper / unit for _, _, upper in quartiles],
        MEDIAN_ERROR_PER_QUARTILE_RANGE * quartile_range / math.sqrt(count),
        unit,
        statistics.median(t.step_seconds for t in times),
        count,
    )


def estimate_slowness(speeds: Speeds, machine: str, step: int) -> float:
    """Speeds drift, so an old measurement fades: a small excess soon, a large one in a day."""
    slowness, measured_step = speeds.machines.get(machine, (1.0, step))
    age_seconds = max(0, step - measured_step) * speeds.step_seconds
    return 1 + max(0.0, slowness - 1) / (1 + age_seconds / HALF_LIFE_SECONDS)


def plan_moves(
    speeds: Speeds,
    measured: Measurement,
    spares: Sequence[tuple[NodeInfo, float]],
    step: int,
    remaining_work: Sequence[float],
) -> tuple[list[Move], float]:
    """Pair the slowest ranks with the fastest spares. Also return the share of a step saved.

    spares has the slowness that each one's steal time shows. The share compares the highest
    persistent_work with the moved ranks' expected_work and the other ranks' remaining_work.
    """
    for fade_step in (0, step):  # A machine that was slow gets a rank only if no other batch gains.
        moves = _pair_ranks(speeds, measured, spares, fade_step)
        later_work = dict(enumerate(remaining_work)) | {
            move.rank: move.expected_work for move in moves
        }
        saved_work = max(measured.persistent_work) - max(later_work.values())
        gain = saved_work * measured.median_seconds / measured.step_seconds if moves else 0.0
        if gain >= MINIMUM_STEP_GAIN:
            return moves, gain
    return [], 0.0


def _pair_ranks(
    speeds: Speeds, measured: Measurement, spares: Sequence[tuple[NodeInfo, float]], fade_step: int
) -> list[Move]:
    """The spares' slowness has faded until fade_step. With 0, it is as it was measured."""
    work = measured.work
    slowness = {
        info.machine: max(steal_slowness, estimate_slowness(speeds, info.machine, fade_step))
        for info, steal_slowness in spares
    }
    ranks = sorted(range(len(work)), key=work.__getitem__)
    for rank in ranks:
        slowness[measured.machines[rank]] = max(1.0, work[rank] / speeds.weights.get(rank, 1.0))
    targets = [info for info, _ in spares]
    targets.sort(key=lambda info: (slowness[info.machine], info.machine in speeds.machines))
    moves = []
    for rank in reversed(ranks):
        source = measured.machines[rank]
        if target := next((info for info in targets if info.machine != source), None):
            target_work = speeds.weights.get(rank, 1.0) * slowness[target.machine]
            if target_work * (1 + MINIMUM_RANK_GAIN + measured.standard_error) < work[rank]:
                moves.append(Move(rank, source, target.name, work[rank], target_work))
                targets.remove(target)
    return moves if any(m.work > m.expected_work * measured.noise_factor for m in moves) else []


def discount_seconds(seconds: float) -> float:
    """Return the integral over seconds of a gain of 1 that fades as in estimate_slowness."""
    return HALF_LIFE_SECONDS * math.log1p(max(0.0, seconds) / HALF_LIFE_SECONDS)


def add_moves(speeds: Speeds, moves: Sequence[Move], step: int) -> Speeds:
    """Until its result is known, a move counts against the machine that the rank leaves."""
    sources = {m.source: (m.work / speeds.weights.get(m.rank, 1.0), step) for m in moves}
    return replace(
        speeds,
        machines=_keep_newest_machines(speeds.machines | sources),
        moves=tuple(moves),
        batch_count=speeds.batch_count + 1,
    )


def _keep_newest_machines(machines: dict[str, tuple[float, int]]) -> dict[str, tuple[float, int]]:
    return dict(sorted(machines.items(), key=lambda item: item[1][1])[-MAX_SLOW_MACHINES:])


def evaluate_moves(speeds: Speeds, measured: Measurement, step: int) -> Speeds:
    """A rank that gained less than half of what was expected is heavy.

    Unless that holds for nearly all of its batch, it has more likely met a second slow machine,
    so it counts as heavy only if that happens twice.
    """
    work = measured.work
    # A rollback across a resize may have removed a move's rank.
    moves = [move for move in speeds.moves if move.rank < len(measured.machines)]
    moves = [move for move in moves if measured.machines[move.rank] != move.source]
    unimproved = {m.rank for m in moves if work[m.rank] > (m.work + m.expected_work) / 2}
    is_typical = len(unimproved) >= HEAVY_BATCH_FRACTION * len(moves)
    weights, machines = dict(speeds.weights), dict(speeds.machines)
    for move in moves:
        rank, weight = move.rank, min(move.work, work[move.rank])
        is_repeated = rank in speeds.unimproved_ranks and weight > measured.noise_factor
        if rank in unimproved and (is_typical or is_repeated):
            weights[rank] = weight * (1 + measured.standard_error)  # A minimum is biased low.
        elif work[rank] < (1 + weights.get(rank, 1.0)) / 2:
            weights.pop(rank, None)
        machines[move.source] = (move.work / weights.get(rank, 1.0), step)
    for machine in measured.machines:
        machines.pop(machine, None)
    return replace(
        speeds,
        machines=machines,
        weights=weights,
        unimproved_ranks=tuple(sorted(unimproved)),
        moves=(),
        step_seconds=measured.step_seconds,
    )
