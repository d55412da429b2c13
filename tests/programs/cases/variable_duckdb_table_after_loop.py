"""Batches are inserted into an in-memory DuckDB table, which is aggregated after the loop."""

# changed_names = ["connection"]

import duckdb
from project.regression import emit_values

import stepmark


def train(worker):
    connection = duckdb.connect(config={"threads": 1})
    connection.execute("CREATE TABLE events (id INTEGER, label INTEGER)")
    loader = stepmark.Loader(stepmark.JsonlDataset("data/*.jsonl"), batch_size=4)
    for batch in worker.steps({}, loader):
        rows = [(record["id"], record["label"]) for record in batch.records]
        connection.executemany("INSERT INTO events VALUES (?, ?)", rows)
        emit_values(worker, batch.step, batch.ids)
    connection.sql("SELECT label, sum(id) FROM events GROUP BY 1 ORDER BY 1").to_csv("result.csv")
