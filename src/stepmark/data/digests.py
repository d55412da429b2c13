"""Digests of batches, which are equal in every process that reads the same input.

A digest is the hash of a MessagePack encoding. msgspec encodes plain records and dataclasses in C,
and calls `_describe_known_value` for other types. Unlike the encoding of exchanged values, this one
is never decoded and accepts every value: an unknown type gets the generic digest of variables.
So do the attributes of a known type that its encoding omits, such as a DataFrame's index.
Checkpoints store these digests, so they must not change.
"""

import array
import dataclasses
import functools
import logging
import sys
from collections import UserDict, UserList, deque
from collections.abc import Callable
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
import xxhash

from stepmark.data.batch import Batch
from stepmark.data.omitted_attributes import list_omitted_attributes
from stepmark.encoding import LONG_DOUBLE_CHARACTERS, encode_text, is_library_instance, view_bytes
from stepmark.plain_tensors import unwrap_tensor
from stepmark.state.variables.digest import Digester

logger = logging.getLogger(__name__)

_MAX_RECURSION_DEPTH = 64
"""Deeper values get the generic digest, which does not recurse."""


def compute_batch_digest(batch: object) -> int:
    """Return a 64-bit digest of the ids and records, as they were at the first call.

    It does not count as a read of the batch, and changes no record.
    """
    if not isinstance(batch, Batch):
        return compute_value_digest(batch)
    if batch._digest is None:
        batch._digest = compute_value_digest((batch._ids.tobytes(), batch._records))
    return batch._digest


def compute_released_batch_digest(batch: object) -> int:
    """Return the digest that version 0.2.0 stored, without unknown types and extra attributes."""
    value = (batch._ids.tobytes(), batch._records) if isinstance(batch, Batch) else batch
    return _hash_encoding(value, _describe_known_value)


def compute_value_digest(value: object) -> int:
    """Return a 64-bit digest of any value."""
    encoded_values = [value]

    def describe_value(item: object) -> object:
        encoded_values.append(_describe_known_value(item, _compute_generic_digest))
        return encoded_values[-1]

    digest = _hash_encoding(value, describe_value)
    if attributes := list_omitted_attributes(encoded_values):
        return _hash_encoding((digest, _compute_generic_digest(attributes)), describe_value)
    return digest


def _hash_encoding(
    value: object, describe: Callable[[object], object], ancestor_ids: tuple[int, ...] = ()
) -> int:
    # msgspec refuses cycles, integers beyond 64 bits, surrogates and keys that it cannot sort.
    with suppress(Exception):
        encoded = msgspec.msgpack.encode(value, enc_hook=describe, order="deterministic")
        return xxhash.xxh3_64_intdigest(encoded)
    if isinstance(value, int):
        return _hash_encoding(hex(value), describe)
    if isinstance(value, str):
        return _hash_encoding(encode_text(value), describe)
    if id(value) in ancestor_ids or len(ancestor_ids) > _MAX_RECURSION_DEPTH:
        return 0 if describe is _describe_known_value else _compute_generic_digest(value)
    ancestor_ids = (*ancestor_ids, id(value))
    children = _list_children(value, describe)
    digests = [_hash_encoding(child, describe, ancestor_ids) for child in children]
    return _hash_encoding(
        sorted(digests) if isinstance(value, dict | set | frozenset) else digests, describe
    )


def _list_children(value: Any, describe: Callable[[object], object]) -> list[object]:
    if isinstance(value, dict):
        return list(value.items())
    if isinstance(value, list | tuple | set | frozenset):
        return list(value)
    if dataclasses.is_dataclass(value):
        return [getattr(value, field.name, None) for field in dataclasses.fields(value)]
    return [describe(value)]


def _compute_generic_digest(value: object) -> int:
    digester = Digester(lambda _: False)  # A record's `__getstate__` decides what is its content.
    digest = digester.compute_digest(value, _identify_array)
    for cls in digester.opaque_classes.union([type(value)] * digester.has_unreadable_iterator):
        _report_unverifiable_type(f"{cls.__module__}.{cls.__qualname__}")
    return digest


def _identify_array(value: Any) -> int | None:
    """Only the elements count, and not the file or the larger buffer that they are a view of."""
    if isinstance(value, np.ndarray):
        is_view = not value.dtype.hasobject
    elif is_library_instance(value, "torch", "Tensor"):
        is_view = type(value) is sys.modules["torch"].Tensor
    else:
        is_view = is_library_instance(value, "pyarrow", "Array", "ChunkedArray")
    is_image = is_library_instance(value, "PIL.Image", "Image")  # Pickling it would load it.
    if not (is_view or is_image):
        return None
    if (description := _describe_known_value(value, lambda _: None)) is not None:
        return compute_value_digest(description)
    if is_image and (file := getattr(value, "fp", None)) and not file.closed:  # It is truncated.
        offset = file.tell()
        file.seek(0)
        digest = xxhash.xxh3_64_intdigest(file.read())
        file.seek(offset)
        return digest
    return None


@functools.cache
def _report_unverifiable_type(name: str) -> None:
    logger.warning("a batch holds a %s, whose contents the replay check cannot verify", name)


def _describe_known_value(
    value: object, fallback: Callable[[object], object] = lambda value: type(value).__qualname__
) -> object:
    """Return a simpler value with the same contents, or else the result of `fallback`."""
    # The description of a meta tensor raises, for example.
    with suppress(Exception):
        for module_name, class_names, describe in _LIBRARY_TYPES:
            if is_library_instance(value, module_name, *class_names):
                return describe(value)
        for classes, describe in _STANDARD_TYPES:
            if isinstance(value, classes):
                return describe(value)
    return fallback(value)


def _describe_array(value: Any) -> object:
    elements = np.asarray(value)
    dtype = elements.dtype
    if dtype.names:  # The padding between fields is uninitialized.
        return {name: elements[name] for name in dtype.names}
    if dtype.hasobject:
        return elements.shape, elements.tolist()
    if dtype.char in LONG_DOUBLE_CHARACTERS:  # A long double has padding too.
        elements = elements.astype(str)
    data = view_bytes(np.ascontiguousarray(elements).reshape(-1))
    return dtype.str, elements.shape, xxhash.xxh3_64_intdigest(data)


def _describe_tensor(tensor: Any) -> object:
    torch = sys.modules["torch"]
    if tensor.is_nested:
        return tensor.detach().unbind()
    if tensor.layout != torch.strided:
        coalesced = tensor.detach().to_sparse_coo().coalesce()
        return tuple(tensor.shape), coalesced.indices(), coalesced.values()
    if tensor.is_quantized:
        return tensor.dequantize()
    tensor, dtype = unwrap_tensor(tensor), tensor.dtype
    if dtype.is_floating_point and dtype.itemsize <= 2:  # NumPy lacks bfloat16 and float8.
        tensor = tensor.detach().view(torch.int16 if dtype.itemsize == 2 else torch.int8)
    # Tensor.numpy() would mark the storage as not resizable.
    elements = np.from_dlpack(tensor.detach().cpu().resolve_conj().resolve_neg())
    return str(dtype), _describe_array(elements)


def _describe_arrow_column(column: Any) -> object:
    """The result does not depend on chunk boundaries, slice offsets or the bytes under nulls."""
    arrow = sys.modules["pyarrow"]
    if isinstance(column, arrow.ChunkedArray):
        column = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if isinstance(column, arrow.DictionaryArray):
        return column.dictionary_decode()
    if isinstance(column, arrow.ExtensionArray):
        return column.storage
    is_list = type(column) in (arrow.ListArray, arrow.LargeListArray, arrow.FixedSizeListArray)
    is_struct = isinstance(column, arrow.StructArray)
    if not (is_list or is_struct or isinstance(column, arrow.NumericArray)):
        return column.to_numpy(zero_copy_only=False)
    if column.null_count:
        return column.is_null(), column.drop_null()
    if is_list:
        return column.value_lengths(), column.flatten()
    if is_struct:
        return [field.name for field in column.type], column.flatten()
    return str(column.type), column.view(f"int{column.type.bit_width}").to_numpy()


def _describe_image(image: Any) -> object:
    if not getattr(image, "tile", None):
        return image.mode, image.size, image.getpalette(), xxhash.xxh3_64_intdigest(image.tobytes())
    # Decode a second image: loading this one would change what its draft() and thumbnail() do.
    offset = image.fp.tell()
    try:
        duplicate = sys.modules["PIL.Image"].open(image.fp)
        duplicate.seek(image.tell())
        return duplicate.copy()
    finally:
        image.fp.seek(offset)


def _describe_sparse_matrix(matrix: Any) -> object:
    entries = matrix.tocoo()
    return entries.shape, entries.row, entries.col, entries.data


_Describe = Callable[[Any], object]
_LIBRARY_TYPES: list[tuple[str, list[str], _Describe]] = [
    ("torch", ["Tensor"], _describe_tensor),
    ("numpy.ma", ["MaskedArray"], lambda masked: (np.ma.getmaskarray(masked), masked.filled())),
    ("numpy", ["ndarray", "generic"], _describe_array),
    ("pyarrow", ["Array", "ChunkedArray"], _describe_arrow_column),
    ("pyarrow", ["Table", "RecordBatch"], lambda table: (table.schema.names, table.columns)),
    ("PIL.Image", ["Image"], _describe_image),
    ("pandas", ["DataFrame"], lambda frame: list(frame.items())),
    ("pandas", ["Series", "Index"], lambda series: series.to_numpy()),
    ("polars", ["DataFrame"], lambda frame: frame.to_dict()),
    ("polars", ["Series"], lambda series: series.to_list()),
    ("scipy.sparse", ["spmatrix", "sparray"], _describe_sparse_matrix),
]
_STANDARD_TYPES: list[tuple[tuple[type, ...], _Describe]] = [
    ((UserDict, UserList), lambda wrapper: wrapper.data),  # Such as transformers' BatchEncoding.
    ((deque, array.array), list),
    ((SimpleNamespace,), vars),
    ((range, complex), repr),
    ((bytes, memoryview), bytes),
    # msgspec does not encode subclasses of these types.
    ((str,), str.__str__),
    ((int,), int.__int__),
    ((float,), float.__float__),
]
