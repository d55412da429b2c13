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


def get_next_hop(rank: int, target_rank: int, world_size: int) -> int:
    """Return the peer of rank that is one link closer to target_rank, which is another rank."""
    cube_size, difference = get_cube_size(world_size), rank ^ target_rank
    return rank ^ (cube_size if rank >= cube_size else difference & -difference)


@functools.cache
def list_block_owners(world_size: int) -> list[range]:
    """Return the ranks that own each block of an array that every hypercube round has halved.

    The lower rank of a pair keeps the lower half. A rank shares its block with its folded rank.
    """
    cube_ranks = [0]
    for distance in get_cube_peers(0, world_size):
        cube_ranks = [rank + offset for rank in cube_ranks for offset in (0, distance)]
    return [range(rank, world_size, len(cube_ranks)) for rank in cube_ranks]


@functools.cache
def list_additions(world_size: int) -> list[tuple[int, int]]:
    """Return the tree of a sum, as steps that add the second rank's term to the first rank's."""
    cube_size = get_cube_size(world_size)
    additions = [(rank - cube_size, rank) for rank in range(cube_size, world_size)]
    for dimension in range(world_size.bit_length() - 1):
        distance = 1 << dimension
        additions += [(rank, rank + distance) for rank in range(0, cube_size, 2 * distance)]
    return additions
