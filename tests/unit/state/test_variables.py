"""Variables that a loop carries outside the state. These tests need no PyTorch."""

import collections
import contextlib
import dataclasses
import datetime
import hashlib
import io
import itertools
import random
import re
import sys
import time

import numpy as np
import pytest

from stepmark.errors import MismatchError, UsageError
from stepmark.state import read_state
from tests.unit.state.helpers import LocalWorker, check_job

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
    last, start, pattern, log, total = time.time(), datetime.datetime.now(), None, sys.stdout, 0
    for step in worker.steps({}):
        pattern = pattern or re.compile("a")
        print(time.time() - last, datetime.datetime.now() - start, file=log)
        last, start, log = time.time(), datetime.datetime.now(), sys.__stdout__
        total += len(pattern.findall("a" * step))
    return total


def guard_unsaved_values(worker):
    def create_schedule(epoch):
        return lambda step: step / (1 + epoch)

    is_open, epoch, schedule, total = False, 0, create_schedule(0), 0
    for step in worker.steps({}):
        if not is_open:
            log = sys.stdout
            is_open = True
        if step // 2 != epoch:
            epoch, schedule = step // 2, create_schedule(step // 2)
        total += schedule(step)
        print(total, file=log)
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


@pytest.mark.parametrize(
    "job",
    [
        carry_locals,
        carry_globals,
        carry_closure_variables,
        carry_attributes,
        wrap_in_generators,
        zip_with_iterators,
        nest_loops,
        call_helper_for_each_epoch,
        count_from_the_restored_step,
        recreate_iterator,
        draw_from_stateless_generator,
        peek_at_the_first_batch,
        use_timers_and_lazy_resources,
        guard_unsaved_values,
        show_progress_bars,
        switch_function,
        use_memory_files_and_empty_cells,
    ],
)
def test_job_resumes_identically(job):
    check_job(job)


@pytest.mark.parametrize("was_enabled", [False, True])
def test_without_save_variables_only_aliases_of_the_state_are_restored(was_enabled):
    def train(worker):
        count, names, weights = 0, [], np.zeros(1)
        state, is_enabled = {"weights": weights}, was_enabled and worker.generation == 1
        for index, _ in enumerate(worker.steps(state, save_variables=is_enabled)):
            state["weights"] = weights = weights + 1
            count += 1
            names.append(index)
        return count, names, weights.tolist()

    assert LocalWorker(5, [3]).run_job(train) == (2, [0, 1], [5])


def test_constants_and_dead_values_are_not_saved():
    def train(worker):
        table, records = np.ones(1 << 17), [{"text": str(i)} for i in range(9999)]
        holder, generation = Meter(), worker.generation
        holder.data = np.ones(1 << 17)
        for step in worker.steps({"step": 0}):
            scratch = table * len(records[step]["text"])
            holder.total += scratch.sum() + holder.data[step]
        return generation, holder.total

    worker = LocalWorker(4, [2])
    assert worker.run_job(train) == (2, 4 * (1 + (1 << 17)))
    assert len(worker.snapshot) < 1 << 14
    assert read_state(worker.snapshot) == {"step": 0}
    assert list(worker.loop_state.compute_digests(1, ())) == ["step"]


@pytest.mark.parametrize("index", [0, 1 << 19, -1])
def test_late_write_to_a_large_array_is_saved(index):
    def train(worker):
        table = np.ones(1 << 20)
        half = table[1 << 19 :]
        for step in worker.steps({}):
            if step == 3:
                table[index] = 2
        return table.sum(), half.sum()

    check_job(train)


def test_mapped_file_is_neither_read_nor_saved(tmp_path):
    with (tmp_path / "tokens").open("wb") as file:
        file.truncate(1 << 40)

    def train(worker):
        tokens, total = np.asarray(np.memmap(tmp_path / "tokens", mode="r")), 0
        for step in worker.steps({}):
            total += step + int(tokens[step])
        return total

    check_job(train)


@pytest.mark.parametrize(
    ("create_value", "use_value"),
    [
        (lambda: (index**2 for index in range(99)), next),
        (lambda: itertools.accumulate(range(99)), next),
        (hashlib.sha256, lambda value: value.update(b"a")),
    ],
)
def test_use_of_an_unsaved_variable_names_it(create_value, use_value):
    def train(worker):
        carried = create_value()
        for step in worker.steps({}):
            if step % 5 == 0:
                use_value(carried)

    worker = LocalWorker(6, [1, 2])
    with pytest.raises(UsageError, match=re.escape("variable train().carried held")):
        worker.run_job(train)
    assert any("train().carried (" in name for name in worker.loop_state.list_unsaved_variables())


def test_generator_in_the_for_statement_is_refused():
    def train(worker):
        for _ in zip(worker.steps({}), (index // 50 for index in range(99)), strict=False):
            pass

    with pytest.raises(MismatchError, match="generator"):
        check_job(train)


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
def test_change_deep_inside_a_large_container_is_saved(change_records):
    def train(worker):
        records = [
            {"tags": [index], "label": index / 3, "array": np.ones(1), "meter": Meter()}
            for index in range(300)
        ]
        for step in worker.steps({}):
            if step == 1:
                change_records(records)
        return repr(records[:9])

    check_job(train, step_count=3)
