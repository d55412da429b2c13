"""Keeps the Hugging Face streams that a framework evaluates on unchanged between two steps."""

from collections.abc import Iterable
from typing import Any

from stepmark.encoding import is_library_instance

_FILE_SYSTEM_CACHE = "_IterableDataset__hffs_cache"
"""An alias of the process's cache of the Hub's listings, which only `pickle` reads."""


class EvaluationStreams:
    """A stream records its last pass's position for `state_dict`. The next pass does not use it."""

    def __init__(self, datasets: Iterable[Any]) -> None:
        self._initial_fields = [
            (stream, {"_state_dict": vars(stream).get("_state_dict"), _FILE_SYSTEM_CACHE: {}})
            for stream in datasets
            if is_library_instance(stream, "datasets", "IterableDataset")
        ]
        self.reset_positions()

    def reset_positions(self) -> None:
        """Call it before StepLoop.end_step."""
        for stream, fields in self._initial_fields:
            vars(stream).update(fields)
