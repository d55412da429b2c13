"""Imports the user's function, and fingerprints what its results depend on."""

import functools
import importlib
import importlib.util
import inspect
import json
import os
import platform
import sys
import sysconfig
from collections.abc import Callable
from pathlib import Path
from typing import Any

import xxhash

from stepmark.errors import UsageError
from stepmark.protocol.config import split_target

SCRIPT_MODULE_NAME = "stepmark_job"
_LIBRARIES = ("numpy", "scipy", "torch", "jax")
_LIBRARY_DIRECTORIES = (
    *(Path(sysconfig.get_path(name)).resolve() for name in ("stdlib", "purelib", "platlib")),
    Path(__file__).resolve().parents[1],
)
_THREAD_VARIABLES = ("OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS")


def load_function(target: str, args: tuple[str, ...]) -> tuple[Callable[[Any], object], Path]:
    """Return the function that target names, and the file of its module."""
    location, name = split_target(target)
    sys.argv = [location, *args]
    if location.endswith(".py"):
        sys.path.insert(0, str(Path(location).resolve().parent))
        specification = importlib.util.spec_from_file_location(SCRIPT_MODULE_NAME, location)
        assert specification and specification.loader
        sys.modules[SCRIPT_MODULE_NAME] = module = importlib.util.module_from_spec(specification)
        specification.loader.exec_module(module)
    else:
        sys.path.insert(0, os.getcwd())
        module = importlib.import_module(location)
    function = getattr(module, name, None)
    if not callable(function):
        raise UsageError(f"{location} has no function named {name!r}")
    try:
        inspect.signature(function, follow_wrapped=False).bind(None)
    except TypeError:
        raise UsageError(
            f"{target} must take one argument, the stepmark.Worker: def {name}(worker)"
        ) from None
    return function, Path(module.__file__ or location).resolve()


def describe_environment(target: str, args: tuple[str, ...], entry_file: Path) -> dict[str, str]:
    """Return the named settings that must be equal on all ranks and on resume."""
    arguments = json.dumps(args)
    if len(arguments) > 200:
        arguments = f"{arguments[:160]}... ({xxhash.xxh3_64_hexdigest(arguments.encode())})"
    return {
        "args": arguments,
        "code": f"{split_target(target)[1]}@{_compute_code_digest(entry_file)}",
        "python": ".".join(platform.python_version_tuple()[:2]),
        **{name: str(sys.modules[name].__version__) for name in _LIBRARIES if name in sys.modules},
        **{name: os.environ[name] for name in _THREAD_VARIABLES if name in os.environ},
    }


def is_job_module(target: str, module_name: str) -> bool:
    """Whether an imported module is in the package that target names, or is not installed."""
    location = split_target(target)[0]
    if not location.endswith(".py"):
        package = location.split(".")[: 2 if location.startswith("stepmark.") else 1]
        if module_name.split(".")[: len(package)] == package:
            return True
    module = sys.modules.get(module_name)
    return module_name == SCRIPT_MODULE_NAME or _find_uninstalled_source(module) is not None


def _find_uninstalled_source(module: object) -> Path | None:
    name = getattr(module, "__dict__", {}).get("__file__")
    if not isinstance(name, str) or not name.endswith(".py") or "-packages/" in name:
        return None
    return _resolve_uninstalled_file(name)


@functools.cache
def _resolve_uninstalled_file(name: str) -> Path | None:
    path = Path(name).resolve()
    return None if any(map(path.is_relative_to, _LIBRARY_DIRECTORIES)) else path


def _compute_code_digest(entry_file: Path) -> str:
    """Digest the entry file and every imported source file that is not an installed library."""
    roots = (entry_file.parent, Path.cwd())
    files = {entry_file}
    for module in list(sys.modules.values()):
        path = _find_uninstalled_source(module)
        if path and any(map(path.is_relative_to, roots)) and path.is_file():
            files.add(path)
    digests = sorted(xxhash.xxh3_64_digest(path.read_bytes()) for path in files)
    return xxhash.xxh3_64_hexdigest(b"".join(digests))
