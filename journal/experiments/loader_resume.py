"""Measures batch digests, and TorchLoader's reads and resumes. journal/torch-loader.md has results.

python journal/experiments/loader_resume.py [digests | large]
"""

import copy
import sys
import time
import timeit

import datasets
import msgspec
import numpy as np
import pyarrow as pa
import torch
from torch.utils.data import IterableDataset, TensorDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.data.source import InputContext
from stepmark.integrations.torch import TorchLoader

BATCH_SIZE = 32
STEP_COUNT = 1002
RECORD_COUNT = 2 * BATCH_SIZE * STEP_COUNT


class StatelessStream(IterableDataset):
    def __iter__(self):
        return (np.full(64, index) for index in range(RECORD_COUNT))


def create_stream():
    return datasets.Dataset.from_dict({"id": range(RECORD_COUNT)}).to_iterable_dataset(16)


DATASETS = {
    "tensors": lambda: TensorDataset(torch.arange(RECORD_COUNT * 64).reshape(-1, 64)),
    "stateless stream": StatelessStream,
    "Hugging Face stream": create_stream,
    "shuffled Hugging Face stream": lambda: create_stream().shuffle(seed=1, buffer_size=1000),
}
LARGE_DATASETS = {
    "tensors": DATASETS["tensors"],
    "1e6 dicts": lambda: [{"id": index, "text": f"record {index}"} for index in range(10**6)],
    "1 GB tensor": lambda: TensorDataset(torch.arange(2**27).reshape(-1, 32)),
}


def open_source(dataset, process_count):
    loader = StatefulDataLoader(dataset, BATCH_SIZE, num_workers=process_count)
    source = TorchLoader(loader, max_batches=4 * STEP_COUNT)
    source.open(InputContext(0, 1, None, lambda own: [own], lambda *_: None))
    return source


def time_reads(source, step, cursor, batch_count):
    start_time = time.perf_counter()
    source.start(step, cursor)
    for _ in range(batch_count):
        source.fetch_batch()
    return time.perf_counter() - start_time


def measure_loaders(factories):
    for name, create_dataset in factories.items():
        for process_count in (0, 2):
            dataset, start_time = create_dataset(), time.perf_counter()
            source = open_source(dataset, process_count)
            open_seconds = time.perf_counter() - start_time
            first_seconds = time_reads(source, 0, None, 2)
            batch_seconds = time_reads(source, 0, None, STEP_COUNT - 2) / (STEP_COUNT - 2)
            cursor_seconds = timeit.timeit(source.get_cursor, number=1)
            cursor = copy.deepcopy(source.get_cursor())
            source.close()
            source = open_source(create_dataset(), process_count)
            resume_seconds = time_reads(source, STEP_COUNT, cursor, 1)
            source.close()
            print(
                f"{name}, {process_count} processes: open {1e3 * open_seconds:.0f} ms, "
                f"first two batches {1e3 * first_seconds:.0f} ms, "
                f"batch {1e3 * batch_seconds:.2f} ms, "
                f"cursor {1e3 * cursor_seconds:.1f} ms, resume {1e3 * resume_seconds:.0f} ms"
            )


def measure_digests():
    from stepmark.data.digests import compute_value_digest  # Version 0.1.0 lacks it.

    records = [{"id": i, "text": "word " * 200, "tokens": list(range(50))} for i in range(256)]
    lines = [msgspec.json.encode(record) for record in records]
    table, images, ids = pa.Table.from_pylist(records), torch.rand(32, 3, 224, 224), np.arange(256)
    for name, function in {
        "parsing 256 JSON records": lambda: list(map(msgspec.json.decode, lines)),
        "their digest": lambda: compute_value_digest(records),
        "as an Arrow table": lambda: compute_value_digest(table),
        "a tensor of 19 MB": lambda: compute_value_digest(images),
        "an array of 256 integers": lambda: compute_value_digest(ids),
    }.items():
        print(f"{name}: {min(timeit.repeat(function, number=10, repeat=9)) * 100:.3f} ms")


if __name__ == "__main__":
    torch.set_num_threads(1)
    if "digests" in sys.argv:
        measure_digests()
    else:
        measure_loaders(LARGE_DATASETS if "large" in sys.argv else DATASETS)
