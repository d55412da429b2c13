"""Datasets, the computed shuffle and the prefetching loader."""

from stepmark.data.batch import Batch
from stepmark.data.compositions import MixedDataset, PackedDataset
from stepmark.data.formats.arrays import BinaryDataset, NpyDataset
from stepmark.data.formats.arrow import ArrowDataset
from stepmark.data.formats.jsonl import JsonlDataset
from stepmark.data.formats.parquet import ParquetDataset
from stepmark.data.formats.tar import TarDataset
from stepmark.data.generated import Dataset, GeneratedDataset
from stepmark.data.loader import Loader
from stepmark.data.source import BatchSource, InputContext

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
