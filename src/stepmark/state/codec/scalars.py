"""Immutable values that MessagePack cannot hold inline."""

import math
import struct
from typing import Any

import numpy as np

from stepmark.encoding import decode_text, encode_text
from stepmark.state.codec.dtypes import decode_dtype, encode_dtype, find_data_ranges
from stepmark.state.snapshot.format import Scalar

NANS = {"numpy.nan": np.nan, "math.nan": math.nan}
"""A dict, a set and `in` find a NaN by its identity, so a restore keeps that of these."""
NAN_NAMES = {id(value): name for name, value in NANS.items()}


def encode_scalar(value: Any, keeps_scalar_type: bool = False) -> Scalar | None:
    """Return the node for `value`, or None if it is not a scalar."""
    value_type = type(value)
    if value_type is int:
        return Scalar("int", value.to_bytes(value.bit_length() // 8 + 1, "little", signed=True))
    if value_type is str:
        return Scalar("str", encode_text(value))
    if value_type is bytes:
        return Scalar("bytes", value)
    if id(value) in NAN_NAMES:
        return Scalar(NAN_NAMES[id(value)], b"")
    if value_type is complex:
        return Scalar("complex", struct.pack("<dd", value.real, value.imag))
    # A round trip through an array would drop trailing null characters.
    if value_type is np.str_:
        return Scalar("numpy.str", encode_text(value))
    if value_type is np.bytes_:
        return Scalar("numpy.bytes", bytes(memoryview(value)))
    if isinstance(value, np.generic) and value_type.__module__ in ("numpy", "ml_dtypes"):
        dtype = encode_dtype(value.dtype, keeps_scalar_type)
        data = value.tobytes()
        if (ranges := find_data_ranges(dtype)) is not None:
            cleared = bytearray(len(data))
            for offset, size in ranges:
                cleared[offset : offset + size] = data[offset : offset + size]
            data = bytes(cleared)
        return Scalar("numpy", data, dtype)
    return None


def decode_scalar(node: Scalar) -> object:
    match node.kind:
        case "int":
            return int.from_bytes(node.data, "little", signed=True)
        case "str":
            return decode_text(node.data)
        case "bytes":
            return node.data
        case kind if kind in NANS:
            return NANS[kind]
        case "complex":
            return complex(*struct.unpack("<dd", node.data))
        case "numpy.str":
            return np.str_(decode_text(node.data))
        case "numpy.bytes":
            return np.bytes_(node.data)
        case "numpy":
            return np.ndarray((), decode_dtype(node.dtype), bytearray(node.data))[()]
    raise ValueError(f"unknown scalar kind {node.kind!r}")
