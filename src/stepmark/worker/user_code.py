"""Imports the user's function, and fingerprints what its results depend on."""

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


def _compute_code_digest(entry_file: Path) -> str:
    """Digest the entry file and every imported source file that is not an installed library."""
    paths = sysconfig.get_paths()
    libraries = [Path(paths[name]).resolve() for name in ("stdlib", "purelib", "platlib")]
    libraries.append(Path(__file__).resolve().parents[1])
    roots = (entry_file.parent, Path.cwd())
    files = {entry_file}
    for module in list(sys.modules.values()):
        name = getattr(module, "__dict__", {}).get("__file__")
        if not isinstance(name, str) or not name.endswith(".py") or "-packages/" in name:
            continue
        path = Path(name).resolve()
        is_installed = any(map(path.is_relative_to, libraries))
        if any(map(path.is_relative_to, roots)) and not is_installed and path.is_file():
            files.add(path)
    digests = sorted(xxhash.xxh3_64_digest(path.read_bytes()) for path in files)
    return xxhash.xxh3_64_hexdigest(b"".join(digests))
