"""Readable state that no checkpoint holds is named, and the advised correction resumes exactly."""

import enum
import io
import os
import time
from functools import partial

import numpy as np
import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import LocalWorker, check_job, list_lost_names


def check_refusal(job, name, first_step=0):
    """The snapshot after `first_step` has `name`. The job's argument turns on its correction."""
    assert list_lost_names(job, False, kill_step=first_step + 1) == [name]
    check_job(job, True, step_count=4)


@pytest.mark.parametrize("name", ["distribution", "transform", "points"])
def test_constant_that_seems_changed_resumes_once_listed(name):
    signal, torch = pytest.importorskip("scipy.signal"), pytest.importorskip("torch")

    def run_job(worker, is_corrected):
        distribution = torch.distributions.Categorical(logits=torch.ones(3))
        transform = signal.ShortTimeFFT(np.ones(4), 2, 1)
        points = np.random.default_rng(0).random((9, 2))
        for step in worker.steps(state := {}, process_local=[name] * is_corrected):
            if name == "distribution":
                state["last"] = distribution.entropy()
            else:
                state["last"] = transform.f.copy() if name == "transform" else points[step]
        return state["last"].tolist()

    check_refusal(run_job, name)


def test_overlapping_slices_of_strings_need_their_array():
    def run_job(worker, is_corrected):
        labels = np.full(3, "", np.dtypes.StringDType())
        state = {"labels": labels} if is_corrected else {}
        for _ in worker.steps(state, process_local=["labels"]):
            state.setdefault("slices", [labels[:2], labels[1:]])[0] += "x"
        return state["slices"][1].tolist()

    check_refusal(run_job, "state/slices<views>")


def test_busy_connection_is_named():
    duckdb = pytest.importorskip("duckdb")

    def run_job(worker, is_corrected):
        connection = duckdb.connect(config={"threads": 1}).execute("CREATE TEMP TABLE seen (x INT)")
        for _ in worker.steps(state := [], process_local=["connection"] * is_corrected):
            if is_corrected:
                connection.execute(f"CREATE OR REPLACE TEMP TABLE seen AS FROM range({len(state)})")
            connection.execute("INSERT INTO seen VALUES (1)")
            state += connection.execute("SELECT count(*) FROM seen").fetchone()
        return state

    check_refusal(run_job, "connection")


def test_column_in_a_listed_container_names_the_block_layout():
    pandas = pytest.importorskip("pandas", minversion="3")

    def run_job(worker, is_corrected):
        columns, state = [], {"table": pandas.DataFrame(np.zeros((4, 3)))}
        for step in worker.steps(state, process_local=["columns"]):
            if step == 0:
                columns.append(state["table"][0].copy(deep=is_corrected))
            if step == 2:
                state["table"].loc[0, 1] += 1
        return len(state["table"]._mgr.blocks)

    check_refusal(run_job, "state/table<layout>")


def test_new_hook_with_a_tensor_is_named():
    torch = pytest.importorskip("torch")

    def replace_hook(model, offset):
        model._forward_hooks.clear()
        model.register_forward_hook(lambda *arguments: arguments[2] + offset)

    def run_job(worker, is_corrected):
        state = {"model": (model := torch.nn.Identity()), "offset": torch.tensor(0)}
        if is_corrected:
            replace_hook(model, state["offset"])
        for step in worker.steps(state):
            if not model(0) and is_corrected:
                state["offset"].fill_(step + 1)
            elif not model(0):
                replace_hook(model, torch.tensor(step + 1))
            state["output"] = model(0).item()
        return state["output"]

    check_refusal(run_job, "state/model<hooks>")


def test_hook_that_each_step_adds_anew_needs_its_exact_name():
    torch = pytest.importorskip("torch")

    def run_job(worker, is_corrected):
        model = torch.nn.Sequential(torch.nn.Sequential(layer := torch.nn.Identity()))
        names = ["state/model/0.0<hooks>" if is_corrected else "state/model/0"]
        for step in worker.steps(state := {"model": model, "total": 0}, process_local=names):
            layer._forward_hooks.clear()
            layer.register_forward_hook(partial(lambda mask, *_: mask, torch.tensor(step)))
            state["total"] += model(0).item()
        return state["total"]

    assert list_lost_names(run_job, False, kill_step=1) == ["state/model/0.0<hooks>"]
    assert LocalWorker(4, [1, 2]).run_job(run_job, True) == sum(range(4))


def test_accumulation_steps_of_an_accelerator_are_named(request):
    accelerate = pytest.importorskip("accelerate")
    request.addfinalizer(partial(accelerate.state.AcceleratorState._reset_state, True))
    request.addfinalizer(accelerate.state.GradientState._reset_state)

    def run_job(worker, is_corrected):
        accelerator = accelerate.Accelerator(cpu=True, gradient_accumulation_steps=2)
        for step in worker.steps(state := [], process_local=["accelerator"] * is_corrected):
            if step == 1 or (is_corrected and step > 1):
                accelerator.gradient_accumulation_steps = 4
            state.append(accelerator.gradient_accumulation_steps)
        return state

    check_refusal(run_job, "accelerator", first_step=1)


def test_counter_that_starts_at_a_clock_reading_is_named():
    def run_job(worker, is_corrected):
        state = dict.fromkeys(["first_id", "next_id"], next_id := time.time_ns())
        for _ in worker.steps(state):
            state["next_id"] += 1
            next_id += not is_corrected
        return (state["next_id"] if is_corrected else next_id) - state["first_id"]

    check_refusal(run_job, "next_id")


def test_total_of_a_tqdm_subclass_is_named():
    class Meter(pytest.importorskip("tqdm").tqdm):
        pass

    def run_job(worker, is_corrected):
        meter = Meter(total=0, file=io.StringIO())
        for step in worker.steps(state := [], process_local=["meter"] * is_corrected):
            meter.total = (step if is_corrected else meter.total) + 1
            state.append(meter.total)
        return state

    check_refusal(run_job, "meter")


def test_private_attribute_of_an_enumeration_is_named():
    def run_job(worker, is_corrected):
        class Phase(enum.Flag):
            TRAIN = 1
            TEST = 2

        Phase._counts = [0]
        for _ in worker.steps([Phase._counts] * is_corrected):
            Phase._counts[0] += (Phase.TRAIN | Phase.TEST).value  # This fills the enum's caches.
        return Phase._counts

    check_refusal(run_job, "Phase._counts")


def test_environment_variable_that_only_setdefault_writes_is_named(monkeypatch):
    def run_job(worker, is_corrected):
        os.environ.pop("stepmark_test_first".upper(), None)
        for step in worker.steps(state := [], process_local=["os.environ"] * is_corrected):
            default = state[0] if is_corrected and state else str(step)
            state.append(os.environ.setdefault("STEPMARK_TEST_FIRST", default))
        return state

    monkeypatch.setenv("stepmark_test_first".upper(), "")
    check_refusal(run_job, "os.environ.STEPMARK_TEST_FIRST")


@pytest.mark.parametrize("is_added_in_step", [False, True])
def test_hook_of_a_frozen_parameter_counts_like_any_other(is_added_in_step):
    torch = pytest.importorskip("torch")

    def run_job(worker):
        weight = torch.nn.Parameter(torch.ones(()))
        hook = partial(torch.mul, torch.tensor(2))
        if not is_added_in_step:
            weight.register_hook(hook)
            weight.requires_grad_(False)
        for step in worker.steps({"weight": weight}):
            if is_added_in_step and step == 0:
                weight.register_hook(hook)
            if weight.requires_grad_(step % 2 == 1).requires_grad:
                weight.square().backward()
        return weight.grad.item()

    if is_added_in_step:
        assert list_lost_names(run_job, kill_step=1) == ["state/weight<hooks>"]
    else:
        check_job(run_job, step_count=4)


def test_removed_hook_of_a_frozen_parameter_is_noticed():
    torch = pytest.importorskip("torch")

    def run_job(worker):
        weight = torch.nn.Parameter(torch.ones(()))
        handle = weight.register_hook(torch.neg)
        for step in worker.steps({"weight": weight}, process_local=["handle"]):
            if step == 0:
                handle.remove()
            if weight.requires_grad_(step == 3).requires_grad:
                weight.square().backward()
        return weight.grad.item()

    with pytest.raises(MismatchError, match=r"'weight' changed .* --allow-change release"):
        LocalWorker(4, [1]).run_job(run_job)
    assert LocalWorker(4, [1], accepted_changes=["release"]).run_job(run_job) == -2
