"""Variables that a loop changes outside the state are named. These tests need no PyTorch."""

import collections
import contextlib
import dataclasses
import datetime
import functools
import io
import itertools
import random
import re
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from rich.progress import track

from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names

TOTALS = []
call_count = 0


@dataclasses.dataclass
class Meter:
    total: float = 0.0
    instance_count = 0


def carry_locals(worker):
    best, tokens, seen, rng = None, [], set(), np.random.default_rng(0)
    window, counts = collections.deque(maxlen=2), collections.defaultdict(lambda: 5)
    batches = worker.steps({})
    running, table, draw, meter = 0.0, np.zeros(9), random.Random(1).random, Meter()
    large, queue = [[0] for _ in range(999)], collections.OrderedDict(a=1, b=2)
    for step in batches:
        running = running / 2 + rng.random() + draw()
        best = Meter(running) if step == 1 else best
        tokens += [step] * 3
        del tokens[:2]
        seen.add(step * 8)
        window.append(step)
        counts[step % 2] += 1
        table[step] = meter.total = meter.total + running
        large[step][0] += 1
        queue.move_to_end(next(iter(queue)))
    return repr((best, tokens, seen, window, dict(counts), table, meter, large, queue, step))


def count_call():
    global call_count
    call_count += 1
    Meter.instance_count += 2
    TOTALS.append(call_count + Meter.instance_count)


def carry_globals(worker):
    global call_count, TOTALS
    call_count, TOTALS, Meter.instance_count = 0, [], 0
    for _ in worker.steps({}):
        count_call()
    return TOTALS


def carry_closure_variables(worker):
    def create_counter():
        count = 0

        def increment():
            nonlocal count, total
            count += 1
            total += count

        return increment

    total, increment = 0, create_counter()
    for _ in worker.steps({}):
        increment()
    return total


class Trainer:
    def __init__(self, worker):
        self.worker, self.generation, self.history = worker, worker.generation, []
        self.is_first = True

    def run_loop(self):
        for step in self.worker.steps({}):
            self.best = getattr(self, "best", 0) + step
            self.history.append((self.best, vars(self).pop("is_first", False)))
            assert self.generation == self.worker.generation


def carry_attributes(worker):
    trainer = Trainer(worker)
    trainer.run_loop()
    return trainer.history


def wrap_in_generators(worker):
    def pack_tokens(batches):
        buffer = []
        for index, step in batches:
            buffer += [index, step, step]
            while len(buffer) >= 4:
                yield buffer[:4]
                buffer = buffer[4:]

    def number_batches():
        yield from enumerate(worker.steps({}), 10)

    rows = []
    for index, row in enumerate(pack_tokens(number_batches())):
        rows.append((index, row))
    return rows


def zip_with_iterators(worker):
    rows, colors, names = [], itertools.cycle("rgb"), iter("abcdefgh")
    sources = range(50, 0, -3), itertools.count(1, 0.5), itertools.cycle([1, 2]), [*range(9)]
    with contextlib.nullcontext():
        for index, row in enumerate(zip(*sources, worker.steps({}), range(99), strict=False)):
            rows.append((index, *row, next(colors), next(names)))
    return rows


def nest_loops(worker):
    rows, batches = [], worker.steps({})
    with contextlib.suppress(StopIteration):
        for epoch in range(9):
            for index in range(2):
                step = next(batches)
                rows.append((epoch, index, step))
    return rows


def call_helper_for_each_epoch(worker):
    def run_epoch(batches, scale):
        total = 0
        for index, step in enumerate(itertools.islice(batches, 2)):
            total += scale * (index + step)
        return total

    totals, batches = [], worker.steps({})
    for epoch in range(4):
        total = run_epoch(batches, epoch + 1)
        totals.append(total)
    return totals


def count_from_the_restored_step(worker):
    def generate_rates(step):
        while True:
            step += 1
            yield 1 / step

    state = {"step": 0, "rows": []}
    batches = worker.steps(state)
    start = state["step"]
    rates = generate_rates(start)
    for index, (absolute_index, _) in enumerate(enumerate(batches, start)):
        state["rows"].append((start + index, absolute_index, next(rates)))
        state["step"] += 1
    return state


def recreate_iterator(worker):
    rows, order = [], iter([])
    for step in worker.steps({}):
        if (item := next(order, None)) is None:
            order = iter([step, step + 1])
        rows.append(item)
    return rows


def draw_from_stateless_generator(worker):
    def generate_noise(rng):
        while True:
            yield rng.random()

    state = {"rng": random.Random(0), "total": 0}
    noise = generate_noise(state["rng"])
    for _ in worker.steps(state):
        state["total"] += next(noise)
    return state["total"]


def peek_at_the_first_batch(worker):
    state = {"total": 0}
    batches = worker.steps(state)
    first = list(itertools.islice(batches, 1))
    for step in itertools.chain(first, batches):
        state["total"] += step
    return state


def use_timers_and_lazy_resources(worker):
    last, start, pattern, log, total = time.time(), datetime.datetime.now(), None, sys.__stderr__, 0
    for step in worker.steps({}):
        pattern = pattern or re.compile("a")
        print(time.time() - last, datetime.datetime.now() - start, file=log)
        last, start, log = time.time(), datetime.datetime.now(), sys.__stdout__
        total += len(pattern.findall("a" * step))
    return total


def show_progress_bars(worker):
    tqdm, rows = pytest.importorskip("tqdm").tqdm, []
    bar = tqdm(enumerate(worker.steps({})))
    for outer_index, (index, step) in enumerate(bar):
        bar.set_postfix(step=step)
        rows.append((outer_index, index, step))
    return rows


def use_memory_files_and_empty_cells(worker):
    def write_line():
        output.write(line)

    output, source = io.StringIO(), io.StringIO("a\nb\nc\n" * 2)
    for _ in worker.steps({}):
        line = source.readline()
        write_line()
    return output.getvalue()


def switch_function(worker):
    def double(value):
        return 2 * value

    transform, total = abs, 0
    for step in worker.steps({}):
        transform = double if step == 1 else transform
        total += transform(step)
    return total


JOB_NAMES = {
    carry_locals: "best counts draw large meter.total queue rng running seen table tokens window",
    carry_globals: "Meter.instance_count TOTALS call_count",
    carry_closure_variables: "increment total",
    carry_attributes: "self.best self.history self.is_first",
    wrap_in_generators: "buffer enumerate generator rows",
    zip_with_iterators: "colors enumerate names rows sources zip",
    nest_loops: "epoch index rows",
    call_helper_for_each_epoch: "enumerate epoch islice scale total totals",
    count_from_the_restored_step: "enumerate rates start",
    recreate_iterator: "order rows",
    draw_from_stateless_generator: "noise",
    peek_at_the_first_batch: "islice",
    use_timers_and_lazy_resources: "pattern total",
    show_progress_bars: "enumerate rows",
    switch_function: "total transform",
    use_memory_files_and_empty_cells: "output source",
}


@pytest.mark.parametrize("job", JOB_NAMES)
def test_changed_variables_are_named(job):
    assert list_lost_names(job) == JOB_NAMES[job].split()


@pytest.mark.parametrize("job", JOB_NAMES)
def test_declaring_the_reported_names_leaves_none(job):
    worker = LocalWorker(6, range(1, 6))
    worker.steps = functools.partial(worker.steps, process_local=JOB_NAMES[job].split())
    worker.run_job(job)
    assert (worker.generation, worker.loop_state.changed_names) == (6, [])


@pytest.mark.parametrize("options", [{"save_variables": False}, {"process_local": ["meter"]}])
def test_declaration_lets_an_earlier_checkpoint_resume(options):
    def train(worker):
        state, meter = {"total": 0}, Meter()
        for step in worker.steps(state, **options if worker.generation > 1 else {}):
            state["total"] += step
            meter.total += step
        return state["total"], meter.total

    assert LocalWorker(5, [3]).run_job(train) == (10, 7)


def test_declaration_covers_no_other_variable_of_the_same_name():
    def train(worker):
        call_count = -1
        for step in worker.steps({}, process_local=["call_count", "TOTALS", "Meter"]):
            call_count += step
            count_call()

    assert list_lost_names(train) == [f"{__name__}.call_count"]


def test_constants_and_temporaries_need_no_declaration():
    def train(worker):
        table, records = np.ones(1 << 17), [{"text": str(i)} for i in range(9999)]
        state, generation = {"total": 0}, worker.generation
        for step in worker.steps(state):
            scratch = table * len(records[step]["text"])
            state["total"] += scratch.sum()
        return generation, state["total"]

    worker = LocalWorker(4, [2])
    assert worker.run_job(train) == (2, 4 << 17)
    assert len(worker.snapshot) < 1 << 14


@pytest.mark.parametrize("index", [0, 1 << 19, -1])
def test_late_write_to_a_large_array_is_named(index):
    def train(worker):
        table = np.ones(1 << 20)
        for step in worker.steps({}):
            if step == 3:
                table[index] = 2

    assert list_lost_names(train) == ["table"]


def test_changed_view_of_an_array_is_named_without_reading_the_mappings(monkeypatch):
    monkeypatch.delattr("stepmark.state.variables.digest.Digester._file_bounds")

    def train(worker):
        changed, constant = np.zeros(12)[3:], np.ones(12)[3:]
        for step in worker.steps({}):
            changed[step] += constant[step]

    assert list_lost_names(train) == ["changed"]


def test_replaced_slot_descriptor_is_named():
    def train(worker):
        class Point:
            __slots__ = ("x", "y")

        for _ in worker.steps({}):
            Point.x = Point.y

    [name] = list_lost_names(train)
    assert name.endswith("Point.x")


@pytest.mark.parametrize("mode", ["r", "r+"])
def test_mapped_file_is_not_read(mode, tmp_path):
    with (tmp_path / "tokens").open("wb") as file:
        file.truncate(1 << 40)

    def train(worker):
        tokens, state = np.memmap(tmp_path / "tokens", mode=mode), [0]
        for step in worker.steps(state):
            state[0] += step + int(tokens[step])
        return state

    check_job(train)


@pytest.mark.parametrize(
    "create_iterator",
    [
        lambda: (0 for _ in range(99)),
        lambda: itertools.count(),
        lambda: [Path(__file__).open("rb")],  # noqa: SIM115
    ],
)
def test_iterator_that_cannot_be_pickled_is_always_named(create_iterator):
    def train(worker):
        iterator = create_iterator()
        for _ in worker.steps({}):
            pass
        return iterator

    assert list_lost_names(train) == ["iterator"]


class Prefetcher:
    def __init__(self, batches):
        vars(self).update(batches=batches)

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.batches)


def create_bar(batches):
    return pytest.importorskip("tqdm").tqdm(batches, file=io.StringIO())


@pytest.mark.parametrize(
    ("wrap_batches", "expected_names"),
    [
        (enumerate, ["enumerate"]),
        (lambda batches: enumerate(create_bar(batches)), ["enumerate"]),
        (lambda batches: create_bar(enumerate(batches)), ["enumerate"]),
        (lambda batches: enumerate(track(batches, disable=True)), ["enumerate"]),
        (lambda batches: zip(batches, (0 for _ in range(99)), strict=False), ["zip"]),
        (lambda batches: enumerate(itertools.chain(batches, [])), ["chain", "enumerate"]),
        (lambda batches: enumerate(itertools.tee(batches)[0]), ["_tee", "enumerate"]),
        (lambda batches: enumerate(Prefetcher(batches)), ["Prefetcher", "enumerate"]),
        (lambda batches: enumerate(batch for batch in batches), ["enumerate", "generator"]),
    ],
)
def test_wrappers_are_named_by_type(wrap_batches, expected_names):
    def train(worker):
        for _ in wrap_batches(worker.steps({})):
            pass

    assert list_lost_names(train) == expected_names


def test_constant_is_not_named_after_a_wrapper_was_freed():
    """From Python 3.14 on, the tuple that a digest creates for a slice has the size of `islice`."""

    def train(worker):
        bounds, batches = [slice(index, None) for index in range(30_000)], worker.steps({})
        for _ in itertools.chain(list(itertools.islice(batches, 1)), batches):
            pass
        return bounds

    assert list_lost_names(train, kill_step=2) == ["islice"]


def test_object_with_the_id_of_a_freed_wrapper_is_checked():
    def train(worker):
        batches = worker.steps({})
        source = Prefetcher(batches)
        next(source)
        source.__class__ = Meter  # Like a new object at the same address, with any allocator.
        for _ in batches:
            source.total += 1

    assert list_lost_names(train) == ["Prefetcher", "source"]


def test_variable_that_is_set_from_the_restored_state_is_named():
    def train(worker):
        state, start, meter = {"step": 0}, 0, Meter(0)
        batches = worker.steps(state)
        start = meter.total = first_step = state["step"]
        step_count, start_time = 6, time.time()
        for _ in batches:
            state["step"] += 1
        return start, first_step, step_count, start_time

    assert list_lost_names(train) == ["first_step", "meter.total", "start"]


def test_variable_of_a_second_loop_is_named():
    def train(worker):
        state = {"is_warm": False}
        batches = worker.steps(state)
        if not state["is_warm"]:
            state["is_warm"] = next(batches) == 0
        total = 0
        for step in batches:
            total += step

    assert list_lost_names(train) == ["total"]


@pytest.mark.parametrize(
    "change_records",
    [
        lambda records: records[7]["tags"].append(records[8]["tags"].pop()),
        lambda records: records[7].update(label=0.5),
        lambda records: records[7]["array"].fill(2),
        lambda records: setattr(records[7]["meter"], "total", 2.0),
        lambda records: records.reverse(),
    ],
)
def test_change_deep_inside_a_large_container_is_named(change_records):
    def train(worker):
        records = [
            {"tags": [index], "label": index / 3, "array": np.ones(1), "meter": Meter()}
            for index in range(300)
        ]
        for step in worker.steps({}):
            if step == 1:
                change_records(records)

    assert list_lost_names(train) == ["records"]


def test_variable_that_is_rebound_between_two_saved_objects_is_named():
    def train(worker):
        generator = random.random.__self__
        for _ in worker.steps({}):
            generator = np.random.random.__self__
        return generator

    assert list_lost_names(train) == ["generator"]
