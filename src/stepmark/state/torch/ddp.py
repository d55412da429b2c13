"""State that DDP keeps in its C++ reducer, where it cannot be read. This module imports torch."""

import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from types import SimpleNamespace
from typing import Any

import torch
from torch._C._distributed_c10d import BuiltinCommHookType, ProcessGroup
from torch.autograd.graph import get_gradient_edge
from torch.nn.parallel import DistributedDataParallel
from torch.utils._pytree import tree_leaves

from stepmark.errors import UsageError
from stepmark.state.torch.ddp_hooks import find_skippable_hook

_records: weakref.WeakKeyDictionary[Any, SimpleNamespace | None] = weakref.WeakKeyDictionary()
_fixed_wrappers: weakref.WeakSet[Any] = weakref.WeakSet()
_wrappers_in_first_pass: weakref.WeakSet[Any] = weakref.WeakSet()


def prepare_wrapper(owner: Any) -> SimpleNamespace | None:
    """Install the hooks that a DDP wrapper needs, once. Return its record of used parameters."""
    if not issubclass(type(owner), DistributedDataParallel):
        return None
    if owner not in _records:
        _unify_division(owner)
        fix_buckets(owner)
        if owner.static_graph:
            owner.register_forward_hook(_prepare_first_iteration)
        is_dynamic = owner.find_unused_parameters and not owner.static_graph
        _records[owner] = _track_usage(owner) if is_dynamic else None
    return _records[owner]


def fix_buckets(owner: Any) -> None:
    """Call it for each module before a loop. The job may register a hook between two phases.

    A communication hook works on buckets, which each new process regroups after one iteration.
    DDP regroups only once, so doing it now gives every step the same buckets.
    """
    has_hook = issubclass(type(owner), DistributedDataParallel) and owner._comm_hooks
    if has_hook and owner not in _fixed_wrappers:
        _fixed_wrappers.add(owner)
        if owner in _records and not _records[owner]:  # With a record, DDP never regroups.
            owner.reducer._reset_state()
        owner.reducer._push_all_rebuilt_params()
        owner.reducer._rebuild_buckets()


def get_hook_state(owner: Any) -> Any:
    """Return the state of a DDP wrapper's communication hook, or None if it has none."""
    hooks = owner._comm_hooks if issubclass(type(owner), DistributedDataParallel) else ()
    return next((state for _, state in hooks if not isinstance(state, ProcessGroup)), None)


def replay_usage(owner: Any) -> None:
    """Call once the gradients and the record are restored."""
    if record := prepare_wrapper(owner):
        owner.reducer._reset_state()  # It clears the marks of an earlier phase's restore.
        for index in record.used_indexes:
            owner.reducer._autograd_hook(index)


def _prepare_first_iteration(wrapper: Any, _arguments: object, output: object) -> None:
    """A static graph's first backward pass in a process reduces, even under `no_sync`.

    A resumed job may begin there, so that reduction gets zeros in place of the gradients, and
    skips the communication hook. Outside `no_sync`, it would give each bucket the `index`,
    `is_last` and `parameters` of the first one, so the hook gets replacements.
    """
    if hook := find_skippable_hook(wrapper):
        # An exception may have ended the previous reduction.
        hook.is_skipped, hook.replacement_buckets = False, []
    # Activation checkpointing may call the model during the backward pass.
    if wrapper in _wrappers_in_first_pass and torch._C._current_graph_task_id() == -1:
        raise UsageError(
            "DDP with static_graph=True cannot reduce gradients after an exception in the first "
            "backward pass of a process; do not catch it, or pass static_graph=False"
        )
    if wrapper._static_graph_delay_allreduce_enqueued:
        return
    is_syncing = wrapper.require_backward_grad_sync
    queue_callback = torch.autograd.Variable._execution_engine.queue_callback
    gradients: dict[Any, torch.Tensor | None] = {}

    def hide_gradients() -> None:
        if hook:
            hook.is_skipped = True
        elif get_hook_state(wrapper) is not None:  # The additional reduction would change it.
            raise UsageError(
                "DDP with static_graph=True and a communication hook that has a state cannot begin "
                "or resume under no_sync; use Stepmark's init_process_group"
            )
        for parameter in wrapper.parameters():
            gradients[parameter] = gradient = parameter.grad
            parameter.grad = None if gradient is None else torch.zeros_like(gradient)
        wrapper.reducer.prepare_for_forward()
        wrapper.reducer.prepare_for_backward([])
        queue_callback(restore_gradients)  # It follows DDP's own callback.

    def restore_gradients() -> None:
        if hook:
            hook.is_skipped = False
        for parameter, gradient in gradients.items():
            parameter.grad = gradient

    def replace_buckets() -> None:
        if not hook:
            return
        try:
            hook.replacement_buckets = wrapper.reducer._get_zeros_like_grad_buckets()
        except RuntimeError:  # A sparse bucket has no buffer before its first reduction.
            hook.is_skipped = True  # This reduction then changes no gradient.
            wrapper.reducer._delay_all_reduce()
            hook.is_skipped = False
            wrapper.reducer.prepare_for_backward([])
            hook.replacement_buckets = wrapper.reducer._get_zeros_like_grad_buckets()

    def begin_pass(_gradients: object) -> None:
        if not wrapper._static_graph_delay_allreduce_enqueued:
            _wrappers_in_first_pass.add(wrapper)
            queue_callback(partial(_wrappers_in_first_pass.discard, wrapper))
            queue_callback(replace_buckets if is_syncing else hide_gradients)

    # DDP passes all outputs through one node, which queues its callback and sets the flag.
    nodes = (getattr(leaf, "grad_fn", None) for leaf in tree_leaves(output))
    if node := next(filter(None, nodes), None):
        node.register_prehook(begin_pass)


def _unify_division(wrapper: Any) -> None:
    """Make the average independent of whether a gradient is a view of its bucket.

    Without a communication hook, DDP divides a view by the rank count and multiplies any other
    gradient, such as a restored one, by the reciprocal. These round alike only for a power of two.
    """
    if (
        wrapper.gradient_as_bucket_view
        and wrapper.process_group.size().bit_count() > 1
        and not wrapper._get_ddp_logging_data().get("comm_hook")
    ):
        wrapper._register_builtin_comm_hook(BuiltinCommHookType.ALLREDUCE)


def _track_usage(wrapper: Any) -> SimpleNamespace:
    """Record the parameters that were used under `no_sync`. The next reduction includes them."""
    record = SimpleNamespace(is_syncing=True, used_indexes=set())
    wrapper.register_forward_hook(partial(_record_pass, record))
    for index, parameter in enumerate(_list_reduced_parameters(wrapper)):
        with _require_gradient(parameter):
            handle = parameter.register_post_accumulate_grad_hook(
                partial(_record_use, record, index)
            )
        weakref.finalize(wrapper, handle.remove)
    return record


def _list_reduced_parameters(wrapper: Any) -> list[Any]:
    """Return the parameters in the order of the reducer's indexes, which the wrapping fixed."""
    return [
        parameter
        for name, parameter in wrapper.module.named_parameters()
        if name not in wrapper.parameters_to_ignore and _has_accumulator(parameter)
    ]


def _has_accumulator(parameter: torch.Tensor) -> bool:
    """The reducer keeps those of its parameters alive. Any other is created for each request."""
    if not (parameter.is_floating_point() or parameter.is_complex()):
        return False
    with _require_gradient(parameter):
        get_gradient_edge(parameter).node.metadata[__name__] = True  # type: ignore[index]
        return bool(get_gradient_edge(parameter).node.metadata.pop(__name__, False))  # type: ignore[attr-defined]


@contextmanager
def _require_gradient(parameter: torch.Tensor) -> Iterator[None]:
    """The job may have frozen a parameter since the wrapping, and may unfreeze it in the loop."""
    requires_grad, parameter.requires_grad = parameter.requires_grad, True
    try:
        yield
    finally:
        parameter.requires_grad = requires_grad


def _record_pass(record: SimpleNamespace, wrapper: Any, *_arguments: object) -> None:
    if torch.is_grad_enabled():
        record.is_syncing = wrapper.require_backward_grad_sync
        if record.is_syncing:
            record.used_indexes.clear()


def _record_use(record: SimpleNamespace, index: int, _parameter: torch.Tensor) -> None:
    if not record.is_syncing:
        record.used_indexes.add(index)
