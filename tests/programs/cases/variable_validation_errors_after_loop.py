"""A validation job keeps the exceptions of rejected records, and reports them after the loop."""

# changed_names = ["errors"]

from pathlib import Path

from project.regression import emit_values

import stepmark


def validate_record(record):
    if len(record["text"]) < 30:
        raise ValueError(f"record {record['id']} has fewer than 30 characters")


def train(worker):
    errors = []
    state = {"valid_count": 0}
    loader = stepmark.Loader(stepmark.JsonlDataset("data/shard-0.jsonl"), batch_size=1)
    for batch in worker.steps(state, loader):
        try:
            validate_record(batch.records[0])
            state["valid_count"] += 1
        except ValueError as error:
            errors.append((batch.step, error))
        emit_values(worker, state["valid_count"])
    Path("result.txt").write_text("\n".join(f"{step}: {error!r}" for step, error in errors))
