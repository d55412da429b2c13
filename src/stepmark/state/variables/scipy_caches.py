"""The attributes that a read of a SciPy object fills."""

import contextlib
import functools
import weakref
from typing import Any

from stepmark.state.codec.instances import get_package

_PRIVATE_CACHE_NAMES = {
    "_cs_matrix": ("_has_canonical_format", "_has_sorted_indices"),
    "_coo_base": ("has_canonical_format",),
    "MatrixLinearOperator": ("_MatrixLinearOperator__adj",),
    "BarycentricInterpolator": ("_diff_baryint", "_diff_cij"),
    "ShortTimeFFT": (
        *("_cache_post_padding", "_cache_upper_border_begin", "_lower_border_end"),
        *("_fac_mag", "_fac_psd"),
    ),
}
"""By class, because another class may keep its data under the same name."""
_LAZY_PROPERTY_NAMES = {
    "Delaunay": ("transform", "vertex_to_simplex", "vertex_neighbor_vertices"),
    "ConvexHull": ("vertices",),
    "Voronoi": ("ridge_dict",),
}
"""Each returns the object that it caches under `_<name>`, so the job can write to that object."""
_unread_values: weakref.WeakKeyDictionary[Any, dict[str, object]] = weakref.WeakKeyDictionary()
"""By instance and name, the properties that the job has not read. Each is computed only once."""


@functools.lru_cache(maxsize=4096)
def list_scipy_cache_names(library_bases: tuple[type, ...]) -> frozenset[str]:
    names: set[str] = set()
    for base in library_bases:
        if get_package(base) == "scipy":
            names.update(_PRIVATE_CACHE_NAMES.get(base.__name__, ()))
            names.update(f"_{name}" for name in _LAZY_PROPERTY_NAMES.get(base.__name__, ()))
    return frozenset(names)


def read_lazy_properties(value: Any) -> list[object]:
    """Return the values that the job would read. The caches of `value` stay as they are."""
    results = []
    for base in type(value).__mro__:
        if get_package(base) == "scipy" and (names := _LAZY_PROPERTY_NAMES.get(base.__name__)):
            instance: object = object.__new__(base)
            vars(instance).update(vars(value), _qhull=None)  # Its finalizer closes `_qhull`.
            for name in names:
                with contextlib.suppress(Exception):  # The job's own read would raise too.
                    values = _unread_values.setdefault(value, {})
                    if vars(value).get(f"_{name}") is not None:
                        values.pop(name, None)
                    elif name not in values:
                        values[name] = getattr(instance, name)
                    results.append(values[name] if name in values else getattr(instance, name))
    return results
