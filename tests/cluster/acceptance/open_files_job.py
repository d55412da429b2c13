"""Writes its result to files that it never closes."""

import gzip
import os

import numpy as np

import stepmark

if os.environ.get("USES_TORCH"):
    import torch
    from torchdata.stateful_dataloader import StatefulDataLoader

    from stepmark.integrations.torch import TorchLoader, init_process_group


class Results:
    file = None


class Summary:
    def __del__(self):
        with open(self.path, "a") as file:
            file.write(SETTINGS["text"])


summary = Summary()
SETTINGS = {"text": "once"}


def create_record(index):
    return index


def create_loader(worker):
    if not os.environ.get("USES_TORCH"):
        dataset = stepmark.GeneratedDataset(create_record, record_count=10)
        return stepmark.Loader(dataset, batch_size=1, seed=0)
    init_process_group(worker)
    torch.distributed.barrier()
    return TorchLoader(StatefulDataLoader(range(10), collate_fn=create_record), epochs=1)


def train(worker):
    global text_file, gzip_file
    path = worker.args[0]
    text_file = open(f"{path}.txt", "w")  # noqa: SIM115
    Results.file = open(f"{path}.attribute", "w")  # noqa: SIM115
    gzip_file = gzip.open(f"{path}.gz", "wt")  # noqa: SIM115
    train.file = open(f"{path}.function", "w")  # noqa: SIM115
    summary.path = f"{path}.summary"
    state = {"count": 0, "results": Results(), "large": np.zeros(4 << 20)}
    for _ in worker.steps(state, create_loader(worker), process_local=["gzip_file"]):
        state["count"] += worker.all_reduce(1)
    for file in (text_file, Results.file, gzip_file, train.file):
        file.write(str(state["count"]))
