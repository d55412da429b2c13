"""The hash table of a set, which decides the order of its iteration and of `pop`.

The table depends on every earlier insertion and removal, so adding the members again gives another
one. A restore therefore moves the members to their saved slots. The structure of a set is that of
CPython's public header cpython/setobject.h. On an unverified interpreter no table is read or
written, and a job's sets are refused.
"""

import ctypes
import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stepmark.state.codec.dtypes import UnsupportedValueError
from stepmark.state.memory.interpreter import IS_VERIFIED_INTERPRETER, VERIFIED_INTERPRETERS
from stepmark.state.memory.ranges import view_memory

UNVERIFIED_ORDER_MESSAGE = (
    f"the order of a set can be saved and restored only on {VERIFIED_INTERPRETERS}; "
    "use one of those, or a dict in place of the set"
)
_INLINE_SLOT_COUNT = 8
_MAX_SLOT_COUNT = 1 << 32
_DUMMY_HASH = -1
_WORD_BYTES = 8
_allocate_memory = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t)(
    ("PyMem_Calloc", ctypes.pythonapi)
)
_free_memory = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyMem_Free", ctypes.pythonapi))


class _SetFields(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_int64) for name in ("fill", "used", "mask", "table", "hash", "finger")),
        ("smalltable", ctypes.c_int64 * (2 * _INLINE_SLOT_COUNT)),
    ]


def encode_layout(container: Any, members: list[Any]) -> bytes:
    """Encode the slot count, the position of `pop`, and the slots of members and of dummies."""
    if not IS_VERIFIED_INTERPRETER:
        raise UnsupportedValueError(UNVERIFIED_ORDER_MESSAGE)
    fields = _view_fields(container)[0]
    keys, hashes = _view_table(fields.table, fields.mask + 1).T
    is_dummy = hashes == _DUMMY_HASH
    slots = np.flatnonzero((keys != 0) & ~is_dummy)
    member_slots = np.empty_like(slots)
    # The table and `members` hold the same addresses, so sorting both pairs them.
    member_slots[np.argsort(_map_to_words(id, members))] = slots[np.argsort(keys[slots])]
    words = [np.array([fields.mask + 1, fields.finger]), member_slots, np.flatnonzero(is_dummy)]
    return np.concatenate(words, dtype="<i8").tobytes()


def apply_layout(container: Any, members: list[Any], layout: bytes) -> bool:
    """Rearrange a set that holds exactly `members`.

    Return False if their hashes have changed since the snapshot, or if the interpreter is
    unverified. The set must then be refilled.
    """
    words = np.frombuffer(layout, "<i8")
    (slot_count, finger), slots = words[:2].tolist(), words[2:]
    if not (
        _INLINE_SLOT_COUNT <= slot_count <= _MAX_SLOT_COUNT
        and slot_count.bit_count() == 1
        and len(members) <= len(slots) < slot_count - 1
        and np.diff(np.sort(slots)).all()
        and ((slots >= 0) & (slots < slot_count)).all()
    ):
        raise ValueError(f"invalid set layout of {slot_count} slots and {len(members)} members")
    if not IS_VERIFIED_INTERPRETER or len(container) != len(members):
        return False
    entries = np.full((len(slots), 2), (_find_dummy_address(), _DUMMY_HASH), np.int64)
    entries[: len(members)].T[:] = _map_to_words(id, members), _map_to_words(hash, members)
    live_fields = _view_fields(container)
    inline_address = ctypes.addressof(live_fields[0].smalltable)
    old_address = live_fields[0].table
    fields = _SetFields(len(slots), len(members), slot_count - 1, inline_address, -1, finger)
    address: int | None = ctypes.addressof(fields.smalltable)
    if slot_count > _INLINE_SLOT_COUNT:
        address = _allocate_memory(slot_count, 2 * _WORD_BYTES)
        fields.table = address or 0
    if address is None:
        raise MemoryError(f"cannot allocate a set of {slot_count} slots")
    _view_table(address, slot_count)[slots] = entries
    live_fields[0] = fields  # One copy under the GIL. The references move to the new table.
    if old_address != inline_address:
        _free_memory(old_address)
    return all(map(container.__contains__, members))


def _map_to_words(function: Callable[[Any], int], members: list[Any]) -> NDArray[np.int64]:
    return np.fromiter(map(function, members), np.int64, len(members))


def _view_fields(container: Any) -> ctypes.Array[_SetFields]:
    return (_SetFields * 1).from_address(id(container) + object.__basicsize__)


def _view_table(address: int, slot_count: int) -> NDArray[np.int64]:
    """Each row has the address of a key and its hash."""
    strides = (2 * _WORD_BYTES, _WORD_BYTES)
    return view_memory(address, (slot_count, 2), strides, _WORD_BYTES).view(np.int64)


@functools.cache
def _find_dummy_address() -> int:
    """Return the address of the object that marks the slot of a removed member."""
    probe = {0}
    probe.remove(0)
    return int(_view_fields(probe)[0].smalltable[0])
