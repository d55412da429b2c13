"""Merges the ranks' DTensor shards and ZeRO partitions, without a process group."""

import itertools
import sys
from collections import deque
from collections.abc import Callable
from typing import Any

import msgspec

from stepmark.errors import UsageError
from stepmark.state.snapshot.paths import join_path
from stepmark.state.torch.sharding import ZERO_RANKS_KEY


def merge_shards(read_tree: Callable[[int], Any], rank: int) -> Any:
    """Return read_tree(rank) with its sharded values whole. Holds one other rank's at a time."""
    mergers: dict[str, _TensorMerger | _OptimizerMerger] = {}

    def start_merger(path: str, value: Any) -> Any:
        is_optimizer = isinstance(value, dict)
        merger = _OptimizerMerger(value) if is_optimizer else _TensorMerger(path, value, rank)
        merger.add_shard(rank, value)
        mergers[path] = merger
        return merger.result

    def add_shard(path: str, value: Any) -> Any:
        if path in mergers and peer_rank in mergers[path].missing_ranks:
            mergers[path].add_shard(peer_rank, value)
        return value

    tree = _replace_shards("", read_tree(rank), start_merger)
    for peer_rank in sorted({r for merger in mergers.values() for r in merger.missing_ranks}):
        _replace_shards("", read_tree(peer_rank), add_shard)
    for path, merger in mergers.items():
        if merger.missing_ranks:
            raise UsageError(f"ranks {sorted(merger.missing_ranks)} have no shard of {path!r}")
    return tree


def _replace_shards(path: str, value: Any, replace: Callable[[str, Any], Any]) -> Any:
    dtensors = sys.modules.get("stepmark.state.torch.dtensors")  # Reading a shard imports it.
    if (dtensors and type(value) is dtensors.TensorShard) or (
        type(value) is dict and value.keys() == {"state", "param_groups", ZERO_RANKS_KEY}
    ):
        return replace(path, value)
    if isinstance(value, tuple):
        return tuple.__new__(type(value), _replace_shards(path, list(value), replace))
    if isinstance(value, dict | list | deque):
        for key in list(value) if isinstance(value, dict) else range(len(value)):
            value[key] = _replace_shards(join_path(path, key), value[key], replace)
    return value


class _OptimizerMerger:
    def __init__(self, state_dict: dict[str, Any]) -> None:
        self.missing_ranks = set(state_dict[ZERO_RANKS_KEY])
        self.result = {"state": {}, "param_groups": state_dict["param_groups"]}

    def add_shard(self, rank: int, state_dict: Any) -> None:
        self.missing_ranks.remove(rank)
        self.result["state"] = dict(sorted((self.result["state"] | state_dict["state"]).items()))


class _TensorMerger:
    def __init__(self, path: str, shard: Any, rank: int) -> None:
        from stepmark.state.torch.dtensors import Mesh, ShardLayout

        self._description = shard[1:]
        self._mesh = mesh = msgspec.json.decode(shard.mesh, type=Mesh)
        self._layout = msgspec.json.decode(shard.layout, type=ShardLayout)
        names = [name for name, _ in self._layout.placements]
        if "Partial" in names:
            raise UsageError(f"cannot merge {path!r}, a DTensor with a Partial placement")
        coordinates = dict(zip(mesh.ranks, itertools.product(*map(range, mesh.shape)), strict=True))
        own = coordinates.get(rank, coordinates[mesh.ranks[0]])
        # The coordinate of each rank of one replica.
        self.missing_ranks = {
            member: coordinate
            for member, coordinate in coordinates.items()
            if all(coordinate[i] == own[i] for i, name in enumerate(names) if name == "Replicate")
        }
        self.result = shard.local.new_empty(self._layout.shape)

    def add_shard(self, rank: int, shard: Any) -> None:
        import torch

        from stepmark.state.torch.dtensors import PLACEMENTS

        if rank not in self.missing_ranks or shard[1:] != self._description:
            return
        # PyTorch's own placements divide the indexes of each dimension as they divided the data.
        indexes = [torch.arange(length) for length in self._layout.shape]
        for (name, arguments), count, index in zip(
            self._layout.placements, self._mesh.shape, self.missing_ranks.pop(rank), strict=True
        ):
            if (dimension := arguments.get("dim")) is not None:
                placement = PLACEMENTS[name](**arguments | {"dim": 0})
                chunks, _ = placement._split_tensor(indexes[dimension], count, with_padding=False)
                indexes[dimension] = chunks[index]
        grids = torch.meshgrid(indexes, indexing="ij") if indexes else ()
        self.result[grids] = shard.local.detach().reshape(list(map(len, indexes)))
