"""The kernel that torch.compile runs for an input does not depend on the earlier inputs."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from stepmark.errors import UsageError
from stepmark.worker.compiled_code import (
    COMPILED_SHAPES_NAME,
    check_compilations,
    clear_compiled_code,
    require_static_shapes,
)

torch = pytest.importorskip("torch")
dynamo = pytest.importorskip("torch._dynamo")


@pytest.fixture(autouse=True)
def restore_dynamo():
    with dynamo.config.patch(automatic_dynamic_shapes=True, fail_on_recompile_limit_hit=False):
        yield
        require_static_shapes([COMPILED_SHAPES_NAME])
    dynamo.reset()


def list_compiled_sizes(sizes, is_marked=False, **options):
    """Return the input size of each graph that a new process compiles, or None if it varies."""
    compiled_sizes = []

    def compile_graph(module, inputs):
        compiled_sizes.append(len(inputs[0]) if len(inputs) == 1 else None)
        return module

    dynamo.reset()
    function = torch.compile(lambda values: values.sum(), backend=compile_graph, **options)
    for size in sizes:
        values = torch.ones(size)
        if is_marked:
            dynamo.mark_dynamic(values, 0)
        assert function(values) == size
    return compiled_sizes


def test_each_shape_has_its_own_kernel():
    require_static_shapes([])
    assert list_compiled_sizes([3, 5, 7, 5]) == [3, 5, 7]


def test_shapes_beyond_the_recompile_limit_are_refused():
    require_static_shapes([])
    with pytest.raises(dynamo.exc.FailOnRecompileLimitHit):
        list_compiled_sizes(range(2, 12))
    with dynamo.config.patch(recompile_limit=10):
        assert list_compiled_sizes(range(2, 12)) == list(range(2, 12))


@pytest.mark.parametrize("options", [{"dynamic": True}, {"is_marked": True}])
def test_dynamic_shapes_need_a_declaration(options):
    require_static_shapes([COMPILED_SHAPES_NAME])
    assert list_compiled_sizes([3, 5], **options) == [None]
    require_static_shapes([])
    with pytest.raises(Exception, match=r'process_local=\["torch.compile<shapes>"\]'):
        list_compiled_sizes([3], **options)


def test_stored_job_keeps_its_dynamic_kernels(monkeypatch):
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "2")
    require_static_shapes([])
    assert list_compiled_sizes([3, 5, 7]) == [3, None]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="compiled_kernels_depend_on_earlier_shapes"
)
def test_resume_of_a_stored_job_runs_the_same_kernel_for_a_shape(monkeypatch):
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "2")
    require_static_shapes([])
    assert list_compiled_sizes([3, 5])[-1] == list_compiled_sizes([5])[-1]


@pytest.mark.parametrize(("sizes", "is_dynamic"), [([3], True), (range(2, 12), False)])
def test_shapes_are_checked_if_a_step_first_imports_pytorch(sizes, is_dynamic):
    script = f"""
import sys
from concurrent.futures import ThreadPoolExecutor
from stepmark.worker.compiled_code import require_static_shapes
require_static_shapes([])
assert "torch" not in sys.modules
import torch
function = torch.compile(lambda values: values.sum(), backend="eager", dynamic={is_dynamic})
for size in {sizes}:
    function(torch.ones(size))
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert result.returncode == 1
    assert ("torch.compile<shapes>" if is_dynamic else "RecompileLimit") in result.stderr


@pytest.mark.parametrize(
    ("sizes", "is_dynamic", "message"),
    [([3], True, "dynamic shapes"), (range(2, 12), False, "recompile_limit")],
)
def test_suppressed_errors_are_raised_at_the_end_of_the_step(sizes, is_dynamic, message):
    with dynamo.config.patch(suppress_errors=True):
        require_static_shapes([])
        list_compiled_sizes([3, 5])
        check_compilations()
        list_compiled_sizes(sizes, dynamic=is_dynamic)
    with pytest.raises(UsageError, match=message):
        check_compilations()


def test_later_phase_may_keep_the_defaults_of_pytorch():
    require_static_shapes([])
    require_static_shapes([COMPILED_SHAPES_NAME])
    assert list_compiled_sizes([3, 5, 7]) == [3, None]


def test_hook_that_is_added_between_phases_is_compiled():
    model = torch.nn.Sequential(torch.nn.Tanh())
    compiled = torch.compile(model, backend="eager")
    assert compiled(torch.zeros(1)) == 0
    clear_compiled_code()
    model[0].register_forward_hook(lambda module, inputs, output: output + 1)
    assert compiled(torch.zeros(1)) == 1


def test_limit_applies_in_another_thread():
    """Dynamo's settings are context variables."""
    require_static_shapes([])
    with ThreadPoolExecutor(1) as executor:
        executor.submit(list_compiled_sizes, range(2, 12), dynamic=False).result()
    with pytest.raises(UsageError, match="recompile_limit"):
        check_compilations()


@pytest.mark.parametrize("stance", ["eager_then_compile", "eager_on_recompile"])
def test_stance_that_depends_on_earlier_calls_is_refused(stance):
    require_static_shapes([])
    with torch.compiler.set_stance("force_eager"):
        list_compiled_sizes([3])
    check_compilations()
    with torch.compiler.set_stance(stance):
        list_compiled_sizes([3])
    with pytest.raises(UsageError, match=f"has the stance '{stance}'"):
        check_compilations()
