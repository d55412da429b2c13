"""Phases that share a DDP wrapper or a packed loader resume exactly."""

from tests.cluster.acceptance.test_phases import OPTIONS

SOURCE = """
import contextlib

import torch
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook
from torch.nn.parallel import DistributedDataParallel

import stepmark
from stepmark.integrations.torch import init_process_group


class Heads(nn.ModuleList):
    def forward(self, inputs, index):
        return self[index](inputs)


def train(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    heads = Heads(nn.Linear(4, 1) for _ in range(3))
    heads = DistributedDataParallel(heads, find_unused_parameters=True)
    body = DistributedDataParallel(nn.Sequential(nn.Linear(8, 16), nn.Linear(16, 4)))
    torch.manual_seed(1 + worker.rank)
    optimizer = torch.optim.SGD([*body.parameters(), *heads.parameters()], lr=0.01)
    state = {"body": body, "heads": heads, "optimizer": optimizer}
    texts = stepmark.GeneratedDataset(lambda ids: [[1]] * len(ids), record_count=10, version="1")
    loader = stepmark.Loader(stepmark.PackedDataset(texts, 1, pad_token=0), batch_size=1)
    for phase in range(3):
        if phase == 1:
            hook_state = PowerSGDState(None, start_powerSGD_iter=2, min_compression_rate=1)
            body.register_comm_hook(hook_state, powerSGD_hook)
        for batch in worker.steps(state, loader, last_phase=phase == 2):
            is_update = batch.step % 2  # The fifth step of a phase leaves its head marked as used.
            with contextlib.nullcontext() if is_update else heads.no_sync():
                loss = heads(body(torch.randn(4, 8)), phase).square().mean()
                loss.backward()
            if is_update:
                optimizer.step()
                optimizer.zero_grad()
            worker.emit(f"{phase} {loss.item()}\\n".encode())
"""


def test_third_phase_resumes_exactly(create_cluster, tmp_path):
    (tmp_path / "job.py").write_text(SOURCE)
    target, options = f"{tmp_path}/job.py:train", OPTIONS | {"workers": 2}
    expected = create_cluster("reference").run(target, **options).read_output()
    cluster = create_cluster()
    cluster.run(target, stop_at_step=12, exit_code=75, **options)
    assert cluster.run(target, **options).read_output() == expected
    assert len(expected.splitlines()) == 30
