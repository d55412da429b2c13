"""Features are extracted in inference mode. A handler lists the samples that fail to decode."""

# changed_names = ["embeddings"]

import json
from pathlib import Path

import numpy as np
import torch
import webdataset as wds
from project.regression import emit_values
from torch import nn
from torch.nn import functional
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def decode_sample(sample):
    record = json.loads(sample["json"])
    if record["id"] % 16 == 3:
        raise ValueError(f"invalid record {record['id']}")
    return torch.tensor(record["features"])


def train(worker):
    torch.manual_seed(0)
    encoder = nn.Linear(4, 3).eval()
    skipped, embeddings = [], []

    def record_error(error):
        skipped.append(str(error))
        return True

    dataset = wds.WebDataset("data/shard-{0..3}.tar", shardshuffle=False).map(
        decode_sample, handler=record_error
    )
    state = {"row_count": 0}
    for batch in worker.steps(
        state, TorchLoader(StatefulDataLoader(dataset, batch_size=3), max_batches=40)
    ):
        with torch.inference_mode():
            embeddings.append(functional.normalize(encoder(batch.records)))
        state["row_count"] += len(batch.records)
        emit_values(worker, state["row_count"])
    np.save("result.npy", torch.cat(embeddings).numpy())
    Path("result.json").write_text(json.dumps(skipped))
