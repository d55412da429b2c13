"""PyTorch objects that keep state outside their state_dict, and settings in attributes."""

import argparse
from functools import partial
from types import SimpleNamespace

import pytest

from stepmark.errors import UsageError
from stepmark.state import Origins, restore_state
from tests.unit.state.helpers import check_resume, take_snapshot

torch = pytest.importorskip("torch")
register_wrapper = pytest.importorskip("stepmark.state.attributes").register_wrapper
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

    check_resume(create_job)


@pytest.fixture
def process_group():
    """Rank 0 of three, with collectives that leave their tensors unchanged."""
    module = pytest.importorskip("stepmark.integrations.torch.process_group")

    def submit(_collective, result):
        future = torch.futures.Future()
        future.set_result(result)
        return torch._C._distributed_c10d._create_work_from_future(future)

    thread = SimpleNamespace(group=SimpleNamespace(rank=0, world_size=3), submit=submit)
    dist.Backend.register_backend(
        "local", lambda *_: module.FencedProcessGroup(thread), devices=["cpu"]
    )
    dist.init_process_group("local", store=dist.HashStore(), rank=0, world_size=3)
    yield
    dist.destroy_process_group()


@pytest.mark.parametrize("holds_wrapper", [True, False])
def test_ddp_remembers_the_parameters_used_under_no_sync(process_group, holds_wrapper):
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


def test_uninitialized_lazy_module_is_refused_with_the_remedy():
    with pytest.raises(UsageError, match=r"\['weight'\].*run one forward pass"):
        take_snapshot([nn.LazyLinear(2)])


@pytest.mark.parametrize(("program", "expected_rate"), [("first", 0.1), ("second", 0.2)])
def test_only_a_changed_program_keeps_its_new_settings(program, expected_rate):
    def create_model(rate):
        model = nn.Sequential(nn.Dropout(rate))
        model.args = argparse.Namespace(rate=rate, step=0)
        model.options, model.scale = {"rate": rate}, rate
        return model

    saved, restored = create_model(0.1), create_model(0.2)
    origins = Origins([saved], "first")
    saved.args.step, saved.scale = 5, 0.5
    state = [restored]
    restore_state(state, take_snapshot([saved], origins=origins), 1, Origins(state, program))
    assert {restored.args.rate, restored.options["rate"], restored[0].p} == {expected_rate}
    assert (restored.args.step, restored.scale) == (5, 0.5)


def test_attribute_of_a_reused_model_does_not_become_a_setting():
    reused, fresh = [nn.Identity()], [nn.Identity()]
    reused[0].is_initialized = fresh[0].is_initialized = False
    snapshot = take_snapshot(reused, origins=Origins(reused, "first"))
    reused[0].is_initialized = True
    origins = Origins(reused, "first")
    restore_state(reused, snapshot, 1, origins)
    reused[0].is_initialized = True
    restore_state(fresh, take_snapshot(reused, origins=origins), 1, Origins(fresh, "second"))
    assert fresh[0].is_initialized
