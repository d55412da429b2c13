"""Finds the attributes that a job has added to its loggers, progress bars and profiler."""

import ast
import functools
import inspect
import sys

from stepmark.worker.user_code import is_job_module


def list_library_names(reporter: object) -> set[str] | None:
    """Return the attributes that belong to the process, or None if no class is the job's.

    They are those that the libraries' base classes assign.
    """
    module_names = {cls.__module__ for cls in type(reporter).__mro__}
    library_names = {name for name in module_names if not is_job_module(name)}
    if library_names == module_names:
        return None
    return {"log_metrics"}.union(*map(_list_assigned_names, library_names - {"builtins"}))


@functools.cache
def _list_assigned_names(module_name: str) -> set[str]:
    nodes = ast.walk(ast.parse(inspect.getsource(sys.modules[module_name])))
    return {n.attr for n in nodes if type(n) is ast.Attribute and type(n.ctx) is ast.Store}
