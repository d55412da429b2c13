"""A stream's map function assigns token ids on first sight. The vocabulary is in the state."""

import itertools

import datasets
import torch
from project.regression import emit_values
from torch import nn
from torch.nn import functional
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def train(worker):
    torch.manual_seed(0)
    vocabulary = {}

    def encode_bigrams(record):
        pairs = itertools.pairwise(record["text"].split()[:3])
        return {"tokens": [vocabulary.setdefault(" ".join(p), len(vocabulary)) for p in pairs]}

    stream = datasets.load_dataset("json", data_files="data/*.jsonl", split="train", streaming=True)
    stream = stream.map(encode_bigrams).with_format("torch")
    model = nn.EmbeddingBag(128, 2)
    optimizer = torch.optim.Adagrad(model.parameters(), 0.1)
    state = {"model": model, "optimizer": optimizer, "vocabulary": vocabulary}
    for batch in worker.steps(
        state, TorchLoader(StatefulDataLoader(stream, batch_size=4), max_batches=32)
    ):
        loss = functional.cross_entropy(model(batch.records["tokens"]), batch.records["label"])
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        emit_values(worker, loss.item(), len(vocabulary))
