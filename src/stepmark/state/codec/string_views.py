"""Views of `StringDType` arrays. Such an array is saved as a list, because it holds pointers."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from stepmark.state.memory.ranges import get_address
from stepmark.state.snapshot.format import compute_bounds


def find_viewed_arrays(arrays: list[Any], is_initial: Callable[[Any], bool]) -> dict[int, Any]:
    """Return, by the id of each array that lies within a contiguous one, the largest of those."""

    def get_order(array: Any) -> tuple[int, ...]:
        start, end = byte_bounds(array)
        return start, -end, not array.flags.c_contiguous, not is_initial(array)

    viewed: dict[int, Any] = {}
    parent, parent_end = None, 0
    for array in sorted((array for array in arrays if array.size), key=get_order):
        end = byte_bounds(array)[1]
        if end <= parent_end and _create_view(*split_view(array, parent)) is not None:
            viewed[id(array)] = parent
        elif end > parent_end and array.flags.c_contiguous:
            parent, parent_end = array, end
    return viewed


def split_view(view: Any, parent: Any) -> list[Any]:
    """The offset and the strides count elements."""
    offset = (get_address(view) - get_address(parent)) // view.itemsize
    strides = tuple(stride // view.itemsize for stride in view.strides)
    return [parent, offset, view.shape, strides, view.flags.writeable]


def build_view(_kind: str, parts: list[Any], target: Any) -> Any:
    if (view := _create_view(*parts)) is None:
        raise ValueError(f"{parts[1:]} is not a view of an array of shape {parts[0].shape}")
    is_initial = target is not None and split_view(target, parts[0])[1:] == parts[1:]
    return target if is_initial else view


def _create_view(
    parent: Any, offset: int, shape: tuple[int, ...], strides: tuple[int, ...], writeable: bool
) -> Any:
    """Return None if slices cannot give it. NumPy's `as_strided` refuses this dtype."""
    axes = [axis for axis, length in enumerate(shape) if length > 1 and strides[axis]]
    axes.sort(key=lambda axis: -abs(strides[axis]))
    view, start = parent.reshape(-1), offset + compute_bounds(shape, strides, 1)[0]
    for position, axis in enumerate(axes):
        # Split the last axis into rows, each of which contains the remaining axes.
        stride, size = abs(strides[axis]), view.shape[-1]
        extent = 1 + sum((shape[a] - 1) * abs(strides[a]) for a in axes[position + 1 :])
        span = (shape[axis] - 1) * stride
        widths = (w for w in _list_divisors(stride) if extent <= w <= size - span)
        if not (width := max(widths, default=0)):
            return None
        first = min(start, size - span - width)
        rows = view[..., first : first + span + width].reshape(*view.shape[:-1], -1, width)
        view, start = rows[..., :: stride // width, :], start - first
    view = view[..., start].transpose(np.argsort(axes)) if axes else view[start, ...]
    view = view[(*(_select_axis(a in axes, strides[a]) for a in range(len(shape))), ...)]
    view = view if view.shape == shape else np.broadcast_to(view, shape)
    view.flags.writeable &= writeable
    return view if view.flags.writeable == writeable else None


def _select_axis(is_present: bool, stride: int) -> slice | None:
    return slice(None, None, 1 if stride > 0 else -1) if is_present else None


def _list_divisors(number: int) -> list[int]:
    small = [divisor for divisor in range(1, math.isqrt(number) + 1) if number % divisor == 0]
    return small + [number // divisor for divisor in small]
