"""Merges the ranks' DTensor shards and ZeRO partitions, without a process group."""

import itertools
import operator
import sys
from collections import deque
from collections.abc import Callable, Collection, Iterator
from typing import Any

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

    tree = replace_shards("", read_tree(rank), start_merger)
    for peer_rank in sorted({r for merger in mergers.values() for r in merger.missing_ranks}):
        replace_shards("", read_tree(peer_rank), add_shard)
    for path, merger in mergers.items():
        check_complete(path, merger.missing_ranks)
    return tree


def check_complete(path: str, missing_ranks: Collection[int]) -> None:
    if missing_ranks:
        raise UsageError(f"ranks {sorted(missing_ranks)} have no shard of {path!r}")


def replace_shards(path: str, value: Any, replace: Callable[[str, Any], Any]) -> Any:
    """Replace each TensorShard and ZeRO partition in `value`, in place where possible."""
    dtensors = sys.modules.get("stepmark.state.torch.dtensors")  # Reading a shard imports it.
    if (dtensors and type(value) is dtensors.TensorShard) or (
        isinstance(value, dict) and value.keys() == {"state", "param_groups", ZERO_RANKS_KEY}
    ):
        return replace(path, value)
    if isinstance(value, tuple):
        items = replace_shards(path, list(value), replace)
        is_same = all(map(operator.is_, items, value))  # torch.Size cannot be built this way.
        return value if is_same else tuple.__new__(type(value), items)
    if isinstance(value, dict | list | deque):
        for key in list(value) if isinstance(value, dict) else range(len(value)):
            value[key] = replace_shards(join_path(path, key), value[key], replace)
    return value


class _OptimizerMerger:
    def __init__(self, state_dict: dict[str, Any]) -> None:
        self.missing_ranks = set(state_dict[ZERO_RANKS_KEY])
        self.result = {"state": {}, "param_groups": state_dict["param_groups"]}

    def add_shard(self, rank: int, state_dict: Any) -> None:
        self.missing_ranks.remove(rank)
        self.result["state"] = dict(sorted((self.result["state"] | state_dict["state"]).items()))


class ShardCollector:
    """Selects the shards of one replica of the DTensor at `path`, that of `rank` if it has one.

    Attributes:
        missing_ranks: The coordinate of each rank whose shard `list_blocks` has not returned.
    """

    def __init__(self, path: str, shard: Any, rank: int) -> None:
        from stepmark.state.torch.shard_layouts import decode_distribution

        self._path, self._description = path, shard[1:]
        self._distribution = distribution = decode_distribution(shard.mesh, shard.layout)
        mesh, self.shape = distribution.mesh, distribution.layout.shape
        if distribution.is_partial:
            raise UsageError(f"cannot merge {path!r}, a DTensor with a Partial placement")
        names = [name for name, _ in distribution.layout.placements]
        coordinates = dict(zip(mesh.ranks, itertools.product(*map(range, mesh.shape)), strict=True))
        own = coordinates.get(rank, coordinates[mesh.ranks[0]])
        self.missing_ranks = {
            member: coordinate
            for member, coordinate in coordinates.items()
            if all(coordinate[i] == own[i] for i, name in enumerate(names) if name == "Replicate")
        }

    def list_blocks(self, rank: int, shard: Any) -> Iterator[tuple[tuple[slice, ...], Any]]:
        """Yield the parts of a missing shard, each with its index in the whole tensor."""
        if rank not in self.missing_ranks or shard[1:] != self._description:
            return
        if not self._distribution.has_local_shape(rank, shape := tuple(shard.local.shape)):
            raise UsageError(
                f"cannot merge {self._path!r}: the shard of rank {rank} has shape {shape}, but its "
                f"placements give {self._distribution.get_local_shape(rank)}"
            )
        for block in itertools.product(*self._distribution.list_runs(self.missing_ranks.pop(rank))):
            source = tuple(slice(run.local_start, run.local_start + run.length) for run in block)
            destination = tuple(slice(run.start, run.start + run.length) for run in block)
            yield destination, shard.local.detach()[source]


class _TensorMerger(ShardCollector):
    def __init__(self, path: str, shard: Any, rank: int) -> None:
        super().__init__(path, shard, rank)
        self.result = shard.local.new_empty(self.shape)

    def add_shard(self, rank: int, shard: Any) -> None:
        for slices, block in self.list_blocks(rank, shard):
            self.result[slices] = block
