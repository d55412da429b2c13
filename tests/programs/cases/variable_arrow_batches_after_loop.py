"""Filtered Arrow tables are collected in a list, and concatenated after the loop."""

# changed_names = ["tables"]

import json
from pathlib import Path

import pyarrow
from project.regression import emit_values

import stepmark


def train(worker):
    tables = []
    state = {"row_count": 0}
    loader = stepmark.Loader(stepmark.JsonlDataset("data/shard-0.jsonl"), batch_size=1)
    for batch in worker.steps(state, loader):
        table = pyarrow.Table.from_pylist(list(batch.records))
        tables.append(table.filter(table["label"].cast("bool")))
        state["row_count"] += table.num_rows
        emit_values(worker, state["row_count"])
    Path("result.json").write_text(json.dumps(pyarrow.concat_tables(tables).to_pydict()))
