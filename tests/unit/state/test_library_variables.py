"""Objects of library classes that a loop changes or creates outside the state."""

import collections
import configparser
import functools
import queue
import re
import sqlite3
import string
import textwrap
import threading

import numpy as np
import pytest

from stepmark.errors import UsageError
from tests.unit.state.helpers import LocalWorker, check_job


def test_changes_inside_library_objects_are_restored():
    def train(worker):
        recent, counts = queue.PriorityQueue(), collections.UserDict()
        layers, wrapper = collections.ChainMap({}, {"a": 1}), textwrap.TextWrapper()
        for step in worker.steps({}):
            recent.put(-step)
            counts[step % 2] = counts.get(step % 2, 0) + step
            layers["a"] += step
            wrapper.width -= step
        return recent.get(), recent.qsize(), dict(counts), layers["a"], wrapper.width

    check_job(train)


def test_generator_inside_a_distribution_continues():
    stats = pytest.importorskip("scipy.stats")

    def train(worker):
        noise, total = stats.norm(0, 2), 0.0
        noise.random_state = np.random.default_rng(1)
        for _ in worker.steps({}):
            total += noise.rvs()
        return total

    check_job(train, step_count=3)


def test_queue_that_another_thread_reads_is_left_alone():
    def train(worker):
        lines, stop = queue.Queue(), threading.Event()
        thread = threading.Thread(target=lambda: stop.wait())
        thread.start()
        try:
            for step in worker.steps({}):
                lines.put(step)
        finally:
            stop.set()
            thread.join()
        return list(lines.queue)

    assert LocalWorker(4, [2]).run_job(train) == [2, 3]


def test_library_object_with_an_unsaved_change_gets_no_placeholder():
    def train(worker):
        parser, total = configparser.ConfigParser(), 0
        for step in worker.steps({}):
            parser.read_dict({"section": {"step": step}})
            total += parser["section"].getint("step")
        return total

    check_job(train)


def test_library_object_that_holds_only_data_is_saved():
    def train(worker):
        template, rows = None, []
        for step in worker.steps({}):
            if template is None:
                template = string.Template(f"{step} $step")
            rows.append(template.substitute(step=step))
        return rows

    check_job(train)


def assign_local_once(worker):
    pattern = None
    for step in worker.steps({}):
        if step == 5 and pattern is not None:
            pattern.findall("a")
        if step == 1:
            pattern = re.compile("a")


def assign_local_in_one_step(worker):
    pattern = None
    for step in worker.steps({}):
        if pattern is None and step == 1:
            pattern = re.compile("a")
    return pattern and pattern.findall("a")


def assign_local_with_flag_in_one_step(worker):
    pattern, is_compiled = None, False
    for step in worker.steps({}):
        if not is_compiled and step == 1:
            pattern, is_compiled = re.compile("a"), True
    return is_compiled and pattern.findall("a")


def assign_item_if_better(worker):
    best = {"pattern": None, "loss": 9}
    for step in worker.steps({}):
        if best["pattern"] is None or step < best["loss"]:
            best["pattern"], best["loss"] = re.compile(str(step)), step
    best["pattern"].findall("0")


@pytest.mark.parametrize(
    "job",
    [
        assign_local_once,
        assign_local_in_one_step,
        assign_local_with_flag_in_one_step,
        assign_item_if_better,
    ],
)
def test_unsaved_value_that_the_loop_would_not_create_again_is_refused(job):
    with pytest.raises(UsageError, match=r"pattern.* held a re\.Pattern"):
        LocalWorker(6, [3]).run_job(job)


def test_values_that_are_created_on_demand_are_created_again():
    def train(worker):
        def get_pattern():
            nonlocal cached
            if cached is not None:
                return cached
            cached = re.compile("a")
            return cached

        cached, late, total = None, None, 0
        for step in worker.steps({}):
            if late is None and step >= 2:
                late = re.compile("aa")
            total += len((late or get_pattern()).findall("a" * step))
        return total

    check_job(train)


def test_cache_of_random_draws_is_restored():
    def train(worker):
        @functools.cache
        def draw_number(token, scale=1):
            return scale * np.random.random()

        total = 0
        for step in worker.steps({}):
            total += draw_number(step % 2) + draw_number(step % 3, scale=2)
        return total

    check_job(train)


def test_database_in_a_file_is_never_rolled_back(tmp_path):
    def train(worker):
        connection = sqlite3.connect(tmp_path / "log.db", isolation_level=None)
        connection.executescript("PRAGMA journal_mode=memory; CREATE TABLE IF NOT EXISTS log (a)")
        connection.execute("INSERT INTO log VALUES ('start')")
        batches = worker.steps({})
        for step in batches:
            connection.execute("INSERT INTO log VALUES (?)", [step])
        return [row[0] for row in connection.execute("SELECT a FROM log")]

    assert LocalWorker(2, [1]).run_job(train) == ["start", 0, "start", 1]


def test_change_that_the_first_step_repeats_is_accepted():
    nn = pytest.importorskip("torch.nn")

    def train(worker):
        model, is_replaced = nn.Sequential(nn.ReLU()), False
        for step in worker.steps({"model": model}):
            if step >= 1 and not is_replaced:
                model[0], is_replaced = nn.Tanh(), True
        return repr(model[0])

    assert LocalWorker(5, [2, 3]).run_job(train) == "Tanh()"


def test_change_that_a_resume_refuses_is_reported_once_at_the_snapshot(capsys):
    nn = pytest.importorskip("torch.nn")

    def train(worker):
        model, messages = nn.Sequential(nn.ReLU()), []
        for step in worker.steps({"model": model}):
            messages.append(read_output().err)
            if step == 1:
                model[0] = nn.Tanh()
        return ["functions of 'model/0' changed" in message for message in messages]

    read_output = capsys.readouterr
    assert LocalWorker(4, [9]).run_job(train) == [False, False, True, False]
