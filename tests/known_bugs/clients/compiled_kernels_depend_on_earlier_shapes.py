"""A resumed process compiles other kernels for the same input, whose sums have other bits.

--control passes dynamic=False.
"""

import os

from harness import IS_CONTROL, describe_difference, run_job, run_main

SOURCE = """
import torch

def train(worker):
    torch.manual_seed(0)
    layers = torch.nn.Linear(64, 256), torch.nn.GELU(), torch.nn.LayerNorm(256)
    model = torch.nn.Sequential(*layers, torch.nn.Linear(256, 64))
    compute_loss = torch.compile(
        lambda values: model(values).softmax(-1).square().mean(), dynamic=json.loads(sys.argv[1])
    )
    for step in worker.steps({"model": model}, range(12), process_local=["compute_loss"]):
        kill_if_requested(worker, step)
        model.zero_grad()
        (loss := compute_loss(torch.randn([37, 300][step] if step < 2 else 5000, 64))).backward()
        sums = [parameter.grad.double().abs().sum().item() for parameter in model.parameters()]
        emit_json(worker, [loss.item(), sums])
"""


def find_violation(directory):
    os.environ["OMP_NUM_THREADS"] = "2"
    arguments = ["false" if IS_CONTROL else "null"]
    settings = {"workers": 1, "arguments": arguments, "options": ["--checkpoint-steps", 5]}
    reference = run_job(directory, SOURCE, "reference", **settings).require_success()
    return describe_difference(reference, run_job(directory, SOURCE, kill_steps=[7], **settings))


run_main(find_violation)
