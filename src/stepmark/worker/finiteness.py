"""Finds the step in which a rank's sums or logged values stop being finite."""

import math
import sys
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from stepmark.data.batch import Batch
from stepmark.exchange.arrays import BFLOAT16, Array, ArrayType, view_as_array
from stepmark.protocol.non_finite import describe_origin
from stepmark.quorum.non_finite import SUM_NAME, NonFiniteValue

ListValues = Callable[[], Iterable[object]]
MAX_RECORD_IDS = 16
MAX_REPORTED_STEPS = 64
"""Of the steps in which lasting metrics began, a snapshot reports the oldest and the newest."""
MAX_WARNINGS = 10
_CHUNK_WORDS = 1 << 18
_BFLOAT16_MAX = 3.3895e38


class Magnitudes:
    """Of the floating-point elements of some values.

    Attributes:
        bound: An upper bound, in units of each dtype's largest value. It is infinite only if an
            element is not finite.
    """

    def __init__(self, values: Iterable[object] = ()) -> None:
        self.bound, self.size_bytes = 0.0, 0
        for value in values:
            if type(value) is float:
                self._add_bound(abs(value) / sys.float_info.max, 8)
            elif not isinstance(value, int | dict | list | tuple) and (v := view_as_array(value)):
                self.add_array(*v)

    def add_array(self, array_type: ArrayType, array: Array) -> None:
        is_bfloat16 = array_type.dtype == BFLOAT16
        if not array.size or not (is_bfloat16 or array.dtype.kind in "fc"):
            return
        array = array.ravel("K")
        array = array.astype(array.dtype.newbyteorder("="), copy=False).view(array.real.dtype.char)
        if array.itemsize == 2:
            bits = np.array([_find_largest_bits(array)], np.uint16)
            largest = (bits.astype(np.uint32) << 16).view("f4") if is_bfloat16 else bits.view("f2")
            bound = float(largest[0]) / (_BFLOAT16_MAX if is_bfloat16 else 65504.0)
        elif math.isfinite(np.vdot(array, array)):  # One pass, at the speed of memory.
            bound = 0.0
        else:
            bound = float(np.maximum(array.max(), -array.min()) / np.finfo(array.dtype).max)
        self._add_bound(bound, array.nbytes)

    def _add_bound(self, bound: float, size_bytes: int) -> None:
        self.bound = max(self.bound, bound if math.isfinite(bound) else math.inf)
        self.size_bytes += size_bytes


def _find_largest_bits(array: Array) -> int:
    """NumPy has no fast arithmetic for 16-bit floats, whose bits have their magnitudes' order."""
    largest = 0
    for start in range(0, array.size, _CHUNK_WORDS):
        chunk = array[start : start + _CHUNK_WORDS]
        positive, negative = int(chunk.view(np.int16).max()), int(chunk.view(np.uint16).max())
        largest = max(largest, positive, negative - 0x8000)
    return largest


class FinitenessMonitor:
    """Any thread may report a sum. Values outside a step are ignored."""

    def __init__(self, rank: int, world_size: int) -> None:
        self._rank, self._world_size = rank, world_size
        self._lock = threading.Lock()
        self._step: int | None = None
        self._ids: Sequence[int] = ()
        self._sum_count = self._finite_bytes = 0
        self._warned_kinds: set[tuple[int, bool]] = set()
        """The step of each warning, and whether it was about a sum."""
        self._step_results: dict[str, bool] = {}
        """By name, whether all values of this step were finite."""
        self._lasting: dict[str, NonFiniteValue] = {}
        self._first_ended: dict[bool, NonFiniteValue] = {}
        """By whether it is a sum."""

    def list_values(self) -> tuple[NonFiniteValue, ...]:
        """The first lasting metric of a step stands for the others, which keep the same step."""
        metrics: dict[int, NonFiniteValue] = {}
        for value in self._lasting.values():
            if value.name != SUM_NAME:
                metrics.setdefault(value.step, value)
        steps = sorted(metrics)
        del steps[MAX_REPORTED_STEPS // 2 : -MAX_REPORTED_STEPS // 2]
        sums = [self._lasting[SUM_NAME]] if SUM_NAME in self._lasting else []
        return (*self._first_ended.values(), *sums, *(metrics[step] for step in steps))

    def save_state(self) -> list[Any]:
        """A snapshot holds it, so that a series that lasts through a restore keeps its start."""
        return [msgspec.msgpack.encode(value) for value in self._lasting.values()]

    def restore_state(self, saved: Iterable[bytes]) -> None:
        """A resize may call it for several old ranks."""
        for value in (msgspec.msgpack.decode(data, type=NonFiniteValue) for data in saved):
            known = self._lasting.setdefault(value.name, value)
            self._lasting[value.name] = min(known, value, key=lambda v: (v.step, v.order))

    def begin_step(self, step: int, batch: object) -> None:
        self._step, self._sum_count, self._finite_bytes = step, 0, 0
        self._ids = batch._ids if isinstance(batch, Batch) else ()  # type: ignore[assignment]

    def end_step(self) -> None:
        self._step = None
        for name, is_finite in list(self._step_results.items()):
            value = self._lasting.get(name)
            if value and is_finite and self._finite_bytes >= value.size_bytes:
                del self._lasting[name]
                self._first_ended.setdefault(name == SUM_NAME, replace(value, has_ended=True))
        self._step_results.clear()

    def check_metrics(self, values: Mapping[str, float]) -> None:
        for name, value in values.items():
            if not math.isfinite(value):
                self._add_value(name, 3 * self._sum_count, 0)
            elif name in self._lasting:
                self._step_results.setdefault(name, True)

    def begin_sum(self, inputs: Iterable[object] | Magnitudes) -> Callable[[ListValues], None]:
        """Check this rank's terms, and return the function to call once the results exist.

        The results are read only if the terms are large enough to overflow, or during a series.
        """
        if self._step is None:
            return lambda _: None
        with self._lock:
            order, self._sum_count = 3 * self._sum_count, self._sum_count + 1
        terms = inputs if isinstance(inputs, Magnitudes) else Magnitudes(inputs)
        bound, size = terms.bound, terms.size_bytes
        if bound == math.inf:
            self._add_value(SUM_NAME, order + 1, size)

        def check_results(list_results: ListValues) -> None:
            may_overflow = 2 * bound * self._world_size >= 1
            if bound == math.inf or not (may_overflow or SUM_NAME in self._lasting):
                return
            if Magnitudes(list_results()).bound == math.inf:
                self._add_value(SUM_NAME, order + 2, size)
            else:
                with self._lock:
                    self._finite_bytes += size
                    self._step_results.setdefault(SUM_NAME, True)

        return check_results

    def _add_value(self, name: str, order: int, size: int) -> None:
        with self._lock:
            self._step_results[name] = False
            if name in self._lasting or self._step is None:
                return
            ids = tuple(map(int, self._ids[:MAX_RECORD_IDS]))
            value = NonFiniteValue(self._step, order, self._rank, name, ids, len(self._ids), size)
            self._lasting[name] = value
            kind = (self._step, name == SUM_NAME)
            is_new = kind not in self._warned_kinds and len(self._warned_kinds) < MAX_WARNINGS
            if is_new:
                self._warned_kinds.add(kind)
        if is_new:  # The job may fail before its next commit.
            origin = describe_origin(value).replace(", first on rank", " on rank")
            print(f"warning: {origin}", file=sys.stderr)
