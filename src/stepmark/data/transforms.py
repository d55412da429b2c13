"""The Loader's `transform`."""

import threading
from collections.abc import Callable, Mapping
from concurrent.futures import CancelledError
from functools import partial
from typing import Any

import numpy as np

from stepmark.data.global_draws import call_user_code
from stepmark.data.order.permutation import create_record_generators
from stepmark.data.order.records import list_records
from stepmark.data.order.streams import Chunk
from stepmark.data.rules import apply_rule

Transform = Callable[[Any, np.random.Generator], Any]

_GROUP_RECORDS = 32
"""These share one check for global draws, and are repeated together."""


def transform_chunk(
    transform: Transform, chunk: Chunk, seed: int, cancelled: threading.Event
) -> Chunk:
    ids, epochs, records = chunk
    records, results = _list_inputs(records, len(ids)), []
    for start in range(0, len(ids), _GROUP_RECORDS):
        group = slice(start, start + _GROUP_RECORDS)
        results += call_user_code(
            partial(_transform_group, transform, seed, cancelled),
            (ids[group], epochs[group], records[group]),
        )
    return ids, epochs, results


def _list_inputs(records: Any, count: int) -> list[Any]:
    is_square = isinstance(records, tuple | Mapping) and len(records) == count > 0
    defect = "a transform gets the items of a dict or tuple, even if they are columns"
    if is_square and not apply_rule(2, defect):
        return list(records)
    return list_records(records, count)


def _transform_group(
    transform: Transform, seed: int, cancelled: threading.Event, chunk: Chunk
) -> list[Any]:
    ids, epochs, records = chunk
    results: list[Any] = []
    for record, rng in zip(records, create_record_generators(seed, epochs, ids), strict=True):
        if cancelled.is_set():
            raise CancelledError
        try:
            # A dataset in memory may return the same record in the next epoch.
            results.append(
                transform(record.copy() if type(record) in (dict, list) else record, rng)
            )
        except Exception as error:
            index = len(results)
            error.add_note(f"in transform of record id {ids[index]}, epoch {epochs[index]}")
            raise
    return results
