"""The positions of iterators, such as the index of `enumerate(worker.steps(...))`."""

import ctypes
import gc
import io
import itertools
import operator
from collections import deque
from collections.abc import Iterator
from typing import Any

# These have no state other than a position and the iterators that they read.
_WRAPPER_NAMES = frozenset(
    {"zip", "map", "filter", "enumerate", "callable_iterator", "islice", "cycle", "chain"}
    | {"takewhile", "starmap", "batched", "zip_longest", "repeat"}
)
_RANGE_ITERATOR = type(iter(range(0)))
SEQUENCE_ITERATORS: tuple[Any, ...] = (_RANGE_ITERATOR, type(iter([])), type(iter(())))


def is_restorable(iterator: Any) -> bool:
    cls = type(iterator)
    is_wrapper = cls.__module__ in ("builtins", "itertools") and cls.__name__ in _WRAPPER_NAMES
    return is_wrapper or read_position(iterator) is not None


def list_sources(iterator: Any) -> list[Any]:
    """Return the iterators, functions or the sequence that a restorable iterator reads."""
    if type(iterator) in (zip, map, filter, enumerate):
        return list(iterator.__reduce__()[1])
    reads_sequence = hasattr(iterator, "__length_hint__")
    referents = [] if isinstance(iterator, io.IOBase) else gc.get_referents(iterator)
    return [source for source in referents if reads_sequence or issubclass(type(source), Iterator)]


def describe_iterator(iterator: Any) -> str:
    """Two iterators can exchange positions if their descriptions are equal."""
    source = iterator.__reduce__()[1][0] if type(iterator) in SEQUENCE_ITERATORS else ()
    items = [source.stop, source.step] if type(source) is range else source
    return f"{type(iterator).__name__}{[i for i in items if type(i) in (int, float, str)]}"


def read_position(iterator: Any) -> Any:
    """Return None if the iterator has no position, or if that is not accessible."""
    cls = type(iterator)
    if cls in (enumerate, itertools.islice):
        return tuple(_view_counters(iterator))
    if cls is _RANGE_ITERATOR:
        _, (source,), index = iterator.__reduce__()
        return source.start // source.step + (index or 0)
    if cls is itertools.count:
        *values, step = (item for item in gc.get_referents(iterator) if item is not cls)
        value = values[0] if values else _view_words(iterator, 0, 1)[0]
        return value / step if step else 0
    if cls is itertools.cycle:
        source_address, _, index = _view_words(iterator, 0, 3)
        length = len(gc.get_referents(iterator)[-1])
        return length if source_address else length + (index or length)
    if cls.__module__ in ("builtins", "itertools") and hasattr(cls, "__length_hint__"):
        return -operator.length_hint(iterator)
    if issubclass(cls, io.IOBase):
        try:
            if cls in (io.BytesIO, io.StringIO):
                return [*iterator.__getstate__()]
            return None if iterator.writable() else iterator.tell()
        except (OSError, ValueError):  # It is closed, a pipe, or a text file that was iterated.
            return None
    return None


def write_position(iterator: Any, position: Any, zips: list[Any]) -> None:
    """`zips` may have taken an item from `iterator` while they wait for the first batch."""
    if type(position) is tuple:
        _view_counters(iterator)[:] = position
    elif type(position) is list:
        iterator.__setstate__(tuple(position))
    elif isinstance(iterator, io.IOBase):
        iterator.seek(position)
    elif (distance := round(position - read_position(iterator))) > 0:
        for item in deque(itertools.islice(iterator, distance), 1):
            for sources, result in map(gc.get_referents, zips):
                for index, source in enumerate(sources):
                    if source is iterator and result[index] is not None and result[-1] is None:
                        _replace_tuple_item(result, index, item)


def _view_counters(iterator: Any) -> Any:
    """Advancing these would consume batches. The fields are those of enumobject, isliceobject."""
    return _view_words(iterator, *((0, 1) if type(iterator) is enumerate else (1, 4)))


def _view_words(value: object, index: int, count: int) -> Any:
    return (ctypes.c_ssize_t * count).from_address(id(value) + object.__basicsize__ + 8 * index)


def _replace_tuple_item(items: tuple[Any, ...], index: int, item: object) -> None:
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(item))
    ctypes.c_size_t.from_address(id(items) + tuple.__basicsize__ + 8 * index).value = id(item)
