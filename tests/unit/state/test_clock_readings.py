"""Clock readings are exempt from the check of the variables, whatever the wall clock does."""

import datetime
import math
import time
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.state.variables import clock_readings
from stepmark.state.variables.clock_readings import ClockHistory, is_clock_reading
from tests.unit.state.helpers import LocalWorker, create_loop_state, list_lost_names


@pytest.fixture
def clocks(monkeypatch):
    """The clocks of a process that started 100 s after the boot."""
    clocks = SimpleNamespace(uptime=100.0, wall_offset=1.8e9, tm_gmtoff=3600)
    clocks.monotonic, clocks.time = (
        lambda: clocks.uptime,
        lambda: clocks.uptime + clocks.wall_offset,
    )
    clocks.localtime = lambda: clocks
    monkeypatch.setattr(clock_readings, "time", clocks)
    monkeypatch.setattr(clock_readings, "clock_history", ClockHistory())
    return clocks


@pytest.mark.parametrize("offsets", [[-120], [-0.5], [86400], [86400, -86400], [-120, -120]])
def test_readings_stay_exempt_after_steps_of_the_wall_clock(clocks, offsets):
    readings = []
    for offset in offsets:
        clocks.uptime += 1
        readings.append(clocks.time())
        clocks.wall_offset += offset
        readings.append(clocks.time())
        clock_readings.clock_history.record_clocks()
    assert all(map(is_clock_reading, readings))
    assert not any(is_clock_reading(readings[0] + seconds) for seconds in (-60, 60))


@pytest.mark.parametrize("new_offset", [0, 7200])
def test_local_times_stay_exempt_after_a_change_of_daylight_saving_time(clocks, new_offset):
    def read_local_time():
        seconds = clocks.time() + clocks.tm_gmtoff
        return datetime.datetime(1970, 1, 1) + datetime.timedelta(seconds=seconds)

    clocks.uptime += 1
    earlier_reading, clocks.tm_gmtoff = read_local_time(), new_offset
    assert is_clock_reading(earlier_reading) and is_clock_reading(read_local_time())
    assert not is_clock_reading(earlier_reading + datetime.timedelta(minutes=1))


@pytest.mark.parametrize(
    "convert", [float, lambda value: round(value, 2), lambda value: float(np.float32(value))]
)
@pytest.mark.parametrize("scale", [1000, 10000])
def test_value_in_the_monotonic_range_of_an_old_standby_is_named(clocks, convert, scale):
    def train(worker):
        best_loss = convert(scale * math.pi)
        for step in worker.steps({}):
            best_loss = convert(scale * math.pi - step - 1)  # noqa: F841

    clocks.uptime = 100_000.0
    assert list_lost_names(train) == ["best_loss"]


def test_round_setting_is_named_if_it_becomes_a_whole_number_of_nanoseconds(clocks):
    def train(worker):
        temperature = 600.0
        for _ in worker.steps({}):
            temperature += 1e-6

    clocks.uptime = 1000.0
    assert list_lost_names(train) == ["temperature"]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="value_in_monotonic_range_lost"
)
def test_value_with_the_form_of_a_monotonic_reading_is_named(clocks):
    def train(worker):
        best_loss = 3141.5926
        for _ in worker.steps({}):
            best_loss -= 1

    clocks.uptime = 100_000.0
    assert list_lost_names(train) == ["best_loss"]


@pytest.mark.parametrize("uptime_seconds", [10**exponent for exponent in range(3, 9)])
def test_every_reading_of_the_monotonic_clock_is_recognized(clocks, uptime_seconds):
    clocks.uptime = 10.0 * uptime_seconds
    counts = np.random.default_rng(0).integers(
        uptime_seconds * 10**9, uptime_seconds * 10**10, 5000
    )
    assert all(is_clock_reading(float(count) / 1e9) for count in counts.tolist())


def test_real_readings_need_no_declaration():
    def train(worker):
        wall_time, counter, date = time.time(), time.perf_counter(), datetime.datetime.now()
        for _ in worker.steps({}):
            wall_time, counter, date = time.time(), time.perf_counter(), datetime.datetime.now()
        return wall_time, counter, date

    LocalWorker(4, [2]).run_job(train)


def test_reading_may_be_advanced_by_a_duration_in_each_phase(clocks):
    def train(worker):
        start_time, previous_state = clocks.monotonic(), None
        for _ in range(2):
            loop_state = create_loop_state({}, process_local=["previous_state", "clocks"])
            if previous_state:
                loop_state.digest_variables_since(previous_state)
            loop_state.start_loop()
            clocks.uptime += 1
            start_time += 1 / 3
            loop_state.capture_final_state(None, 1)
            assert "start_time" not in loop_state.changed_names
            previous_state = loop_state

    clocks.uptime = 100.123456789
    LocalWorker(0).run_job(train)


def test_timer_may_start_before_its_first_reading(clocks):
    def train(worker):
        last_time = clocks.monotonic() - 1 / 3
        for _ in worker.steps({}):
            last_time = clocks.monotonic()  # noqa: F841

    clocks.uptime = 101.123456789
    LocalWorker(4, [2]).run_job(train)


def test_attribute_of_an_object_with_a_file_may_be_advanced(clocks):
    class Reader:
        def __init__(self):
            self.start_time, self.lines = 100.123456789, open(__file__)  # noqa: SIM115

        def state_dict(self):
            return {"offset": 0}

        def load_state_dict(self, values):
            pass

    def train(worker):
        for _ in worker.steps(state := {"reader": Reader()}):
            state["reader"].start_time += 1 / 3

    clocks.uptime = 110.0
    LocalWorker(4, [2]).run_job(train)
