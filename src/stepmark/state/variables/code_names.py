"""The names that the job's own code mentions. They tell its doing from that of a library."""

import contextlib
import importlib
import sys
from collections.abc import Iterable
from types import CodeType, FunctionType
from typing import Any

from stepmark.state.snapshot.format import Composite, Node
from stepmark.state.sources import is_installed_module

_NAMED_KINDS = ("instance", "enum", "global", "constant")


def list_code_objects(job_code: Iterable[Any]) -> list[CodeType]:
    codes = [function.__code__ for function in job_code if type(function) is FunctionType]
    for code in codes:
        codes += (constant for constant in code.co_consts if type(constant) is CodeType)
    return codes


def import_submodules(nodes: list[Node], job_code: Iterable[Any]) -> None:
    """Import the libraries' submodules that `nodes` need, and that the loop had imported.

    A checkpoint cannot choose a module. Either the job's code has its name, or its package loads
    it on first use, as NumPy does with `numpy.polynomial`.
    """
    details = {n.detail for n in nodes if type(n) is Composite and n.kind in _NAMED_KINDS}
    module_names = {detail.partition(":")[0] for detail in details if type(detail) is str}
    if not (module_names := module_names - sys.modules.keys()):
        return
    codes = list_code_objects(job_code)
    strings = (s for code in codes for s in (*code.co_names, *code.co_consts) if type(s) is str)
    job_names = {part for string in strings for part in string.split(".")} - {"__main__"}
    for module_name in sorted(module_names):
        parent_name, *parts = module_name.split(".")
        for part in parts if is_installed_module(parent_name) else ():
            if parent_name not in sys.modules:
                break
            with contextlib.suppress(ImportError):
                if part in job_names:
                    importlib.import_module(f"{parent_name}.{part}")
                else:
                    getattr(sys.modules[parent_name], part, None)
            parent_name += f".{part}"
