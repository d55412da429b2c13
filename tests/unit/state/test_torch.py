"""PyTorch tensors, modules, optimizers and data loaders."""

import copy
import re

import numpy as np
import pytest
import torch
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.errors import MismatchError, UsageError
from stepmark.state import read_state
from tests.unit.state.helpers import (
    capture_state,
    check_job,
    check_resume,
    list_lost_names,
    restore_copy,
    restore_state,
    take_snapshot,
    track_state,
)


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)
        self.second.weight = self.first.weight
        self.norm, self.dropout = torch.nn.BatchNorm1d(4), torch.nn.Dropout()
        self.register_buffer("average", None, persistent=False)
        self.call_count = 0

    def forward(self, inputs):
        self.call_count += 1
        hidden = self.norm(self.first(inputs))
        self.average = hidden.detach() + (0 if self.average is None else self.average / 2)
        return self.second(self.dropout(hidden + self.average)) / self.call_count

    def get_extra_state(self):
        return self.call_count

    def set_extra_state(self, state):
        self.call_count = state


@pytest.mark.parametrize("snapshot_step", [0, 1, 3, 5])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("optimizer_class", [torch.optim.AdamW, torch.optim.NAdam])
def test_training_continues_bit_for_bit(optimizer_class, dtype, snapshot_step):
    def create_job():
        model, generator = Model().to(dtype), torch.Generator().manual_seed(1)
        optimizer = optimizer_class(model.first.parameters(), lr=0.1)
        scheduler = torch.optim.lr_scheduler.MultiStepLR(optimizer, [1, 3])
        group = optimizer.param_groups[0]

        def run_step(step):
            loss = model(torch.randn(5, 4, generator=generator).to(dtype)).square().sum()
            loss.backward()
            if step % 2:
                optimizer.step()
                model.zero_grad()
                scheduler.step()
            if step == 3:
                model.norm.eval()
                model.second.bias.requires_grad_(False)
                optimizer.add_param_group({"params": model.norm.parameters()})
            return loss.item(), group["lr"], [p.tolist() for p in model.parameters()]

        return [scheduler, optimizer, model, generator], run_step

    check_resume(create_job, snapshot_step=snapshot_step, step_count=8)


def test_sparse_gradients_accumulate_across_a_restore():
    def create_job():
        embedding = torch.nn.Embedding(9, 2, sparse=True)

        def run_step(step):
            embedding(torch.tensor([step, 1])).square().sum().backward()
            return embedding.weight.grad.to_dense().tolist()

        return [embedding], run_step

    check_resume(create_job)


@pytest.mark.parametrize(
    "create_view",
    [
        *(lambda t: t, lambda t: t.transpose(0, 2), lambda t: t[:, ::2], lambda t: t[0, 0, 0, 0]),
        *(lambda t: t[:1].expand(7, -1, -1, -1), lambda t: t[:0]),
        lambda t: t.contiguous(memory_format=torch.channels_last),
    ],
)
def test_tensor_layout_survives(create_view):
    for dtype in (torch.bfloat16, torch.complex64, torch.bool):
        saved = create_view(torch.arange(120).reshape(2, 3, 4, 5).to(dtype))
        existing = create_view(torch.zeros(2, 3, 4, 5, dtype=dtype))
        for target in ([], [torch.zeros(saved.shape, dtype=dtype)], [existing]):
            [restored] = restore_copy([saved], target)
            assert restored.dtype == dtype
            assert torch.equal(restored, saved)
            assert restored.is_contiguous() == saved.is_contiguous()
            assert restored.dim_order() == saved.dim_order()
        assert restored is existing


def test_tensors_and_arrays_keep_sharing_memory():
    base = torch.arange(8.0)
    saved = [base, base.numpy()[2:], base[4:].view(torch.int16), base.view(torch.uint8)[1:]]
    for target in ([], [torch.zeros(8)], [None, np.zeros(6, np.float32)]):
        restore_copy(saved, target)[0].zero_()
        assert not any(view.any() for view in target)
    array = np.arange(4.0)
    target = restore_copy([array, torch.from_numpy(array)[1:]], [np.zeros(4)])
    target[0] += 1
    assert target[1].tolist() == [2, 3, 4]


def test_parameter_keeps_its_identity_when_its_data_changes_shape_and_dtype():
    parameter = torch.nn.Parameter(torch.zeros(2))
    parameter.grad = torch.ones(2)
    saved = torch.nn.Parameter(torch.ones(3, dtype=torch.float64))
    target = restore_copy([saved, torch.ones(1, requires_grad=True)], [parameter])
    assert target[0] is parameter
    assert (parameter.tolist(), parameter.requires_grad, parameter.grad) == ([1] * 3, True, None)
    assert target[1].requires_grad


def test_saved_state_dict_of_a_model_stays_an_alias_or_a_copy():
    model, target_model = Model(), Model()
    saved = {"alias": model.state_dict(), "copy": copy.deepcopy(model.state_dict()), "model": model}
    address = target_model.first.weight.data_ptr()
    target = restore_copy(saved, {"model": target_model})
    assert target_model.first.weight.data_ptr() == address
    target_model.first.weight.data.zero_()
    assert not target["alias"]["second.weight"].any()
    assert torch.equal(target["copy"]["second.weight"], model.first.weight)
    assert target["copy"]._metadata == model.state_dict()._metadata


def test_read_state_returns_state_dicts():
    model = Model()
    saved = read_state(take_snapshot({"model": model, "shape": torch.Size([2]), "d": torch.int8}))
    assert list(saved["model"]) == list(model.state_dict())
    assert torch.equal(saved["model"]["first.bias"], model.first.bias)
    assert (type(saved["shape"]), saved["d"]) == (torch.Size, torch.int8)


@pytest.mark.parametrize("as_cursor", [False, True])
def test_stateful_data_loader_resumes(as_cursor):
    loader, resumed = (StatefulDataLoader(range(20), 3, shuffle=True) for _ in range(2))
    batches = iter(loader)
    next(batches)
    if as_cursor:
        resumed.load_state_dict(restore_state([], take_snapshot([], loader.state_dict()), 1))
    else:
        restore_copy([loader], [resumed])
    assert [batch.tolist() for batch in resumed] == [batch.tolist() for batch in batches]


def test_unsupported_tensors_name_their_key_path():
    subclass = type("Custom", (torch.Tensor,), {})
    for tensor in (
        torch.ones(1, requires_grad=True) * 2,
        torch.ones(1, device="meta"),
        torch.ones(1, dtype=torch.complex64).conj(),
        torch.ones(1).as_subclass(subclass),
    ):
        with pytest.raises(UsageError, match=re.escape("state['bad']")):
            capture_state({"bad": tensor})


def test_module_added_after_the_start_is_refused_at_capture():
    state = {"model": Model(), "best": None}
    loop_state = track_state(state)
    state["best"] = copy.deepcopy(state["model"])
    with pytest.raises(UsageError, match="'best'"):
        loop_state.capture_snapshot(None)


def test_different_architecture_is_a_mismatch():
    saved, target = ({"model": torch.nn.Sequential(*[Model() for _ in range(n)])} for n in (1, 2))
    with pytest.raises(MismatchError, match="'model'"):
        restore_copy(saved, target)


def test_load_hook_of_a_plain_module_runs():
    loaded, target = [], torch.nn.Linear(1, 1)
    target.register_load_state_dict_post_hook(lambda module, _: loaded.append(module))
    restore_copy([torch.nn.Linear(1, 1)], [target])
    assert loaded == [target]


def test_variable_follows_a_replacement_and_the_replaced_submodule_is_named():
    def run_job(worker, process_local):
        torch.manual_seed(0)
        model = torch.nn.Sequential(torch.nn.Linear(2, 2))
        teacher = head = model[0]
        outputs = []
        for step in worker.steps([model, outputs], process_local=process_local):
            if step == 1:
                model[0] = head = torch.nn.Linear(2, 3)
            head.bias.data += 1
            outputs.append([module(torch.ones(2)).tolist() for module in (head, model)])
        return outputs, head is model[0], type(teacher)

    assert list_lost_names(run_job, []) == ["teacher"]
    check_job(run_job, ["teacher"])
