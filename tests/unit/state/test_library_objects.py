"""PyTorch objects that keep state outside their state_dict, and settings in attributes."""

import argparse
import copy
import subprocess
import sys
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from stepmark.errors import MismatchError, UsageError
from tests.unit.state.helpers import (
    LocalWorker,
    check_job,
    check_resume,
    list_lost_names,
    take_snapshot,
)

torch = pytest.importorskip("torch")
register_wrapper = pytest.importorskip("stepmark.state.torch.attributes").register_wrapper
nn, dist = torch.nn, torch.distributed
create_wrapper = partial(nn.parallel.DistributedDataParallel, init_sync=False)


def test_sobol_engine_and_lazily_created_distribution_continue():
    def create_job():
        torch.manual_seed(0)
        model = nn.Linear(2, 2)
        model.engine, model.prior = torch.quasirandom.SobolEngine(2), None

        def run_step(_step):
            model.prior = model.prior or torch.distributions.Normal(torch.zeros(2), 1.0)
            return (model.engine.draw(1) + model.prior.sample()).tolist()

        return [model], run_step

    check_resume(create_job)


@pytest.mark.filterwarnings("ignore:.*torch.jit.*", "ignore::torch.jit.TracerWarning")
@pytest.mark.skipif(not hasattr(torch.jit, "trace"), reason="this PyTorch has no TorchScript")
def test_traced_module_continues():
    def create_job():
        torch.manual_seed(0)
        model = torch.jit.trace(nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2)), torch.rand(3, 2))

        def run_step(_step):
            model(torch.rand(3, 2)).pow(3).sum().backward()
            for parameter in model.parameters():
                parameter.data -= parameter.grad / 100
            return [tensor.tolist() for tensor in model.state_dict().values()]

        return [model], run_step

    check_resume(create_job)


def test_hooks_that_transformers_installs_on_demand_are_installed_again():
    def create_job():
        model, outputs = nn.Identity(), []

        def output_capturing_hook(_module, _arguments, output):
            outputs.append(output)

        def run_step(step):
            if not getattr(model, "_output_capturing_hooks_installed", False):
                model.register_forward_hook(output_capturing_hook)
                model._output_capturing_hooks_installed = True
            outputs.clear()
            model(step)
            return list(outputs)

        return [model], run_step

    check_resume(create_job, process_local=["run_step"])


@pytest.fixture
def process_group():
    """Rank 0 of three, with collectives that leave their tensors unchanged."""
    module = pytest.importorskip("stepmark.integrations.torch.process_group")
    pytest.importorskip("stepmark.state.torch.ddp_hooks").install_hook_wrapper()

    def submit(_collective, result, *_details):
        future = torch.futures.Future()
        future.set_result(result)
        return torch._C._distributed_c10d._create_work_from_future(future)

    thread = SimpleNamespace(submit=submit, release=lambda: None)
    dist.Backend.register_backend(
        "local",
        lambda *_: module.FencedProcessGroup(range(3), lambda: 0, lambda *_: thread),
        devices=["cpu"],
    )
    dist.init_process_group("local", store=dist.HashStore(), rank=0, world_size=3)
    yield
    dist.destroy_process_group()


@pytest.mark.parametrize("holds_wrapper", [True, False])
def test_ddp_retains_the_parameters_used_under_no_sync(process_group, holds_wrapper):
    class Branches(nn.ModuleList):
        def forward(self, step):
            return self[step % 2](torch.ones(1))

    def create_job():
        torch.manual_seed(0)
        branches = Branches([nn.Linear(1, 1), nn.Linear(1, 1)])
        with nn.modules.module.register_module_module_registration_hook(register_wrapper):
            model = create_wrapper(branches, find_unused_parameters=True)

        def run_step(step):
            model.require_backward_grad_sync = step % 2 == 1
            model(step).backward()
            return [parameter.grad and parameter.grad.item() for parameter in model.parameters()]

        return [model if holds_wrapper else nn.ModuleDict({"inner": branches})], run_step

    check_resume(create_job)


def test_ddp_rounds_a_restored_gradient_like_a_view_of_its_bucket(process_group):
    def create_job():
        torch.manual_seed(0)
        model = create_wrapper(nn.Linear(64, 1), gradient_as_bucket_view=True)

        def run_step(_step):
            model.zero_grad(set_to_none=False)
            model(torch.rand(64)).backward()
            return model.module.weight.grad.tolist()

        return [model], run_step

    check_resume(create_job)


@pytest.mark.parametrize("has_hook", [False, True])
@pytest.mark.parametrize("is_view", [False, True])
@pytest.mark.parametrize("snapshot_step", [1, 2, 3])
def test_ddp_with_a_static_graph_resumes_under_no_sync(
    process_group, snapshot_step, is_view, has_hook
):
    def scale_bucket(_state, bucket):
        future = torch.futures.Future()
        future.set_result(bucket.buffer() * bucket.buffer().cumsum(0))
        return future

    def create_job():
        torch.manual_seed(0)
        module = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1))
        module.unused = nn.Parameter(torch.ones(1))
        model = create_wrapper(module, static_graph=True, gradient_as_bucket_view=is_view)
        if has_hook:
            model.register_comm_hook(None, scale_bucket)

        def run_step(step):
            if step % 3 == 1:
                model.zero_grad()
            model.require_backward_grad_sync = step % 3 == 0
            model(torch.rand(2)).backward()
            return [p.grad.tolist() for p in model.parameters() if p.grad is not None]

        return [model], run_step

    check_resume(create_job, snapshot_step=snapshot_step, step_count=10)


@pytest.mark.parametrize("is_syncing", [False, True])
def test_static_graph_is_refused_after_an_exception_in_its_first_pass(process_group, is_syncing):
    model = create_wrapper(nn.Linear(2, 1), static_graph=True)
    take_snapshot([model])
    model.require_backward_grad_sync = is_syncing
    with model.module.weight.register_hook(lambda _: 1 / 0), pytest.raises(ZeroDivisionError):
        model(torch.ones(2)).backward()
    with pytest.raises(UsageError, match="exception in the first backward pass"):
        model(torch.ones(2))


@pytest.mark.parametrize("case", ["dense", "view", "sparse"])
def test_hook_of_a_static_graph_gets_the_same_bucket_indexes_in_each_pass(process_group, case):
    def record_bucket(_state, bucket):
        parameter_ids = [id(parameter) for parameter in bucket.parameters()]
        values = bucket.buffer().to_dense().tolist()
        passes[-1].append((bucket.index(), bucket.is_last(), parameter_ids, values))
        (future := torch.futures.Future()).set_result(bucket.buffer())
        return future

    passes = []
    embedding = nn.Embedding(2, 16, sparse=case == "sparse")
    module = nn.Sequential(embedding, nn.Linear(16, 16), nn.Linear(16, 16), nn.Linear(16, 1))
    model = create_wrapper(
        module, static_graph=True, bucket_cap_mb=0.001, gradient_as_bucket_view=case == "view"
    )
    model.register_comm_hook(None, record_bucket)
    take_snapshot([model])
    for _ in range(2):
        passes.append([])
        model.zero_grad()
        model(torch.tensor([1])).backward()
    assert len(passes[1]) > 1
    assert passes[0] == passes[1]


def test_communication_hooks_are_wrapped_without_init_process_group():
    script = (
        "from stepmark.worker.torch_settings import wrap_communication_hooks\n"
        "wrap_communication_hooks()\n"
        "import torch\n"
        "assert torch.distributed._register_comm_hook.__name__ == 'register_skippable_hook'"
    )
    subprocess.run([sys.executable, "-c", script], check=True)


def test_uninitialized_lazy_module_is_refused_with_the_remedy():
    with pytest.raises(UsageError, match=r"\['weight'\].*run one forward pass"):
        take_snapshot([nn.LazyLinear(2)])


class Warmup:
    """Its state_dict omits `call_count`."""

    def __init__(self):
        self.rates, self.call_count = [], 0

    def state_dict(self):
        return {"rates": self.rates}

    def load_state_dict(self, saved):
        self.rates = saved["rates"]


@pytest.mark.parametrize("replacement_step", [None, 2])
def test_field_that_a_state_dict_omits_is_restored(replacement_step):
    def train(worker):
        state = {"warmup": Warmup()}
        # An alias of a replaced object's list would be a changed variable outside the state.
        rates = [] if replacement_step else state["warmup"].rates
        for step in worker.steps(state):
            if step == replacement_step:
                state["warmup"] = Warmup()
            state["warmup"].call_count += 1
            state["warmup"].rates.append(state["warmup"].call_count + len(rates))
        return rates, state["warmup"].rates

    check_job(train)


@pytest.mark.filterwarnings("ignore:Detected call of")
@pytest.mark.parametrize("saved_count", [0, 1, 2, 3])
def test_model_optimizer_and_scheduler_outside_the_state_are_named(saved_count):
    def train(worker):
        model = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2))
        average, best = copy.deepcopy(model), None
        optimizer = torch.optim.Adam(model.parameters(), 0.1)
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 2)
        for step in worker.steps([model, optimizer, scheduler][:saved_count]):
            loss = model(torch.rand(3, 2)).pow(3).sum()
            loss.backward()
            if step % 2:
                optimizer.step()
                optimizer.zero_grad()
            scheduler.step()
            average[0].weight.data.lerp_(model[0].weight.data, 0.5)
            best = copy.deepcopy(model) if step == 1 else best

    unsaved_names = ["model", "optimizer", "scheduler"][saved_count:]
    assert list_lost_names(train) == ["average", "best", *unsaved_names]


@pytest.mark.filterwarnings("ignore:Detected call of")
@pytest.mark.parametrize("change", ["same function", "scheduler", "optimizer"])
def test_replaced_function_or_added_hook_is_refused(change):
    def create_scheduler(optimizer, decay):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: decay**step)

    def train(worker):
        optimizer = torch.optim.SGD([nn.Parameter(torch.ones(1))], 0.1)
        state = {"optimizer": optimizer, "scheduler": create_scheduler(optimizer, 0.5)}
        for step in worker.steps(state):
            if step == 2 and change == "optimizer":
                optimizer.register_step_post_hook(print)
            elif step == 2:
                decay = 0.9 if change == "scheduler" else 0.5
                state["scheduler"] = create_scheduler(optimizer, decay)
            state["scheduler"].step()
        return optimizer.param_groups[0]["lr"]

    if change == "same function":
        check_job(train)
    elif change == "scheduler":
        assert list_lost_names(train) == ["state/scheduler<attributes>/lr_lambdas"]
    else:
        with pytest.raises(MismatchError, match=f"functions of '{change}' changed"):
            check_job(train)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_scheduler_inside_a_scheduler_continues():
    class Wrapper(torch.optim.lr_scheduler.LRScheduler):
        def __init__(self, optimizer):
            self.inner = torch.optim.lr_scheduler.StepLR(optimizer, 2)
            super().__init__(optimizer)

        def step(self):
            self.inner.step()

    def train(worker):
        optimizer = torch.optim.SGD([nn.Parameter(torch.ones(1))], 0.1)
        scheduler = Wrapper(optimizer)
        for _ in worker.steps([optimizer, scheduler]):
            scheduler.step()
        return optimizer.param_groups[0]["lr"]

    check_job(train)


def resume_with_new_rate(train, program):
    """Run `train` with the rate 0.1, then resume it with 0.2 as `program`."""

    def run_generation(worker):
        worker.program = "first" if worker.generation == 1 else program
        return train(worker, 0.1 if worker.generation == 1 else 0.2)

    return LocalWorker(3, [1, 2]).run_job(run_generation)


@pytest.mark.parametrize(("program", "expected_rate"), [("first", 0.1), ("second", 0.2)])
def test_only_a_changed_program_keeps_its_new_settings(program, expected_rate):
    def train(worker, rate):
        worker.accepted_changes = ["state:optimizer", "state:rate"]
        model = nn.Sequential(nn.Dropout(rate), nn.Linear(1, 1))
        model.args, model.options = argparse.Namespace(rate=rate, step=0), {"rates": [rate]}
        optimizer = torch.optim.Adam(model.parameters(), rate, (rate, 0.9))
        state = {"model": model, "optimizer": optimizer, "rate": np.float64(rate)}
        for _ in worker.steps(state):
            model.args.step += 1
        group = optimizer.param_groups[0]
        rates = model.args.rate, *model.options["rates"], model[0].p
        return set(rates), {state["rate"], group["lr"], group["betas"][0]}, model.args.step

    # An attribute that no step changes keeps the new process's value in either case.
    assert resume_with_new_rate(train, program) == ({0.2}, {expected_rate}, 3)


def test_new_initial_value_of_a_scalar_that_steps_changed_is_refused():
    def train(worker, rate):
        state = {"rate": rate}
        for _ in worker.steps(state):
            state["rate"] /= 2

    with pytest.raises(MismatchError, match=r"start state key 'rate' at 0\.2"):
        resume_with_new_rate(train, "second")


@pytest.mark.parametrize("node_count", [20, 3000])
def test_networkx_graph_with_cached_views_is_named(node_count):
    networkx = pytest.importorskip("networkx")

    def run_job(worker):
        graph = networkx.path_graph(node_count)
        for step in worker.steps({}):
            graph.add_edge(step, node_count + step, weight=step)
            graph.nodes[step]["size"] = graph.degree[step] + len(graph.edges)

    assert list_lost_names(run_job) == ["graph"]


def test_change_that_the_first_step_repeats_is_accepted():
    nn = pytest.importorskip("torch.nn")

    def train(worker):
        model, is_replaced = nn.Sequential(nn.ReLU()), False
        for step in worker.steps({"model": model}, process_local=["is_replaced"]):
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


@pytest.mark.parametrize("is_global", [True, False])
def test_ddp_with_a_static_graph_and_a_random_hook_resumes_under_no_sync(process_group, is_global):
    def create_job():
        model = create_wrapper(nn.Linear(1, 1), static_graph=True)
        generator = None if is_global else torch.Generator().manual_seed(0)

        def add_noise(_state, bucket):
            noise = torch.randn(bucket.buffer().shape, generator=generator)
            (future := torch.futures.Future()).set_result(bucket.buffer() + noise)
            return future

        def run_step(step):
            model.require_backward_grad_sync = step % 2 == 0
            model(torch.ones(1)).backward()
            return model.module.bias.grad.item()

        model.register_comm_hook(None, add_noise)
        return [model, generator], run_step

    check_resume(create_job)


def test_ddp_with_a_static_graph_and_a_hook_state_resumes_under_no_sync(process_group):
    def count_bucket(counts, bucket):
        counts[0] += 1
        (future := torch.futures.Future()).set_result(bucket.buffer())
        return future

    def create_job():
        model, counts = create_wrapper(nn.Linear(1, 1), static_graph=True), [0]
        model.register_comm_hook(counts, count_bucket)

        def run_step(step):
            model.require_backward_grad_sync = step % 2 == 0
            model(torch.ones(1)).backward()
            return counts[0]

        return [model], run_step

    check_resume(create_job)
