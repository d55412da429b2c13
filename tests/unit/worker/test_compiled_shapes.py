"""The kernel that torch.compile runs for an input does not depend on the earlier inputs."""

import sys

import pytest

from stepmark.worker.torch_settings import COMPILED_SHAPES_NAME, require_static_shapes

torch = pytest.importorskip("torch")
dynamo = pytest.importorskip("torch._dynamo")


@pytest.fixture(autouse=True)
def restore_dynamo(monkeypatch):
    graph_class = dynamo.output_graph.OutputGraph
    monkeypatch.setattr(graph_class, "call_user_compiler", graph_class.call_user_compiler)
    with dynamo.config.patch(automatic_dynamic_shapes=True, fail_on_recompile_limit_hit=False):
        yield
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a known issue")
@pytest.mark.parametrize(("sizes", "is_dynamic"), [([3], True), (range(2, 12), False)])
def test_shapes_are_checked_if_a_step_first_imports_pytorch(monkeypatch, sizes, is_dynamic):
    with monkeypatch.context() as patch:
        patch.delitem(sys.modules, "torch")
        patch.setenv("TORCH_DYNAMO_AUTOMATIC_DYNAMIC_SHAPES", "")  # The context then restores it.
        require_static_shapes([])
    with pytest.raises(Exception, match=r"torch.compile<shapes>|recompile_limit"):
        list_compiled_sizes(sizes, dynamic=is_dynamic)
