"""Rules that snapshots, exchanged values and batch digests share.

Stored bytes and digests depend on them. See journal/shared-logic.md.
"""

import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

# What malloc and PyTorch's allocator guarantee. BLAS results depend on an operand's alignment.
NDARRAY_ALIGNMENT = 16
TENSOR_ALIGNMENT = 64
LONG_DOUBLE_CHARACTERS = "gG"
"""The `dtype.char` of the real and the complex type."""
LONG_DOUBLE_BYTES = 10 if np.finfo(np.longdouble).nmant == 63 else np.longdouble().itemsize
"""The x87 format has 63 mantissa bits, and leaves the rest of a 12- or 16-byte slot undefined."""


def encode_text(text: str) -> bytes:
    """Return UTF-8, in which a lone surrogate is encoded like any other code point."""
    return text.encode("utf-8", "surrogatepass")


def decode_text(data: bytes | memoryview) -> str:
    return str(data, "utf-8", "surrogatepass")


def view_bytes(elements: NDArray[Any]) -> memoryview:
    """`elements` must be contiguous and one-dimensional."""
    return elements.view(np.uint8).data


def is_library_instance(value: object, module_name: str, *class_names: str) -> bool:
    """A library that the job has not imported has no instances, so none is imported here."""
    module = sys.modules.get(module_name)
    return module is not None and isinstance(
        value, tuple(getattr(module, name, ()) for name in class_names)
    )
