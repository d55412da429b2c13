"""Which ranks talk to each other. This module must not import NumPy.

The lowest 2**k ranks form a hypercube, with k as large as world_size allows. Each remaining rank r
is folded into rank r - 2**k, which represents it in the hypercube.
"""

import functools


def get_cube_size(world_size: int) -> int:
    return 1 << (world_size.bit_length() - 1)


def get_fold_peer(rank: int, world_size: int) -> int | None:
    peer_rank = rank ^ get_cube_size(world_size)
    return peer_rank if peer_rank < world_size else None


def get_cube_peers(rank: int, world_size: int) -> list[int]:
    """Return the peer of each hypercube round, in order. A folded rank has none."""
    if rank >= get_cube_size(world_size):
        return []
    return [rank ^ (1 << dimension) for dimension in range(world_size.bit_length() - 1)]


def get_peer_ranks(rank: int, world_size: int) -> list[int]:
    """Return the sorted peers of rank: at most ceil(log2(world_size)), and symmetric."""
    fold_peer = get_fold_peer(rank, world_size)
    return sorted(get_cube_peers(rank, world_size) + ([] if fold_peer is None else [fold_peer]))


@functools.cache
def list_additions(world_size: int) -> list[tuple[int, int]]:
    """Return the tree of a sum, as steps that add the second rank's term to the first rank's."""
    cube_size = get_cube_size(world_size)
    additions = [(rank - cube_size, rank) for rank in range(cube_size, world_size)]
    for dimension in range(world_size.bit_length() - 1):
        distance = 1 << dimension
        additions += [(rank, rank + distance) for rank in range(0, cube_size, 2 * distance)]
    return additions
