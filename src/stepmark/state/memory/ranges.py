"""Raw memory: strided layouts, views by address and multi-threaded copies."""

import contextlib
import ctypes
import functools
import os
import sys
from array import ArrayType
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from stepmark.encoding import NDARRAY_ALIGNMENT, TENSOR_ALIGNMENT
from stepmark.errors import UsageError
from stepmark.state.codec.dtypes import UnsupportedValueError, encode_dtype, find_data_ranges
from stepmark.state.memory.interpreter import IS_VERIFIED_INTERPRETER
from stepmark.state.snapshot.format import Array, compute_bounds

# A smaller copy takes less time than handing the GIL to another thread.
LARGE_COPY_BYTES = 64 * 1024
# While another Python thread runs, taking the GIL back costs a switch interval (5 ms). A single
# thread therefore releases it only for copies that last about as long.
_RELEASE_GIL_BYTES = 64 * 1024 * 1024
_OBJECT_HEADER_BYTES = object.__basicsize__
_memmove_with_gil = ctypes.PYFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)(
    ("memmove", ctypes.pythonapi)
)

BUFFER_TYPES = (bytearray, ArrayType)
# Destination address, source address and size.
Copy = tuple[int, int, int]


class MemoryLayout(NamedTuple):
    """The bytes that an array touches, relative to its first element."""

    low: int
    high: int
    # Whether the elements cover every byte from `low` to `high` exactly once, without padding.
    dense: bool


def is_writeable(array: Any) -> bool:
    """NumPy's broadcast_arrays warns when its result is asked for flags.writeable."""
    return bool(array.flags.num & 0x400)


def describe_ndarray(array: Any, keeps_scalar_type: bool = False) -> Array:
    dtype, writeable = array.dtype, is_writeable(array)
    encoded_dtype = encode_dtype(dtype, keeps_scalar_type)
    return Array("ndarray", encoded_dtype, dtype.itemsize, array.shape, array.strides, writeable)


def describe_array(value: Any) -> tuple[Array, int] | None:
    """Return the node and address of a supported array or strided tensor, and otherwise None."""
    with contextlib.suppress(UnsupportedValueError):
        if type(value) is np.ndarray:
            return describe_ndarray(value), get_address(value)
        if "torch" in sys.modules and hasattr(type(value), "data_ptr"):
            from stepmark.state.torch import tensors

            value = getattr(value, "_local_tensor", value)  # The data of a DTensor.
            kind = tensors.ARRAY_KINDS.get(type(value))
            if kind and (node := tensors.describe_tensor(kind, value)):
                return node, value.data_ptr()
    return None


def get_layout(node: Array) -> MemoryLayout:
    return _compute_layout(node.shape, node.strides, node.itemsize, _get_dtype_key(node))


def _get_dtype_key(node: Array) -> str:
    """Tensor dtypes have no padding, like the unsigned byte."""
    return node.dtype if node.kind == "ndarray" else "|u1"


@functools.lru_cache(maxsize=4096)
def _compute_layout(
    shape: tuple[int, ...], strides: tuple[int, ...], itemsize: int, dtype: str
) -> MemoryLayout:
    low, high = compute_bounds(shape, strides, itemsize)
    if low == high:
        return MemoryLayout(0, 0, True)
    dense = find_data_ranges(dtype) is None
    expected_stride = itemsize
    for stride, length in sorted(zip(map(abs, strides), shape, strict=True)):
        if length > 1:
            dense = dense and stride == expected_stride
            expected_stride *= length
    return MemoryLayout(low, high, dense)


def compute_misalignment(node: Array, array: Any, address: int) -> int:
    """Return the low bits of `address` that do not depend on the allocator's state."""
    if 0 in node.shape:
        return 0
    if node.kind == "ndarray":
        return 0 if array.base is None else address % NDARRAY_ALIGNMENT
    offset: int = array.storage_offset() * node.itemsize
    # The storage may be NumPy's memory.
    return (offset + (address - offset) % NDARRAY_ALIGNMENT) % TENSOR_ALIGNMENT


def _compute_row_alignment(node: Array, row_bytes: int) -> int:
    """Return the size of the widest SIMD vector that fits in `row_bytes`, or the item size."""
    limit = NDARRAY_ALIGNMENT if node.kind == "ndarray" else TENSOR_ALIGNMENT
    alignment = min(limit, 1 << (row_bytes // 2).bit_length())
    return node.itemsize if alignment % (node.itemsize or 1) else alignment


def reduce_strides(node: Array, *, keeps_remainders: bool = True) -> tuple[int, ...]:
    """Shrink each gap between elements to one item, plus the padding that keeps their alignment.

    Axis order, directions and the set of contiguous axes stay the same, because they decide the
    order in which NumPy and PyTorch sum floats. So does the alignment of each item and of each
    contiguous row, which selects the kernel. Overlapping axes keep their strides.
    """
    strides = list(node.strides)
    extent = contiguous_stride = reduced_stride = node.itemsize
    alignment = 0 if keeps_remainders else 1
    for axis in sorted(range(len(strides)), key=lambda axis: abs(node.strides[axis])):
        length, stride = node.shape[axis], abs(node.strides[axis])
        if length < 2 or stride == 0:
            continue
        if stride < extent:
            return node.strides
        if stride != contiguous_stride:
            alignment = alignment or _compute_row_alignment(node, contiguous_stride)
            reduced_stride += node.itemsize
            reduced_stride += (stride - reduced_stride) % alignment
        strides[axis] = reduced_stride if node.strides[axis] > 0 else -reduced_stride
        extent += (length - 1) * stride
        contiguous_stride = length * stride
        reduced_stride *= length
    return tuple(strides)


class _ArrayInterface:
    def __init__(self, interface: dict[str, Any], owner: object) -> None:
        self.__array_interface__ = interface
        self.owner = owner


def view_memory(
    address: int,
    shape: tuple[int, ...],
    strides: tuple[int, ...] = (1,),
    itemsize: int = 1,
    owner: object = None,
) -> NDArray[Any]:
    """View memory as opaque items. The view keeps `owner` alive."""
    interface = {
        "version": 3,
        "data": (address, False),
        "shape": shape,
        "strides": strides,
        "typestr": f"<u{itemsize}" if itemsize in (1, 2, 4, 8) else f"|V{itemsize}",
    }
    return np.asarray(_ArrayInterface(interface, owner))


def get_address(array: NDArray[Any]) -> int:
    """Read the `data` field like the C macro PyArray_DATA. `array.ctypes.data` is much slower."""
    if not IS_VERIFIED_INTERPRETER:
        return array.ctypes.data
    return ctypes.c_size_t.from_address(id(array) + _OBJECT_HEADER_BYTES).value


def get_buffer_address(buffer: memoryview) -> int:
    return get_address(np.frombuffer(buffer, np.uint8))


def find_viewed_buffer(array: Any) -> Any:
    """Return the instance of BUFFER_TYPES that owns the memory of `array`, or None."""
    while isinstance(array, np.ndarray | memoryview):
        array = array.base if isinstance(array, np.ndarray) else array.obj
    return array if type(array) in BUFFER_TYPES else None


def copy_elements(
    node: Array,
    destination: int,
    destination_strides: tuple[int, ...],
    source: int,
    source_strides: tuple[int, ...],
) -> None:
    """Copy the elements of `node` between two addresses, leaving gaps and padding untouched."""
    shape = tuple(
        length if stride else min(length, 1)
        for length, stride in zip(node.shape, destination_strides, strict=True)
    )
    ranges = find_data_ranges(_get_dtype_key(node))
    for offset, size in [(0, node.itemsize)] if ranges is None else ranges:
        np.copyto(
            view_memory(destination + offset, shape, destination_strides, size),
            view_memory(source + offset, shape, source_strides, size),
        )


def run_copies(copies: list[Copy], thread_count: int) -> None:
    """Run `copies` on `thread_count` threads, the calling one included."""
    if thread_count < 1:
        raise UsageError(f"thread_count must be at least 1, got {thread_count}")
    limit = _RELEASE_GIL_BYTES if thread_count == 1 else LARGE_COPY_BYTES
    pending = _split_copies([copy for copy in copies if copy[2] >= limit], thread_count)
    futures = []
    try:
        for _ in range(min(thread_count, len(pending)) - 1):
            futures.append(get_executor(thread_count - 1).submit(_drain_copies, pending.pop))
        for destination, source, size in copies:
            if size < limit:
                _memmove_with_gil(destination, source, size)
        # Taking from the other end balances the threads, even if one of them gets no core.
        _drain_copies(pending.popleft)
    finally:
        # The addresses are valid only until this function returns.
        started = [future for future in futures if not future.cancel()]
        wait(started)
    for future in started:
        future.result()


def _split_copies(copies: list[Copy], thread_count: int) -> deque[Copy]:
    """Cut at most once per thread: glibc uses non-temporal stores only for long copies."""
    share_size = max(-(-sum(copy[2] for copy in copies) // thread_count), 1 << 20)
    chunks: deque[Copy] = deque()
    remaining = share_size
    for destination, source, size in copies:
        while size > remaining:
            chunks.append((destination, source, remaining))
            destination, source = destination + remaining, source + remaining
            size, remaining = size - remaining, share_size
        chunks.append((destination, source, size))
        remaining -= size
    return chunks


def _drain_copies(take_copy: Callable[[], Copy]) -> None:
    with contextlib.suppress(IndexError):
        while True:
            ctypes.memmove(*take_copy())


@functools.cache
def get_executor(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, thread_name_prefix="stepmark-copy")


os.register_at_fork(after_in_child=get_executor.cache_clear)
