"""GatingWaiter with a real gate. The clock and the peers' arrivals are simulated."""

import math
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from stepmark.protocol import gate as gate_module
from stepmark.protocol.gate import Gate, create_gate
from stepmark.worker import waits
from stepmark.worker.step_timer import StepTimer
from tests.cluster.harness import wait_until

STEP_SECONDS = 100.0


class Rank:
    """It is also the clock and the poller."""

    def __init__(self, monkeypatch):
        self.now, self.step = 1000.0, 0
        for module in (waits, gate_module):
            monkeypatch.setattr(module, "time", self)
        self.gate, self.timer = Gate(create_gate(1)), StepTimer()
        self.waiter = waits.GatingWaiter(self.gate, self.timer)

    def monotonic(self):
        return self.now

    def is_open(self):
        return self.gate.get_open_seconds() > 0

    def poll(self, milliseconds=None):
        end_time = min(self._arrival_time, self.now + (milliseconds or math.inf) / 1000)
        while self._sample_times and self._sample_times[0] <= end_time:
            self.now = self._sample_times.pop(0)
            self._samples.append(self.is_open())
        self.now = end_time
        return end_time == self._arrival_time

    def run_collective(self, work_seconds, end_seconds, sample_seconds=()):
        """Return whether the gate is open at each sample. All seconds count from the call."""
        self._arrival_time, self._samples = self.now + end_seconds, []
        self._sample_times = [self.now + seconds for seconds in sample_seconds]
        self.now += work_seconds
        waits.close_gate(self.gate, self.timer)
        self.waiter.begin_collective(self.step)
        self.waiter.wait_for_peers(self)
        self.waiter.end_collective()
        return self._samples

    def run_steps(self, *collectives, count=waits.HISTORY_STEPS):
        """Return the idle seconds of the last step."""
        for _ in range(count):
            earlier_seconds = self.timer.totals.idle_seconds
            self.timer.begin_step()
            for collective in collectives:
                self.run_collective(*collective)
            self.timer.end_step()
            self.step += 1
        return self.timer.totals.idle_seconds - earlier_seconds


@pytest.fixture
def rank(monkeypatch):
    return Rank(monkeypatch)


def test_gate_is_open_during_a_wait_and_closed_after_it(rank):
    assert rank.run_collective(10, STEP_SECONDS, [11, STEP_SECONDS]) == [True, True]
    assert not rank.is_open() and rank.gate.is_any_rank_working()


def test_short_wait_belongs_to_the_exchange(rank):
    seconds = waits.SILENCE_MILLISECONDS / 2000
    assert rank.run_collective(0, seconds, [seconds / 2]) == [False]
    assert rank.run_steps((0, seconds)) == 0


def test_guard_closes_the_gate_before_the_expected_end(rank):
    idle_seconds = rank.run_steps((10, STEP_SECONDS))
    assert idle_seconds == pytest.approx(90 - waits.SILENCE_MILLISECONDS / 1000)
    sample_seconds = [50, STEP_SECONDS - waits.GUARD_SECONDS / 2]
    assert rank.run_collective(10, STEP_SECONDS, sample_seconds) == [True, False]


def test_overdue_wait_opens_the_gate_again(rank):
    rank.run_steps((10, STEP_SECONDS))
    overdue_seconds = waits.OVERDUE_FACTOR * STEP_SECONDS
    sample_seconds = [overdue_seconds - 1, overdue_seconds + 1]
    assert rank.run_collective(10, 2 * overdue_seconds, sample_seconds) == [False, True]


def test_each_collective_of_a_step_has_its_own_guard(rank):
    rank.run_steps((1, 10), (1, STEP_SECONDS))
    assert rank.run_collective(1, 10, [5, 10]) == [True, False]
    assert rank.run_collective(1, STEP_SECONDS, [10, STEP_SECONDS]) == [True, False]


def test_guard_follows_a_change_of_the_step_time(rank):
    rank.run_steps((1, 10))
    rank.run_steps((1, STEP_SECONDS))
    assert rank.run_collective(1, STEP_SECONDS, [10, STEP_SECONDS]) == [True, False]


def test_lease_outlasts_a_step_and_then_expires(rank):
    rank.timer.last_step_seconds = STEP_SECONDS
    rank.run_collective(10, STEP_SECONDS)
    rank.now += STEP_SECONDS
    assert not rank.is_open()
    rank.now += waits.LEASE_SECONDS + 10 * STEP_SECONDS
    assert rank.is_open() and not rank.gate.is_any_rank_working()


class BackgroundPoller:
    """Records the gate in each poll, and has an event once is_done(samples) is true."""

    def __init__(self, rank, is_done):
        self.samples, self._rank, self._is_done = [], rank, is_done

    def poll(self, milliseconds):
        self.samples.append(self._rank.is_open())
        self._rank.now += milliseconds / 1000
        return self._is_done(self.samples)


def test_background_collective_keeps_the_gate_closed_while_the_job_computes(rank):
    def wait_for_compute(samples):
        cpu_seconds = rank.timer.read_cpu_seconds()
        wait_until(lambda: rank.timer.read_cpu_seconds() > cpu_seconds)
        return len(samples) == 10

    waits.close_gate(rank.gate, rank.timer)
    poller = BackgroundPoller(rank, wait_for_compute)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(rank.waiter.wait_for_peers, poller)
        while not future.done():
            pass
    rank.timer.end_step()
    assert poller.samples == [False] * 10 and rank.timer.totals.idle_seconds == 0


def test_job_that_waits_for_a_core_is_not_idle(rank, monkeypatch):
    """This thread stands for the job's: it is runnable, and its CPU clock does not advance."""
    monkeypatch.setattr(rank.timer, "read_cpu_seconds", lambda: 0.0)
    rank.timer.thread_id = None
    assert rank.run_collective(0, 1, [0.5]) == [False]


def test_background_collective_opens_the_gate_until_the_job_continues(rank):
    has_opened = threading.Event()

    def wake_job_once_open(samples):
        if samples[-1]:
            has_opened.set()
        return has_opened.is_set() and not samples[-1]

    waits.close_gate(rank.gate, rank.timer)
    poller = BackgroundPoller(rank, wake_job_once_open)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(rank.waiter.wait_for_peers, poller)
        has_opened.wait()
        while not future.done():
            pass
    future.result()
    rank.timer.end_step()
    assert rank.timer.totals.idle_seconds > 0
