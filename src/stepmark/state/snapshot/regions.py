"""Restores arrays and tensors, into their existing memory where the aliasing allows it."""

import bisect
from typing import Any, NamedTuple

import numpy as np

from stepmark.encoding import TENSOR_ALIGNMENT
from stepmark.state.codec.dtypes import decode_dtype, normalize_dtype
from stepmark.state.memory.ranges import (
    Copy,
    copy_elements,
    describe_array,
    get_address,
    get_layout,
    reduce_strides,
    run_copies,
    view_memory,
)
from stepmark.state.snapshot.format import Array, Structure


class _Existing(NamedTuple):
    """A live array with the dtype, shape and memory order of a saved one."""

    value: Any
    node: Array
    address: int
    start: int
    end: int
    dense: bool


class ArrayRestorer:
    """Chooses the object for each Array node. No existing array changes before `copy_data`."""

    def __init__(
        self, structure: Structure, sources: dict[int, int], targets: dict[int, Any]
    ) -> None:
        """`sources` has the address of each region to restore, `targets` each node's object."""
        self.arrays: dict[int, Any] = {}
        self._targets = targets
        self._origins = structure.origins
        self._copies: list[Copy] = []
        self._strided_copies: list[tuple[Array, int, tuple[int, ...], int, tuple[int, ...]]] = []
        regions: dict[int, dict[int, Array]] = {}
        for index, node in enumerate(structure.nodes):
            if isinstance(node, Array) and node.region in sources:
                _check_dtype(node)
                regions.setdefault(node.region, {})[index] = node
        reusable = []
        for region, members in regions.items():
            if existing := self._find_existing(members):
                start = min([array.start for array in existing.values()])
                end = max([array.end for array in existing.values()])
                is_original = not self._origins.keys().isdisjoint(existing)
                reusable.append((not is_original, start - end, region, start, end, existing))
        # Arrays that were separate at the snapshot must not share memory after the restore. Memory
        # goes to the array that had it from the start, and otherwise to the largest.
        claimed_bounds: list[int] = []
        for _, _, region, start, end, existing in sorted(reusable):
            position = bisect.bisect_right(claimed_bounds, start)
            if start < end:
                if position % 2 or bisect.bisect_left(claimed_bounds, end) > position:
                    continue
                claimed_bounds[position:position] = start, end
            self._reuse_region(regions.pop(region), existing, sources[region])
        for region, members in regions.items():
            self._allocate_region(members, sources[region], structure.regions[region][1])

    def copy_data(self, thread_count: int) -> None:
        run_copies(self._copies, thread_count)
        for arguments in self._strided_copies:
            copy_elements(*arguments)

    def _find_existing(self, members: dict[int, Array]) -> dict[int, _Existing]:
        """Return the live arrays that can hold the region, or nothing if it needs new memory."""
        existing = {}
        for index, node in members.items():
            value = self._targets.get(index)
            if value is not None and not node.has_new_memory and (found := describe_array(value)):
                live, address = found
                if _is_compatible(node, live, is_only_member=len(members) == 1):
                    low, high, dense = get_layout(live)
                    existing[index] = _Existing(
                        value, live, address, address + low, address + high, dense
                    )
        if not existing:
            return {}
        if len(members) == 1:
            return existing if existing[index].node.writeable else {}
        largest = max(
            existing, key=lambda i: (existing[i].end - existing[i].start, i in self._origins)
        )
        base = existing[largest].address - members[largest].offset
        existing = {
            index: array
            for index, array in existing.items()
            if array.address - members[index].offset == base
        }
        for index, node in members.items():
            writeable = index in existing and existing[index].node.writeable
            if not writeable and _find_owner(existing, node, base) is None:
                return {}
        return existing

    def _reuse_region(
        self, members: dict[int, Array], existing: dict[int, _Existing], source: int
    ) -> None:
        copied_end = 0
        # In this order a view follows the array that contains it, and needs no copy of its own.
        for index, array in sorted(existing.items(), key=lambda e: (e[1].start, -e[1].end)):
            node = members[index]
            self.arrays[index] = array.value
            base = array.address - node.offset
            if not array.node.writeable or array.end <= max(copied_end, array.start):
                continue
            if array.dense:
                start = max(array.start, copied_end)
                self._copies.append((start, source + start - base, array.end - start))
                copied_end = array.end
            else:
                self._strided_copies.append(
                    (node, array.address, array.node.strides, source + node.offset, node.strides)
                )
        for index in members.keys() - existing.keys():
            node = members[index]
            owner = _find_owner(existing, node, base)
            assert owner is not None
            memory = owner.value
            if isinstance(memory, np.ndarray):
                memory = view_memory(owner.start, (owner.end - owner.start,), owner=memory)
            self.arrays[index] = _create_view(node, memory, base + node.offset)

    def _allocate_region(self, members: dict[int, Array], source: int, size: int) -> None:
        index, node = next(iter(members.items()))
        if len(members) == 1 and get_layout(node) == (0, size, True) and not node.misalignment:
            # An array that owns its memory can be resized.
            self.arrays[index], address = allocate_array(node)
        else:
            memory, address = _allocate_bytes(members, size + TENSOR_ALIGNMENT)
            address += (_compute_region_misalignment(members) - address) % TENSOR_ALIGNMENT
            for index, node in members.items():
                self.arrays[index] = _create_view(node, memory, address + node.offset)
        if size:
            self._copies.append((address, source, size))


def _check_dtype(node: Array) -> None:
    if node.kind == "ndarray":
        dtype = decode_dtype(node.dtype)
        valid = dtype.itemsize == node.itemsize and dtype.subdtype is None
    else:
        valid = node.kind in ("tensor", "parameter") and all(
            stride >= 0 and stride % node.itemsize == 0 for stride in node.strides
        )
    if not valid:
        raise ValueError(f"invalid {node.kind} with dtype {node.dtype}, strides {node.strides}")


def _is_compatible(saved: Array, live: Array, *, is_only_member: bool) -> bool:
    dtype = normalize_dtype(saved.dtype) if saved.kind == "ndarray" else saved.dtype
    if (dtype, saved.itemsize, saved.shape) != (live.dtype, live.itemsize, live.shape):
        return False
    if saved.writeable and not live.writeable:
        return False
    if saved.strides == live.strides or 0 in saved.shape:
        return True
    # Before version 4, reduced strides are multiples of the item size.
    reduced = reduce_strides(live, keeps_remainders=saved.misalignment is not None)
    strides = reduced if is_only_member else live.strides
    # PyTorch infers the memory format from the strides of axes of length 1 too.
    return all(
        saved_stride == stride or (length == 1 and saved.kind == "ndarray")
        for length, saved_stride, stride in zip(saved.shape, saved.strides, strides, strict=True)
    )


def _find_owner(existing: dict[int, _Existing], node: Array, base: int) -> _Existing | None:
    """Return a writeable dense array that contains `node`, in a region that starts at `base`."""
    low, high, _ = get_layout(node)
    start, end = base + node.offset + low, base + node.offset + high
    for array in existing.values():
        if array.dense and array.node.writeable and array.start <= start and end <= array.end:
            return array
    return None


def _compute_region_misalignment(members: dict[int, Array]) -> int:
    """A tensor's misalignment has more bits than an ndarray's. Without any, align the items."""
    node = max(members.values(), key=lambda member: member.kind != "ndarray")
    if node.misalignment is not None:
        return node.misalignment - node.offset
    widest = max(members.values(), key=lambda member: member.itemsize)
    return -widest.offset % min(widest.itemsize or 1, 16)


def allocate_array(node: Array) -> tuple[Any, int]:
    """Return an uninitialized array or tensor with the layout of `node`, and its address."""
    if node.kind == "ndarray":
        strides = None if 0 in node.shape else node.strides
        array = np.ndarray(node.shape, decode_dtype(node.dtype), strides=strides)
        return array, get_address(array)
    from stepmark.state.torch import tensors

    tensor = tensors.allocate_tensor(node)
    return tensor, tensor.data_ptr()


def _allocate_bytes(members: dict[int, Array], size: int) -> tuple[Any, int]:
    if all(node.kind == "ndarray" for node in members.values()):
        array = np.empty(size, np.uint8)
        return array, get_address(array)
    from stepmark.state.torch import tensors

    tensor = tensors.allocate_bytes(size)
    return tensor, tensor.data_ptr()


def _create_view(node: Array, memory: Any, address: int) -> Any:
    """Create the array for `node` at `address` inside `memory`, a tensor or an array of bytes."""
    if node.kind != "ndarray":
        from stepmark.state.torch import tensors

        return tensors.create_view(node, memory, address)
    if not isinstance(memory, np.ndarray):
        low, high, _ = get_layout(node)
        memory = view_memory(address + low, (high - low,), owner=memory)
    offset = address - get_address(memory)
    return np.ndarray(node.shape, decode_dtype(node.dtype), memory, offset, node.strides)
