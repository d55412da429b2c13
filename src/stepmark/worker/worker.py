"""The object that the user's function receives."""

from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from stepmark.data.source import BatchSource
from stepmark.errors import UsageError
from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.values import update_digest
from stepmark.worker.boundary import FINISH, NOT_FINISH
from stepmark.worker.interrupt_points import InterruptPoints
from stepmark.worker.session import Session
from stepmark.worker.step_loop import StepLoop

BatchT = TypeVar("BatchT")
ValueT = TypeVar("ValueT")
_LEFT_LOOP = (
    "the loop over worker.steps() was left before its end, by break, return or a caught "
    "exception; to stop early, call worker.finish() on every rank"
)


class Worker:
    """One rank of a job in one generation. Any method raises Rollback once that has ended.

    Call its methods from the thread that runs the job's function.
    """

    def __init__(self, session: Session) -> None:
        self.rank = session.assignment.rank
        self.world_size = session.assignment.world_size
        self.generation = session.generation
        self.args = list(session.resources.config.job.args)
        self._session = session
        self._loop: StepLoop[Any] | None = None
        self._interrupt_points = InterruptPoints(session.resources.config.job.target or "")

    def steps(self, state: object, loader: BatchSource[BatchT]) -> Iterator[BatchT]:
        """Restore state in place from the newest checkpoint, and iterate over the batches.

        A batch counts as applied when the next one is requested. The iteration ends after the
        final checkpoint has committed.
        """
        with self._session.enter_library():
            if self._loop:
                raise UsageError("worker.steps() was called twice; use Loader(epochs=N) for epochs")
            if not isinstance(state, dict | list):
                raise UsageError(f"state must be a dict or a list, got {type(state).__name__}")
            if not hasattr(loader, "fetch_batch"):
                raise UsageError(
                    f"loader must be a stepmark.Loader, got {type(loader).__name__}; for PyTorch, "
                    "wrap a StatefulDataLoader in stepmark.integrations.torch.TorchLoader"
                )
            self._loop = loop = StepLoop(self._session, state, loader)
            loop.start()
            self._interrupt_points.state = state
            return self._record_boundaries(loop.iterate())

    def all_reduce(self, value: ValueT) -> ValueT:
        """Return the sum over all ranks, added in an order that depends only on the ranks."""
        total: ValueT = self._exchange(value, lambda g, step, bits: g.all_reduce(value, step, bits))
        return total

    def all_gather(self, value: ValueT) -> list[ValueT]:
        """Return every rank's value, indexed by rank."""
        return self._exchange(value, lambda g, step, bits: g.all_gather(value, step, bits))

    def broadcast(self, value: ValueT, root: int = 0) -> ValueT:
        """Return the value that rank root passed."""
        received: ValueT = self._exchange(
            value if self.rank == root else None,
            lambda g, step, bits: g.broadcast(value, root, step, bits),
        )
        return received

    def emit(self, data: bytes | bytearray | memoryview) -> None:
        """Append to this rank's output. It becomes visible when this step is committed."""
        with self._session.enter_library():
            loop = self._get_loop_in_step("emit")
            if not isinstance(data, bytes | bytearray | memoryview):
                raise UsageError(f"emit takes bytes, got {type(data).__name__}")
            data = bytes(data)
            loop.snapshots.output.data += data
            self._session.resources.replay.produced.update(data)

    def request_checkpoint(self) -> None:
        """Ask for a checkpoint, from any one rank. It does not block.

        The request travels with the next collective, or with the end of a step that has none.
        The snapshot is taken when that step ends, or as soon as an earlier one has committed.
        """
        with self._session.enter_library():
            self._session.schedule.requested = True

    def finish(self) -> None:
        """Make this step the last. Every rank must call it in the same step."""
        with self._session.enter_library():
            loop = self._get_loop_in_step("finish")
            if not loop.snapshots.finish_called and self._session.run_barrier(FINISH) & NOT_FINISH:
                raise UsageError("worker.finish() must be called by every rank in the same step")
            loop.snapshots.finish_called = True

    def _record_boundaries(self, batches: Iterator[BatchT]) -> Iterator[BatchT]:
        for batch in batches:
            self._interrupt_points.record_boundary()
            yield batch

    def _get_loop_in_step(self, method: str) -> StepLoop[Any]:
        self._check_loop_not_abandoned()
        if self._loop is None or not self._loop.in_step:
            raise UsageError(f"worker.{method}() was called outside the loop over worker.steps()")
        return self._loop

    def _check_loop_not_abandoned(self) -> None:
        if self._loop and self._loop.is_abandoned:
            raise UsageError(_LEFT_LOOP)

    def _exchange(
        self, sent: object, call: Callable[[ExchangeGroup, int, int], tuple[ValueT, int]]
    ) -> ValueT:
        session = self._session
        session.check_fence()
        self._check_loop_not_abandoned()
        result, _ = session.run_collective(call)
        if session.resources.config.job.replay_check:
            update_digest(session.resources.replay.sent, sent)
            update_digest(session.resources.replay.produced, result)
        return result


def get_session(worker: Worker) -> Session:
    """For Stepmark's own integrations and tools. It is not part of the user's interface."""
    return worker._session


def run_function(function: Callable[[Worker], object], session: Session) -> None:
    """Call the user's function, and return once it has returned on every rank."""
    worker, interrupter = Worker(session), session.resources.interrupter
    try:
        worker._interrupt_points.record_boundary()
        interrupter.arm(session.is_fenced, worker._interrupt_points)
        interrupter.in_user_code = True
        interrupter.interrupt_if_fenced()
        try:
            function(worker)
        except SystemExit as request:
            if request.code:
                raise
        interrupter.in_user_code = False
        session.check_fence()
        if worker._loop is None:
            raise UsageError("the job's function returned without calling worker.steps()")
        if not worker._loop.is_complete:
            raise UsageError(_LEFT_LOOP)
        session.run_barrier()
    finally:
        interrupter.disarm()
        if worker._loop:
            worker._loop.close()
