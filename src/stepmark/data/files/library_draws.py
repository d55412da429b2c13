"""Keeps a store's client libraries away from the global generator of `random`.

They draw the jitter of retries and credential refreshes from it, at times that depend on the
network. That generator is a part of the job's state, and they have no option for another one.
"""

import functools
import importlib.util
import random
import sys
from types import FunctionType, ModuleType

_CLIENT_PACKAGES = frozenset(
    {"fsspec", "s3fs", "botocore", "aiobotocore", "aiohttp", "urllib3"}
    | {"gcsfs", "google", "adlfs", "azure"}
)
_isolated_names: set[str] = set()


def isolate_client_draws() -> None:
    """Give the client modules that have been imported a copy of the module `random`."""
    for name, module in sys.modules.copy().items():
        if name.partition(".")[0] in _CLIENT_PACKAGES and name not in _isolated_names:
            _isolated_names.add(name)
            if getattr(module, "__dict__", {}).get("random") is random:
                vars(module)["random"] = _copy_random_module()
                _replace_defaults(module)


def _replace_defaults(module: ModuleType) -> None:
    """botocore has the default argument `random=random.random`."""
    classes = [value for value in vars(module).values() if isinstance(value, type)]
    for cls in (cls for cls in classes if cls.__module__ == module.__name__):
        for function in vars(cls).values():
            if isinstance(function, FunctionType) and function.__defaults__:
                function.__defaults__ = tuple(
                    _copy_random_module().random if value is random.random else value
                    for value in function.__defaults__
                )


@functools.cache
def _copy_random_module() -> ModuleType:
    assert random.__spec__ and random.__spec__.loader
    module = importlib.util.module_from_spec(random.__spec__)
    random.__spec__.loader.exec_module(module)
    return module
