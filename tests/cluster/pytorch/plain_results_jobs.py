"""Jobs for test_plain_results.py."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.checkpoint.state_dict import StateDictOptions, set_model_state_dict
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import stepmark
from stepmark.integrations.torch import init_process_group


def use_collectives(worker):
    init_process_group(worker)
    torch.manual_seed(0)
    model = torch.nn.Linear(2, 2)
    weights = {"weight": torch.ones(2, 2), "bias": torch.ones(2)} if worker.rank == 0 else {}
    options = StateDictOptions(full_state_dict=True, broadcast_from_rank0=True)
    buffer = torch.empty(0)
    for step in worker.steps({}, range(3), save_variables=False):
        if "layout" in worker.args:
            value = torch.randn(2, 3, 4, 5).to(memory_format=torch.channels_last)
            for result, factor in ((worker.all_reduce(value), 2), (worker.broadcast(value), 1)):
                assert result.stride() == value.stride() and torch.equal(result, factor * value)
            is_last = worker.rank == 1  # The other rank's argument has no such order.
            total = worker.all_reduce(value if is_last else torch.zeros(value.shape))
            for result in (total, worker.broadcast(value if is_last else None, 1)):
                assert result.stride() == value.stride() and torch.equal(result, value)
            assert worker.broadcast(value if is_last else value.contiguous()).is_contiguous()
            dense = value.contiguous()
            terms = (value, dense, dense) if is_last else (dense, value, dense)
            totals = worker.all_reduce({"terms": terms})["terms"]
            assert [t.stride() for t in totals] == [value.stride(), value.stride(), dense.stride()]
            assert all(torch.equal(t, 2 * value) for t in totals)
            outputs = [torch.zeros(300_000)] * 2  # A common mistake, which Gloo accepts.
            dist.all_gather(outputs, torch.full([300_000], float(worker.rank)))
            assert (outputs[0] == 1).all()
        if "resize" in worker.args:
            dist.all_reduce(buffer.resize_(100 * (step + 1)).fill_(1))
            dist.broadcast(buffer, 0)
            assert worker.all_reduce(buffer).tolist() == [4] * 100 * (step + 1)
        if "load" in worker.args:
            set_model_state_dict(model, dict(weights), options=options)
            assert model.weight.sum() == 4
        worker.emit(b".")


class Network(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.backbone = torch.nn.Linear(8, 512)
        self.heads = torch.nn.ModuleList(torch.nn.Linear(512, 512) for _ in range(2))

    def forward(self, inputs, uses_second_head: bool):
        hidden = self.backbone(inputs)
        hidden = torch.tanh(hidden) * torch.sigmoid(hidden) + hidden * hidden / 3
        outputs = self.heads[0](hidden)
        return outputs + self.heads[1](hidden) if uses_second_head else outputs


def compress_signs(_state, bucket):
    buffer = bucket.buffer()
    work = dist.all_reduce(buffer.sign() * buffer.abs().mean(), async_op=True)
    return work.get_future().then(lambda future: future.value()[0])


def train(worker):
    """With a frozen backbone, each window of 4 steps uses the second head only at its start."""
    variant = worker.args[0]
    init_process_group(worker)
    torch.manual_seed(0)
    model = network = Network()
    if variant == "script":
        model = torch.jit.script(network)
    else:
        model = DistributedDataParallel(network, find_unused_parameters=variant == "frozen")
        network.backbone.requires_grad_(variant != "frozen")
    if variant == "hook":
        model.register_comm_hook(None, compress_signs)
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    torch.manual_seed(worker.rank)
    loader = stepmark.Loader(stepmark.GeneratedDataset(abs, record_count=24), batch_size=1)
    for batch in worker.steps({"model": model, "optimizer": optimizer}, loader):
        step = batch.step
        if variant == "frozen":
            model.require_backward_grad_sync = step % 4 == 3
        arguments = torch.randn(4, 8), variant != "frozen" or step % 4 == 0
        with ThreadPoolExecutor(1) as executor:  # PyTorch keeps some settings for each thread.
            outputs = (
                executor.submit(model, *arguments).result()
                if variant == "script"
                else model(*arguments)
            )
        outputs.square().mean().backward()
        if step % 4 == 3:
            optimizer.step()
            optimizer.zero_grad()
        worker.emit(f"{[p.double().sum().item() for p in model.parameters()]}\n".encode())


def train_sharded(worker):
    """The root has no parameter. Each window of 4 steps uses the second head only at its start."""
    variant = worker.args[0]
    init_process_group(worker)
    torch.manual_seed(0)
    model = Network()
    for layer in (model.backbone, *model.heads, model):
        fully_shard(layer)
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    torch.manual_seed(worker.rank)
    evaluate = torch.no_grad()(lambda: model(torch.ones(8), True).sum())
    if variant == "evaluation":
        evaluate()
    loader = stepmark.Loader(stepmark.GeneratedDataset(abs, record_count=24), batch_size=1)
    for batch in worker.steps({"model": model, "optimizer": optimizer}, loader):
        step = batch.step
        model.set_requires_gradient_sync(variant != "skipped" or step % 4 == 3)
        loss = model(torch.randn(4, 8), step % 4 == 0).square().mean()
        loss.backward()
        if step % 4 == 3:
            optimizer.step()
            optimizer.zero_grad()
        values = [evaluate() if variant == "evaluation" and step == 4 else loss.detach()] * 2
        if variant == "evaluation":
            dist.all_gather_object(values, values[0])
        worker.emit(f"{[value.item() for value in values]}\n".encode())


def read_loader_outside_the_loop(worker):
    """Record the order of a pass after the loop. The first process then kills itself."""
    from torchdata.stateful_dataloader import StatefulDataLoader

    from stepmark.integrations.torch import TorchLoader

    torch.manual_seed(0)
    loader = StatefulDataLoader(range(24), 8, shuffle=True)
    batches = worker.steps({}, TorchLoader(loader))
    next(iter(loader))
    for _ in batches:
        worker.emit(b".")
    path = Path(worker.args[0])
    is_first_process = not path.exists()
    with path.open("a") as file:
        print(torch.cat(list(loader)).tolist(), file=file)
    if is_first_process:
        os.kill(os.getpid(), signal.SIGKILL)
