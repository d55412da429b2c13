"""Makes the code that `torch.compile` runs independent of what the process has run before.

A dynamic kernel is tuned for its first sizes. Beyond the limit of recompilations, the shapes that
come last would run eagerly. And Dynamo keeps a graph after changes that it does not guard.
"""

import importlib
import sys
from collections.abc import Collection
from contextlib import ExitStack
from typing import Any

from stepmark.data.rules import get_rules_version
from stepmark.errors import UsageError
from stepmark.worker.user_code import call_after_import

COMPILED_SHAPES_NAME = "torch.compile<shapes>"
_ADVICE = f'or accept that with worker.steps(..., process_local=["{COMPILED_SHAPES_NAME}"])'
_HISTORY_DEPENDENT_STANCES = ("eager_then_compile", "aot_eager_then_compile", "eager_on_recompile")
_patches = ExitStack()
_refusals: list[UsageError] = []
"""Dynamo wraps an exception, and with `suppress_errors` runs the function eagerly instead."""
_is_required = False


def require_static_shapes(process_local: Collection[str]) -> None:
    """Call it before each loop. It applies until the next call."""
    global _is_required
    _is_required = get_rules_version() >= 3 and COMPILED_SHAPES_NAME not in process_local
    _patches.close()
    _refusals.clear()
    call_after_import("torch", _configure_dynamo)


def check_compilations() -> None:
    if _refusals:
        raise _refusals[0]


def clear_compiled_code() -> None:
    """Call it at the end of a phase. A resume skips that phase's steps, and so compiles again."""
    if (dynamo := sys.modules.get("torch._dynamo")) and get_rules_version() >= 5:
        dynamo.reset_code_caches()


def _configure_dynamo() -> None:
    _patches.close()
    if not _is_required:
        return
    torch, dynamo = sys.modules["torch"], importlib.import_module("torch._dynamo")
    call_compiler = dynamo.output_graph.OutputGraph.call_user_compiler
    exceeds_limit = dynamo.convert_frame.exceeds_recompile_limit
    choose_callback = dynamo.eval_frame._callback_from_stance

    def compile_static_graph(graph: object, module: object, inputs: list[object]) -> object:
        if any(isinstance(value, torch.SymInt) for value in inputs):
            error = UsageError(
                "torch.compile has dynamic shapes, as with dynamic=True or mark_dynamic. Its "
                "kernels depend on the first sizes that a process sees, so a resume may compute "
                f"other bits. Pass dynamic=False, {_ADVICE}"
            )
            _refusals.append(error)
            raise UsageError(*error.args)  # Its traceback would keep the graph alive.
        return call_compiler(graph, module, inputs)

    def check_limit(*arguments: Any) -> Any:
        result = exceeds_limit(*arguments)
        if result[0] and not dynamo.config.fail_on_recompile_limit_hit:
            _refusals.append(
                UsageError(
                    f"torch.compile has reached its {result[1]}, so it runs further variants of a "
                    "function eagerly, and a resume would compile them. Pad the inputs, raise "
                    f"torch._dynamo.config.{result[1]}, {_ADVICE}"
                )
            )
        return result

    def check_stance(callback: object) -> object:
        if callback and (stance := dynamo.eval_frame._stance.stance) in _HISTORY_DEPENDENT_STANCES:
            _refusals.append(
                UsageError(
                    f"torch.compile has the stance {stance!r}, so the earlier calls of a process "
                    f"decide which calls run eagerly. Use the default stance, {_ADVICE}"
                )
            )
        return choose_callback(callback)

    _replace_attribute(dynamo.eval_frame, "_callback_from_stance", check_stance)
    _replace_attribute(dynamo.output_graph.OutputGraph, "call_user_compiler", compile_static_graph)
    _replace_attribute(dynamo.convert_frame, "exceeds_recompile_limit", check_limit)
    _replace_attribute(dynamo.config, "automatic_dynamic_shapes", False)
    if not dynamo.config.suppress_errors:  # PyTorch refuses both settings together.
        _replace_attribute(dynamo.config, "fail_on_recompile_limit_hit", True)


def _replace_attribute(owner: object, name: str, value: object) -> None:
    _patches.callback(setattr, owner, name, getattr(owner, name))
    setattr(owner, name, value)
