"""The values that belong to one process. docs/state.md has the same table."""

import codecs
import functools
import io
import sys
import tempfile
import types
from typing import Any

_EXEMPT_NAMES = {
    "loggers": (
        *("logging", "loguru", "structlog", "mlflow", "wandb"),
        *("tensorboard", "tensorboardX", "torch.utils.tensorboard"),
    ),
    "locks": (
        *("_thread.lock", "_thread.RLock", "threading.Condition", "threading.Semaphore"),
        *("multiprocessing.synchronize", "filelock"),
    ),
    "executors": (
        *("concurrent.futures._base.Executor", "multiprocessing.pool.Pool"),
        *("threading.Thread", "multiprocessing.process.BaseProcess"),
        "asyncio.events.AbstractEventLoop",
    ),
    "Accelerate's process-wide singletons": ("accelerate.state",),
    "progress bars": ("tqdm", "rich"),
}
"""Packages, modules and classes. Subclasses are exempt too."""
_EXEMPT_PREFIXES = tuple(f"{name}." for names in _EXEMPT_NAMES.values() for name in names)
_HANDLE_PACKAGES = {
    *("torch", "jax", "jaxlib", "numpy", "pyarrow", "h5py", "lmdb", "_duckdb"),
    *("_regex", "tokenizers", "msgspec", "cryptography"),
    *(sys.stdlib_module_names - {"builtins", "multiprocessing"}),
}
_HANDLE_NAMES = {
    *(value.__name__ for value in vars(types).values() if isinstance(value, type)),
    *("PyCapsule", "fortran", "SuperLU", "safe_open", "ImagingCore", "ImagingDraw", "ImagingFont"),
}
"""An extension type that declares no module is in `builtins`, like those of the interpreter."""
_FUNCTION_PREFIXES = (
    "pybind11_builtins.pybind11_detail_function_record",
    "nanobind.nb_func",
    "nanobind.nb_method",
)
"""The types of the functions of these binding generators."""
_FILE_CLASSES = (io.IOBase, codecs.StreamReaderWriter, tempfile._TemporaryFileWrapper)


class AttributeHolder:
    """Stands in the state for a framework's object. A snapshot saves its changed attributes."""

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        pass


def is_exempt_module(name: str) -> bool:
    return f"{name}.".startswith(("stepmark.", *_EXEMPT_PREFIXES))


@functools.lru_cache(maxsize=4096)
def is_exempt_class(cls: type) -> bool:
    """A subclass of one of Stepmark's classes, such as a dataset, is the job's."""
    names = (f"{base.__module__}.{base.__name__}." for base in cls.__mro__)
    is_own = is_exempt_module(str(cls.__module__)) and cls is not AttributeHolder
    return is_own or any(name.startswith(_EXEMPT_PREFIXES) for name in names)


def is_handle_class(cls: type) -> bool:
    """Whether an instance that exposes no data is known to be a constant, a file or a device."""
    if f"{cls.__module__}.{cls.__name__}".startswith(_FUNCTION_PREFIXES):
        return True
    package = str(cls.__module__).partition(".")[0]
    return cls.__name__ in _HANDLE_NAMES if package == "builtins" else package in _HANDLE_PACKAGES


def is_output_file(value: Any) -> bool:
    """A closed file counts, because nothing can be read from it."""
    return issubclass(type(value), _FILE_CLASSES) and (value.closed or not value.readable())
