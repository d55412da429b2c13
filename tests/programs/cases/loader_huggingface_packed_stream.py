"""A JSONL stream is filtered, and packed into sequences by a batched map."""

import datasets
import torch
from project.checksum import run_checksum_loop
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def pack_tokens(columns):
    tokens = list(" ".join(columns["text"]).encode())
    return {"tokens": [tokens[start : start + 16] for start in range(0, len(tokens) - 15, 16)]}


def collate_tokens(records):
    return torch.tensor([record["tokens"] for record in records])


def train(worker):
    stream = datasets.load_dataset("json", data_files="data/*.jsonl", split="train", streaming=True)
    stream = stream.filter(lambda record: record["id"] % 5 > 0).select_columns("text")
    stream = stream.map(pack_tokens, batched=True, batch_size=10, remove_columns="text")
    loader = StatefulDataLoader(stream, batch_size=4, collate_fn=collate_tokens)
    run_checksum_loop(worker, TorchLoader(loader, max_batches=80))
