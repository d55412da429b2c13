"""Jobs for test_examples.py. Each emits one JSON line for each record that it applies."""

import json

import stepmark


def emit_records(worker, dataset, **options):
    state = {"record_count": 0}
    loader = stepmark.Loader(dataset, batch_size=8, seed=5, **options)
    for batch in worker.steps(state, loader):
        state["record_count"] += worker.all_reduce(len(batch.ids))
        for record_id, record in zip(batch.ids.tolist(), batch.records, strict=True):
            worker.emit(json.dumps([batch.epoch, record_id, record]).encode() + b"\n")


def read_parquet(worker):
    emit_records(worker, stepmark.ParquetDataset(worker.args[0], columns=["value"]), epochs=2)


def mask_token(record, rng):
    return {"tokens": record.tolist(), "masked_index": int(rng.integers(len(record)))}


def read_tokens(worker):
    dataset = stepmark.NpyDataset(worker.args[0], sequence_length=4)
    emit_records(worker, dataset, epochs=2, transform=mask_token)


def read_jsonl(worker):
    options = json.loads(worker.args[1]) if worker.args[1:] else None
    emit_records(worker, stepmark.JsonlDataset(worker.args[0], storage_options=options), epochs=2)


def read_jsonl_in_order(worker):
    emit_records(worker, stepmark.JsonlDataset(worker.args[0]), shuffle=False, prefetch=0)
