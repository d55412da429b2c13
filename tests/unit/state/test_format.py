"""Damaged and malformed snapshots."""

import collections
import contextlib
import random
import tracemalloc

import msgspec
import numpy as np
import pytest
import torch

from stepmark.errors import CorruptionError, MismatchError, UsageError
from stepmark.state import read_state
from stepmark.state.snapshot.format import HEADER, encode_header
from tests.unit.state.helpers import restore_state, take_snapshot

REPLACEMENTS = [
    *(None, True, -1, 0, 1, 7, 2**31, 2**40, 2**63, -(2**62), 0.5, b"", b"\xff" * 16),
    *("", "|O8", "<U4", "|V0", "{", "list", "dict", "bytes", "bytearray", "strings", "tensor"),
    *("ndarray", "numpy", "Generator", "torch.qint8", [], [0], [3], [2**40], [2**40, 2**40]),
]


def create_state():
    base = np.arange(12.0)
    return {
        "arrays": [base, base[::-2], np.zeros(2, "i1,f8"), np.ones((3, 3))[:, 0], np.ones(0)],
        "tensors": [torch.ones(2, 3).T, torch.nn.Parameter(torch.ones(2))],
        "scalars": (2**80, 1j, "é", b"x", np.float32(1), bytearray(2), np.array(["a"], "T")),
        "containers": [{1}, collections.deque([1], 3), collections.OrderedDict(a=1)],
        "generators": [np.random.default_rng(0), np.random.RandomState(0)],
    }


def replace_structure(buffer, structure):
    offset = HEADER.unpack_from(buffer)[2]
    encoded = structure if isinstance(structure, bytes) else msgspec.msgpack.encode(structure)
    return memoryview(encode_header(offset, encoded) + buffer[HEADER.size : offset] + encoded)


def get_structure_bytes(buffer):
    return bytes(buffer[HEADER.unpack_from(buffer)[2] :])


def test_damage_to_the_header_or_structure_is_detected_before_any_change():
    buffer = take_snapshot(create_state())
    structure_offset = HEADER.unpack_from(buffer)[2]
    for position in [*range(HEADER.size), *range(structure_offset, len(buffer), 37)]:
        damaged, target = bytearray(buffer), {"untouched": 1}
        damaged[position] ^= 0x10
        for data in (damaged, buffer[:position]):
            with pytest.raises(CorruptionError):
                restore_state(target, memoryview(data), 1)
        assert target == {"untouched": 1}


def test_other_version_is_named():
    buffer = take_snapshot([])
    buffer[8] = 9
    with pytest.raises(CorruptionError, match="version 9"):
        read_state(buffer)


def test_trailing_bytes_are_ignored():
    assert read_state(memoryview(bytes(take_snapshot([1])) + b"stale")) == [1]


def mutate_structure(encoded, generator):
    if generator.random() < 0.2:
        position = generator.randrange(2000)
        return encoded[:position] + generator.randbytes(1) + encoded[position + 1 :]
    structure = msgspec.msgpack.decode(encoded)
    parent = generator.choice(structure[0]) if generator.random() < 0.9 else structure
    position = generator.randrange(len(parent))
    while isinstance(parent[position], list) and parent[position] and generator.random() < 0.7:
        parent = parent[position]
        position = generator.randrange(len(parent))
    parent[position] = generator.choice(REPLACEMENTS)
    return structure


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_malformed_structure_with_a_valid_checksum_is_refused_or_parsed():
    buffer = take_snapshot(create_state())
    encoded, generator = get_structure_bytes(buffer), random.Random(0)
    refused_count = 0
    for _ in range(600):
        malformed = replace_structure(buffer, mutate_structure(encoded, generator))
        with contextlib.suppress(CorruptionError):
            read_state(malformed)
        try:
            restore_state(create_state(), malformed, 1)
        except (CorruptionError, MismatchError, UsageError):
            refused_count += 1
    assert refused_count > 300


@pytest.mark.parametrize("regions", [[[40, 8]], [[40, 2**33]], [[40, 8], [40, 8]]])
def test_array_larger_than_the_snapshot_is_refused_without_allocation(regions):
    buffer = take_snapshot([np.ones(1)])
    structure = msgspec.msgpack.decode(get_structure_bytes(buffer))
    structure[0][0][4], structure[1] = [2**30], regions
    tracemalloc.start()
    try:
        with pytest.raises(CorruptionError, match="region"):
            read_state(replace_structure(buffer, structure))
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()
