"""The loop writes pseudo-labels into its dataset, which the next epoch reads 120 steps later."""

# refusal_names = ["dataset", "labels"]

import torch
from project.regression import emit_values
from torch.utils.data import Dataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


class PseudoLabelDataset(Dataset):
    def __init__(self):
        self.labels = torch.zeros(240)

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        return index, self.labels[index].item()


def train(worker):
    state, dataset = {"mean": 0.0}, PseudoLabelDataset()
    loader = StatefulDataLoader(dataset, batch_size=2)
    for batch in worker.steps(state, TorchLoader(loader, epochs=2)):
        indices, labels = batch.records
        state["mean"] = 0.9 * state["mean"] + 0.1 * (1 + labels.mean().item())
        dataset.labels[indices] = state["mean"]
        emit_values(worker, batch.step, state["mean"])
