"""The Loader's `transform`."""

import threading
from collections.abc import Callable
from concurrent.futures import CancelledError
from functools import partial
from typing import Any

import numpy as np

from stepmark.data.global_draws import call_user_code
from stepmark.data.order.permutation import create_record_generators
from stepmark.data.order.streams import Chunk
from stepmark.errors import DataError

Transform = Callable[[Any, np.random.Generator], Any]

_GROUP_RECORDS = 32
"""These share one check for global draws, and are repeated together."""


def transform_chunk(
    transform: Transform, chunk: Chunk, seed: int, cancelled: threading.Event
) -> Chunk:
    ids, epochs, records = chunk
    if len(records) != len(ids):
        raise DataError(f"the dataset returned {len(records)} records for {len(ids)} ids")
    records, results = list(records), []
    for start in range(0, len(ids), _GROUP_RECORDS):
        group = slice(start, start + _GROUP_RECORDS)
        results += call_user_code(
            partial(_transform_group, transform, seed, cancelled),
            (ids[group], epochs[group], records[group]),
        )
    return ids, epochs, results


def _transform_group(
    transform: Transform, seed: int, cancelled: threading.Event, chunk: Chunk
) -> list[Any]:
    ids, epochs, records = chunk
    results: list[Any] = []
    for record, rng in zip(records, create_record_generators(seed, epochs, ids), strict=True):
        if cancelled.is_set():
            raise CancelledError
        try:
            results.append(transform(record, rng))
        except Exception as error:
            index = len(results)
            error.add_note(f"in transform of record id {ids[index]}, epoch {epochs[index]}")
            raise
    return results
