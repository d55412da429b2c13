"""Changes shared submodules at random, and compares each resume with an uninterrupted run.

Run it with `scripts/test journal/experiments/shared_modules.py`.
"""

import copy
import random

import pytest
import torch
from torch import nn

from tests.unit.state.helpers import check_job


class Scale(nn.Module):
    def __init__(self, factor):
        super().__init__()
        self.factor, self.call_count, self.history = factor, 0, []
        self.weight = nn.Parameter(torch.rand(1))

    def forward(self, inputs):
        self.call_count += 1
        self.history.append(self.call_count)
        return inputs * self.factor * self.weight + sum(self.history)


def change_state(state, generator):
    key = generator.choice("abc")
    target, source = state[key], state[generator.choice("abc")]
    index, source_index = generator.randrange(len(target)), generator.randrange(len(source))
    match generator.randrange(10):
        case 0 | 1:
            target[index] = source[source_index]
        case 2:
            target.append(source[source_index])
        case 3 if len(target) > 1:
            del target[index]
        case 4:
            target[index] = Scale(generator.random())
        case 5:
            target[index] = copy.deepcopy(source[source_index])
        case 6:
            target[index], source[source_index] = source[source_index], target[index]
        case 7:
            target[index] = state["spare"]
        case 8:
            state["spare"] = Scale(generator.random())
        case 9 if len(target) == 2 and target[0] is not target[1]:
            state[key] = copy.deepcopy(target)


@pytest.mark.parametrize("seed", range(100))
def test_random_changes_resume_exactly(seed):
    def run_job(worker):
        state = {k: nn.Sequential(Scale(0.5 + i), Scale(0.25 + i)) for i, k in enumerate("abc")}
        state["spare"] = Scale(0.1)
        if seed % 3 == 0:
            state["c"][0] = state["a"][1]
        if seed % 5 == 0:
            state["c"][1] = state["spare"]
        for step in worker.steps(state):
            generator = random.Random(seed * 100 + step)
            for _ in range(generator.choice([0, 1, 1, 2])):
                change_state(state, generator)
            for module in state.values():
                module(torch.ones(1))
                for parameter in module.parameters():
                    parameter.data *= 1.5
        return [
            (name, layer.factor, layer.history, layer.weight.item())
            for name, layer in nn.ModuleDict(state).named_modules()
            if type(layer) is Scale
        ]

    check_job(run_job, step_count=5)
