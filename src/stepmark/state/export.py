"""Flattens the result of `read_state` and encodes it as safetensors."""

import base64
import collections
import dataclasses
import functools
import json
import math
import re
import sys
from typing import Any

import msgspec
import numpy as np
import safetensors

from stepmark.errors import UsageError
from stepmark.state.codec.codecs import split_value
from stepmark.state.codec.containers import compute_sort_key
from stepmark.state.codec.dtypes import encode_dtype
from stepmark.state.codec.instances import classify_value, list_arguments
from stepmark.state.codec.reductions import split_object
from stepmark.state.digests import MAX_PATH_COUNT
from stepmark.state.snapshot.paths import join_path

_SAFETENSORS_DTYPES = {
    *("bool", "bfloat16", "float16", "float32", "float64", "complex64"),
    *("float8_e4m3fn", "float8_e5m2"),
    *(f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)),
}
# The safetensors header uses this key for the metadata.
_RESERVED_NAME = "__metadata__"
MAX_HEADER_BYTES = 100_000_000
"""safetensors neither writes nor reads a larger header."""
VALUES_NAME = "<metadata>"
"""The tensor that holds the metadata if the header cannot. No key path has this form."""


@dataclasses.dataclass
class Alias:
    """Stands for a container whose leaves are below another key path."""

    path: str


def flatten_state(tree: object) -> dict[str, Any]:
    """Return the leaves of `tree` by key path. Sets and empty containers are leaves.

    If shared containers would add over MAX_PATH_COUNT leaves, each is listed only once.
    """
    leaves: dict[str, Any] = {}
    first_paths: dict[int, str] = {}
    counts: dict[int, tuple[int, int]] = {}
    path_count = _count_paths(tree, counts)
    has_aliases = path_count - sum(length for _, length in counts.values()) > MAX_PATH_COUNT

    def visit_value(path: str, value: Any) -> None:
        if not _is_branch(value):
            leaves[path] = value
            return
        if has_aliases and first_paths.setdefault(id(value), path) != path:
            leaves[path] = Alias(first_paths[id(value)])
            return
        keys = value if isinstance(value, dict) else getattr(value, "_fields", range(len(value)))
        items = value.values() if isinstance(value, dict) else value
        paths = [join_path(path, key) for key in keys]
        counts = collections.Counter(paths)  # Distinct keys may have one repr.
        for index, (child, item) in enumerate(zip(paths, items, strict=True)):
            visit_value(f"{child}<{index}>" if counts[child] > 1 else child, item)

    visit_value("", tree)
    return leaves


def _is_branch(value: Any) -> bool:
    return isinstance(value, dict | list | tuple | collections.deque) and len(value) > 0


def _count_paths(value: Any, counts: dict[int, tuple[int, int]]) -> int:
    """`counts` gets the number of key paths below each container, and its length, by id."""
    if id(value) not in counts and _is_branch(value):
        branches = filter(_is_branch, value.values() if isinstance(value, dict) else value)
        count = len(value) + sum([_count_paths(branch, counts) for branch in branches])
        counts[id(value)] = count, len(value)
    return counts.get(id(value), (0, 0))[0]


def encode_safetensors(tree: object, extra_metadata: dict[str, str] | None = None) -> bytes:
    """Encode arrays and tensors by key path, and every other leaf as JSON in the metadata.

    An array whose dtype safetensors lacks is stored as bytes, with its dtype and shape in the
    metadata under the same key path. If the header would exceed MAX_HEADER_BYTES, the metadata of
    the leaves is one JSON object in the tensor VALUES_NAME.
    """
    specifications, metadata = {}, {}
    buffers = []
    for path, leaf in flatten_state(tree).items():
        name = f"[{path!r}]" if path == _RESERVED_NAME else path
        if not _is_strided_array(leaf):
            metadata[name] = json.dumps(_convert_to_json(leaf, path))
            continue
        dtype, data = _extract_bytes(leaf)
        shape = list(leaf.shape)
        if dtype not in _SAFETENSORS_DTYPES:
            metadata[name] = json.dumps({"type": "array", "dtype": dtype, "shape": shape})
            dtype, shape = "uint8", [data.size]
        buffers.append(data)
        specifications[name] = _describe_tensor(dtype, shape, data)
    extra_metadata = extra_metadata or {}
    if encoded := _serialize_tensors(specifications, extra_metadata | metadata):
        return encoded
    data = np.frombuffer(msgspec.json.encode(metadata), np.uint8)
    specifications[VALUES_NAME] = _describe_tensor("uint8", [data.size], data)
    if encoded := _serialize_tensors(specifications, extra_metadata):
        return encoded
    keys = collections.Counter(re.split(r"(?<=.)[/\[]", name)[0] for name in specifications)
    [(key, count)] = keys.most_common(1)
    raise UsageError(
        f"cannot export key {key!r}: with its {count} arrays, the header of safetensors exceeds "
        f"{MAX_HEADER_BYTES} bytes; read the state with stepmark.load_state"
    )


def _describe_tensor(dtype: str, shape: list[int], data: Any) -> Any:
    """The caller must keep `data` alive."""
    return safetensors.TensorSpec(
        dtype=dtype, shape=shape, data_ptr=data.ctypes.data, data_len=data.size
    )


def _serialize_tensors(specifications: dict[str, Any], metadata: dict[str, str]) -> bytes | None:
    """Return None if the header is too large."""
    try:
        return _sort_header(safetensors.serialize(specifications, metadata=metadata or None))
    except safetensors.SafetensorError as error:
        if "header too large" not in str(error):
            raise
        return None


def _sort_header(encoded: bytes) -> bytes:
    """safetensors writes the metadata in the order of a randomly seeded hash map."""
    data_offset = 8 + int.from_bytes(encoded[:8], "little")
    header = msgspec.json.encode(msgspec.json.decode(encoded[8:data_offset]), order="sorted")
    header += b" " * (-len(header) % 8)
    return b"".join([len(header).to_bytes(8, "little"), header, memoryview(encoded)[data_offset:]])


def _is_strided_array(value: Any) -> bool:
    if isinstance(value, np.ndarray):
        return bool(value.dtype.kind not in "OT")
    torch = sys.modules.get("torch")
    return bool(torch and torch.is_tensor(value) and value.layout is torch.strided)


def _extract_bytes(array: Any) -> tuple[str, Any]:
    """Return the dtype name and the bytes of `array` in C order."""
    if not isinstance(array, np.ndarray):
        torch = sys.modules["torch"]
        flat = array.detach().clone(memory_format=torch.contiguous_format)
        flat = flat.as_strided((flat.numel(),), (1,))
        return str(array.dtype).removeprefix("torch."), flat.view(torch.uint8).numpy()
    name, dtype = _choose_stored_dtype(array.dtype)
    array = array.astype(dtype, copy=False)
    return name, np.ndarray(array.nbytes, np.uint8, np.ascontiguousarray(array))


@functools.lru_cache(maxsize=1024)
def _choose_stored_dtype(dtype: np.dtype[Any]) -> tuple[str, np.dtype[Any]]:
    """Cached because NumPy takes 6 us to compute `dtype.name`."""
    if dtype.name in _SAFETENSORS_DTYPES:
        return dtype.name, dtype if dtype.isnative else dtype.newbyteorder("<")
    return encode_dtype(dtype), dtype


def _convert_to_json(value: Any, path: str) -> Any:
    """Return `value` itself if JSON can hold it, otherwise an object with its type and value."""
    value_type = type(value)
    name = value_type.__name__
    content: Any
    if value is None or value_type in (bool, str) or (value_type is float and math.isfinite(value)):
        return value
    if value_type is int:
        # Python refuses to convert longer integers to decimal.
        return value if value.bit_length() < 4096 else {"type": name, "value": hex(value)}
    if value_type is Alias:
        content = value.path
    elif value_type in (float, complex):
        content = repr(value)
    elif value_type in (bytes, bytearray):
        content = base64.b64encode(value).decode()
    elif isinstance(value, np.generic) and value.dtype.kind in "biuf" and value.itemsize <= 8:
        content = _convert_to_json(value.item(), path)
    elif isinstance(value, np.generic) or _is_strided_array(value):
        dtype, data = _extract_bytes(np.asarray(value) if isinstance(value, np.generic) else value)
        encoded = base64.b64encode(data.tobytes()).decode()
        return {"type": "array", "dtype": dtype, "shape": list(value.shape), "value": encoded}
    elif isinstance(value, np.ndarray) and value.dtype.kind == "T":
        content = value.tolist()
    elif isinstance(value, dict):
        content = {key: _convert_to_json(item, path) for key, item in value.items()}
    else:
        content = [_convert_to_json(part, path) for part in _split_value(value, path)]
    return {"type": name, "value": content}


def _split_value(value: Any, path: str) -> list[Any]:
    name = type(value).__name__
    if isinstance(value, set | frozenset):
        return sorted(value, key=compute_sort_key)
    if isinstance(value, list | tuple | collections.deque):
        return list(value)
    if parts := split_value(value):
        return parts[1]
    if classify_value(value, ())[0] == "value":
        return list_arguments("value", value)
    if reduction := split_object(value):
        return reduction
    raise UsageError(f"cannot export key {path!r}: type {name} is not supported")
