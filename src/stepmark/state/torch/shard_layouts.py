"""Which elements of a DTensor each rank holds. It needs no process group, and imports torch."""

import functools
import itertools
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec
import numpy as np
import torch

from stepmark.state.torch.dtensors import PLACEMENTS, Mesh, ShardLayout

Coordinate = tuple[int, ...]
_Split = tuple[str, tuple[tuple[str, int], ...], int]
"""A placement's class name and arguments, and the size of its dimension of the mesh."""


class Run(NamedTuple):
    """Consecutive indexes along one dimension of the whole tensor."""

    start: int
    local_start: int
    length: int


class Overlap(NamedTuple):
    """A block that two shards have in common, with its first index in each of them."""

    source_rank: int
    shape: tuple[int, ...]
    source_start: tuple[int, ...]
    start: tuple[int, ...]


class Distribution:
    """A DTensor's mesh, shape and placements."""

    def __init__(self, mesh: Mesh, layout: ShardLayout) -> None:
        self.mesh, self.layout = mesh, layout
        self.is_partial = any(name == "Partial" for name, _ in layout.placements)
        # For each dimension of the tensor, those of the mesh that divide it.
        self._mesh_axes = [
            [axis for axis, (_, own) in enumerate(layout.placements) if own.get("dim") == dimension]
            for dimension in range(len(layout.shape))
        ]

    def find_coordinate(self, rank: int) -> Coordinate | None:
        if rank not in self.mesh.ranks:
            return None
        return tuple(map(int, np.unravel_index(self.mesh.ranks.index(rank), self.mesh.shape)))

    def get_first_replica(self, coordinate: Coordinate) -> int:
        """Return the first rank that has the same shard as the rank at `coordinate`."""
        sharded_axes = set(itertools.chain(*self._mesh_axes))
        first = [index * (axis in sharded_axes) for axis, index in enumerate(coordinate)]
        return self.mesh.ranks[np.ravel_multi_index(first, self.mesh.shape)]

    def list_runs(self, coordinate: Coordinate) -> list[list[Run]]:
        """Return the indexes that the shard at `coordinate` has along each dimension."""
        return [
            self._split_dimension(dimension)[tuple(coordinate[axis] for axis in axes)]
            for dimension, axes in enumerate(self._mesh_axes)
        ]

    def has_local_shape(self, rank: int, shape: tuple[int, ...]) -> bool:
        """PyTorch gives an empty shard one of several shapes."""
        expected = self.get_local_shape(rank)
        return shape == expected or (0 in shape and 0 in expected)

    def get_local_shape(self, rank: int) -> tuple[int, ...]:
        if (coordinate := self.find_coordinate(rank)) is None:
            return (0,)
        return tuple(sum(run.length for run in runs) for runs in self.list_runs(coordinate))

    @functools.cache  # noqa: B019  # `decode_distribution` keeps each instance anyway.
    def list_overlaps(self, other: "Distribution", rank: int) -> list[Overlap]:
        """Return the blocks of this distribution's shards that make up `rank`'s in `other`."""
        if (coordinate := other.find_coordinate(rank)) is None:
            return []
        pieces: list[list[Any]] = [
            list(self._intersect_runs(dimension, runs))
            for dimension, runs in enumerate(other.list_runs(coordinate))
        ]
        overlaps = []
        for block in itertools.product(*pieces):
            indexes = {axis: index for piece in block for axis, index in piece[0].items()}
            source = tuple(indexes.get(axis, 0) for axis in range(len(self.mesh.shape)))
            shape, source_start, start = (tuple(piece[i] for piece in block) for i in (1, 2, 3))
            overlaps.append(Overlap(self.get_first_replica(source), shape, source_start, start))
        return overlaps

    def _intersect_runs(
        self, dimension: int, runs: list[Run]
    ) -> Iterator[tuple[dict[int, int], int, int, int]]:
        """Yield the mesh indexes by axis, the length, and the local start in both shards."""
        for indexes, own_runs in self._split_dimension(dimension).items():
            for own, run in itertools.product(own_runs, runs):
                start = max(own.start, run.start)
                if (length := min(own.start + own.length, run.start + run.length) - start) > 0:
                    yield (
                        dict(zip(self._mesh_axes[dimension], indexes, strict=True)),
                        length,
                        own.local_start + start - own.start,
                        run.local_start + start - run.start,
                    )

    def _split_dimension(self, dimension: int) -> dict[Coordinate, list[Run]]:
        splits = tuple(
            (name, tuple((arguments | {"dim": 0}).items()), self.mesh.shape[axis])
            for axis in self._mesh_axes[dimension]
            for name, arguments in [self.layout.placements[axis]]
        )
        return _split_indexes(self.layout.shape[dimension], splits)


@functools.cache
def decode_distribution(mesh: str, layout: str) -> Distribution:
    return Distribution(
        msgspec.json.decode(mesh, type=Mesh), msgspec.json.decode(layout, type=ShardLayout)
    )


@functools.cache
def _split_indexes(length: int, splits: tuple[_Split, ...]) -> dict[Coordinate, list[Run]]:
    shards = _apply_splits(torch.arange(length, device="cpu"), splits)
    return {coordinate: _list_runs(indexes) for coordinate, indexes in shards.items()}


def _apply_splits(
    indexes: torch.Tensor, splits: tuple[_Split, ...]
) -> dict[Coordinate, torch.Tensor]:
    """PyTorch's own placements divide the indexes of a dimension as they divided the data."""
    if not splits:
        return {(): indexes}
    (name, arguments, count), later_splits = splits[0], splits[1:]
    # FSDP divides the shards of the later splits. In the order of the mesh, uneven ones differ.
    if dict(arguments).get("split_factor") == math.prod(split[2] for split in later_splits):
        return {
            (*first, *later): shard
            for later, chunk in _apply_splits(indexes, later_splits).items()
            for first, shard in _apply_splits(chunk, (("Shard", (("dim", 0),), count),)).items()
        }
    chunks, _ = PLACEMENTS[name](**dict(arguments))._split_tensor(
        indexes, count, with_padding=False
    )
    return {
        (index, *later): shard
        for index, chunk in enumerate(chunks)
        for later, shard in _apply_splits(chunk, later_splits).items()
    }


def _list_runs(indexes: torch.Tensor) -> list[Run]:
    bounds = [0, *(np.flatnonzero(np.diff(indexes.numpy()) != 1) + 1).tolist(), len(indexes)]
    pairs = itertools.pairwise(bounds)
    return [Run(int(indexes[start]), start, end - start) for start, end in pairs if start < end]
