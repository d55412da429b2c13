"""The check of variables, as a user sees it through the `stepmark` command."""

import json
import re

import pytest

import stepmark
from stepmark.reader.disk import find_committed_record
from tests.cluster.harness import run_command

OPTIONS = {"workers": 1, "checkpoint_steps": 4}
SECRET_JOB = """
import os

def train(worker):
    token = os.environ["SERVICE_TOKEN"]
    state = {"run_id": "public-run-id"}
    batches = worker.steps(state, range(8))
    headers = {"Authorization": token, "Run-Id": state["run_id"]}
    for step in batches:
        assert headers and token
        token = os.environ["SERVICE_TOKEN"] + str(step)
"""
TYPICAL_JOB = """
import time

import torch
from torch.utils.tensorboard import SummaryWriter
from tqdm import tqdm

def train(worker):
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.AdamW(model.parameters())
    writer = SummaryWriter(worker.args[0])
    start_time = previous_time = time.time()
    progress = tqdm(worker.steps({"model": model, "optimizer": optimizer}, range(8)))
    for step in progress:
        loss = model(torch.rand(2, 4)).pow(2).mean()
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        writer.add_scalar("seconds", time.time() - previous_time, step)
        previous_time = time.time()
        progress.set_postfix(loss=loss.item())
        worker.emit(f"{loss.item()}\\n".encode())
    writer.close()
    print(time.time() - start_time)
"""
IMPORTING_JOB = """
def train(worker):
    for step in worker.steps({}, range(8)):
        if step == 1:
            import late_counts

            late_counts.COUNTS.append(late_counts.CONSTANTS[0])
"""
LATE_BINDING_JOB = """
def train(worker):
    for step in worker.steps({}, range(8)):
        if step == 0:
            first_step = b"%d" % step
        worker.emit(first_step)
"""


@pytest.fixture
def write_job(tmp_path):
    def write_source(source):
        (tmp_path / "job.py").write_text(source)
        return f"{tmp_path}/job.py:train"

    return write_source


def test_secret_is_in_no_archive_and_no_file_of_the_run(cluster, write_job, tmp_path):
    environment = {"SERVICE_TOKEN": "secret-4711"}
    cluster.run(write_job(SECRET_JOB), environment=environment, exit_code=1, **OPTIONS)
    assert "no checkpoint holds the value of token" in cluster.read_log()
    run_command("archive", tmp_path / "archive", "--dir", cluster.run_dir)
    assert stepmark.load_state(cluster.run_dir, 0) == {"run_id": "public-run-id"}
    for directory in (tmp_path / "archive", cluster.run_dir):
        content = b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())
        assert b"public-run-id" in content, "compressed parts would hide the secret from this test"
        assert b"secret-4711" not in content


def test_script_with_tqdm_clocks_and_tensorboard_needs_no_declaration(cluster, write_job, tmp_path):
    for name in ("torch", "tensorboard", "tqdm"):
        pytest.importorskip(name)
    arguments = write_job(TYPICAL_JOB), tmp_path / "events"
    expected = cluster.run(*arguments, **OPTIONS).read_output()
    assert "the loop changes" not in cluster.read_log()
    run_command("rollback", "--dir", cluster.run_dir, "--step", 4)
    assert cluster.run(*arguments, **OPTIONS).read_output() == expected


def test_global_of_a_module_that_the_loop_first_imports_is_named(cluster, write_job, tmp_path):
    (tmp_path / "late_counts.py").write_text("CONSTANTS, COUNTS = [1], []\n")
    log = cluster.run(write_job(IMPORTING_JOB), exit_code=1, **OPTIONS).read_log()
    assert json.loads(re.findall(r"process_local=(\[.*\])", log)[-1]) == ["late_counts.COUNTS"]


def test_name_error_after_a_resume_is_explained(cluster, write_job):
    cluster.run(target := write_job(LATE_BINDING_JOB), **OPTIONS)
    run_command("rollback", "--dir", cluster.run_dir, "--step", 4)
    log = cluster.run(target, exit_code=1, **OPTIONS).read_log()
    assert "'first_step'" in log
    assert "resumed at step 4, so a variable that only an earlier step binds does not exist" in log


@pytest.mark.parametrize("argument", ['"total"', "[total]", "None"])
def test_process_local_must_be_a_collection_of_names(cluster, write_job, argument):
    source = f"def train(worker, total=0): worker.steps([], range(8), process_local={argument})"
    log = cluster.run(write_job(source), exit_code=1, **OPTIONS).read_log()
    assert "UsageError: process_local must be" in log
    assert not find_committed_record(cluster.run_dir).checkpoints


LIBRARY_GLOBAL_JOB = """
import calendar

def train(worker):
    for step in worker.steps({}, range(int(worker.args[0]))):
        calendar.setfirstweekday(calendar.firstweekday() + 1)
        worker.emit(b"%d" % calendar.firstweekday())
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no step follows the last checkpoint")
def test_extension_verifies_the_final_checkpoint(cluster, write_job):
    cluster.run(target := write_job(LIBRARY_GLOBAL_JOB), 2, **OPTIONS)
    assert cluster.run(target, 4, allow_change="args", **OPTIONS).read_output() == b"1234"


COMPREHENSION_JOB = """
def train(worker):
    steps = worker.steps({}, range(3), process_local=list(worker.args))
    print(len([worker.emit(b"%d" % step) for step in steps]))
"""


def test_comprehension_that_keeps_its_results_must_be_listed(cluster, write_job):
    cluster.run(target := write_job(COMPREHENSION_JOB), exit_code=1, **OPTIONS)
    assert 'process_local=["<comprehension>"]' in cluster.read_log()
    result = cluster.run(target, "<comprehension>", allow_change="args", **OPTIONS)
    assert result.read_output() == b"012"


def test_comprehension_that_converts_the_steps_is_refused(cluster, write_job):
    source = "def train(worker):\n    for _ in [str(s) for s in worker.steps({}, range(3))]: pass"
    cluster.run(write_job(source), exit_code=1, **OPTIONS)
    assert "UsageError: a comprehension" in cluster.read_log()


LATE_GLOBAL_JOB = """
import calendar, time

def train(worker):
    step_count = int(worker.args[0])
    for step in worker.steps({}, range(step_count)):
        time.sleep(0.02)
        if step >= 149:
            calendar.c.total = getattr(calendar.c, "total", 0) + 1
            worker.emit(b"%d" % calendar.c.total)
"""


def test_extension_of_a_final_checkpoint_repeats_the_trial_restore(cluster, write_job):
    options = OPTIONS | {"checkpoint_steps": 10, "trial_restore_seconds": 0.3}
    cluster.run(target := write_job(LATE_GLOBAL_JOB), 150, **options)
    assert cluster.read_events("trial")
    cluster.run(target, 1000, allow_change="args", exit_code=1, **options)
    assert "replay check failed" in cluster.read_log()


REDUCE_JOB = """
import functools

def train(worker):
    steps = worker.steps({}, range(3))
    print(functools.reduce(lambda total, step: total + step, steps, 0))
"""


def test_reduction_of_the_steps_must_be_listed(cluster, write_job):
    cluster.run(write_job(REDUCE_JOB), exit_code=1, **OPTIONS)
    assert 'process_local=["<comprehension>"]' in cluster.read_log()


def test_reduction_of_a_listed_wrapper_must_be_listed(cluster, write_job):
    job = REDUCE_JOB.replace("range(3))", 'range(3), process_local=["enumerate"])')
    job = job.replace("total + step, steps", "total + step[1], enumerate(steps)")
    cluster.run(write_job(job), exit_code=1, **OPTIONS)
    assert 'process_local=["enumerate", "<comprehension>"]' in cluster.read_log()


HOOK_JOB = """
import torch

def double_output(module, inputs, output):
    return 2 * output

def train(worker):
    first, second, is_added = torch.nn.Identity(), torch.nn.Identity(), False
    for step in worker.steps([first, second], range(8), process_local=["is_added"]):
        if step in (0, 4):
            first.register_forward_hook(double_output)
        if not is_added:
            is_added = bool(second.register_forward_hook(double_output))
    print(f"factors: {first(1)} and {second(1)}")
"""


def test_resume_keeps_both_hooks_only_if_its_first_step_has_added_the_second(cluster, write_job):
    pytest.importorskip("torch")
    cluster.run(target := write_job(HOOK_JOB), **OPTIONS)
    run_command("rollback", "--dir", cluster.run_dir, "--step", 4)
    assert re.findall("factors: .*", cluster.run(target, **OPTIONS).read_log())[-1] == (
        "factors: 4 and 2"
    )


POOL_JOB = """
from multiprocessing.pool import ThreadPool

def train(worker):
    state = {"total": 0}
    with ThreadPool(1) as pool:
        for result in list(pool.imap(abs, worker.steps(state, range(3)))):
            state["total"] += result
"""


def test_pool_that_reads_the_steps_ahead_is_refused(cluster, write_job):
    cluster.run(write_job(POOL_JOB), exit_code=1, **OPTIONS)
    assert "the next batch was requested before any code could apply" in cluster.read_log()


COLLECTING_JOB = """
def train(worker):
    state, steps = {"total": 0}, []
    for step in worker.steps(state, range(3)):
        steps.append(step)
    state["total"] += sum(steps)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="collected_range")
def test_for_statement_that_collects_the_steps_is_refused(cluster, write_job):
    cluster.run(write_job(COLLECTING_JOB), exit_code=1, **OPTIONS)
