"""One representation for NumPy arrays, NumPy scalars, Python floats, CPU tensors and JAX arrays."""

import importlib
import math
import sys
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from stepmark.buffer_pool import BufferPool
from stepmark.encoding import (
    LONG_DOUBLE_BYTES,
    LONG_DOUBLE_CHARACTERS,
    TENSOR_ALIGNMENT,
    is_library_instance,
)
from stepmark.errors import UsageError
from stepmark.plain_tensors import unwrap_tensor

Array = NDArray[Any]
BFLOAT16 = "bfloat16"
_BFLOAT16_INFINITY = 0x7F80
_BFLOAT16_NAN = 0x7FC0
_RESULT_POOL = BufferPool()


class ArrayType(Struct, frozen=True):
    """What restore_value needs besides the elements."""

    container: str  # "array", "scalar", "python", "tensor" or "jax"
    dtype: str  # A NumPy type string such as "<f4", or BFLOAT16.
    shape: tuple[int, ...]

    def get_storage_dtype(self) -> np.dtype[Any]:
        """Return the elements' dtype in native byte order. bfloat16 is stored as int16."""
        return np.dtype(np.int16 if self.dtype == BFLOAT16 else self.dtype).newbyteorder("=")

    def get_dtype_name(self) -> str:
        return BFLOAT16 if self.dtype == BFLOAT16 else self.get_storage_dtype().name


def view_as_array(value: object) -> tuple[ArrayType, Array] | None:
    """Return the type and a view of a numeric or bool value, or None if it is no array type."""
    torch = sys.modules.get("torch")
    if torch is not None and isinstance(value, torch.Tensor):
        return view_tensor(torch, value)
    if type(value) in (np.ndarray, np.memmap):  # Other subclasses, such as masks, would be lost.
        container = "array"
    elif isinstance(value, np.generic):
        container = "scalar"
    elif type(value) in (float, complex):
        container = "python"
    elif is_library_instance(value, "jax", "Array"):
        container = "jax"
    else:
        return None
    try:
        array = np.asarray(value)
    except (TypeError, RuntimeError) as error:  # A PRNG key, a tracer or a donated array.
        raise UsageError(f"cannot exchange this JAX array: {error}") from error
    if container == "jax" and array.dtype.name == BFLOAT16:
        return ArrayType(container, BFLOAT16, array.shape), array.view(np.int16)
    if array.dtype.kind not in "biufc":
        raise UsageError(f"cannot exchange dtype {array.dtype}, which is not numeric")
    return ArrayType(container, array.dtype.str, array.shape), array


def view_tensor(torch: Any, tensor: Any) -> tuple[ArrayType, Array]:
    if tensor.device.type != "cpu" or tensor.layout != torch.strided or tensor.is_nested:
        raise UsageError(
            f"only dense CPU tensors can be exchanged, got device {tensor.device}, "
            f"layout {tensor.layout} and is_nested={tensor.is_nested}"
        )
    tensor = unwrap_tensor(tensor).detach().resolve_conj().resolve_neg()
    is_bfloat16 = tensor.dtype == torch.bfloat16
    try:
        array = view_tensor_memory(tensor.view(torch.int16) if is_bfloat16 else tensor)
    except (TypeError, RuntimeError, BufferError) as error:
        raise UsageError(f"cannot exchange a tensor of dtype {tensor.dtype}: {error}") from error
    return ArrayType("tensor", BFLOAT16 if is_bfloat16 else array.dtype.str, array.shape), array


def view_tensor_memory(tensor: Any) -> Array:
    """`tensor.numpy()` would mark the storage of the job's tensor as not resizable for good."""
    if tensor.numel() and not (tensor.data_ptr() and tensor.untyped_storage().nbytes()):
        raise UsageError(f"cannot exchange a tensor of shape {tuple(tensor.shape)} without storage")
    array: Array = sys.modules["torch"].from_dlpack(tensor).numpy()
    return array


def flatten_array(array_type: ArrayType, array: Array) -> Array:
    """Return the elements in C order and native byte order. Copies only where it has to."""
    elements = np.ascontiguousarray(array, array_type.get_storage_dtype()).reshape(-1)
    if _has_padding(elements.dtype):
        elements = elements.copy()
        _clear_padding(elements)
    return elements


def allocate_elements(array_type: ArrayType) -> Array:
    """Return uninitialized elements for restore_value. A tensor's have PyTorch's alignment."""
    count, dtype = math.prod(array_type.shape), array_type.get_storage_dtype()
    if array_type.container != "tensor":
        return _RESULT_POOL.allocate_bytes(count * dtype.itemsize).view(dtype)
    memory = _RESULT_POOL.allocate_bytes(count * dtype.itemsize + TENSOR_ALIGNMENT)
    return np.ndarray(count, dtype, memory, -memory.ctypes.data % TENSOR_ALIGNMENT)


def restore_value(array_type: ArrayType, elements: Array) -> Any:
    """Return a value of array_type, which may share memory with elements."""
    array = elements.reshape(array_type.shape)
    if array_type.container == "array":
        return array.astype(array_type.dtype, copy=False)
    if array_type.container == "scalar":
        return array[()]
    if array_type.container == "python":
        return array.item()
    if array_type.container == "jax":
        return importlib.import_module("jax").device_put(array.view(array_type.dtype))
    torch = sys.modules.get("torch")
    if torch is None:
        raise UsageError("received a tensor, but this rank has not imported torch")
    tensor = torch.from_numpy(array)
    return tensor.view(torch.bfloat16) if array_type.dtype == BFLOAT16 else tensor


def add_elements(array_type: ArrayType, left: Array, right: Array, output: Array) -> None:
    if array_type.container == "jax":  # JAX has added bfloat16 to NumPy.
        left, right, output = (array.view(array_type.dtype) for array in (left, right, output))
    if array_type.dtype == BFLOAT16 and array_type.container != "jax":
        torch = sys.modules["torch"]
        tensors = [torch.from_numpy(array).view(torch.bfloat16) for array in (left, right, output)]
        torch.add(tensors[0], tensors[1], out=tensors[2])
    else:
        # The user's np.seterr would otherwise raise on the one rank that holds the element.
        with np.errstate(all="ignore"):
            np.add(left, right, out=output)


def canonicalize_elements(array_type: ArrayType, elements: Array) -> None:
    """Overwrite the bits that an addition leaves to the processor: NaN payloads and padding."""
    if array_type.dtype == BFLOAT16:
        elements[(elements & 0x7FFF) > _BFLOAT16_INFINITY] = _BFLOAT16_NAN
    elif elements.dtype.kind in "fc":
        components = elements.view(elements.real.dtype)
        np.copyto(components, np.nan, where=np.isnan(components))
        if _has_padding(elements.dtype):
            _clear_padding(elements)


def _has_padding(dtype: np.dtype[Any]) -> bool:
    return dtype.char in LONG_DOUBLE_CHARACTERS and np.longdouble().itemsize > LONG_DOUBLE_BYTES


def _clear_padding(elements: Array) -> None:
    elements.view(np.uint8).reshape(-1, elements.real.itemsize)[:, LONG_DOUBLE_BYTES:] = 0
