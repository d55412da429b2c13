"""Everything that determines a source's record order, in a form that a checkpoint can hold."""

import base64
import os
from dataclasses import replace
from typing import NoReturn

import msgspec
import numpy as np

from stepmark.compatibility import zstd
from stepmark.data.compositions import PackedDataset
from stepmark.data.generated import GeneratedDataset
from stepmark.data.layout import DatasetLayout, IntArray, compute_starts
from stepmark.data.order.mixing import MixedSource
from stepmark.data.order.packing import PackedSource
from stepmark.data.order.streams import EpochSource, ReadSettings, RecordSource


class DatasetDescription(msgspec.Struct, frozen=True, tag="dataset"):
    """The sizes are arrays that _encode_sizes has packed. `seed` may exceed 64 bits."""

    seed: str | None
    window_blocks: int
    block_sizes: bytes
    block_bytes: int
    run_sizes: bytes | None
    interleaves_runs: bool
    has_rank_windows: bool
    shard_sizes: bytes
    paths: list[bytes] | None
    """Of each shard of a file dataset."""

    def create_source(self, settings: ReadSettings) -> EpochSource:
        """The result has the record order, but cannot read."""
        layout = DatasetLayout(
            fingerprint="",
            block_starts=_decode_starts(self.block_sizes),
            block_bytes=self.block_bytes,
            create_reader=_refuse_read,
            shard_starts=_decode_starts(self.shard_sizes),
            create_loader=None if self.paths is None else _refuse_read,
            list_paths=None if self.paths is None else self._list_paths,
            sequential_runs=None if self.run_sizes is None else _decode_starts(self.run_sizes),
            interleaves_runs=self.interleaves_runs,
            has_rank_windows=self.has_rank_windows,
        )
        seed = None if self.seed is None else int(self.seed)
        settings = replace(settings, seed=seed, shuffle_blocks=self.window_blocks)
        return EpochSource(layout, settings, has_user_code=False, is_pure=True)

    def _list_paths(self) -> list[str]:
        return list(map(os.fsdecode, self.paths or []))


class MixDescription(msgspec.Struct, frozen=True, tag="mix"):
    shares: list[float]
    datasets: list["Description"]

    def create_source(self, settings: ReadSettings) -> MixedSource:
        sources = [dataset.create_source(settings) for dataset in self.datasets]
        return MixedSource(list(sources), self.shares, settings)


class PackingDescription(msgspec.Struct, frozen=True, tag="packing"):
    documents: MixDescription
    sequence_length: int
    pad_token: int | None

    def create_source(self, settings: ReadSettings) -> PackedSource:
        unused = GeneratedDataset(_refuse_read, record_count=0)
        dataset = PackedDataset(unused, self.sequence_length, pad_token=self.pad_token)
        return PackedSource(dataset, self.documents.create_source(settings))


Description = DatasetDescription | MixDescription | PackingDescription


def encode_source(source: RecordSource) -> str:
    encoded = zstd.compress(msgspec.msgpack.encode(_describe_source(source)))
    return base64.b64encode(encoded).decode()


def decode_source(text: str, settings: ReadSettings) -> RecordSource:
    encoded = zstd.decompress(base64.b64decode(text))
    description: Description = msgspec.msgpack.decode(encoded, type=Description)
    return description.create_source(settings)


def _describe_source(source: RecordSource) -> Description:
    if isinstance(source, MixedSource):
        return _describe_mix(source)
    if isinstance(source, PackedSource):
        dataset, documents = source.dataset, _describe_mix(source.documents)
        return PackingDescription(documents, dataset.sequence_length, dataset.pad_token)
    assert isinstance(source, EpochSource)
    layout, seed = source.layout, source.settings.seed
    return DatasetDescription(
        None if seed is None else str(seed),
        source.window_blocks,
        _encode_sizes(layout.block_starts),
        layout.block_bytes,
        None if layout.sequential_runs is None else _encode_sizes(layout.sequential_runs),
        layout.interleaves_runs,
        layout.has_rank_windows,
        _encode_sizes(layout.shard_starts),
        list(map(os.fsencode, layout.list_paths())) if layout.list_paths else None,
    )


def _describe_mix(source: MixedSource) -> MixDescription:
    return MixDescription(source.shares, list(map(_describe_source, source.sources)))


def _encode_sizes(starts: IntArray) -> bytes:
    """The bytes of equal significance are adjacent, which compresses better."""
    return np.diff(starts).astype("<i8").view(np.uint8).reshape(-1, 8).T.tobytes()


def _decode_starts(sizes: bytes) -> IntArray:
    return compute_starts(np.frombuffer(sizes, np.uint8).reshape(8, -1).T.copy().view("<i8")[:, 0])


def _refuse_read(_: object) -> NoReturn:
    raise TypeError("a source from a checkpoint's description has no records to read")
