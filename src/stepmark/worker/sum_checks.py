"""The replay digests and the finiteness check of one `worker.all_reduce`."""

from stepmark.exchange.arrays import Array, ArrayType
from stepmark.exchange.nested import list_nodes
from stepmark.worker.finiteness import FinitenessMonitor, Magnitudes
from stepmark.worker.hashers import StepHashers


class SumChecks:
    """A SumObserver, so that neither reads a large array from memory once more."""

    def __init__(self, hashers: StepHashers, finiteness: FinitenessMonitor) -> None:
        self._hashers, self._finiteness = hashers, finiteness
        self._magnitudes = Magnitudes()
        self._is_observing = False

    def begin_array(self, array_type: ArrayType) -> None:
        self._is_observing, self._array_type = True, array_type
        self._hashers.add_array_type(array_type)

    def observe_terms(self, elements: Array) -> None:
        self._hashers.add_sent_elements(elements)
        self._magnitudes.add_array(self._array_type, elements)

    def observe_sums(self, elements: Array) -> None:
        self._hashers.add_received_elements(elements)

    def finish(self, value: object, total: object) -> None:
        """Both are read now if the exchange has not shown their elements."""
        if not self._is_observing:
            self._hashers.add_collective(value, total)
        magnitudes = self._magnitudes if self._is_observing else list_nodes(value).values()
        self._finiteness.begin_sum(magnitudes)(lambda: list_nodes(total).values())
