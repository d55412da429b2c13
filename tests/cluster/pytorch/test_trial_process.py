"""The forked process that tries a loader's seek."""

import mmap
import multiprocessing
import os
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.cluster.harness import wait_until

torch = pytest.importorskip("torch")
trial_process = pytest.importorskip("stepmark.integrations.torch.trial_process")
process_locks = pytest.importorskip("stepmark.integrations.torch.process_locks")


def has_exited(pid):
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


def test_trial_leaves_no_child_process():
    def start_child(report_progress):
        child = multiprocessing.Process(target=time.sleep, args=(120,))
        child.start()
        return child.pid

    pid = trial_process.run_trial(start_child, lambda done, total: None)
    assert type(pid) is int
    wait_until(lambda: has_exited(pid))


def test_trial_starts_no_replacement_for_a_killed_child():
    """A pool's thread does that. Here the call follows `join`, so that no race decides."""
    context = multiprocessing.get_context("fork")
    has_replacement = context.RawValue("b", 0)

    class ReplacedProcess(context.Process):
        def join(self, timeout=None):
            super().join(timeout)
            thread = threading.Thread(target=start_replacement, daemon=True)
            thread.start()
            thread.join(1)

    def start_replacement():
        context.Process(target=os.getpid).start()
        has_replacement.value = 1

    def start_child(report_progress):
        ReplacedProcess(target=time.sleep, args=(120,)).start()
        return True

    assert trial_process.run_trial(start_child, lambda done, total: None) is True
    assert not has_replacement.value


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trial_advances_shared_counter")
@pytest.mark.parametrize(
    "create_counter",
    [
        pytest.param(lambda: multiprocessing.Array("i", 1), id="array"),
        pytest.param(lambda: torch.zeros(1).share_memory_(), id="tensor"),
        pytest.param(lambda: mmap.mmap(-1, 1), id="mapping"),
    ],
)
def test_trial_shares_memory_only_with_its_children(create_counter):
    counter = create_counter()
    counter[0] = 5

    def increment_counter():
        counter[0] += 1

    def run_child(report_progress):
        increment_counter()
        child = multiprocessing.get_context("fork").Process(target=increment_counter)
        child.start()
        child.join()
        return int(counter[0])

    assert trial_process.run_trial(run_child, lambda done, total: None) == 7
    assert counter[0] == 5


def test_trial_keeps_a_shared_counter_consistent_with_its_file(tmp_path):
    byte_count, cache_path = multiprocessing.Value("i", 0), tmp_path / "cache"

    def append_record(report_progress):
        with byte_count.get_lock():
            byte_count.value += cache_path.write_bytes(b"record")
        return True

    assert trial_process.run_trial(append_record, lambda done, total: None) is True
    assert byte_count.value == cache_path.stat().st_size


def test_trial_cannot_acquire_a_lock_that_its_parent_holds():
    lock, is_held = multiprocessing.Lock(), multiprocessing.RawValue("b", 0)

    def acquire_in_parent(done, total):
        is_held.value = is_held.value or lock.acquire()

    def acquire_in_trial(report_progress):
        report_progress(0, 1)
        wait_until(lambda: is_held.value)
        return lock.acquire(block=False)

    assert trial_process.run_trial(acquire_in_trial, acquire_in_parent) is False


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("class_name", ["Queue", "JoinableQueue", "SimpleQueue"])
def test_trial_leaves_the_queue_locks_of_its_parent_released(class_name, start_method):
    """An idle process of a pool holds the lock of its queue when the trial ends."""
    queue = getattr(multiprocessing.get_context(start_method), class_name)()
    assert trial_process.run_trial(lambda _: queue._rlock.acquire(), lambda *_: None) is True
    assert queue._rlock.acquire(block=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trial_leaves_lock_acquired")
@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_trial_leaves_the_locks_of_its_parent_released(start_method):
    lock = multiprocessing.get_context(start_method).Lock()
    assert trial_process.run_trial(lambda _: lock.acquire(), lambda done, total: None) is True
    assert lock.acquire(block=False)


@pytest.mark.parametrize("class_name", ["Lock", "RLock"])
@pytest.mark.parametrize("task_class", [threading.Thread, multiprocessing.context.ForkProcess])
def test_trial_is_killed_outside_the_critical_sections_of_its_tasks(task_class, class_name):
    """The task acquires the locks in the reverse order of their creation."""
    inner_lock, outer_lock = (getattr(multiprocessing, class_name)() for _ in range(2))
    counts = multiprocessing.RawArray("i", 2)

    def increment_counts():
        with outer_lock:
            counts[0] += 1
            time.sleep(0.2)
            with inner_lock:
                counts[1] += 1
        time.sleep(120)

    def start_task(report_progress):
        task_class(target=increment_counts, daemon=True).start()
        wait_until(lambda: counts[0])
        return True

    assert trial_process.run_trial(start_task, lambda done, total: None) is True
    assert list(counts) == [1, 1]
    assert all(lock._semlock._get_value() == 1 for lock in (inner_lock, outer_lock))


def test_lock_that_is_never_released_does_not_block_the_end_of_a_trial(monkeypatch):
    monkeypatch.setattr("stepmark.integrations.torch.process_locks._TIMEOUT_SECONDS", 0)

    def start_thread(report_progress):
        threading.Thread(target=time.sleep, args=(120,), daemon=True).start()
        return True

    lock = multiprocessing.Lock()
    with lock:
        assert trial_process.run_trial(start_thread, lambda done, total: None) is True
        assert not lock.acquire(block=False)


@pytest.mark.parametrize("order", [1, -1])
def test_contended_lock_is_acquired_although_another_is_never_released(monkeypatch, order):
    monkeypatch.setattr(process_locks, "_TIMEOUT_SECONDS", 0)
    held_lock = Mock(acquire=lambda timeout: False)
    contended_lock = Mock(acquire=Mock(side_effect=lambda timeout: timeout > 0))
    with process_locks.hold_locks([held_lock, contended_lock][::order], lambda: None):
        contended_lock.release.reset_mock()
    contended_lock.release.assert_called_once()
    held_lock.release.assert_not_called()


@pytest.mark.parametrize("task_class", [threading.Thread, multiprocessing.context.ForkProcess])
def test_trial_leaves_no_waiter_in_an_event_of_its_parent(task_class):
    """`set` waits until each counted waiter has woken."""
    event, is_waiting = multiprocessing.Event(), multiprocessing.RawValue("b", 0)

    def wait_for_event():
        sleep = time.sleep
        time.sleep = lambda seconds: (setattr(is_waiting, "value", 1), sleep(seconds))
        event.wait()

    def start_waiter(report_progress):
        task_class(target=wait_for_event, daemon=True).start()
        while not (is_waiting.value or event._cond._sleeping_count.get_value()):
            os.sched_yield()
        return True

    assert trial_process.run_trial(start_waiter, lambda done, total: None) is True
    assert event._cond._sleeping_count.get_value() == event._cond._woken_count.get_value()


def test_trial_wakes_when_its_parent_sets_an_event():
    event = multiprocessing.Event()

    def wait_twice(report_progress):
        results = [event.wait(0.01)]
        report_progress(1, 1)
        return [*results, event.wait()]

    assert trial_process.run_trial(wait_twice, lambda done, _: done and event.set()) == [
        False,
        True,
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trial_leaves_condition_waiter")
def test_trial_leaves_no_waiter_in_a_condition_of_its_parent():
    condition = multiprocessing.Condition()

    def wait_for_notification():
        with condition:
            condition.wait()

    def start_waiter(report_progress):
        threading.Thread(target=wait_for_notification, daemon=True).start()
        wait_until(condition._sleeping_count.get_value)
        return True

    trial_process.run_trial(start_waiter, lambda done, total: None)
    assert condition._sleeping_count.get_value() == condition._woken_count.get_value()


def test_trial_ends_when_an_inherited_process_pool_fails(monkeypatch):
    monkeypatch.setattr(trial_process, "_PROGRESS_TIMEOUT_SECONDS", 60)
    deadline = time.monotonic() + 60
    with ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as pool:
        for _ in range(5):
            trial_process.run_trial(lambda _: pool.submit(abs, -1).result(), lambda *_: None)
            assert time.monotonic() < deadline
        assert pool.submit(abs, -1).result(timeout=60) == 1
