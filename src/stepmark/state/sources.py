"""Tells the job's source files from those of installed code."""

import functools
import os
import sys
import sysconfig
import weakref
from pathlib import Path
from typing import Any

import_observers: weakref.WeakSet[Any] = weakref.WeakSet()
"""The import hook calls their `record_import` after it has executed a module of the job."""
_LIBRARY_DIRECTORIES = (
    *(Path(sysconfig.get_path(name)).resolve() for name in ("stdlib", "purelib", "platlib")),
    Path(__file__).resolve().parents[1],
)


def is_installed_module(name: str) -> bool:
    """A module that was loaded by path need not be in sys.modules, and is not installed."""
    if file := get_module_file(sys.modules.get(name)):
        return resolve_uninstalled_source(file) is None
    return name.partition(".")[0] in sys.stdlib_module_names


def get_module_file(module: object) -> str:
    """Unlike getattr, this does not make a lazy module import anything."""
    return str(getattr(module, "__dict__", {}).get("__file__") or "")


@functools.cache
def resolve_uninstalled_source(file: str) -> Path | None:
    if not file.endswith(".py") or "/site-packages/" in f"/{file}" or "/dist-packages/" in file:
        return None
    if os.path.islink(file) or not os.path.isabs(file):
        file = os.path.realpath(file)
    return None if _is_library_directory(os.path.dirname(file)) else Path(file).resolve()


@functools.cache
def _is_library_directory(directory: str) -> bool:
    return any(map(Path(directory).resolve().is_relative_to, _LIBRARY_DIRECTORIES))
