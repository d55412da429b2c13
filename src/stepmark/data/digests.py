"""Digests of batches, which are equal in every process that reads the same input.

A digest is the hash of a MessagePack encoding. msgspec encodes plain records and dataclasses in C,
and calls `_describe_value` for other types. Unlike the encoding of exchanged values, this one is
never decoded and accepts every value. Checkpoints store these digests, so it must not change.
"""

import array
import dataclasses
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

_MAX_NESTING_DEPTH = 64


def compute_batch_digest(batch: object) -> int:
    """Return a 64-bit digest of the ids and records, as they were at the first call.

    It does not count as a read of the batch, and changes no record.
    """
    if not isinstance(batch, Batch):
        return compute_value_digest(batch)
    if batch._digest is None:
        batch._digest = compute_value_digest((batch._ids.tobytes(), batch._records))
    return batch._digest


def compute_value_digest(value: object, ancestor_ids: tuple[int, ...] = ()) -> int:
    """Return a 64-bit digest of any value. One of an unknown type contributes its type name."""
    # msgspec refuses cycles, integers beyond 64 bits, surrogates and keys that it cannot sort.
    with suppress(Exception):
        encoded = msgspec.msgpack.encode(value, enc_hook=_describe_value, order="deterministic")
        return xxhash.xxh3_64_intdigest(encoded)
    if isinstance(value, int):
        return compute_value_digest(hex(value))
    if isinstance(value, str):
        return compute_value_digest(value.encode("utf-8", "surrogatepass"))
    if id(value) in ancestor_ids or len(ancestor_ids) > _MAX_NESTING_DEPTH:
        return 0
    ancestor_ids = (*ancestor_ids, id(value))
    digests = [compute_value_digest(child, ancestor_ids) for child in _list_children(value)]
    return compute_value_digest(
        sorted(digests) if isinstance(value, dict | set | frozenset) else digests
    )


def _list_children(value: Any) -> list[object]:
    if isinstance(value, dict):
        return list(value.items())
    if isinstance(value, list | tuple | set | frozenset):
        return list(value)
    if dataclasses.is_dataclass(value):
        return [getattr(value, field.name, None) for field in dataclasses.fields(value)]
    return [_describe_value(value)]


def _describe_value(value: object) -> object:
    """Return a simpler value with the same contents, or else the type name."""
    # Some values have no readable contents, such as a meta tensor or a truncated image.
    with suppress(Exception):
        for module_name, class_names, describe in _LIBRARY_TYPES:
            module = sys.modules.get(module_name)
            if isinstance(value, tuple(getattr(module, name, ()) for name in class_names)):
                return describe(value)
        for classes, describe in _STANDARD_TYPES:
            if isinstance(value, classes):
                return describe(value)
    return type(value).__qualname__


def _describe_array(value: Any) -> object:
    elements = np.asarray(value)
    dtype = elements.dtype
    if dtype.names:  # The padding between fields is uninitialized.
        return {name: elements[name] for name in dtype.names}
    if dtype.hasobject:
        return elements.shape, elements.tolist()
    if dtype.char in "gG":  # A long double has padding too.
        elements = elements.astype(str)
    data = np.ascontiguousarray(elements).reshape(-1).view(np.uint8).data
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
    dtype = tensor.dtype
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
# A library that the job has not imported has no instances, so none is imported here.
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
