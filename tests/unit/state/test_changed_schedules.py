"""A restore never calls the function of a LambdaLR, and a changed one needs an option."""

import contextlib
import copy
import math
import random
import signal
from argparse import Namespace
from functools import partial

import numpy as np
import pytest

from stepmark.errors import MismatchError
from stepmark.state.torch.schedule_functions import _evaluate_in_child
from tests.unit.state.helpers import LocalWorker

torch = pytest.importorskip("torch")
schedulers = torch.optim.lr_scheduler
ZERO_RATE_REFUSAL = r"'optimizer' has the saved learning rate 0.*--allow-change state"
FUNCTION_REFUSAL = r"the function of the scheduler at state key 'scheduler'.*--allow-change state"
DECAY_STEPS = 8


class Decay:
    def __init__(self, arguments, state=None):
        self.arguments, self.state = arguments, state

    step_count = property(lambda self: self.arguments.step_count)

    def __call__(self, step):
        return 1 - step / self.step_count


class CountingDecay(Decay):
    call_count = 0

    def __call__(self, step):
        self.call_count += 1
        return step * self.step_count / self.call_count


def compute_decay(step, step_count):
    return 1 - step / step_count


def read_state_setting(arguments, state):
    state["settings"] = vars(arguments)
    return lambda step: 1 - step / state["settings"]["step_count"]


def read_array(arguments, _state):
    rates = 1 - np.arange(8) / arguments.step_count
    return lambda step: rates[step].item()


CONSTANT_SCHEDULES = {
    "namespace": lambda arguments, _: lambda step: 1 - step / arguments.step_count,
    "partial": lambda arguments, _: partial(compute_decay, step_count=arguments.step_count),
    "callable": lambda arguments, _: Decay(copy.copy(arguments)),
    "method": lambda arguments, state: Decay(arguments, state).__call__,
    "array": read_array,
}
VARIABLE_SCHEDULES = {
    "counter": lambda arguments, state: lambda _: state["count"] / arguments.step_count,
    "tensor": lambda arguments, state: lambda _: state["total"].item() / arguments.step_count,
    "generator": lambda arguments, state: (
        lambda step: step * state["rng"].random() / arguments.step_count
    ),
    "global generator": lambda arguments, _: (
        lambda step: step * random.random() / arguments.step_count
    ),
    "callable": lambda arguments, _: CountingDecay(copy.copy(arguments)),
}


def create_worker(step_count, kill_steps):
    """The state_dict of a scheduler has the attributes of its callable, such as the arguments."""
    return LocalWorker(step_count, kill_steps, "", ["state", "state:scheduler/lr_lambdas"])


def list_rates(worker, create_function, new_step_count, is_sequential=False, is_tensor=False):
    """Each resume has another program, whose schedule has `new_step_count` steps instead of 2."""
    is_resumed = worker.generation > 1
    worker.program = "new" if is_resumed else "old"
    arguments = Namespace(step_count=new_step_count if is_resumed else 2, name=worker.program)
    rate = torch.tensor(1.0) if is_tensor else 1.0
    optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], rate)
    state = {"optimizer": optimizer, "rates": [], "count": 0, "total": torch.zeros(())}
    state["rng"] = random.Random(0)
    scheduler = schedulers.LambdaLR(optimizer, create_function(arguments, state))
    if is_sequential:
        warmup = schedulers.LambdaLR(optimizer, lambda _: 0.0)
        scheduler = schedulers.SequentialLR(optimizer, [warmup, scheduler], [1])
    state["scheduler"] = scheduler
    for _ in worker.steps(state):
        state["rates"].append(float(optimizer.param_groups[0]["lr"]))
        assert scheduler.get_last_lr() == state["rates"][-1:]
        optimizer.step()
        scheduler.step()
        state["count"] += 1
        state["total"] += 1
    return state["rates"]


@pytest.mark.parametrize("is_tensor", [False, True])
@pytest.mark.parametrize("name", CONSTANT_SCHEDULES)
def test_extension_at_rate_zero_is_refused_until_confirmed(name, is_tensor):
    arguments = list_rates, CONSTANT_SCHEDULES[name], 4, False, is_tensor
    with pytest.raises(MismatchError, match=ZERO_RATE_REFUSAL):
        LocalWorker(4, [2], accepted_changes=["state:scheduler"]).run_job(*arguments)
    assert create_worker(4, [2, 3]).run_job(*arguments) == [1, 0.5, 0, 0.25]


def test_extended_part_of_a_sequential_schedule_is_refused():
    with pytest.raises(MismatchError, match=ZERO_RATE_REFUSAL):
        LocalWorker(5, [3, 4]).run_job(list_rates, CONSTANT_SCHEDULES["partial"], 4, True)


@pytest.mark.parametrize("name", VARIABLE_SCHEDULES)
def test_changed_function_of_variable_inputs_keeps_the_saved_rate(name):
    worker = create_worker(3, [2])
    expected = LocalWorker(3).run_job(list_rates, VARIABLE_SCHEDULES[name], 2)
    assert worker.run_job(list_rates, VARIABLE_SCHEDULES[name], 4) == expected


@pytest.mark.parametrize("schedule", [*CONSTANT_SCHEDULES.values(), *VARIABLE_SCHEDULES.values()])
def test_unrelated_change_keeps_all_rates(schedule):
    expected = LocalWorker(4).run_job(list_rates, schedule, 2)
    assert create_worker(4, [1, 2]).run_job(list_rates, schedule, 2) == expected


@pytest.mark.parametrize("source", ["process_local", "state", "base_lrs", "last_epoch"])
def test_unrelated_change_keeps_a_rate_whose_input_has_changed_since(source):
    def train(worker):
        worker.program = str(worker.generation)
        optimizer, scale = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], 1.0), [1]
        state = {"optimizer": optimizer, "factor": 1, "rates": []}
        functions = {"process_local": lambda _: scale[0], "state": lambda _: state["factor"]}
        function = functions.get(source, lambda step: 0.5**step)
        state["scheduler"] = scheduler = schedulers.LambdaLR(optimizer, function)
        for step in worker.steps(state, process_local=["scale"]):
            state["rates"].append(optimizer.param_groups[0]["lr"])
            state["factor"] = scale[0] = step + 2
            optimizer.step()
            scheduler.step()
            state["factor"] = 1
            if source == "base_lrs":
                scheduler.base_lrs[0] /= 2
            elif source == "last_epoch":
                scheduler.last_epoch = -1
        return state["rates"]

    worker = LocalWorker(3, [2], accepted_changes=["state"] * (source == "state"))
    assert worker.run_job(train) == LocalWorker(3).run_job(train)


def test_extended_chained_schedule_is_refused():
    def train(worker):
        worker.program, step_count = str(worker.generation), 2 * worker.generation
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], 1.0)
        decay = schedulers.LambdaLR(optimizer, partial(compute_decay, step_count=step_count))
        scheduler = schedulers.ChainedScheduler([decay, schedulers.ExponentialLR(optimizer, 0.5)])
        for _ in worker.steps(state := {"optimizer": optimizer, "scheduler": scheduler}):
            state["rate"] = optimizer.param_groups[0]["lr"]
            optimizer.step()
            scheduler.step()
        return state["rate"]

    with pytest.raises(MismatchError, match=ZERO_RATE_REFUSAL):
        LocalWorker(3, [2]).run_job(train)


def test_changed_schedule_replaces_a_positive_rate():
    def train(worker, assigns_rate):
        worker.program, step_count = str(worker.generation), 2 * worker.generation
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], 1.0)
        scheduler = schedulers.LambdaLR(optimizer, partial(compute_decay, step_count=step_count))
        state, (group,) = {"optimizer": optimizer, "scheduler": scheduler}, optimizer.param_groups
        for step in worker.steps(state := state | {"rates": []}):
            if assigns_rate and step == 1:
                group["lr"] = group["initial_lr"] * scheduler.lr_lambdas[0](scheduler.last_epoch)
            state["rates"].append(group["lr"])
            optimizer.step()
            scheduler.step()
        return state["rates"]

    with pytest.raises(MismatchError, match=FUNCTION_REFUSAL):
        LocalWorker(2, [1]).run_job(train, False)
    assert create_worker(2, [1]).run_job(train, True) == [1, 0.75]


@pytest.mark.parametrize("is_sequential", [False, True])
@pytest.mark.parametrize("name", CONSTANT_SCHEDULES)
def test_changed_function_at_a_positive_rate_is_refused(name, is_sequential):
    worker = LocalWorker(3, [1 + is_sequential], accepted_changes=["state:scheduler"])
    with pytest.raises(MismatchError, match=FUNCTION_REFUSAL):
        worker.run_job(list_rates, CONSTANT_SCHEDULES[name], 4, is_sequential)


@pytest.mark.parametrize("is_sequential", [False, True])
@pytest.mark.parametrize("name", CONSTANT_SCHEDULES)
def test_function_that_gives_the_saved_rate_needs_no_option(name, is_sequential):
    arguments = list_rates, CONSTANT_SCHEDULES[name], 2, is_sequential
    worker = LocalWorker(3, [1 + is_sequential], accepted_changes=["state:scheduler"])
    assert worker.run_job(*arguments) == LocalWorker(3).run_job(*arguments)


def test_function_is_compared_in_a_job_that_ignores_sigchld():
    previous_handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        test_call_that_compares_a_function_has_no_effect_on_the_job()
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)


def test_compared_function_may_call_a_multithreaded_kernel():
    def sum_ones(count):
        return torch.ones(count).sum().item() == count

    thread_count = torch.get_num_threads()
    torch.set_num_threads(2)
    try:
        assert sum_ones(1 << 20)
        assert _evaluate_in_child(sum_ones, 1 << 20)
    finally:
        torch.set_num_threads(thread_count)


def test_call_that_compares_a_function_has_no_effect_on_the_job():
    def create_function(arguments, state):
        return lambda step: 0 * state["rng"].random() + 1 - step / arguments.step_count

    def draw_after_training(worker):
        states = []
        list_rates(worker, lambda a, s, add=states.append: add(s) or create_function(a, s), 2)
        return states[0]["rng"].random()

    worker = LocalWorker(2, [1], accepted_changes=["state:scheduler"])
    assert worker.run_job(draw_after_training) == LocalWorker(2).run_job(draw_after_training)


@pytest.mark.parametrize("is_changed", [False, True])
def test_function_of_numbers_is_compared_through_its_globals(is_changed, monkeypatch):
    def train(worker):
        worker.program = str(worker.generation)
        monkeypatch.setitem(globals(), "DECAY_STEPS", 8 + is_changed * worker.generation)
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], 1.0)
        scheduler = schedulers.LambdaLR(
            optimizer, lambda i: math.cos(compute_decay(i, DECAY_STEPS))
        )
        state = {"optimizer": optimizer, "scheduler": scheduler}
        for _ in worker.steps(state, save_variables=False):
            optimizer.step()
            scheduler.step()

    refusal = pytest.raises(MismatchError, match=FUNCTION_REFUSAL)
    with refusal if is_changed else contextlib.nullcontext():
        LocalWorker(3, [2]).run_job(train)


def test_unrelated_change_at_rate_zero_keeps_the_generator_of_a_partial():
    def create_function(_arguments, state):
        return partial(lambda generator, step: (step != 2) * generator.random(), state["rng"])

    expected = LocalWorker(4).run_job(list_rates, create_function, 2)
    assert create_worker(4, [2]).run_job(list_rates, create_function, 2) == expected


@pytest.mark.parametrize("name", VARIABLE_SCHEDULES)
def test_unrelated_change_at_rate_zero_keeps_all_rates(name):
    class ZeroAtSecondStep(CountingDecay):
        def __call__(self, step):
            return super().__call__(step) * (step != 2)

    def create_function(arguments, state):
        if name == "callable":
            return ZeroAtSecondStep(copy.copy(arguments))
        function = VARIABLE_SCHEDULES[name](arguments, state)
        return lambda step: function(step) * (state["count"] != 1)

    expected = LocalWorker(4).run_job(list_rates, create_function, 2)
    assert expected[2] == 0
    assert create_worker(4, [2]).run_job(list_rates, create_function, 2) == expected


def test_extension_keeps_the_rate_of_a_finished_warmup():
    def train(worker):
        worker.program, warmup_steps = str(worker.generation), 2 * worker.generation
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], 1.0)
        warmup = schedulers.LambdaLR(optimizer, lambda step: min(1, step / warmup_steps))
        for step in worker.steps({"optimizer": optimizer, "warmup": warmup}):
            optimizer.step()
            if step < warmup_steps:
                warmup.step()
        return optimizer.param_groups[0]["lr"]

    assert create_worker(6, [5]).run_job(train) == 1


def test_extended_schedule_that_reads_state_is_refused():
    worker = LocalWorker(4, [2], accepted_changes=["state:settings"])
    with pytest.raises(MismatchError, match=ZERO_RATE_REFUSAL):
        worker.run_job(list_rates, read_state_setting, 4)
