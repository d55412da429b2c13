"""A small PyTorch classifier of the sign of the regression target."""

import numpy as np
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import TensorDataset

from project.regression import generate_rows


def create_model(seed=0):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Dropout(0.1), nn.Linear(8, 2))


def split_records(rows):
    return torch.tensor(rows[:, :4], dtype=torch.float32), torch.tensor(rows[:, 4] > 0).long()


def create_dataset(record_count=64):
    return TensorDataset(*split_records(generate_rows(np.arange(record_count))))


def compute_loss(model, records):
    """records are the rows of a stepmark.Loader, or the inputs and labels of a DataLoader."""
    inputs, labels = split_records(records) if isinstance(records, np.ndarray) else records
    return cross_entropy(model(inputs), labels)


def run_step(model, optimizer, records):
    optimizer.zero_grad()
    loss = compute_loss(model, records)
    loss.backward()
    optimizer.step()
    return loss.item()
