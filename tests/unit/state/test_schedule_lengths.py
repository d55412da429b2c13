"""A scheduler whose length has changed continues with the rates of the new schedule."""

import numpy as np
import pytest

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


SCHEDULES = {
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


def list_rates(worker, create_scheduler, lengths, is_tensor=False, halving_step=None):
    """`lengths` has that of the first generation, and that of all later ones."""
    worker.program = str(worker.generation)
    rate = torch.tensor(0.1) if is_tensor else 0.1
    optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], rate)
    scheduler = create_scheduler(optimizer, lengths[worker.generation > 1])
    state = {"optimizer": optimizer, "scheduler": scheduler, "rates": []}
    for step in worker.steps(state):
        state["rates"].append(float(optimizer.param_groups[0]["lr"]))
        assert list(map(float, scheduler.get_last_lr())) == state["rates"][-1:]
        if step == halving_step:
            optimizer.param_groups[0]["lr"] /= 2
        optimizer.step()
        scheduler.step()
    return state["rates"]


@pytest.mark.parametrize("is_tensor", [False, True])
@pytest.mark.parametrize("step", [1, 3, 10])
@pytest.mark.parametrize("name", SCHEDULES)
def test_extended_schedule_has_the_rates_of_its_new_length(name, step, is_tensor):
    expected = LocalWorker(20).run_job(list_rates, SCHEDULES[name], [20, 20], is_tensor)
    rates = LocalWorker(20, [step, 13]).run_job(list_rates, SCHEDULES[name], [10, 20], is_tensor)
    assert rates[step:] == pytest.approx(expected[step:], rel=1e-5)


@pytest.mark.parametrize("name", SCHEDULES)
def test_unrelated_change_keeps_the_bits_of_all_rates(name):
    expected = LocalWorker(10).run_job(list_rates, SCHEDULES[name], [10, 10])
    assert LocalWorker(10, [3, 7]).run_job(list_rates, SCHEDULES[name], [10, 10]) == expected


def test_new_length_keeps_a_rate_that_the_loop_has_modified():
    arguments = list_rates, SCHEDULES["cosine"], [10, 20], False, 1
    assert LocalWorker(6, [5]).run_job(*arguments) == LocalWorker(6).run_job(*arguments)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="chained_schedule_keeps_saved_rate")
def test_extended_chained_cosine_schedule_has_a_positive_rate():
    assert LocalWorker(12, [10]).run_job(list_rates, create_chain, [10, 20])[-1] > 0


@pytest.mark.parametrize("is_tensor", [False, True])
@pytest.mark.parametrize("decay_fraction", [0.2, 0.8])
@pytest.mark.parametrize("lambda_index", [0, 1])
def test_extended_sequence_can_have_a_lambda_member(lambda_index, decay_fraction, is_tensor):
    def create_scheduler(optimizer, length):
        decay_length = int(length * decay_fraction)
        if lambda_index == 0:
            constant = schedulers.LambdaLR(optimizer, lambda step: 1.0)
            decay = schedulers.LinearLR(optimizer, 1.0, 0.0, decay_length)
        else:
            constant = schedulers.ConstantLR(optimizer, 1.0, length)
            decay = schedulers.LambdaLR(optimizer, lambda step: 1 - step / decay_length)
        return schedulers.SequentialLR(optimizer, [constant, decay], [length - decay_length])

    expected = LocalWorker(20).run_job(list_rates, create_scheduler, [20, 20], is_tensor)
    rates = LocalWorker(20, [10, 13]).run_job(list_rates, create_scheduler, [10, 20], is_tensor)
    assert rates[10:] == pytest.approx(expected[10:], rel=1e-5)


def create_empty_constant_sequence(optimizer, length):
    members = [schedulers.ConstantLR(optimizer, 1.0, 0), schedulers.PolynomialLR(optimizer, 2)]
    return schedulers.SequentialLR(optimizer, members, [length - 2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="new_schedule_length_ignored")
@pytest.mark.parametrize(
    ("create_scheduler", "adds_group"),
    [
        (schedulers.CosineAnnealingLR, True),
        (schedulers.CosineAnnealingWarmRestarts, False),
        (schedulers.StepLR, False),
        (create_empty_constant_sequence, False),
    ],
)
def test_new_length_applies_to_other_schedules(create_scheduler, adds_group):
    def train(worker, first_length):
        worker.program = str(worker.generation)
        weights = [torch.nn.Parameter(torch.ones(1)) for _ in range(2)]
        optimizer = torch.optim.SGD(weights[:1], 0.1)
        scheduler = create_scheduler(optimizer, 20 if worker.generation > 1 else first_length)
        for step in worker.steps({"weights": weights, "optimizer": optimizer, "lr": scheduler}):
            if adds_group and step == 3:
                optimizer.add_param_group({"params": weights[1:]})
            optimizer.step()
            scheduler.step()
        return optimizer.param_groups[0]["lr"]

    expected = LocalWorker(12).run_job(train, 20)
    assert LocalWorker(12, [10]).run_job(train, 10) == pytest.approx(expected)


def create_fractional_milestone(optimizer, length):
    return schedulers.MultiStepLR(optimizer, [30 if length == 10 else 8.5])


def create_restart_sequence(optimizer, length):
    constant = schedulers.LambdaLR(optimizer, lambda step: 1.0)
    restarts = schedulers.CosineAnnealingWarmRestarts(optimizer, 7)
    return schedulers.SequentialLR(optimizer, [constant, restarts], [length - 5])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="new_milestones_give_other_rates")
@pytest.mark.parametrize("create_scheduler", [create_fractional_milestone, create_restart_sequence])
def test_new_milestones_give_the_rates_of_a_new_job(create_scheduler):
    expected = LocalWorker(20).run_job(list_rates, create_scheduler, [20, 20])
    rates = LocalWorker(20, [10]).run_job(list_rates, create_scheduler, [10, 20])
    assert rates[10:] == pytest.approx(expected[10:], rel=1e-5)
