"""Wraps DDP's communication hook for a static graph's first reduction. It imports torch."""

import functools
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import torch
import torch.distributed as dist


@dataclass
class SkippableHook:
    hook: Callable[[Any, Any], Any]
    is_skipped: bool = False
    replacement_buckets: list[Any] = field(default_factory=list)
    """The next calls get these buckets, in order, with the buffers of the reducer's buckets."""

    def __call__(self, state: object, bucket: Any) -> Any:
        if self.replacement_buckets:
            buffer, bucket = bucket.buffer(), self.replacement_buckets.pop(0)
            bucket.set_buffer(buffer)
        if not self.is_skipped:
            return self.hook(state, bucket)
        future: Any = torch.futures.Future()
        future.set_result(bucket.buffer())
        return future


_hooks: weakref.WeakValueDictionary[int, SkippableHook] = weakref.WeakValueDictionary()
"""By id of the reducer, which has the only strong reference to its hook."""


@functools.cache
def install_hook_wrapper() -> None:
    """Make each hook that the job registers from now on a SkippableHook."""
    register_hook = dist._register_comm_hook  # type: ignore[attr-defined]

    def register_skippable_hook(reducer: Any, state: object, comm_hook: Any) -> None:
        register_hook(reducer, state, hook := SkippableHook(comm_hook))
        _hooks[id(reducer)] = hook

    dist._register_comm_hook = register_skippable_hook  # type: ignore[attr-defined]


def find_skippable_hook(wrapper: Any) -> SkippableHook | None:
    return _hooks.get(id(wrapper.reducer))
