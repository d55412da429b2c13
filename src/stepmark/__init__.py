"""Consistent checkpoints and bit-exact restarts for lockstep multi-worker jobs."""

import importlib
from typing import TYPE_CHECKING

from stepmark.errors import (
    CorruptionError,
    DataError,
    MismatchError,
    ReplayError,
    Rollback,
    StepmarkError,
    UsageError,
)

if TYPE_CHECKING:
    from stepmark.data import (
        ArrowDataset,
        Batch,
        BinaryDataset,
        Dataset,
        GeneratedDataset,
        JsonlDataset,
        Loader,
        MixedDataset,
        NpyDataset,
        PackedDataset,
        ParquetDataset,
        TarDataset,
    )
    from stepmark.reader.state import load_state
    from stepmark.state.resharding.old_values import OldValues
    from stepmark.worker.worker import Worker

__all__ = [
    "ArrowDataset",
    "Batch",
    "BinaryDataset",
    "CorruptionError",
    "DataError",
    "Dataset",
    "GeneratedDataset",
    "JsonlDataset",
    "Loader",
    "MismatchError",
    "MixedDataset",
    "NpyDataset",
    "OldValues",
    "PackedDataset",
    "ParquetDataset",
    "ReplayError",
    "Rollback",
    "StepmarkError",
    "TarDataset",
    "UsageError",
    "Worker",
    "load_state",
]
_MODULES = {
    "OldValues": "stepmark.state.resharding.old_values",
    "Worker": "stepmark.worker.worker",
    "load_state": "stepmark.reader.state",
}

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        """Import on first use, so that storage nodes, coordinators and agents load no NumPy."""
        if name not in __all__:
            raise AttributeError(f"module 'stepmark' has no attribute {name!r}")
        return getattr(importlib.import_module(_MODULES.get(name, "stepmark.data")), name)
