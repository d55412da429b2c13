import pytest
from msgspec.structs import replace

from stepmark.agent.pacing import MINIMUM_BYTES_PER_SECOND, UploadPacer
from stepmark.protocol.agent import AgentDirective, Assignment, Snapshot
from stepmark.protocol.config import JobConfig


def create_snapshot(cost_seconds, size=400_000_000, held=False):
    return Snapshot(1, 1, 1, size, 0, 0, 0, held, False, {}, cost_seconds=cost_seconds)


def test_upload_takes_a_tenth_of_the_best_interval():
    pacer = UploadPacer(JobConfig(seconds_between_failures=5000))
    assert pacer.choose_rate(0.0, create_snapshot(1.0)) == pytest.approx(50e6)


def test_frequent_checkpoints_shorten_the_upload():
    pacer = UploadPacer(JobConfig())
    pacer.choose_rate(0.0, create_snapshot(1.0))
    assert pacer.choose_rate(10.0, create_snapshot(1.0)) == pytest.approx(500e6)


def test_small_part_is_not_slowed_below_the_minimum_rate():
    rate = UploadPacer(JobConfig()).choose_rate(0.0, create_snapshot(1.0, size=1000))
    assert rate == MINIMUM_BYTES_PER_SECOND


def test_unknown_cost_and_held_snapshot_are_not_paced():
    assert UploadPacer(JobConfig()).choose_rate(0.0, create_snapshot(0.0)) is None
    pacer = UploadPacer(JobConfig(upload_bytes_per_second=1e6))
    assert pacer.choose_rate(0.0, create_snapshot(1.0, held=True)) is None
    assert pacer.choose_rate(1.0, create_snapshot(1.0)) == 1e6


@pytest.mark.parametrize("rate", [None, 1e6])
def test_only_a_given_rate_applies_without_a_spare_core(rate):
    pacer = UploadPacer(JobConfig(upload_bytes_per_second=rate), has_spare_core=False)
    assert pacer.choose_rate(0.0, create_snapshot(1.0)) == rate


def test_rate_keeps_up_with_the_output_of_a_small_state():
    pacer = UploadPacer(JobConfig())
    snapshot = Snapshot(1, 1, 1, 1000, 1000, 500_000_000, 600_000_000, False, False, {})
    snapshot = replace(snapshot, cost_seconds=1.0)
    pacer.choose_rate(0.0, snapshot)
    assert pacer.choose_rate(4.0, snapshot) == pytest.approx(1.25 * 100_001_000 / 0.4)


@pytest.mark.parametrize("had_rank", [False, True])
def test_agent_that_takes_over_a_rank_paces_for_the_time_since_then(had_rank):
    pacer, spare = UploadPacer(JobConfig()), AgentDirective(1, 1, spare_buffer_size=0)
    assigned = AgentDirective(2, 1, assignment=Assignment(0, 1, {}, 10, {}, {}))
    if had_rank:
        pacer.observe_directive(0.0, assigned)
        pacer.choose_rate(1.0, create_snapshot(1.0))
    pacer.observe_directive(2.0, spare)
    for now in (1000.0, 1009.0):
        pacer.observe_directive(now, assigned)
    assert pacer.choose_rate(1010.0, create_snapshot(1.0)) == pytest.approx(500e6)
