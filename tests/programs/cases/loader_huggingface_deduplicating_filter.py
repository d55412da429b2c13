"""Each rank filters its share of a JSON stream through a set of the prefixes seen so far."""

# workers = 2
# refusal_names = ["prefixes"]

import json
from pathlib import Path

import datasets
from datasets.distributed import split_dataset_by_node
from project.regression import emit_values
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.integrations.torch import TorchLoader


def read_records(paths):
    for path in paths:
        with open(path) as file:
            yield from map(json.loads, file)


def is_unique(record, prefixes):
    prefix = record["text"][:10]
    is_new = prefix not in prefixes
    prefixes.add(prefix)
    return is_new


def train(worker):
    state = {"prefixes": set(), "record_count": 0}
    paths = [f"data/shard-{index}.jsonl" for index in range(4)]
    stream = datasets.IterableDataset.from_generator(read_records, gen_kwargs={"paths": paths})
    stream = split_dataset_by_node(stream, worker.rank, 2)
    stream = stream.filter(lambda record: is_unique(record, state["prefixes"]))
    loader = StatefulDataLoader(stream.select_columns(["id", "text"]), batch_size=1)
    for batch in worker.steps(state, TorchLoader(loader, max_batches=64)):
        if batch.records is not None:
            state["record_count"] += 1
            emit_values(worker, batch.records["id"], batch.records["text"])
    Path(f"result-{worker.rank}.txt").write_text("\n".join(sorted(state["prefixes"])))
