"""Programs that share submodules, with optimizers, hooks and wrappers.

Copy it to `tests/unit/state/` to run it, so that its hooks count as the job's code.
"""

import copy

import pytest
import torch
from torch import nn

from tests.unit.state.helpers import LocalWorker


class Scale(nn.Module):
    def __init__(self, factor):
        super().__init__()
        self.factor, self.history = factor, []
        self.weight = nn.Parameter(torch.rand(1))
        self.register_buffer("total", torch.zeros(1))

    def forward(self, inputs):
        self.history.append(len(self.history))
        self.total += 1
        return inputs * self.factor * self.weight + sum(self.history) / 64 + self.training


class Wrapper(nn.Module):
    def __init__(self, module):
        super().__init__()
        self.module = module

    def forward(self, inputs):
        return self.module(inputs)


class Ema:
    def __init__(self, module):
        self.module = module

    def state_dict(self):
        return self.module.state_dict()

    def load_state_dict(self, values):
        self.module.load_state_dict(values)


def double_output(module, inputs, output):
    return output * 1.25


def shift_output(module, inputs, output):
    return output + 0.5


def replace_head(state, step):
    if step in (1, 3):
        state["model"][1] = Scale(step / 8)


def replace_nested(state, step):
    if step in (1, 3):
        state["model"][0][0] = Scale(step / 8)


def replace_block(state, step):
    if step in (1, 3):
        state["model"][0] = copy.deepcopy(state["model"][0])


def replace_hooked_head(state, step):
    if step in (1, 3):
        state["model"][2] = copy.deepcopy(state["model"][2])


def replace_model(state, step):
    if step in (1, 3):
        state["model"] = copy.deepcopy(state["model"])


def replace_other(state, step):
    if step in (1, 3):
        state["other"] = copy.deepcopy(state["other"])


def swap_layers(state, step):
    model = state["model"]
    model[1], model[2] = model[2], model[1]


def append_layer(state, step):
    state["model"].append(Scale(0.5))


def append_nested(state, step):
    state["model"][0].append(Scale(0.5))


def remove_layer(state, step):
    if step == 1:
        del state["model"][1]


def swap_keys(state, step):
    state["model"], state["copy"] = state["copy"], state["model"]


def refresh_copy(state, step):
    if step % 2:
        state["copy"] = copy.deepcopy(state["model"])


def refresh_copied_block(state, step):
    if step % 2:
        state["copy"][0] = copy.deepcopy(state["model"][0])


def tie_block(state, step):
    if step == 1:
        state["copy"][0] = state["model"][0]


def tie_hooked_head(state, step):
    if step == 1:
        state["copy"][2] = state["model"][2]


def swap_blocks(state, step):
    state["copy"][0], state["model"][0] = state["model"][0], state["copy"][0]


def swap_hooked_heads(state, step):
    state["copy"][1], state["model"][2] = state["model"][2], state["copy"][1]


def hook_and_swap(state, step):
    if step == 0:
        state["model"][1].register_forward_hook(shift_output)
    if step == 2:
        state["copy"][1], state["model"][1] = state["model"][1], state["copy"][1]


def tie_and_hook(state, step):
    if step == 0:
        state["copy"][1] = state["model"][1]
    if step == 2:
        state["copy"][1].register_forward_hook(shift_output)


CHANGES = [
    replace_head, replace_nested, replace_block, replace_hooked_head, replace_model, replace_other,
    swap_layers, append_layer, append_nested, remove_layer, swap_keys, refresh_copy,
    refresh_copied_block, tie_block, tie_hooked_head, swap_blocks, swap_hooked_heads,
    hook_and_swap, tie_and_hook,
]  # fmt: skip
OTHERS = {
    "none": lambda model: Scale(0.75),
    "wrapper": Wrapper,
    "block": lambda model: model[0],
    "head": lambda model: model[1],
    "shared": lambda model: nn.Sequential(model[0], Scale(0.75)),
    "list": lambda model: [model[1], model[2]],
    "ema": lambda model: Ema(model[0]),
}


def list_modules(value):
    if isinstance(value, list):
        return value
    return [value.module if isinstance(value, Ema) else value]


def run_job(worker, change, other, is_reversed):
    model = nn.Sequential(nn.Sequential(Scale(0.5), Scale(0.6)), Scale(0.7), Scale(0.8))
    model[2].register_forward_hook(double_output)
    state = {"model": model, "copy": copy.deepcopy(model), "other": OTHERS[other](model)}
    state["optimizer"] = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
    state["outputs"] = []
    state = dict(reversed(state.items())) if is_reversed else state
    del model
    for step in worker.steps(state):
        change(state, step)
        state["optimizer"].zero_grad()
        for key in ("model", "copy", "other"):
            for module in list_modules(state[key]):
                output = module(torch.ones(1))
                output.backward()
                state["outputs"].append(output.item())
        module = output = None
        state["optimizer"].step()
    return state["outputs"]


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("other", OTHERS)
@pytest.mark.parametrize("change", CHANGES)
def test_program_resumes_exactly(change, other, is_reversed):
    arguments = run_job, change, other, is_reversed
    expected = LocalWorker(5).run_job(*arguments)
    for kill_steps in ([2, 4], [1, 3]):
        assert LocalWorker(5, kill_steps).run_job(*arguments) == expected
