"""Selects the variables that hold a dataset's records, which a resume compares though constant.

Other constants may differ between processes, as a temporary path or a handle does.
"""

from typing import Any

import numpy as np
import torch

from stepmark.data.array_samples import compute_sample_digest
from stepmark.integrations.torch.loader_variables import Digests, LoaderVariableReader

MAX_MAPPED_BYTES = 16 * 2**20
"""What each snapshot reads of all read-only arrays, which may be files of any size."""
_MIN_RECORD_COUNT = 16
_MAX_RECORD_DEPTH = 3
_NUMERIC_TYPES = (type(None), bool, int, float, bytes, np.number, np.bool_)


class RecordVariables:
    """Covers the dataset's attributes, and the globals of the job's file that the loader names."""

    def __init__(self, reader: LoaderVariableReader) -> None:
        values = {
            name: value
            for name, value in reader.leaves.items()
            if (name.startswith("dataset.") or "." not in name) and _holds_records(value)
        }
        # The reader's digest omits the content of a mapped file.
        self._mapped = {
            name: value
            for name, value in values.items()
            if isinstance(value, np.ndarray) and not (value.flags.writeable or value.flags.owndata)
        }
        self.digests = {name: reader.digests[name] for name in values} | self._sample_mappings()

    def list_changed_mappings(self) -> list[str]:
        """The loop may write to a file that the dataset maps."""
        return [n for n, digest in self._sample_mappings().items() if digest != self.digests[n]]

    def _sample_mappings(self) -> Digests:
        max_bytes = MAX_MAPPED_BYTES // max(len(self._mapped), 1)
        return {name: compute_sample_digest(v, max_bytes) for name, v in self._mapped.items()}


def _holds_records(value: Any) -> bool:
    if type(value) in (list, tuple):
        is_long = len(value) >= _MIN_RECORD_COUNT or all(map(_is_array, value))
        return bool(value) and is_long and _is_record(value[0], _MAX_RECORD_DEPTH)
    return _is_array(value) and bool(value.ndim) and max(value.shape) >= _MIN_RECORD_COUNT


def _is_array(value: Any) -> bool:
    if isinstance(value, np.ndarray):
        return value.dtype.kind in "biufc"
    return type(value) is torch.Tensor and not value.is_nested


def _is_record(value: Any, depth: int) -> bool:
    """A path or a URL is none, because the same data may be elsewhere on another machine."""
    if type(value) in (list, tuple, dict):
        items = value.values() if type(value) is dict else value
        return depth > 0 and all(_is_record(item, depth - 1) for item in items)
    if type(value) is str:
        return "/" not in value or (" " in value and not value.startswith("/"))
    return isinstance(value, _NUMERIC_TYPES) or _is_array(value)
