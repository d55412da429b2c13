"""Draws from the global generators in a transform or dataset repeat, or are refused."""

import pickle
import random
import threading
import time
from collections import Counter
from contextlib import suppress

import numpy as np
import pytest

from stepmark.data import GeneratedDataset, JsonlDataset, Loader, PackedDataset
from stepmark.data.generator_setters import observe_setters
from stepmark.data.global_draws import GENERATOR_NAMES, record_draws
from stepmark.errors import UsageError
from tests.unit.data.support import create_context, write_jsonl_shards
from tests.unit.state.helpers import restore_state, take_snapshot

STEP_COUNT = 6


@pytest.fixture(autouse=True)
def wrap_setters():
    """A worker does this before it imports the job."""
    observe_setters()


def draw_from_torch():
    return pytest.importorskip("torch").rand(()).item()


@pytest.fixture(params=[random.random, np.random.rand, draw_from_torch])
def draw_number(request):
    request.param()
    return request.param


def open_loader(directory, generate=np.ndarray.tolist, prefetch=8, **options):
    loader = Loader(
        GeneratedDataset(generate, record_count=STEP_COUNT),
        1,
        shuffle=False,
        prefetch=prefetch,
        **options,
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
    assert [step for step in threads if threads[step] is threading.current_thread()] == []


class OverlappingSteps:
    """Each step draws during the first call of user code for the next step's record."""

    def __init__(self, draw_number):
        self.call_counts = Counter()
        self._draw_number = draw_number
        self._barrier = threading.Barrier(2, timeout=60)
        self._step = 0

    def wait_for_draw(self, record_id):
        self.call_counts[record_id] += 1
        if record_id and self.call_counts[record_id] == 1:
            self._barrier.wait()
            self._barrier.wait()

    def run_step(self):
        self._step += 1
        if self._step < STEP_COUNT:
            self._barrier.wait()
            self._draw_number()
            self._barrier.wait()


def create_records(ids, is_picklable):
    return [{"id": index, "data": b"" if is_picklable else memoryview(b"")} for index in ids]


@pytest.mark.parametrize("is_picklable", [True, False])
def test_draws_of_every_step_are_not_attributed_to_the_transform(
    tmp_path, draw_number, is_picklable
):
    def pop_id(record, rng):
        steps.wait_for_draw(record["id"])
        return record.pop("id"), rng.random()

    steps = OverlappingSteps(draw_number)
    loader = open_loader(tmp_path, lambda ids: create_records(ids, is_picklable), transform=pop_id)
    expected = open_loader(tmp_path, transform=lambda record, rng: (record, rng.random()))
    results, _ = run_steps(loader, 0, None, steps.run_step)
    assert results == run_steps(expected, 0, None, lambda: None)[0]
    assert all(steps.call_counts[record_id] > 1 for record_id in range(1, STEP_COUNT))


@pytest.mark.parametrize(
    ("location", "is_picklable"), [("transform", True), ("transform", False), ("generate", True)]
)
def test_late_draw_is_refused_although_the_steps_use_that_generator(
    tmp_path, draw_number, location, is_picklable
):
    def crop_long_record(record, _rng=None):
        record_id = record["id"] if location == "transform" else record[0]
        steps.wait_for_draw(record_id)
        return [draw_number()] if record_id == 4 else []

    steps = OverlappingSteps(draw_number)
    options = {
        "generate": lambda ids: create_records(ids, is_picklable),
        location: crop_long_record,
    }
    with pytest.raises(UsageError, match=r"global generator of \S+ for step 4.*prefetch=0"):
        run_steps(open_loader(tmp_path, **options), 0, None, steps.run_step)


@pytest.mark.parametrize("prefetch", [None, 0, 8])
def test_late_draw_of_a_tokenizer_is_refused(tmp_path, draw_number, prefetch):
    def crop_long_document(record):
        return [int(10 * draw_number())] if record["id"] == 90 else [1]

    packed = PackedDataset(JsonlDataset(write_jsonl_shards(tmp_path, [99])), 4, crop_long_document)
    with pytest.raises(UsageError, match="tokenize drew from the global generator"):
        list(Loader(packed, 10, epochs=None, max_steps=5, shuffle=False, prefetch=prefetch))


def test_draws_of_a_file_system_client_are_not_refused(tmp_path):
    class RetryingDataset(JsonlDataset):
        max_read_ahead_records = 0

        def take_records(self, window, offsets):
            if offsets[0] > 2:
                random.random()
            return super().take_records(window, offsets)

    dataset = RetryingDataset(write_jsonl_shards(tmp_path, [STEP_COUNT]))
    loader = Loader(dataset, 1, shuffle=False, transform=lambda record, _: record["id"])
    assert [batch.records for batch in loader] == [[step] for step in range(STEP_COUNT)]


def seed_torch(seed):
    pytest.importorskip("torch").manual_seed(seed)


def seed_torch_module(seed):
    """`from torch import manual_seed` binds this function."""
    pytest.importorskip("torch").random.manual_seed(seed)


def seed_torch_generator(seed):
    pytest.importorskip("torch").default_generator.manual_seed(seed)


@pytest.mark.parametrize("first_id", [0, 90])
def test_seeding_through_a_method_of_the_generator_is_refused(tmp_path, first_id):
    def augment_document(record):
        if record["id"] >= first_id:
            seed_torch_generator(1)
        return [1]

    seed_torch(0)
    packed = PackedDataset(JsonlDataset(write_jsonl_shards(tmp_path, [99])), 4, augment_document)
    with pytest.raises(UsageError, match=r"tokenize .*drew from the global generator of torch"):
        list(Loader(packed, 10, epochs=None, max_steps=5, shuffle=False))


def test_steps_may_seed_through_a_method_of_the_generator(tmp_path):
    seeds = iter(range(STEP_COUNT))
    loader = open_loader(tmp_path, transform=lambda record, _rng: record)
    results, _ = run_steps(loader, 0, None, lambda: seed_torch_generator(next(seeds)))
    assert [records for records, _ in results] == [[step] for step in range(STEP_COUNT)]
    assert "is_synchronous" not in loader.get_cursor()


@pytest.mark.parametrize(
    "seed_generator",
    [
        lambda seed: random.seed(seed),
        lambda seed: np.random.seed(seed),
        seed_torch,
        seed_torch_module,
    ],
)
def test_tokenizer_that_seeds_a_global_generator_is_refused(tmp_path, seed_generator):
    def augment_document(record):
        if record["id"] == 90:
            with suppress(Exception):
                seed_generator(1)
        return [1]

    seed_generator(0)
    packed = PackedDataset(JsonlDataset(write_jsonl_shards(tmp_path, [99])), 4, augment_document)
    with (
        record_draws(GENERATOR_NAMES) as changed_names,
        pytest.raises(UsageError, match="tokenize seeded, restored or drew from the global"),
    ):
        list(Loader(packed, 10, epochs=None, max_steps=5, shuffle=False))
    assert not changed_names


def draw_and_restore_random():
    state, number = random.getstate(), random.random()
    random.setstate(state)
    return number


def draw_and_restore_numpy():
    state, number = np.random.get_state(), np.random.rand()
    np.random.set_state(state)
    return number


def draw_and_restore_torch():
    with pytest.importorskip("torch").random.fork_rng(devices=[]):
        return draw_from_torch()


def draw_and_restore_torch_module():
    module = pytest.importorskip("torch").random
    state, number = module.get_rng_state(), draw_from_torch()
    module.set_rng_state(state)
    return number


def draw_and_restore_torch_generator():
    generator = pytest.importorskip("torch").default_generator
    state, number = generator.get_state(), draw_from_torch()
    generator.set_state(state)
    return number


@pytest.fixture(
    params=[
        draw_and_restore_random,
        draw_and_restore_numpy,
        draw_and_restore_torch,
        draw_and_restore_torch_module,
        draw_and_restore_torch_generator,
    ]
)
def draw_and_restore(request):
    request.param()
    return request.param


def test_transform_that_restores_a_generator_runs_between_steps(tmp_path, draw_and_restore):
    loader = open_loader(tmp_path, transform=lambda record, _rng: draw_and_restore())

    def run_step():
        next_number = draw_and_restore()
        random.random(), np.random.rand(), draw_from_torch()
        return next_number

    results, _ = run_steps(loader, 0, None, run_step)
    assert loader.get_cursor()["is_synchronous"]
    assert all(records == [next_number] for records, next_number in results)


def test_late_restore_runs_between_steps_by_default(draw_and_restore):
    def add_noise(record, _rng):
        return draw_and_restore() if record >= 2 else None

    seed_torch(0)
    dataset = GeneratedDataset(list, record_count=STEP_COUNT)
    for batch in Loader(dataset, 1, shuffle=False, transform=add_noise):
        assert batch.records == [draw_and_restore() if batch.step >= 2 else None]
        time.sleep(0.01)  # Another thread would transform the later records.
        random.random(), np.random.rand(), draw_from_torch()


def test_first_restore_in_a_later_batch_needs_prefetch_0(tmp_path, draw_and_restore, request):
    if draw_and_restore is draw_and_restore_torch_generator:
        # After a seed that an earlier test has set through a method, every method call is traced.
        seed_torch(0)
        request.applymarker(pytest.mark.xfail(strict=True, reason="torch_seeding_not_detected"))

    def add_noise(record, _rng):
        return draw_and_restore() if record == 4 else 0

    with pytest.raises(UsageError, match=r"restored or drew from .* for step 4.*prefetch=0"):
        run_steps(open_loader(tmp_path, transform=add_noise), 0, None, int)
    results, _ = run_steps(open_loader(tmp_path, transform=add_noise, prefetch=0), 0, None, int)
    assert results[4][0] == [draw_and_restore()]


@pytest.mark.parametrize("prefetch", [None, 0, 8])
@pytest.mark.parametrize("first_id", [0, 70])
def test_draw_of_a_packed_dataset_is_refused(draw_number, prefetch, first_id):
    def create_documents(ids):
        return [[int(10 * draw_number()) if index >= first_id else 1] * 4 for index in ids]

    packed = PackedDataset(GeneratedDataset(create_documents, record_count=200), 4, pad_token=0)
    with pytest.raises(UsageError, match="packed dataset drew from the global generator"):
        list(Loader(packed, 10, shuffle=False, prefetch=prefetch))


def test_setters_that_the_job_has_bound_can_be_pickled(tmp_path):
    setters = [random.seed, np.random.seed, pytest.importorskip("torch").random.set_rng_state]
    run_steps(open_loader(tmp_path), 0, None, int)
    assert pickle.loads(pickle.dumps(setters)) == setters


def test_transform_may_spawn_generators_from_its_own(tmp_path):
    def draw_numbers(_record, rng):
        return [child.random() for child in (*rng.spawn(2), *rng.spawn(1), rng)]

    results, _ = run_steps(open_loader(tmp_path, transform=draw_numbers), 0, None, int)
    assert len({number for [numbers], _ in results for number in numbers}) == 4 * STEP_COUNT
    assert run_steps(open_loader(tmp_path, transform=draw_numbers), 0, None, int)[0] == results
