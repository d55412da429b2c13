"""Finds the iterators that wrap Worker.steps, such as `enumerate`. No variable holds most."""

import gc
import inspect
import types
from collections.abc import Iterator
from typing import Any

from stepmark.state.variables.exemptions import is_exempt_module
from stepmark.state.variables.scopes import list_frames

_HOLDER_NAMES = ("tuple", "tuple_iterator", "dict", "_tee_dataobject")
"""Through these, zip, chain, an instance and tee refer to their sources."""


def find_wrappers(batches: Iterator[Any]) -> list[Any]:
    """Call at the request for the first batch. Each level of wrappers costs a scan of the heap.

    Before Python 3.12, a running generator does not report the objects that it refers to, and so
    is found through its frame.
    """
    frames = [frame for frame in list_frames() if frame.f_code.co_flags & inspect.CO_GENERATOR]
    found: dict[int, Any] = {id(batches): batches}
    level = (batches, *frames)
    while level:
        referrers = gc.get_referrers(*level)
        level = tuple(
            referrer
            for referrer in referrers
            if type(referrer).__name__ in _HOLDER_NAMES or issubclass(type(referrer), Iterator)
            if referrer is not level and referrer is not found and id(referrer) not in found
        )
        found.update(zip(map(id, level), level, strict=True))
    return [value for value in found.values() if type(value).__name__ not in _HOLDER_NAMES]


def list_names(wrappers: list[Any]) -> set[str]:
    return {type(wrapper).__name__ for wrapper in wrappers if not _is_exempt(wrapper)}


def _is_exempt(wrapper: Any) -> bool:
    """The `__iter__` method of a progress bar is a generator."""
    if type(wrapper) is types.GeneratorType and wrapper.gi_frame:
        return is_exempt_module(str(wrapper.gi_frame.f_globals.get("__name__")))
    return is_exempt_module(str(type(wrapper).__module__))
