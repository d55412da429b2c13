"""Forward hooks collect activation maxima in inference mode, for quantization after the loop."""

from functools import partial

import numpy as np
import torch
from project.regression import emit_values
from torch import nn


@torch.inference_mode()
def train(worker):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.GELU(), nn.Linear(4, 4)).eval()
    scales = {}

    def record_maximum(name, module, inputs, output):
        maximum = inputs[0].abs().amax(0)
        scales.setdefault(name, maximum).clamp_(min=maximum)

    hooks = [
        module.register_forward_hook(partial(record_maximum, name))
        for name, module in model.named_children()
    ]
    for _ in worker.steps({"scales": scales}, range(36)):
        emit_values(worker, model(torch.randn(8, 4)).sum().item())
    for hook in hooks:
        hook.remove()
    np.save("result.npy", (model[0].weight * scales["0"] * 127).round().numpy())
