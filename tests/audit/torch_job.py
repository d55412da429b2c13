"""The audited job with a PyTorch network: by worker.all_reduce, or by DistributedDataParallel."""

from functools import partial

from torch.nn.parallel import DistributedDataParallel
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader, init_process_group
from tests.audit import computation, job, network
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


def train(worker):
    job.train(worker, prepare_network)


def prepare_network(worker, workload, directory, state):
    network.add_network(workload, worker.rank, state)
    if workload.framework != "ddp":
        loader = job.create_loader(workload, directory, workload.batch_size, allow_s3=True)
        return loader, partial(run_reduced_step, worker, state)
    init_process_group(worker)
    wrapper = DistributedDataParallel(state["network"], bucket_cap_mb=0.005)
    loader = StatefulDataLoader(
        [computation.create_record(workload, i) for i in range(workload.record_count)],
        workload.batch_size,
        sampler=RankSampler(workload, worker.rank),
        num_workers=workload.seed % 2,
        collate_fn=list,
    )
    return TorchLoader(loader, EPOCH_COUNT), partial(run_ddp_step, wrapper, state)


def run_reduced_step(worker, state, records):
    loss = network.backpropagate(state["network"], records)
    network.assign_gradients(state, worker.all_reduce(network.flatten_gradients(state)))
    network.update_parameters(state)
    return loss


def run_ddp_step(wrapper, state, records):
    loss = network.backpropagate(wrapper, records)
    network.update_parameters(state)
    return loss
