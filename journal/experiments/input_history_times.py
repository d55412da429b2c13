"""Times the input history of 9e9 records in 20,000 shards on 512 ranks, in one process."""

import time
from pathlib import Path

import msgspec
import numpy as np

import stepmark
from stepmark.data import InputContext
from stepmark.data.cursor import Cursor
from stepmark.data.history.audit import audit_cursors
from stepmark.data.history.records import generate_record_uses, list_step_records
from stepmark.data.history.replay import replay_history

SIZES = np.random.default_rng(0).lognormal(size=20_000)
SIZES = (SIZES / SIZES.sum() * 9e9).astype(int)
STEP = 3_000_000


def create_dataset(sizes):
    return stepmark.GeneratedDataset(np.asarray, shard_sizes=sizes)


def measure_seconds(function, *arguments):
    start, cpu_start = time.perf_counter(), time.process_time()
    result = function(*arguments)
    return (
        result,
        f"{time.perf_counter() - start:.2f} s ({time.process_time() - cpu_start:.2f} CPU)",
    )


def list_uses(cursor, record_id):
    return list(generate_record_uses(replay_history(cursor)[0], record_id))


MIX = stepmark.MixedDataset(map(create_dataset, np.split(SIZES, 10)), range(1, 11))
for name, dataset in {"one dataset": create_dataset(SIZES), "mix of 10": MIX}.items():
    for options in ({"global_batch_size": 4096}, {"batch_size": 8}):
        loader = stepmark.Loader(dataset, epochs=3, prefetch=0, **options)
        loader.open(InputContext(0, 512, Path(), lambda message: [message] * 512, print))
        _, start_time = measure_seconds(loader.start, 0, None)
        cursor = msgspec.convert(loader.get_cursor(), Cursor)
        position = replay_history(cursor)[0].compute_position(STEP)
        cursor = msgspec.structs.replace(cursor, step=STEP, position=position)
        loader.start(STEP, msgspec.to_builtins(cursor))
        ids = loader.fetch_batch().ids.tolist()
        cursor = msgspec.convert(loader.get_cursor(), Cursor)
        uses, step_time = measure_seconds(list_step_records, replay_history(cursor)[0], STEP, None)
        assert [use.id for use in uses[:8]] == ids
        assert len({use.id for use in uses}) == 4096
        found, id_time = measure_seconds(list_uses, cursor, uses[-1].id)
        assert found[-1] == uses[-1]
        audit, audit_time = measure_seconds(audit_cursors, [cursor], 512)
        assert not audit.exceptions
        print(
            f"{name}, {options}: cursor of {len(msgspec.msgpack.encode(cursor))} bytes, start "
            f"{start_time}, --step {step_time}, --id {id_time}, audit {audit_time}"
        )
