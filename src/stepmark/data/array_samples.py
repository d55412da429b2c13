"""Digests arrays that may be too large to read at each start, such as mapped files."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from stepmark.data.digests import compute_value_digest

_RUN_BYTES = 64 * 1024


def compute_sample_digest(array: NDArray[Any], max_bytes: int) -> int:
    """Cover all elements, or else evenly spaced runs of them with about max_bytes in total."""
    array = np.asarray(array)
    if array.nbytes <= max_bytes:
        return compute_value_digest(array)
    if array.flags.f_contiguous:
        array = array.T
    elements = array.reshape(-1) if array.flags.c_contiguous else array.flat
    length = max(min(_RUN_BYTES, max_bytes // 2) // array.itemsize, 1)
    starts = np.linspace(0, max(array.size - length, 0), max(max_bytes // _RUN_BYTES, 2), dtype=int)
    return compute_value_digest([array.shape, *(elements[s : s + length] for s in starts)])
