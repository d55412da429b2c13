"""Serialization and digests of exchanged values.

An encoded value is an 8-byte length, a MessagePack tree of (tag, content) nodes, and the bytes of
the tree's leaves in depth-first order. Equal values have equal encodings, whatever their strides.
"""

import struct
from collections import OrderedDict
from collections.abc import Iterator
from typing import Any, Protocol

import msgspec
import numpy as np

from stepmark.encoding import decode_text, encode_text, view_bytes
from stepmark.errors import UsageError
from stepmark.exchange.arrays import (
    Array,
    ArrayType,
    allocate_elements,
    flatten_array,
    restore_value,
    view_as_array,
)

# The limit on one rank's value, and on the values of all ranks together in all_gather.
MAX_PAYLOAD_BYTES = 2 << 30
MAX_NESTING_DEPTH = 64
_TREE_LENGTH = struct.Struct("<Q")

Node = tuple[str, Any]
Leaf = bytes | tuple[ArrayType, Array]


class Hasher(Protocol):
    def update(self, data: Any, /) -> None: ...


def get_encoded_limit() -> int:
    """The headers of the values do not count against MAX_PAYLOAD_BYTES, up to 1/32 of it."""
    return MAX_PAYLOAD_BYTES + MAX_PAYLOAD_BYTES // 32


def check_payload_size(size: int, has_headers: bool = False) -> None:
    if size > (get_encoded_limit() if has_headers else MAX_PAYLOAD_BYTES):
        raise UsageError(
            f"exchange payload of {size} bytes exceeds the limit of {MAX_PAYLOAD_BYTES} bytes"
        )


def check_nesting_depth(depth: int) -> None:
    if depth > MAX_NESTING_DEPTH:
        raise UsageError(
            f"cannot exchange a value that is cyclic or nested deeper than {MAX_NESTING_DEPTH}"
        )


def update_digest(hasher: Hasher, value: object) -> None:
    """Feed the type, shape and contents of value to hasher, without copying C-contiguous data."""
    for chunk in _iterate_chunks(value):
        hasher.update(chunk)


def encode_value(value: object) -> bytes:
    chunks = list(_iterate_chunks(value))
    check_payload_size(sum(map(len, chunks)), has_headers=True)
    return b"".join(chunks)


def encode_array_header(array_type: ArrayType) -> bytes:
    """Return what precedes the elements in the encoding of one array."""
    return _encode_tree(_describe_array(array_type))


def decode_value(encoded: memoryview) -> Any:
    """Return a value that shares no memory with encoded."""
    offset = 0

    def read_bytes(size: int) -> memoryview:
        nonlocal offset
        offset += size
        return encoded[offset - size : offset]

    def build_value(node: Node) -> Any:
        tag, content = node
        match tag:
            case "constant":
                return content
            case "int":
                return int(content, 16)
            case "bytes":
                return bytes(read_bytes(content))
            case "str":
                return decode_text(read_bytes(content))
            case "list":
                return [build_value(child) for child in content]
            case "tuple":
                return tuple(build_value(child) for child in content)
            case "dict":
                return {build_value(key): build_value(child) for key, child in content}
            case "OrderedDict":
                ordered = OrderedDict(build_value(content[0]))
                vars(ordered).update(build_value(content[1]))
                return ordered
        array_type = ArrayType(tag, content[0], tuple(content[1]))
        elements = allocate_elements(array_type)
        elements[:] = np.frombuffer(read_bytes(elements.nbytes), elements.dtype)
        return restore_value(array_type, elements)

    (tree_length,) = _TREE_LENGTH.unpack(read_bytes(_TREE_LENGTH.size))
    return build_value(msgspec.msgpack.decode(read_bytes(tree_length)))


def _iterate_chunks(value: object) -> Iterator[bytes | memoryview]:
    leaves: list[Leaf] = []
    header = _encode_tree(_describe_value(value, leaves, 0))
    leaf_bytes = sum(len(leaf) if isinstance(leaf, bytes) else leaf[1].nbytes for leaf in leaves)
    check_payload_size(leaf_bytes)
    yield header
    for leaf in leaves:
        yield leaf if isinstance(leaf, bytes) else view_bytes(flatten_array(*leaf))


def _describe_value(value: Any, leaves: list[Leaf], depth: int) -> Node:
    check_nesting_depth(depth)
    value_type = type(value)
    if value is None or value_type in (bool, float):
        return "constant", value
    if value_type is int:
        return "int", hex(value)  # MessagePack integers end at 64 bits.
    if value_type in (bytes, str):
        data = value if value_type is bytes else encode_text(value)
        leaves.append(data)
        return value_type.__name__, len(data)
    if value_type in (list, tuple):
        return value_type.__name__, [_describe_value(child, leaves, depth + 1) for child in value]
    if value_type is dict:
        return "dict", [
            [_describe_value(child, leaves, depth + 1) for child in item] for item in value.items()
        ]
    if value_type is OrderedDict:  # A module's state_dict has its metadata in an attribute.
        parts = dict(value), vars(value)
        return "OrderedDict", [_describe_value(part, leaves, depth + 1) for part in parts]
    leaf = view_as_array(value)
    if leaf is None:
        raise UsageError(
            f"cannot exchange a value of type {value_type.__name__}: use arrays, tensors, numbers, "
            "bytes, str, None, or plain lists, tuples and dicts of them"
        )
    leaves.append(leaf)
    return _describe_array(leaf[0])


def _describe_array(array_type: ArrayType) -> Node:
    return array_type.container, (array_type.dtype, array_type.shape)


def _encode_tree(root: Node) -> bytes:
    tree = msgspec.msgpack.encode(root)
    return _TREE_LENGTH.pack(len(tree)) + tree
