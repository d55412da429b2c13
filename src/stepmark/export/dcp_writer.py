"""Writes a checkpoint in the format of torch.distributed.checkpoint. This module imports torch."""

import io
import pickle
from collections import deque
from collections.abc import Iterator
from typing import Any

import torch
import xxhash
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner
from torch.distributed.checkpoint.filesystem import CURRENT_DCP_VERSION, _StorageInfo
from torch.distributed.checkpoint.metadata import (
    BytesStorageMetadata,
    ChunkStorageMetadata,
    Metadata,
    MetadataIndex,
    TensorProperties,
    TensorStorageMetadata,
)

from stepmark.errors import UsageError
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.destination import open_destination, start_export
from stepmark.export.earlier_files import DCP_METADATA_NAME
from stepmark.export.parameter_names import read_named_state
from stepmark.parts.layout import split_part
from stepmark.reader.shards import ShardCollector, check_complete, replace_shards
from stepmark.state.torch.sharding import ZERO_RANKS_KEY


def export_dcp(reader: CheckpointReader, url: str, rank: int, overwrite: bool) -> None:
    """Export the state of `rank` with the other ranks' shards. It holds one rank at a time."""
    writer = _DcpWriter(*reader.list_ranks(rank))
    names = [DCP_METADATA_NAME]
    with reader.hold_lease(), start_export(open_destination(url, overwrite), overwrite) as export:
        for source_rank in writer.iterate_ranks():
            state = read_named_state(split_part(reader.read_part(source_rank))[0])
            name, content = writer.encode_rank(source_rank, state)
            del state
            export.write_file(name, content)
            names.append(name)
        export.publish_file(DCP_METADATA_NAME, pickle.dumps(writer.metadata))
        export.delete_files(name for name in export.earlier_names if name not in names)


class _DcpWriter:
    """A data file's name has its digest, so an earlier export is valid until its `.metadata` is."""

    def __init__(self, rank: int) -> None:
        self.metadata = Metadata({}, {}, {}, version=CURRENT_DCP_VERSION)
        self._rank = rank
        self._collectors: dict[str, ShardCollector] = {}
        self._zero_ranks: set[int] = set()

    def iterate_ranks(self) -> Iterator[int]:
        """The caller encodes each rank before it asks for the next."""
        yield self._rank
        missing_ranks = (collector.missing_ranks for collector in self._collectors.values())
        yield from sorted(self._zero_ranks.union(*missing_ranks) - {self._rank})
        for key, collector in self._collectors.items():
            check_complete(key, collector.missing_ranks)

    def encode_rank(self, rank: int, state: Any) -> tuple[str, memoryview]:
        """Return the name and the content of the rank's data file."""
        file, locations = io.BytesIO(), {}
        for index, value in self._list_items(rank, state):
            start = file.tell()
            try:
                torch.save(_strip_tuple_types(value), file)
            except (pickle.PicklingError, AttributeError, TypeError) as error:
                raise UsageError(f"cannot export key {index.fqn!r}: {error}") from None
            locations[index] = start, file.tell() - start
        content = file.getbuffer()
        name = f"rank-{rank:05}-{xxhash.xxh3_64_hexdigest(content)}.distcp"
        self.metadata.storage_data |= {i: _StorageInfo(name, *at) for i, at in locations.items()}
        return name, content

    def _list_items(self, rank: int, state: Any) -> Iterator[tuple[MetadataIndex, Any]]:
        shards: dict[int, tuple[str, Any, Any]] = {}
        partition_ids: set[int] = set()

        def replace_value(path: str, value: Any) -> Any:
            if isinstance(value, dict):  # This rank's partition of a ZeRO optimizer.
                if rank == self._rank:
                    self._zero_ranks.update(value[ZERO_RANKS_KEY])
                partition_ids.update(id(v) for e in value["state"].values() for v in e.values())
                return {key: item for key, item in value.items() if key != ZERO_RANKS_KEY}
            # DCP looks for tensors to decide which containers it flattens.
            local = value.local.detach()
            shards[id(local)] = path, value, local
            return local

        values, key_paths = _flatten_state(replace_shards("", state, replace_value))
        for key, value in values.items():
            if id(value) in shards:
                path, shard, _ = shards[id(value)]
                yield from self._list_chunks(rank, key, path, shard)
            elif key in self.metadata.state_dict_metadata:
                continue
            elif rank == self._rank or id(value) in partition_ids:
                yield self._add_value(key, value)
            if key in self.metadata.state_dict_metadata:
                self.metadata.planner_data[key] = key_paths[key]
        for identity in shards.keys() - set(map(id, values.values())):
            path = shards[identity][0]
            raise UsageError(
                f"cannot export key {path!r}: DCP does not look for a DTensor inside a tuple or a "
                "deque; keep it in a dict or a list"
            )

    def _add_value(self, key: str, value: Any) -> tuple[MetadataIndex, Any]:
        if not isinstance(value, torch.Tensor) or value.layout is not torch.strided:
            self.metadata.state_dict_metadata[key] = BytesStorageMetadata()
            return MetadataIndex(key), value
        self._add_tensor(key, value, value.shape)
        return self._add_chunk(key, (0,) * value.ndim, value)

    def _add_tensor(self, key: str, tensor: torch.Tensor, shape: tuple[int, ...]) -> None:
        properties = TensorProperties(dtype=tensor.dtype)
        metadata = TensorStorageMetadata(properties, torch.Size(shape), [])
        self.metadata.state_dict_metadata[key] = metadata

    def _list_chunks(
        self, rank: int, key: str, path: str, shard: Any
    ) -> Iterator[tuple[MetadataIndex, Any]]:
        if rank == self._rank:
            self._collectors[key] = ShardCollector(path, shard, rank)
            self._add_tensor(key, shard.local, self._collectors[key].shape)
        if collector := self._collectors.get(key):
            for slices, block in collector.list_blocks(rank, shard):
                yield self._add_chunk(key, tuple(part.start for part in slices), block)

    def _add_chunk(
        self, key: str, offsets: tuple[int, ...], tensor: torch.Tensor
    ) -> tuple[MetadataIndex, Any]:
        metadata: Any = self.metadata.state_dict_metadata[key]
        metadata.chunks.append(ChunkStorageMetadata(torch.Size(offsets), tensor.shape))
        # `torch.save` writes the whole storage of a view.
        copy = tensor.detach().clone(memory_format=torch.contiguous_format)
        return MetadataIndex(key, offsets), copy


def _strip_tuple_types(value: Any) -> Any:
    """The export must load without the job's namedtuple classes. It changes containers in place."""
    if isinstance(value, tuple) and not isinstance(value, torch.Size):
        return tuple(map(_strip_tuple_types, value))
    if isinstance(value, dict | list | deque):
        for key in list(value) if isinstance(value, dict) else range(len(value)):
            value[key] = _strip_tuple_types(value[key])
    return value


def _flatten_state(state: Any) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the values and their key paths, by the names that `dcp.load` asks for."""
    planner = DefaultSavePlanner()
    try:
        planner.set_up_planner(
            state if isinstance(state, dict) else {str(i): v for i, v in enumerate(state)}
        )
    except ValueError as error:  # Two key paths give one name.
        raise UsageError(f"cannot export the state as DCP: {error}") from None
    return planner.state_dict, planner.mappings
