"""A bounded background queue over an iterator."""

import threading
from collections.abc import Iterator
from queue import SimpleQueue
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")

DEFAULT_DEPTH = 8
# A thread that is blocked in I/O or user code for longer is left to exit by itself.
_JOIN_TIMEOUT_SECONDS = 0.1


class Prefetcher(Generic[ItemT]):
    """Keeps up to `depth` items ready. With a depth of 0, fetch_item computes each item itself.

    With `needs_thread`, it waits for a thread to do that instead.
    An exception from the iterator is raised at its position in the sequence, and by every later
    fetch_item call.
    """

    def __init__(
        self,
        items: Iterator[ItemT],
        depth: int,
        cancelled: threading.Event,
        needs_thread: bool = False,
    ) -> None:
        self._items = items
        self._cancelled = cancelled
        self.error: BaseException | None = None
        # SimpleQueue is implemented in C, so the consumer never waits for a Python-level lock.
        self._results: SimpleQueue[ItemT | BaseException] = SimpleQueue()
        self._requests: SimpleQueue[None] = SimpleQueue()
        self._thread: threading.Thread | None = None
        if depth or needs_thread:
            for _ in range(depth):
                self._requests.put(None)
            self._thread = threading.Thread(
                target=self._run_thread, name="stepmark-prefetch", daemon=True
            )
            self._thread.start()

    @property
    def ready_count(self) -> int:
        return self._results.qsize()

    def fetch_item(self) -> ItemT:
        """Return the next item. The caller must not read past the end of the iterator."""
        if self.error is not None:
            raise self.error
        if self._thread is None:
            self._produce_item()
        else:
            self._requests.put(None)
        result = self._results.get()
        if isinstance(result, BaseException):
            self.error = result
            raise result
        return result

    def close(self) -> None:
        self._cancelled.set()
        if self._thread is not None:
            self._requests.put(None)
            if self._thread is not threading.current_thread():  # It may run the garbage collector.
                self._thread.join(_JOIN_TIMEOUT_SECONDS)

    def _run_thread(self) -> None:
        while True:
            self._requests.get()
            if self._cancelled.is_set() or not self._produce_item():
                return

    def _produce_item(self) -> bool:
        """Queue one item or exception, and return whether more may follow."""
        try:
            self._results.put(next(self._items))
        except StopIteration:
            return False
        except BaseException as error:
            self._results.put(error)
            return False
        return True
