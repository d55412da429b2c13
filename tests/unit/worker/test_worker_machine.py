import functools
import itertools
import operator

import pytest

from stepmark.protocol.agent import Permit
from stepmark.protocol.config import OUTPUT_SEGMENT_BYTES, JobConfig
from stepmark.protocol.worker import WorkerDirective
from stepmark.worker.machine import (
    RunBarrier,
    TakeSnapshot,
    WaitForDirective,
    WorkerMachine,
    WorkerPhase,
)
from stepmark.worker.output import OutputBuffer

PERMITS = (None, Permit(1), Permit(1, due=True), Permit(1, due=True, hold=True))


class Rank:
    def __init__(self, permit, step=0, checkpoint_steps=None, reference_step_count=0):
        self.directive = WorkerDirective(permit=permit)
        config = JobConfig(checkpoint_steps=checkpoint_steps)
        self.machine = WorkerMachine(config, step, lambda: self.directive, lambda: 0.0)
        self.machine.step_count = 100
        self.machine.start_stepping(reference_step_count)


def run_step(*ranks):
    """Return the actions of one step with one collective, which must be alike on all ranks."""

    def exchange_control(extra):
        controls = [machine.create_control() for machine in machines]
        for machine in machines:
            machine.observe_control(functools.reduce(operator.or_, controls, extra))

    machines, performed = [rank.machine for rank in ranks], []
    exchange_control(0)
    streams = [itertools.chain(m.end_step(), m.decide_checkpoint()) for m in machines]
    for first, *others in zip(*streams, strict=True):
        assert all(
            other == first or type(other) is type(first) is not TakeSnapshot for other in others
        )
        performed.append(first)
        if isinstance(first, RunBarrier):
            exchange_control(max(action.control for action in (first, *others)))
        if machines[0].phase is WorkerPhase.STOPPED:
            break
    return performed


def list_snapshots(actions):
    return [(a.attempt, a.step, a.held) for a in actions if isinstance(a, TakeSnapshot)]


@pytest.mark.parametrize(("step", "requested"), [(9, False), (9, True), (10, False)])
def test_ranks_agree_whatever_permits_they_have_seen(step, requested):
    for permits in itertools.product(PERMITS, repeat=3):
        ranks = [Rank(permit, step - 1, checkpoint_steps=5) for permit in permits]
        ranks[1].machine.is_requested = requested
        actions = run_step(*ranks)
        is_requested = requested or step == 10
        assert (WaitForDirective in map(type, actions)) == (is_requested and None in permits)
        expected = []
        if None not in permits and (is_requested or any(permit.due for permit in permits)):
            expected = [(1, step, any(permit.hold for permit in permits))]
        assert list_snapshots(actions) == expected


def test_step_with_a_collective_has_no_barrier_however_long_it_takes():
    """A barrier would keep one rank's work after the collective from overlapping the next step."""
    rank, clock = Rank(None), itertools.count(0.0, 100.0)
    rank.machine = WorkerMachine(JobConfig(), 0, lambda: rank.directive, clock.__next__)
    rank.machine.step_count = 100
    rank.machine.start_stepping(0)
    assert [run_step(rank) for _ in range(3)] == [[], [], []]


def test_request_stays_pending_until_a_new_permit_arrives():
    rank = Rank(Permit(1, due=True))
    assert list_snapshots(run_step(rank)) == [(1, 1, False)]
    rank.machine.is_requested = True
    assert list_snapshots(run_step(rank)) == []
    rank.directive = WorkerDirective(permit=Permit(2), committed_attempt=1)
    assert list_snapshots(run_step(rank)) == [(2, 3, False)]


@pytest.mark.parametrize(("is_local", "expected"), [(True, [(2, 6, False)]), (False, [])])
def test_only_an_upload_makes_the_job_skip_a_scheduled_checkpoint(is_local, expected):
    rank = Rank(Permit(1, due=True, local=is_local), step=2, checkpoint_steps=5)
    assert [list_snapshots(run_step(rank)) for _ in range(2)] == [[(1, 3, False)], []]
    actions = run_step(rank)
    timeouts = [action.timeout for action in actions if isinstance(action, WaitForDirective)]
    assert (timeouts, list_snapshots(actions)) == ([2.5 if is_local else 1.0], [])
    rank.directive = WorkerDirective(permit=Permit(2), local_attempt=1)
    assert list_snapshots(run_step(rank)) == expected


@pytest.mark.parametrize("checkpoint_steps", [None, 1])
def test_no_rank_takes_a_snapshot_until_all_have_verified_their_steps(checkpoint_steps):
    ranks = [Rank(Permit(1, due=True), 10, checkpoint_steps, count) for count in (1, 3)]
    assert [list_snapshots(run_step(*ranks)) for _ in range(3)] == [[], [], [(1, 13, False)]]


@pytest.mark.parametrize(
    ("directive", "expected"),
    [
        (WorkerDirective(committed_attempt=1), (WorkerPhase.STOPPED, 1, 1)),
        (WorkerDirective(permit=Permit(2)), (WorkerPhase.READY, 2, 0)),
    ],
)
def test_step_after_a_held_snapshot_counts_only_after_an_abort(directive, expected):
    rank = Rank(Permit(1, due=True, hold=True))
    assert list_snapshots(run_step(rank)) == [(1, 1, True)]
    rank.directive, machine = directive, rank.machine
    run_step(rank)
    assert (machine.phase, machine.step, machine.committed_step) == expected


def test_output_buffer_drops_only_committed_full_segments():
    output = OutputBuffer(b"ab", committed_size=12)
    output.data += b"cd"
    output.discard_committed(14)
    assert (output.offset, output.data) == (10, b"abcd")
    output.data += bytes(OUTPUT_SEGMENT_BYTES) + b"later"
    output.discard_committed(14 + OUTPUT_SEGMENT_BYTES)
    assert (output.offset, output.data) == (14 + OUTPUT_SEGMENT_BYTES, b"later")
