"""The audited job with a PyTorch network: by worker.all_reduce, DDP, DDP with ZeRO, or FSDP2."""

import random
from functools import partial

import torch
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group
from tests.audit import computation, inputs, job, network
from tests.audit.probes import log_probe
from tests.audit.scenario import EPOCH_COUNT


class RankSampler:
    """This rank's share of each epoch, without the padding of DistributedSampler."""

    def __init__(self, workload, rank):
        self._workload = workload
        self._rank = rank
        self.set_epoch(0)

    def set_epoch(self, epoch):
        order = computation.shuffle_ids(self._workload, epoch)
        self._ids = computation.split_evenly(order, self._workload.world_size)[self._rank]

    def __iter__(self):
        return iter(self._ids)

    def __len__(self):
        return len(self._ids)


class ShufflingDataset(IterableDataset):
    """This rank's share, in an order that is drawn from the global generator record by record."""

    def __init__(self, workload, rank):
        self._workload = workload
        self._sampler = RankSampler(workload, rank)
        self.set_epoch = self._sampler.set_epoch

    def __iter__(self):
        ids = list(self._sampler)
        while ids:
            yield computation.create_record(self._workload, ids.pop(random.randrange(len(ids))))

    def __len__(self):
        return len(self._sampler)


def create_torch_loader(workload, rank):
    options = {"num_workers": workload.seed % 2, "collate_fn": list}
    if workload.draws_in_loader:
        random.seed(workload.seed + rank)
        dataset = ShufflingDataset(workload, rank)
    else:
        dataset = [computation.create_record(workload, i) for i in range(workload.record_count)]
        options["sampler"] = RankSampler(workload, rank)
    return TorchLoader(StatefulDataLoader(dataset, workload.batch_size, **options), EPOCH_COUNT)


def train(worker):
    job.train(worker, prepare_network)


def prepare_network(worker, workload, directory, state):
    network.add_network(workload, worker.rank, state)
    module = state["network"]
    if workload.framework == "ddp":
        loader = create_torch_loader(workload, worker.rank)
    else:
        loader = inputs.create_job_loader(workload, directory)
    if workload.framework == "torch":
        return loader, partial(run_reduced_step, worker, state)
    init_process_group(worker)
    if workload.framework == "fsdp":
        fully_shard(module[0])
        wrapper = fully_shard(module)
        network.add_optimizer(state, torch.optim.Adam)
    else:
        wrapper = DistributedDataParallel(module, bucket_cap_mb=0.005)
    if workload.framework == "zero":
        network.add_optimizer(
            state, partial(ZeroRedundancyOptimizer, optimizer_class=torch.optim.Adam)
        )
    log_probe("path", name=f"process group on the backend {torch.distributed.get_backend()}")
    return loader, partial(run_distributed_step, wrapper, state)


def run_reduced_step(worker, state, records):
    loss = network.backpropagate(state["network"], records)
    network.assign_gradients(state, worker.all_reduce(network.flatten_gradients(state)))
    network.update_parameters(state)
    return loss


def run_distributed_step(wrapper, state, records):
    random.random()  # The job's own draws must not change the loader's order after a resume.
    loss = network.backpropagate(wrapper, records)
    network.update_parameters(state)
    return loss
