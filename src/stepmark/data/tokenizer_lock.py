"""Lets the prefetch thread and the steps share a fast tokenizer of `transformers`.

A call first stores its options, such as truncation, in the tokenizer, and then encodes.
"""

import functools
import os
import sys
import threading
from collections.abc import Callable
from typing import Any

_MODULE_NAMES = (
    "transformers.tokenization_utils_fast",  # Version 4
    "transformers.tokenization_utils_tokenizers",
)
_METHOD_NAMES = ("__call__", "_encode_plus", "_batch_encode_plus")
_lock = threading.RLock()


def synchronize_tokenizers() -> None:
    """It has no effect until the class of fast tokenizers has been imported."""
    for module in filter(None, map(sys.modules.get, _MODULE_NAMES)):
        if cls := vars(module).get("PreTrainedTokenizerFast"):
            _synchronize_methods(cls)


@functools.cache
def _synchronize_methods(cls: type) -> None:
    # A forked loader process lacks the thread that would release the lock.
    os.register_at_fork(
        before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release
    )

    def wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def call_method(*arguments: Any, **options: Any) -> Any:
            with _lock:
                return method(*arguments, **options)

        return call_method

    for name in _METHOD_NAMES:
        if hasattr(cls, name):
            setattr(cls, name, wrap_method(getattr(cls, name)))
