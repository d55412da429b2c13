"""Draws from the global generators in a transform or dataset repeat, or are refused."""

import random
import threading

import numpy as np
import pytest

from stepmark.data import GeneratedDataset, Loader
from stepmark.errors import UsageError
from stepmark.state import restore_state
from tests.unit.data.support import create_context
from tests.unit.state.helpers import take_snapshot

STEP_COUNT = 6


def draw_from_torch():
    return pytest.importorskip("torch").rand(()).item()


@pytest.fixture(params=[random.random, np.random.rand, draw_from_torch])
def draw_number(request):
    request.param()
    return request.param


def open_loader(directory, generate=np.ndarray.tolist, **options):
    loader = Loader(
        GeneratedDataset(generate, record_count=STEP_COUNT), 1, shuffle=False, **options
    )
    loader.open(create_context(directory))
    return loader


def run_steps(loader, first_step, cursor, draw_number):
    """Return what each step saw, and the snapshot after each."""
    loader.start(first_step, cursor)
    results, snapshots = [], []
    for _ in range(first_step, STEP_COUNT):
        results.append((loader.fetch_batch().records, draw_number()))
        snapshots.append(take_snapshot({}, loader.get_cursor()))
    loader.close()
    return results, snapshots


@pytest.mark.parametrize("location", ["transform", "generate"])
def test_draws_from_the_first_batch_on_repeat_after_a_resume(tmp_path, draw_number, location):
    def add_noise(record, _rng=None):
        return [draw_number()] if record % 3 == 0 else []

    initial = take_snapshot({})
    expected, snapshots = run_steps(
        open_loader(tmp_path, **{location: add_noise}), 0, None, draw_number
    )
    for step, snapshot, prefetch in [(0, initial, 0), (2, snapshots[1], 8), (3, snapshots[2], 8)]:
        loader = open_loader(tmp_path, prefetch=prefetch, **{location: add_noise})
        cursor = restore_state({}, snapshot, 1)
        assert run_steps(loader, step, cursor, draw_number)[0] == expected[step:]


def test_first_draw_in_a_later_batch_needs_prefetch_0(tmp_path, draw_number):
    def crop_long_record(record, _rng):
        return draw_number() if record == 4 else 0

    with pytest.raises(UsageError, match=r"global generator of \S+ for step 4.*prefetch=0"):
        run_steps(open_loader(tmp_path, transform=crop_long_record), 0, None, int)
    results, _ = run_steps(
        open_loader(tmp_path, transform=crop_long_record, prefetch=0), 0, None, int
    )
    assert [records != [0] for records, _ in results] == [step == 4 for step in range(STEP_COUNT)]


def test_draw_of_a_concurrent_step_keeps_the_prefetch(tmp_path, draw_number):
    transform_started, step_ended, threads = threading.Event(), threading.Event(), {}

    def wait_for_step(record, _rng):
        threads[record] = threading.current_thread()
        if record == 1:
            transform_started.set()
            assert step_ended.wait(60)
        return record

    def run_step():
        assert transform_started.wait(60)
        draw_number()
        step_ended.set()

    results, _ = run_steps(open_loader(tmp_path, transform=wait_for_step), 0, None, run_step)
    assert [records for records, _ in results] == [[step] for step in range(STEP_COUNT)]
    assert [step for step in threads if threads[step] is threading.current_thread()] == [1]
