"""The leader's estimates from steal times, and their part in an assignment."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stepmark.coordinator.scheduling.assignment import assign_ranks
from stepmark.coordinator.scheduling.steal_times import MAX_FROZEN_SECONDS, StealTimes
from stepmark.protocol.prestart import PrestartReport
from tests.unit.coordinator.test_rank_assignment import create_checkpoint, create_report


def create_reports(*fields):
    reports = (create_report(index, **each) for index, each in enumerate(fields))
    return [replace(r, info=replace(r.info, machine=f"m{r.info.process_id}")) for r in reports]


def create_steal_times(reports):
    return StealTimes(SimpleNamespace(agents=dict(enumerate(reports))))


def assign_with_steal_times(world_size, reports):
    estimate = create_steal_times(reports).estimate_slowness
    checkpoint = create_checkpoint(world_size)
    return assign_ranks(world_size, reports, checkpoint, (), (), get_steal_slowness=estimate)


def test_only_an_excess_over_the_median_machine_counts():
    reports = create_reports(*({"steal_fraction": f} for f in (0.0, 0.3, 0.3, 0.31, 0.42)))
    estimates = list(map(create_steal_times(reports).estimate_slowness, reports))
    assert estimates == [1, 1, 1, 1, pytest.approx(1.2)]


@pytest.mark.parametrize(
    ("is_frozen", "now", "expected"),
    [(False, 2.0, 1.2), (True, 30.0, 1.0), (True, MAX_FROZEN_SECONDS, 1.2)],
)
def test_estimate_is_constant_during_downloads(is_frozen, now, expected):
    reports = create_reports({}, {}, {})
    steal_times = create_steal_times(reports)
    steal_times.expire_estimates(0.0)
    assert steal_times.estimate_slowness(reports[0]) == 1
    steal_times.set_frozen(is_frozen)
    steal_times.expire_estimates(now)
    actual = steal_times.estimate_slowness(replace(reports[0], steal_fraction=0.12))
    assert actual == pytest.approx(expected)


def test_starved_machine_keeps_its_rank_or_its_downloaded_part():
    starved = {"steal_fraction": 0.3}
    reports = create_reports(
        {}, {}, {}, starved | {"last_rank": 0}, starved | {"part_digests": (bytes([1]),)}
    )
    assert assign_with_steal_times(2, reports) == [3, 4]


def test_slow_spare_takes_a_vacant_rank_but_not_that_of_a_restarting_worker():
    restarting, starved = {"worker_is_ready": False}, {"steal_fraction": 0.3}
    reports = create_reports(
        restarting | {"last_rank": 0}, restarting | {"last_rank": 1}, restarting, starved, starved
    )
    assert assign_with_steal_times(3, reports) == [0, 1, 3]


def test_slow_spare_whose_setup_has_ended_precedes_a_fast_one():
    reports = create_reports(
        {"prestart": PrestartReport(is_enabled=True)},
        {"prestart": PrestartReport(is_enabled=True, is_ready=True), "steal_fraction": 0.3},
    )
    assert assign_with_steal_times(1, reports) == [1]
