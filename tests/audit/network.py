"""The PyTorch share of the audited job: a network with dropout, and Adam. No Stepmark here."""

import torch
from torch import nn

FEATURE_COUNT = 24


class RunningShift(nn.Module):
    """Its result depends on attributes that no state_dict holds."""

    def __init__(self):
        super().__init__()
        self._call_count = 0
        self.hidden = torch.zeros(())
        self.recent_means = []

    def forward(self, values):
        shift = 0.1 * self.hidden.detach() + 0.01 * (self._call_count % 7 + sum(self.recent_means))
        self._call_count += 1
        self.hidden = values.mean()
        self.recent_means = [*self.recent_means[-2:], self.hidden.item()]
        return values + shift


def add_network(workload, rank, state):
    """Also seed the global generator, from which dropout draws."""
    torch.set_num_threads(1)
    torch.manual_seed(workload.seed)
    layers = [nn.Linear(FEATURE_COUNT, 64), nn.LayerNorm(64), nn.ReLU(), nn.Dropout(0.3)]
    layers.append(RunningShift())
    state["network"] = nn.Sequential(*layers, nn.Linear(64, 64), nn.Tanh(), nn.Linear(64, 1))
    add_optimizer(state, torch.optim.Adam)
    torch.manual_seed(workload.seed + 1 + rank)


def add_optimizer(state, create_optimizer):
    state["optimizer"] = create_optimizer(state["network"].parameters(), lr=0.01)
    state["scheduler"] = torch.optim.lr_scheduler.ExponentialLR(state["optimizer"], 0.98)


def backpropagate(network, records):
    """Return the loss as bytes. One constant row keeps the batch from being empty."""
    ids = torch.tensor([-1, *(record["id"] for record in records)], dtype=torch.float32)[:, None]
    loss = nn.functional.mse_loss(network((ids * torch.arange(FEATURE_COUNT)).sin()), ids.cos())
    loss.backward()
    return loss.detach().numpy().tobytes()


def flatten_gradients(state):
    return torch.cat([parameter.grad.view(-1) for parameter in state["network"].parameters()])


def assign_gradients(state, total):
    parameters = list(state["network"].parameters())
    slices = total.split([parameter.numel() for parameter in parameters])
    for parameter, values in zip(parameters, slices, strict=True):
        parameter.grad = values.view_as(parameter).clone()


def update_parameters(state):
    state["optimizer"].step()
    state["optimizer"].zero_grad()
    state["scheduler"].step()


class ReferenceNetworks:
    """Every rank's network in one process, each with its own state of the global generator."""

    def __init__(self, workload, states):
        self._rank_states = states
        self._states = [{} for _ in states]
        self._framework = workload.framework
        self._rng_states = []
        for rank, state in enumerate(self._states):
            add_network(workload, rank, state)
            self._rng_states.append(torch.get_rng_state())
        self._update_rank_states()

    def run_step(self, batches, sum_terms):
        """Return each rank's loss. sum_terms adds as worker.all_reduce does."""
        losses = []
        for rank, (state, records) in enumerate(zip(self._states, batches, strict=True)):
            torch.set_rng_state(self._rng_states[rank])
            losses.append(backpropagate(state["network"], records))
            self._rng_states[rank] = torch.get_rng_state()
        terms = [flatten_gradients(state) for state in self._states]
        if self._framework in ("ddp", "zero"):
            terms = [term * (1 / len(terms)) for term in terms]
        total = sum_terms(terms) / (len(terms) if self._framework == "fsdp" else 1)
        for state in self._states:
            assign_gradients(state, total)
            update_parameters(state)
        self._update_rank_states()
        return losses

    def _update_rank_states(self):
        """Give each rank the tensors, or the shards of them, that it holds in the job."""
        world_size = len(self._states)
        for rank, state in enumerate(self._states):
            moments = state["optimizer"].state_dict()["state"]
            if self._framework == "zero":
                owners = _partition_parameters(list(state["network"].parameters()), world_size)
                moments = {index: moments[index] for index in moments if owners[index] == rank}
            tensors = {"network": state["network"].state_dict(), "optimizer": moments}
            if self._framework == "fsdp":
                tensors = _select_shards(tensors, rank, world_size)
            self._rank_states[rank].update(tensors)


def _partition_parameters(parameters, world_size):
    """As ZeRO does: from the largest parameter on, each goes to the rank that has the least."""
    owners, sizes = {}, [0] * world_size
    for index, parameter in sorted(enumerate(parameters), key=lambda item: -item[1].numel()):
        owners[index] = sizes.index(min(sizes))
        sizes[owners[index]] += parameter.numel()
    return owners


def _select_shards(value, rank, world_size):
    if isinstance(value, dict):
        return {key: _select_shards(item, rank, world_size) for key, item in value.items()}
    if not value.dim():
        return value
    row_count = -(-len(value) // world_size)
    return value[rank * row_count : (rank + 1) * row_count]
