"""Each step also takes a batch from the iterator of a plain DataLoader."""

# changed_names = ["auxiliary_batches"]

import torch
from project.classifier import create_dataset, split_records
from project.regression import create_loader, emit_values
from torch.utils.data import DataLoader


def train(worker):
    auxiliary_batches = iter(DataLoader(create_dataset(128), batch_size=4))
    state = {"difference": torch.zeros(4)}
    for batch in worker.steps(state, create_loader()):
        inputs, _ = next(auxiliary_batches)
        state["difference"] += (inputs - split_records(batch.records)[0]).mean(0)
        emit_values(worker, batch.step, batch.ids)
