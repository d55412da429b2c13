"""Times TorchLoader's open and snapshot on a large table. Run it with each version in turn.

Usage: python journal/experiments/loader_tables.py DIRECTORY
"""

import logging
import sys
import time
from pathlib import Path

import datasets
import numpy as np
import pandas as pd
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark.data.source import InputContext
from stepmark.integrations.torch import TorchLoader

ROW_COUNT = 1_000_000


class Rows:
    def __init__(self, table):
        self.table = table

    def __len__(self):
        return len(self.table)

    def __getitem__(self, index):
        return index


def map_column(directory, create_value):
    if not directory.exists():
        column = [create_value() for _ in range(ROW_COUNT)]
        datasets.Dataset.from_dict({"value": column}).save_to_disk(directory)
    return datasets.load_from_disk(directory)


def generate_tables(directory):
    rng = np.random.default_rng(0)
    samples = [(f"/data/{index % 1000}/{index}.jpg", index % 1000) for index in range(ROW_COUNT)]
    yield "paths and labels", samples
    yield "DataFrame of paths and labels", pd.DataFrame(samples)
    yield "DataFrame of 1 GB", pd.DataFrame(rng.random((ROW_COUNT, 125)))
    yield "1 GB of text", map_column(directory / "text", lambda: rng.bytes(500).hex())
    tokens = map_column(directory / "tokens", lambda: rng.integers(50000, size=250, dtype=np.int32))
    yield "1 GB of tokens", tokens


if __name__ == "__main__":
    logging.disable()
    datasets.disable_progress_bars()
    for name, table in generate_tables(Path(sys.argv[1])):
        source, start_time = TorchLoader(StatefulDataLoader(Rows(table))), time.process_time()
        source.open(InputContext(0, 1, None, lambda own: [own], lambda *_: None))
        open_seconds = time.process_time() - start_time
        source.fetch_batch()
        start_time = time.process_time()
        source.get_cursor()
        print(
            f"{name}: open {open_seconds:.2f} s, snapshot {time.process_time() - start_time:.2f} s"
        )
