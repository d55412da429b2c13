"""The agent's moving average of the steal time in /proc/stat."""

import math
import os

import pytest

from stepmark.agent.steal_time import TIME_CONSTANT_SECONDS, StealAverage

HOST = "192.0.2.1"


@pytest.fixture
def stat_path(tmp_path):
    return tmp_path / "stat"


def measure_fraction(average, stat_path, now, steal_seconds):
    """steal_seconds is the sum over two CPUs."""
    ticks = round(steal_seconds * os.sysconf("SC_CLK_TCK"))
    stat_path.write_text(f"cpu  1 2 3 4 5 6 7 {ticks} 0 0\ncpu0 1\ncpu1 1\nintr 9\n")
    return average.measure_fraction(now)


def test_first_interval_gives_an_unbiased_fraction(stat_path):
    average = StealAverage(HOST, stat_path)
    assert measure_fraction(average, stat_path, 0.0, 1000.0) == 0
    assert measure_fraction(average, stat_path, 2.0, 1001.0) == pytest.approx(0.25)


def test_fraction_decays_after_the_steal_time_ends(stat_path):
    average = StealAverage(HOST, stat_path)
    for second in range(301):
        measure_fraction(average, stat_path, second, second)
    actual = measure_fraction(average, stat_path, 300 + TIME_CONSTANT_SECONDS, 300)
    assert actual == pytest.approx(0.5 / math.e, rel=1e-3)


@pytest.mark.parametrize(("steal_seconds", "expected"), [(0.0, 0.0), (1e12, 1.0)])
def test_counter_that_jumps_gives_a_valid_fraction(stat_path, steal_seconds, expected):
    average = StealAverage(HOST, stat_path)
    measure_fraction(average, stat_path, 0.0, 1000.0)
    assert measure_fraction(average, stat_path, 1.0, steal_seconds) == expected


@pytest.mark.parametrize("content", [None, "", "cpu  1 2 3 4\n", "cpu  1 2 3 4 5 6 7 x\n"])
def test_kernel_without_steal_time_gives_zero(stat_path, content):
    if content is not None:
        stat_path.write_text(content)
    average = StealAverage(HOST, stat_path)
    assert [average.measure_fraction(now) for now in (0.0, 1.0, 2.0)] == [0, 0, 0]


@pytest.mark.parametrize("host", ["127.0.0.1", "127.3.2.1", "localhost"])
def test_agents_on_loopback_agree_although_one_started_after_a_burst(stat_path, host):
    early, late = StealAverage(host, stat_path), StealAverage(host, stat_path)
    measure_fraction(early, stat_path, 0.0, 1000.0)
    measure_fraction(late, stat_path, 1.0, 1001.0)
    assert [measure_fraction(each, stat_path, 2.0, 1001.0) for each in (early, late)] == [0, 0]
