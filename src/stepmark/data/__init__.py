"""Datasets, the computed shuffle and the prefetching loader."""

import importlib
from typing import TYPE_CHECKING

from stepmark.data.batch import Batch
from stepmark.data.compositions import MixedDataset, PackedDataset
from stepmark.data.generated import Dataset, GeneratedDataset
from stepmark.data.loader import Loader
from stepmark.data.source import BatchSource, InputContext

if TYPE_CHECKING:
    from stepmark.data.formats.arrays import BinaryDataset, NpyDataset
    from stepmark.data.formats.arrow import ArrowDataset
    from stepmark.data.formats.jsonl import JsonlDataset
    from stepmark.data.formats.parquet import ParquetDataset
    from stepmark.data.formats.tar import TarDataset

__all__ = [
    "ArrowDataset",
    "Batch",
    "BatchSource",
    "BinaryDataset",
    "Dataset",
    "GeneratedDataset",
    "InputContext",
    "JsonlDataset",
    "Loader",
    "MixedDataset",
    "NpyDataset",
    "PackedDataset",
    "ParquetDataset",
    "TarDataset",
]
_FORMAT_MODULES = {
    "ArrowDataset": "arrow",
    "BinaryDataset": "arrays",
    "JsonlDataset": "jsonl",
    "NpyDataset": "arrays",
    "ParquetDataset": "parquet",
    "TarDataset": "tar",
}

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        """Import a format on first use, because every generation starts a new process."""
        if name in _FORMAT_MODULES:
            module = importlib.import_module(f"{__name__}.formats.{_FORMAT_MODULES[name]}")
            return getattr(module, name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
