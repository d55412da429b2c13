"""Notices draws from the global generators of `random`, NumPy and PyTorch.

A generator's state does not tell which thread drew. A call of user code has drawn nothing if it,
or a repetition of it, left the state unchanged. See journal/never-guess-input-and-worker.md.
A call that seeds or restores a generator counts as a draw.
"""

import pickle
import time
from collections.abc import Callable, Collection, Iterator, Set
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

import msgspec
import numpy as np

from stepmark.data.generator_setters import setter_observer, trace_torch_methods
from stepmark.data.rules import apply_rule, get_rules_version
from stepmark.errors import UsageError
from stepmark.state.codec.generators import GLOBAL_GENERATOR_MODULES, get_global_state

ResultT = TypeVar("ResultT")

GENERATOR_NAMES = frozenset(GLOBAL_GENERATOR_MODULES)
_CONFIRMATION_COUNT = 3
"""A library's thread may draw between steps too, so one change is no reason to refuse a job."""


@contextmanager
def record_draws(names: Collection[str], counts_import: bool = False) -> Iterator[set[str]]:
    """Fill the yielded set with those of `names` that any thread has drawn from in the block.

    With `counts_import`, an import of PyTorch counts too, because a draw may have followed it.
    """
    initial_states, drawn_names = {name: _read_state(name) for name in names}, set[str]()
    yield drawn_names
    for name, state in initial_states.items():
        if (state or counts_import) and state != _read_state(name):
            drawn_names.add(name)


@dataclass
class DrawMonitor:
    """Checks each call of user code while the batch of `step` is computed.

    Attributes:
        wait_for_request: Takes a timeout, and returns whether the loop is waiting for this batch.
        is_synchronous: The batch is computed between steps, so a transform or dataset may draw.
        is_prefetched: The loader has a prefetch thread unless it is synchronous.
        unattributed_names: Generators that changed during a call that was not repeated.
        error: What check_setter has raised. User code may have caught it.
    """

    names: Set[str]
    step: int
    wait_for_request: Callable[[float], bool]
    is_synchronous: bool
    is_prefetched: bool
    unattributed_names: set[str] = field(default_factory=set)
    error: UsageError | None = None

    def __enter__(self) -> "DrawMonitor":
        self._token = _monitor.set(self)
        return self

    def __exit__(self, *_: object) -> None:
        _monitor.reset(self._token)

    def check_call(
        self, function: Callable[..., ResultT], arguments: tuple[Any, ...], is_tokenizer: bool
    ) -> ResultT:
        start_time = time.monotonic()
        exclusive_call_count = int(self.wait_for_request(0))  # No step ran during these calls.
        pickled = _pickle_arguments(arguments)  # The function may modify them.
        with record_draws(self.names) as names:
            result = function(*arguments)
        may_draw = self.step == 0 and not is_tokenizer
        while names and pickled and not may_draw and exclusive_call_count < _CONFIRMATION_COUNT:
            exclusive_call_count += self.wait_for_request(time.monotonic() - start_time)
            with record_draws(names) as names:
                function(*pickle.loads(pickled))
        if names and exclusive_call_count and not may_draw:
            raise self._create_error("drew from", min(names), is_tokenizer)
        self.unattributed_names |= names
        return result

    def check_setter(self, is_tokenizer: bool, name: str) -> None:
        """User code is about to seed or restore the generator `name`."""
        if not (is_tokenizer or self.is_prefetched):
            return
        defect = f"the loader's user code may seed or restore the generator of {name} during a step"
        if not apply_rule(2, defect):
            return
        if is_tokenizer or self.step:
            self.error = self._create_error("seeded, restored or drew from", name, is_tokenizer)
            raise self.error
        self.unattributed_names.add(name)

    def _create_error(self, action: str, name: str, is_tokenizer: bool) -> UsageError:
        subject, advice = (
            ("tokenize", "it must be deterministic, and may seed a generator of its own")
            if is_tokenizer
            else ("transform or dataset", "use the transform's rng argument, or prefetch=0")
        )
        if _is_packing.get():
            subject, advice = "packed dataset", "use a generator that is seeded by the record's id"
        return UsageError(
            f"the loader's {subject} {action} the global generator of {name} for step "
            f"{self.step}. It runs ahead of the steps, so a resume would not repeat that "
            f"draw; {advice}"
        )


_monitor: ContextVar[DrawMonitor | None] = ContextVar("draw_monitor", default=None)
_is_packing = ContextVar("is_packing", default=False)


@contextmanager
def read_for_packing() -> Iterator[None]:
    """A dataset that is read in the block must never draw, like a tokenizer."""
    token = _is_packing.set(get_rules_version() > 1)
    try:
        yield
    finally:
        _is_packing.reset(token)


def call_user_code(
    function: Callable[..., ResultT], *arguments: Any, is_tokenizer: bool = False
) -> ResultT:
    """A tokenizer must never draw, because it runs ahead of the steps even without prefetch."""
    monitor, is_tokenizer = _monitor.get(), is_tokenizer or _is_packing.get()
    if monitor is None or (monitor.is_synchronous and not is_tokenizer):
        return function(*arguments)
    token = setter_observer.set(partial(monitor.check_setter, is_tokenizer))
    function = partial(trace_torch_methods, function, monitor.step == 0)
    try:
        if not monitor.names:
            return function(*arguments)
        return monitor.check_call(function, arguments, is_tokenizer)
    finally:
        setter_observer.reset(token)
        if monitor.error:
            raise monitor.error


def _pickle_arguments(arguments: tuple[Any, ...]) -> bytes | None:
    try:
        return pickle.dumps(arguments, pickle.HIGHEST_PROTOCOL)
    except Exception:  # A record's __reduce__ may raise anything.
        return None


def _read_state(name: str) -> object:
    """Return a value that supports ==, or None if PyTorch has not been imported."""
    state = get_global_state(name)
    if name == "numpy.random":
        return msgspec.to_builtins(state, enc_hook=np.ndarray.tobytes)
    return state.numpy().tobytes() if name == "torch" and state is not None else state
