"""A map-style Hugging Face dataset is split, and augmented on access."""

import datasets
import torch
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def add_noise(columns):
    features = torch.tensor(columns["features"])
    return {"features": features + 0.1 * torch.randn_like(features)}


def collate_features(records):
    return torch.stack([record["features"] for record in records])


def train(worker):
    torch.manual_seed(0)
    dataset = datasets.load_dataset("json", data_files="data/*.jsonl", split="train")
    dataset = dataset.train_test_split(0.5, seed=0)["train"].with_transform(add_noise)
    loader = StatefulDataLoader(dataset, batch_size=4, shuffle=True, collate_fn=collate_features)
    run_checksum_loop(worker, TorchLoader(loader, epochs=3))
