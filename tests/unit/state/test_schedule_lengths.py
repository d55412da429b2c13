"""A changed setting of a scheduler is refused by its key, and the loop can assign it instead."""

import math
import textwrap
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.errors import MismatchError
from tests.unit.state.helpers import LocalWorker

torch = pytest.importorskip("torch")
schedulers = torch.optim.lr_scheduler


def create_sequence(optimizer, length, warmup_length):
    warmup = schedulers.LinearLR(optimizer, 0.1, total_iters=warmup_length)
    decay = schedulers.CosineAnnealingLR(optimizer, length - warmup_length)
    return schedulers.SequentialLR(optimizer, [warmup, decay], [warmup_length])


def create_chain(optimizer, length):
    decay = schedulers.CosineAnnealingLR(optimizer, length)
    return schedulers.ChainedScheduler([decay, schedulers.ExponentialLR(optimizer, 0.9)])


def create_empty_constant_sequence(optimizer, length):
    members = [schedulers.ConstantLR(optimizer, 1.0, 0), schedulers.PolynomialLR(optimizer, 2)]
    return schedulers.SequentialLR(optimizer, members, [length - 2])


def create_fractional_milestone(optimizer, length):
    return schedulers.MultiStepLR(optimizer, [30 if length == 10 else 8.5])


def create_restart_sequence(optimizer, length):
    constant = schedulers.LambdaLR(optimizer, lambda step: 1.0)
    restarts = schedulers.CosineAnnealingWarmRestarts(optimizer, 7)
    return schedulers.SequentialLR(optimizer, [constant, restarts], [length - 5])


ALL_CHANGES = ["state", "state:optimizer", "state:scheduler"]
REFUSAL = r"scheduler setting 'scheduler/.*inside the loop"
SCHEDULES = {
    "chain": create_chain,
    "restarts": schedulers.CosineAnnealingWarmRestarts,
    "step": schedulers.StepLR,
    "one cycle": lambda optimizer, length: schedulers.OneCycleLR(optimizer, 0.1, length + 1),
    "empty constant": create_empty_constant_sequence,
    "fractional milestone": create_fractional_milestone,
    "restart sequence": create_restart_sequence,
    "cosine": schedulers.CosineAnnealingLR,
    "numpy length": lambda optimizer, length: schedulers.CosineAnnealingLR(
        optimizer, np.float64(length)
    ),
    "numpy milestones": lambda optimizer, length: schedulers.MultiStepLR(
        optimizer, np.array([2, length - 2])
    ),
    "linear": lambda optimizer, length: schedulers.LinearLR(optimizer, 1.0, 0.0, length),
    "polynomial": schedulers.PolynomialLR,
    "constant": lambda optimizer, length: schedulers.ConstantLR(optimizer, 0.5, length - 2),
    "milestones": lambda optimizer, length: schedulers.MultiStepLR(optimizer, [2, length - 2]),
    "fixed warmup": lambda optimizer, length: create_sequence(optimizer, length, 2),
    "scaled warmup": lambda optimizer, length: create_sequence(optimizer, length, length // 5),
    "resumed warmup": lambda optimizer, length: create_sequence(optimizer, length, length - 5),
}


def list_rates(worker, create_scheduler, lengths, is_tensor=False):
    """`lengths` has that of the first generation, and that of all later ones."""
    worker.program = str(worker.generation)
    rate = torch.tensor(0.1) if is_tensor else 0.1
    optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], rate)
    scheduler = create_scheduler(optimizer, lengths[worker.generation > 1])
    state = {"optimizer": optimizer, "scheduler": scheduler, "rates": []}
    for _ in worker.steps(state):
        state["rates"].append(float(optimizer.param_groups[0]["lr"]))
        assert list(map(float, scheduler.get_last_lr())) == state["rates"][-1:]
        optimizer.step()
        scheduler.step()
    return state["rates"]


@pytest.mark.parametrize("is_tensor", [False, True])
@pytest.mark.parametrize("step", [1, 3, 10])
@pytest.mark.parametrize("name", SCHEDULES)
def test_new_length_is_refused_whatever_the_options(name, step, is_tensor):
    worker = LocalWorker(20, [step], accepted_changes=ALL_CHANGES)
    with pytest.raises(MismatchError, match=REFUSAL):
        worker.run_job(list_rates, SCHEDULES[name], [10, 20], is_tensor)


@pytest.mark.parametrize("name", SCHEDULES)
def test_unrelated_change_keeps_the_bits_of_all_rates(name):
    expected = LocalWorker(10).run_job(list_rates, SCHEDULES[name], [10, 10])
    assert LocalWorker(10, [3, 7]).run_job(list_rates, SCHEDULES[name], [10, 10]) == expected


def test_new_length_inside_the_state_dict_of_another_object_is_refused():
    class Trainer:
        def __init__(self, optimizer, length):
            self.inner = schedulers.CosineAnnealingLR(optimizer, length)
            self.step, self.get_last_lr = self.inner.step, self.inner.get_last_lr

        def state_dict(self):
            return {"decay": self.inner.state_dict()}

        def load_state_dict(self, saved):
            self.inner.load_state_dict(saved["decay"])

    with pytest.raises(MismatchError, match="scheduler setting 'scheduler/decay/T_max'"):
        LocalWorker(4, [2], accepted_changes=ALL_CHANGES).run_job(list_rates, Trainer, [10, 20])


@pytest.mark.parametrize("has_two_groups", [False, True])
def test_documented_extension_gives_the_rates_of_the_longer_schedule(has_two_groups):
    page = (Path(__file__).parents[3] / "docs/changes.md").read_text()
    example = page.partition("## Changing a schedule")[2].split("```")[1].removeprefix("python")
    creation, loop = example.replace("000", "0").split("for batch in worker.steps(state, loader):")
    body = textwrap.dedent(loop)

    def train(worker):
        weights = [torch.nn.Parameter(torch.ones(1)) for _ in range(2)]
        groups = [{"params": [weight]} for weight in weights[: 1 + has_two_groups]]
        names = {"torch": torch, "math": math, "optimizer": torch.optim.SGD(groups, 0.1)}
        exec(creation, names)
        state = {key: names[key] for key in ("optimizer", "scheduler")} | {"rates": []}
        for step in worker.steps(state, process_local=["names"]):
            names["batch"] = SimpleNamespace(step=step)
            names["train_step"] = lambda _: record_rate(state)
            exec(body, names)
        return state["rates"]

    def record_rate(state):
        state["rates"].append(state["optimizer"].param_groups[-1]["lr"])
        state["optimizer"].step()

    (first := LocalWorker(10, [-1], "old")).run_job(train)
    extended = LocalWorker(20, [11, 15], "new")
    extended.snapshot = first.snapshot
    with pytest.raises(MismatchError, match=r"saved learning rate 0.*--allow-change state"):
        extended.run_job(train)
    extended.accepted_changes = ["state"]
    rates = extended.run_job(train)
    assert rates == LocalWorker(20).run_job(train)
    expected = LocalWorker(20).run_job(list_rates, SCHEDULES["cosine"], [20, 20])
    assert rates[10:] == pytest.approx(expected[10:], rel=1e-12)
