"""The Loader's `transform`."""

import threading
from collections.abc import Callable
from concurrent.futures import CancelledError
from typing import Any

import numpy as np

from stepmark.data.global_draws import call_user_code
from stepmark.data.permutation import create_record_generators
from stepmark.data.streams import Chunk
from stepmark.errors import DataError

Transform = Callable[[Any, np.random.Generator], Any]


def transform_chunk(
    transform: Transform, chunk: Chunk, seed: int, cancelled: threading.Event
) -> Chunk:
    ids, epochs, records = chunk
    if len(records) != len(ids):
        raise DataError(f"the dataset returned {len(records)} records for {len(ids)} ids")
    results: list[Any] = []
    for record, rng in zip(records, create_record_generators(seed, epochs, ids), strict=True):
        if cancelled.is_set():
            raise CancelledError
        try:
            results.append(call_user_code(transform, record, rng))
        except Exception as error:
            index = len(results)
            error.add_note(f"in transform of record id {ids[index]}, epoch {epochs[index]}")
            raise
    return ids, epochs, results
