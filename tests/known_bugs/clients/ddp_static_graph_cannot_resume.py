"""A DDP job with static_graph=True cannot resume at a step that runs under no_sync.

--control passes static_graph=False.
"""

from harness import IS_CONTROL, describe_difference, run_job, run_main

SOURCE = """
from contextlib import nullcontext
import torch
from stepmark.integrations.torch import init_process_group

def train(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(
        torch.nn.Linear(8, 2), static_graph=json.loads(sys.argv[1])
    )
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    torch.manual_seed(1 + worker.rank)
    for step in worker.steps({"model": model, "optimizer": optimizer}, range(16)):
        kill_if_requested(worker, step)
        is_update = step % 4 == 0  # PyTorch requires a reduction in the first iteration.
        with nullcontext() if is_update else model.no_sync():
            loss = model(torch.randn(4, 8)).square().mean()
            loss.backward()
        if is_update:
            optimizer.step()
            optimizer.zero_grad()
        emit_json(worker, [step, loss.item()])
"""


def find_violation(directory):
    arguments = ["false" if IS_CONTROL else "true"]
    settings = {"workers": 2, "arguments": arguments, "options": ["--checkpoint-steps", 5]}
    reference = run_job(directory, SOURCE, "reference", **settings).require_success()
    return describe_difference(reference, run_job(directory, SOURCE, kill_steps=[7], **settings))


run_main(find_violation)
