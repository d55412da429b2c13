"""A consumer that requests two batches in a row is told from one that applies the first."""

import contextlib
import functools
import heapq
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from multiprocessing.pool import Pool, ThreadPool

import numpy as np
import pytest
from rich.progress import track

from stepmark.cli.display import format_duration
from stepmark.data.step_range import RangeSource
from stepmark.state.variables.scopes import read_locals
from stepmark.worker import read_ahead

STEPS_SOURCE = """
def iterate_steps(results):
    trace = ConsumerTrace()
    yield 0
    results.append(trace.stop_tracing())
    yield 1
"""


def is_refused(consume):
    return run_consumer(consume, STEPS_SOURCE)


def run_consumer(consume, source):
    namespace, results = {"__name__": "stepmark.worker.step_loop", **vars(read_ahead)}, []
    exec(source, namespace)
    trace_function = sys.gettrace()
    sys.settrace(None)
    try:
        consume(namespace["iterate_steps"](results))
        assert sys.gettrace() is None
    finally:
        sys.settrace(trace_function)
    [result] = results
    return result


def map_in_threads(steps):
    with ThreadPoolExecutor(1) as executor:
        executor.map(abs, steps)


@pytest.mark.parametrize(
    "consume",
    [
        list,
        sorted,
        lambda steps: [*enumerate(steps)],
        lambda steps: tuple(track(steps, disable=True)),
        map_in_threads,
    ],
)
def test_collected_steps_are_refused(consume):
    assert is_refused(consume)


def collect_in_a_loop(steps):
    collected_steps = []
    for step in steps:
        collected_steps += [step]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="collected_range")
def test_steps_that_a_for_statement_collects_are_refused():
    assert is_refused(collect_in_a_loop)


def iterate_idly(steps):
    for _ in track(steps, disable=True): pass  # fmt: skip  # noqa: E701


def update_with_comprehension(steps):
    values = [0]
    for step in steps:
        values[:] = [value + step for value in values]


def request_explicitly(steps):
    with contextlib.suppress(StopIteration):
        while True: steps.__next__()  # fmt: skip  # noqa: E701


@pytest.mark.parametrize(
    "consume",
    [
        iterate_idly,
        request_explicitly,
        lambda steps: list(map(lambda step: step, steps)),  # noqa: C417
        lambda steps: functools.reduce(lambda total, step: total + step, steps, 0),
        lambda steps: [format_duration(step) for step in steps],
        update_with_comprehension,
        lambda steps: sum(step for step in steps),
    ],
)
def test_steps_that_the_job_can_apply_are_accepted(consume):
    assert not is_refused(consume)


def add_on_one_line(steps, total=0):
    while (step := next(steps, None)) is not None: total += step  # fmt: skip  # noqa: E701


def add_pairs_on_one_line(steps, total=0):
    while pair := list(itertools.islice(steps, 2)): total += sum(pair)  # fmt: skip  # noqa: E701


def test_while_statement_on_one_line_is_refused_only_if_it_reads_ahead():
    for _ in range(20):  # The interpreter specializes the calls.
        assert not is_refused(add_on_one_line)
        assert is_refused(add_pairs_on_one_line)
        assert is_refused(lambda steps: (next(steps), next(steps)))


def map_lazily(pool_class, steps):
    with pool_class(1) as pool:
        list(pool.imap_unordered(abs, steps))


def request_in_a_thread(steps):
    with ThreadPoolExecutor(1) as executor:
        while executor.submit(next, steps, None).result() is not None:
            pass


def test_steps_that_a_pool_reads_in_its_own_thread_are_refused():
    assert is_refused(lambda steps: map_lazily(ThreadPool, steps))
    assert is_refused(lambda steps: map_lazily(Pool, track(steps, disable=True)))
    assert not is_refused(lambda steps: map_lazily(ThreadPool, map(lambda s: s, steps)))  # noqa: C417
    assert not is_refused(lambda steps: map_lazily(ThreadPool, (step for step in steps)))
    assert not is_refused(request_in_a_thread)
    assert not is_refused(lambda steps: request_in_a_thread(iter(track(steps, disable=True))))


def resize_array(steps):
    array = np.zeros(1)
    read_locals(sys._getframe())  # As the check of the variables does.
    for step in steps:
        array.resize(step + 2)  # It fails if anything else refers to the array.


def test_ordinary_loop_gets_no_reference_to_its_locals():
    assert not is_refused(resize_array)


def test_steps_that_a_comprehension_collects_are_refused():
    assert is_refused(lambda steps: [step for step in steps])  # noqa: C416
    assert is_refused(lambda steps: {step + 1 for step in steps if step < 5})
    assert is_refused(lambda steps: {index: -step for index, step in enumerate(steps)})


def test_range_without_a_meaningful_end_has_a_step_count_and_a_duration():
    source = RangeSource(range(5, 10**19))
    assert source.get_step_count() > 10**18 and source.fetch_batch() == 5
    assert format_duration(0.1 * sys.maxsize) == str(timedelta(timedelta.max.days))


def is_result_kept(statement):
    source = (
        "def iterate_steps(results):\n results.append(ConsumerTrace().is_result_kept)\n yield 0"
    )
    namespace, results = {"__name__": "stepmark.worker.step_loop", **vars(read_ahead)}, []
    exec(source, namespace)
    exec(f"def consume(steps):\n {statement}", job_namespace := {"__name__": "job"})
    job_namespace["consume"](namespace["iterate_steps"](results))
    return results == [True]


@pytest.mark.parametrize(
    "expression",
    [
        "[str(step) for step in steps]",
        "{str(step) for step in steps if step < 5}",
        "{index: str(step) for index, step in enumerate(steps)}",
        "[digit for step in steps for digit in str(step)]",
        "[str(step) for _ in range(1) for step in steps]",
        "[str(next(steps)) for _ in range(1)]",
    ],
)
def test_comprehension_whose_result_is_used_is_recognized(expression):
    for form in ("results = {}", "return {}", "len({})", "for _ in {}: pass"):
        assert is_result_kept(form.format(expression)), form
    assert not is_result_kept(expression)
    assert not is_result_kept("for step in steps: results = [str(step) for _ in range(2)]")


def request_mapped_steps(steps):
    mapped = map(lambda step: step, steps)  # noqa: C417
    while next(mapped, None) is not None: pass  # noqa: E701  # fmt: skip


def request_filtered_steps(steps):
    filtered = filter(lambda _: False, steps)
    while next(filtered, None) is not None:
        pass


def discard_mapped_steps(steps):
    list(map(lambda step: step, steps))  # noqa: C417


@pytest.mark.parametrize(
    ("consume", "expected"),
    [
        (lambda steps: functools.reduce(lambda total, step: total + step, steps, 0), True),
        (lambda steps: functools.reduce(lambda total, _: total, enumerate(steps), 0), True),
        (lambda steps: sum(map(lambda step: step, steps)), True),  # noqa: C417
        (request_mapped_steps, False),
        (request_filtered_steps, False),
        (lambda steps: functools.reduce(lambda total, _: total, steps, next(iter([0]))), True),
        (discard_mapped_steps, False),
        (lambda steps: max(steps, key=lambda step: -step), True),
        (lambda steps: heapq.nlargest(2, steps, key=lambda step: -step), True),
        (lambda steps: functools.reduce(functools.singledispatch(lambda *_: 0), steps, 0), True),
        (lambda steps: (format_duration(next(steps)), next(steps)), False),
        (request_explicitly, False),
        (iterate_idly, False),
    ],
)
def test_function_that_requests_batches_and_calls_the_job_is_recognized(consume, expected):
    source = STEPS_SOURCE.replace("trace.stop_tracing()", "(trace.stop_tracing(), trace)[1]")
    assert run_consumer(consume, source).is_callback is expected
