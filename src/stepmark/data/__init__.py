"""Datasets, the computed shuffle and the prefetching loader."""

from stepmark.data.arrays import BinaryDataset, NpyDataset
from stepmark.data.arrow import ArrowDataset
from stepmark.data.batch import Batch
from stepmark.data.compositions import MixedDataset, PackedDataset
from stepmark.data.generated import Dataset, GeneratedDataset
from stepmark.data.jsonl import JsonlDataset
from stepmark.data.loader import Loader
from stepmark.data.parquet import ParquetDataset
from stepmark.data.source import BatchSource, InputContext
from stepmark.data.tar import TarDataset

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
