"""Sums of scalars.

Their dtype is in the payload and not in the header, because a rank that passes the Python integer
0, as `sum([])` returns it, takes the dtype of the other ranks.
"""

from typing import Any

import msgspec
import numpy as np

from stepmark.exchange.algorithms import Collective
from stepmark.exchange.arrays import (
    Array,
    ArrayType,
    add_elements,
    allocate_elements,
    canonicalize_elements,
    restore_value,
)
from stepmark.exchange.link import CollectiveCall, create_mismatch_error


class PartialSum(msgspec.Struct, array_like=True):
    rank: int
    """One that has passed a value of array_type."""
    array_type: ArrayType | None
    """None for a Python integer."""
    data: bytes
    """Empty if every term is the Python integer 0. Terms that cancel each other keep their type."""

    def get_dtype_name(self) -> str:
        return self.array_type.get_dtype_name() if self.array_type else "int"


_DECODER = msgspec.msgpack.Decoder(PartialSum)


def sum_scalars(collective: Collective, array_type: ArrayType | None, term: int | Array) -> Any:
    """Add in the order of Collective.sum_elements. array_type is None for a Python integer."""

    def add_payloads(left: memoryview, right: memoryview) -> memoryview:
        total = add_partial_sums(collective.call, _DECODER.decode(left), _DECODER.decode(right))
        return memoryview(msgspec.msgpack.encode(total))

    payload = msgspec.msgpack.encode(create_partial_sum(collective.rank, array_type, term))
    total = _DECODER.decode(collective.merge_payloads(memoryview(payload), add_payloads))
    return restore_sum(array_type, total)


def create_partial_sum(rank: int, array_type: ArrayType | None, term: int | Array) -> PartialSum:
    data = (_encode_integer(term) if term else b"") if isinstance(term, int) else term.tobytes()
    return PartialSum(rank, array_type, data)


def restore_sum(array_type: ArrayType | None, total: PartialSum) -> Any:
    """array_type is that of this rank's own term."""
    if (array_type := array_type or total.array_type) is None:
        return int.from_bytes(total.data, signed=True)
    result = allocate_elements(array_type)
    result[:] = np.frombuffer(total.data, result.dtype)
    canonicalize_elements(array_type, result)
    return restore_value(array_type, result)


def add_partial_sums(call: CollectiveCall, left: PartialSum, right: PartialSum) -> PartialSum:
    is_compatible = left.array_type == right.array_type or not (left.data and right.data)
    if not is_compatible and left.get_dtype_name() != right.get_dtype_name():
        calls = [msgspec.structs.replace(call, dtype=s.get_dtype_name()) for s in (left, right)]
        raise create_mismatch_error(left.rank, calls[0], right.rank, calls[1])
    total = left if left.data else right
    if total.array_type:
        dtype = total.array_type.get_storage_dtype()
        zero = bytes(dtype.itemsize)
        terms = np.frombuffer(bytearray((left.data or zero) + (right.data or zero)), dtype)
        add_elements(total.array_type, terms[:1], terms[1:], output=terms[:1])
        total.data = terms[:1].tobytes()
    elif total.data:
        integers = (int.from_bytes(s.data, signed=True) for s in (left, right))
        total.data = _encode_integer(sum(integers))
    return total


def _encode_integer(value: int) -> bytes:
    return value.to_bytes(value.bit_length() // 8 + 1, signed=True)
