"""Runs a process group's collectives in order, beside the backward pass."""

import contextlib
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import timedelta
from typing import Any, TypeVar

import torch
import torch.distributed as dist

from stepmark.exchange.errors import ExchangeError
from stepmark.exchange.shares import ShareGroup
from stepmark.integrations.torch.checksums import compute_checksum, is_repeatable
from stepmark.integrations.torch.collectives import TensorCollectives
from stepmark.protocol.agent import Failure
from stepmark.protocol.progress import NOT_WAITING
from stepmark.worker.session import Session

ClassT = TypeVar("ClassT", bound=type)
# The job rank that each blocked group or work of this process waits for.
_awaited_ranks: dict[object, int] = {}
_awaited_ranks_lock = threading.Lock()


def disable_compilation(cls: ClassT) -> ClassT:
    """`torch.compile` would trace the methods that C++ calls from inside a compiled function."""
    for name, member in list(vars(cls).items()):
        if callable(member) and not name.startswith("_"):
            setattr(cls, name, torch.compiler.disable(member))  # type: ignore[no-untyped-call]
    return cls


def _report_wait(session: Session, waiter: object, peer_rank: int) -> None:
    with _awaited_ranks_lock:
        _awaited_ranks.pop(waiter, None)
        if peer_rank != NOT_WAITING:
            _awaited_ranks[waiter] = peer_rank
        session.page.set_waiting_for(next(reversed(_awaited_ranks.values()), NOT_WAITING))


class CollectiveThread:
    """The exchange connections of one process group. They open at its first collective.

    `members` has the job rank of each group rank. With `is_channel`, the rank counts as waiting
    only in `Work.wait`: it may hang after an `irecv`.
    """

    def __init__(
        self, session: Session, name: str, members: Sequence[int], is_channel: bool
    ) -> None:
        self._session, self._members = session, members
        rank = members.index(session.assignment.rank)
        self._channel_peer = members[1 - rank] if is_channel else NOT_WAITING
        self.group = ShareGroup(
            session.listener,
            rank,
            len(members),
            lambda peer: session.resolver.resolve_address(members[peer]),
            lambda peer: _report_wait(session, self, NOT_WAITING if is_channel else members[peer]),
            name,
            session.create_waiter(),
        )
        self._local = threading.local()
        self._executor = ThreadPoolExecutor(
            1, "torch-collectives", lambda: setattr(self._local, "is_executor", True)
        )
        self._last_task: Future[None] | None = None
        self._lock = threading.Lock()
        session.cleanup.callback(self.close)

    def submit(
        self,
        collective: Callable[[TensorCollectives], object],
        inputs: Sequence[torch.Tensor | None],
        result: object,
        options: object = None,
    ) -> dist.Work:
        """Start collective, which sends inputs. The returned work's future then holds result."""
        self._session.check_fence()
        checksum: Future[int] | None = None
        if self._session.hashers.is_enabled:
            inputs = inputs if is_repeatable(inputs) else ()
            self._session.hashers.add_checksum(checksum := Future())
        outcome: Any = torch.futures.Future()
        collectives = TensorCollectives(self.group, self._session.step, self._session.finiteness)

        def run_collective() -> None:
            message, input_checksum = None, 0
            try:
                input_checksum = compute_checksum(inputs if checksum else ())
                self._run_collective(collective, collectives)
            except Exception as error:
                # A future hides its value from the garbage collector, so the error itself would
                # keep its frames, and the tensors in them, forever.
                message = str(error)
            if checksum:
                checksum.set_result(input_checksum)
            outcome.set_result(message)

        def get_result(done: Any) -> object:
            if (message := done.value()) is not None:
                raise RuntimeError(message)
            return result

        # C++ callers see an exception only if a callback raises it.
        work = _FutureWork(self._session, outcome.then(get_result), self._channel_peer)
        self._session.timer.begin_background_collective()
        if self._must_run_inline(getattr(options, "asyncOp", True)):
            run_collective()
        else:
            self._last_task = self._executor.submit(run_collective)
        return work

    def release(self) -> None:
        """Close the connections and end the thread after the queued collectives. Do not wait."""
        with contextlib.suppress(RuntimeError):  # The session has closed it.
            self._executor.submit(self.group.close)
        self._executor.shutdown(wait=False)

    def close(self) -> None:
        """Once this returns, no collective writes to a tensor."""
        self.group.abort()
        self._executor.shutdown()
        self.group.close()

    def _must_run_inline(self, is_asynchronous: bool) -> bool:
        """A synchronous collective saves two thread switches if no other is queued.

        A future's callback runs on the executor, or at once if the future is done. Its collectives
        precede the queued ones in the first case, so that both cases give the same order.
        """
        is_idle = self._last_task is None or self._last_task.done()
        return hasattr(self._local, "is_executor") or (is_idle and not is_asynchronous)

    def _run_collective(
        self, collective: Callable[[TensorCollectives], object], collectives: TensorCollectives
    ) -> None:
        session = self._session
        try:
            with self._lock, torch.inference_mode():
                self.group.connect()
                collective(collectives)
        except ExchangeError as error:
            # Raised before the generation has ended, the error would count as the user's.
            peer_rank = NOT_WAITING if error.peer_rank is None else self._members[error.peer_rank]
            message = f"torch.distributed with rank {peer_rank} failed: {error.reason}"
            if not session.is_fenced():
                session.link.send(
                    Failure(session.generation, "exchange", session.step, message, peer_rank)
                )
            session.link.wait_until(lambda _: session.is_fenced())
            raise
        finally:
            _report_wait(session, self, NOT_WAITING)
            session.timer.end_background_collective()


@disable_compilation
class _FutureWork(dist.Work):
    def __init__(self, session: Session, future: Any, channel_peer: int) -> None:
        super().__init__()
        self._session = session
        self._future = future
        self._channel_peer = channel_peer

    def get_future(self) -> Any:
        return self._future

    def is_completed(self) -> bool:
        return bool(self._future.done())

    def result(self) -> Any:
        return self._future.value()

    def wait(self, timeout: timedelta | None = None) -> bool:
        """Ignore timeout: the coordinator ends a generation that has stalled."""
        _report_wait(self._session, self, self._channel_peer)
        try:
            self._future.wait()
        except RuntimeError:
            self._session.check_fence()
            raise
        finally:
            _report_wait(self._session, self, NOT_WAITING)
        return True
