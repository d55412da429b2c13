"""The kinds of values that consist of a fixed list of parts, for capture, restore and export."""

import array
import io
import sys
from collections.abc import Callable
from importlib import import_module
from typing import Any, NamedTuple

import numpy as np

from stepmark.state.codec import jax_values, string_views
from stepmark.state.codec.containers import CONTAINERS, is_bound_method
from stepmark.state.codec.generators import GENERATORS, build_generator, split_generator
from stepmark.state.codec.instances import get_class_name
from stepmark.state.memory.ranges import LARGE_COPY_BYTES, is_writeable

Build = Callable[[str, list[Any], Any], Any]
"""Takes the kind, the parts, and the object to refill or None."""
_GENERATOR_KINDS = {cls: kind for kind, cls in GENERATORS.items()}
_GLOBAL_GENERATOR = vars(np.random.mtrand)["_rand"]


class Codec(NamedTuple):
    build: Build
    target_class: str = ""
    """The class of the initial object that `build` can refill."""
    read: Build | None = None
    """Replaces `build` outside the job."""


def split_value(value: Any) -> tuple[str, list[Any]] | None:
    """Return the kind and the parts. An ndarray must be one of strings or of objects."""
    cls = type(value)
    if value is _GLOBAL_GENERATOR:  # An estimator without random_state stores it.
        return "global generator", []
    if kind := _GENERATOR_KINDS.get(cls):
        return kind, split_generator(kind, value)
    if cls is bytearray:
        return "bytearray", [bytes(value)]
    if cls is array.array:
        return "array", [value.typecode, value.tobytes()]
    if cls in (io.BytesIO, io.StringIO) and not value.closed:
        return cls.__name__, list(value.__getstate__())
    if cls is bytes and len(value) >= LARGE_COPY_BYTES:
        return "bytes", [np.frombuffer(value, np.uint8)]
    if cls is np.ndarray:
        return "objects" if value.dtype == "O" else "strings", [value.shape, value.ravel().tolist()]
    if jax_values.is_array_class(cls):
        return "jax.Array", jax_values.split_array(value)
    if "torch" in sys.modules and (cls.__module__.startswith("torch") or hasattr(cls, "data_ptr")):
        from stepmark.state.torch import tensors

        return tensors.split_value(value)
    return None


def split_strings(strings: Any) -> list[Any]:
    """Unlike a digest, it has the iteration order, the writeable flag and the broadcast axes."""
    # A broadcast axis has stride 0 at any position, so use the strides of an output for the array.
    iterator = np.nditer([strings, None], ["refs_ok", "zerosize_ok"], op_dtypes=[None, np.bool_])
    strides = iterator.operands[1].strides
    axes = sorted(range(strings.ndim), key=lambda axis: -strides[axis])
    parts = [strings.shape, strings.ravel().tolist(), tuple(axes), is_writeable(strings)]
    is_broadcast = tuple(stride == 0 for stride in strings.strides)
    return [*parts, is_broadcast] if any(is_broadcast) and not parts[3] else parts


def _build_bytearray(_kind: str, parts: list[Any], target: Any) -> Any:
    data = bytearray() if target is None else target
    data[:] = memoryview(parts[0])
    return data


def _build_typed_array(_kind: str, parts: list[Any], target: Any) -> Any:
    values = array.array(*parts)
    if target is None or target.typecode != values.typecode:
        return values
    target[:] = values
    return target


def _build_memory_file(kind: str, parts: list[Any], target: Any) -> Any:
    file = getattr(io, kind)() if target is None else target
    file.seek(0)  # BytesIO writes its new contents at the current position.
    file.__setstate__(tuple(parts))
    return file


def _build_method(_kind: str, parts: list[Any], _target: Any) -> Any:
    if type(parts[0]) not in CONTAINERS or not is_bound_method(method := getattr(*parts)):
        raise ValueError(f"{parts[1]!r} is not a method of a container")
    return method


def _build_array(kind: str, parts: list[Any], target: Any) -> Any:
    dtype = "T" if kind == "strings" else "O"
    values = np.fromiter(parts[1], object).astype(dtype).reshape(parts[0])
    axes, writeable = parts[2:4] or (range(values.ndim), True)
    has_target = target is not None and target.shape == values.shape
    if has_target and target.flags.writeable:
        target[...] = values
    elif writeable or not (has_target and np.array_equal(target, values)):
        if parts[4:]:
            values = values[tuple(slice(1 if is_broadcast else None) for is_broadcast in parts[4])]
        target = np.array(values.transpose(axes), order="C").transpose(np.argsort(axes))
        target = np.broadcast_to(target, parts[0]) if parts[4:] else target
    if not writeable:
        target.flags.writeable = False
    return target


def _build_torch_value(kind: str, parts: list[Any], target: Any) -> Any:
    return import_module("stepmark.state.torch.tensors").build_value(kind, parts, target)


_DTENSOR_CODEC = Codec(
    lambda *arguments: import_module("stepmark.state.torch.dtensors").build_value(*arguments),
    "torch.distributed.tensor:DTensor",
    lambda kind, parts, _: import_module("stepmark.state.torch.dtensors").read_value(kind, parts),
)
CODECS = {
    **{kind: Codec(build_generator, get_class_name(cls)) for kind, cls in GENERATORS.items()},
    "global generator": Codec(lambda *_: _GLOBAL_GENERATOR, read=lambda *_: None),
    "bytes": Codec(lambda _, parts, __: b"".join(parts)),
    "bytearray": Codec(_build_bytearray, "builtins:bytearray"),
    "array": Codec(_build_typed_array, "array:array"),
    **{kind: Codec(_build_memory_file, f"io:{kind}") for kind in ("BytesIO", "StringIO")},
    "method": Codec(_build_method, read=lambda *_: None),
    "strings": Codec(_build_array, "numpy:ndarray"),
    "string view": Codec(string_views.build_view, "numpy:ndarray"),
    "objects": Codec(_build_array, "numpy:ndarray"),
    "jax.Array": Codec(
        lambda _, parts, __: jax_values.build_array(*parts), read=lambda _, parts, __: parts[0]
    ),
    **{
        f"torch.{name}": Codec(_build_torch_value) for name in ("Size", "dtype", "device", "sparse")
    },
    "torch.Generator": Codec(_build_torch_value, "torch._C:Generator"),
    "void": Codec(lambda _, parts, __: parts[0][()]),
    "record": Codec(lambda _, parts, __: parts[0].view((np.record, parts[0].dtype))[()]),
    "DTensor": _DTENSOR_CODEC,
    "DeviceMesh": _DTENSOR_CODEC,
}
