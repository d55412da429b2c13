"""Runs Gloo collectives so that the coordinator sees their waits and a rollback ends them."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Store

from stepmark.protocol.agent import NOT_WAITING, WAITING_FOR_UNKNOWN_RANK, Failure
from stepmark.worker.session import Session

_ABORT_TAG = 2**31 - 1
_MAX_MESSAGE_CHARACTERS = 500


@contextmanager
def wait_for_peers(session: Session) -> Iterator[None]:
    """Show this rank as waiting, and hold back a network error until the generation has ended.

    The error is reported as a failed exchange. Raised at once, it would count as the user's.
    """
    resources = session.resources
    resources.page.set_waiting_for(WAITING_FOR_UNKNOWN_RANK)
    try:
        yield
    except RuntimeError as error:
        # Gloo's errors have no class of their own, but they name the source file that raised them.
        is_store_error = isinstance(error, dist.DistNetworkError | dist.DistStoreError)
        if is_store_error or "gloo/transport/" in str(error):
            message = f"Gloo failed: {str(error)[:_MAX_MESSAGE_CHARACTERS]}"
            resources.link.send(
                Failure(session.generation, "exchange", session.step, message, NOT_WAITING)
            )
            resources.link.wait_until(lambda _: session.is_fenced())
        raise
    finally:
        resources.page.set_waiting_for(NOT_WAITING)


class GlooConnection:
    """The Gloo sockets of one process group, and the thread that runs its collectives in order."""

    def __init__(
        self,
        session: Session,
        store: Store,
        host: str,
        rank: int,
        size: int,
        timeout: timedelta,
    ) -> None:
        self.rank = rank
        self.size = size
        self._session = session
        gloo: Any = dist.ProcessGroupGloo
        options = gloo._Options()
        options._devices = [gloo.create_device(hostname=host, lazy_init=False)]
        options._timeout = timeout
        options._threads = 1
        with wait_for_peers(session):
            backend = gloo(store, rank, size, options)
        self._group: Any = dist.ProcessGroup(store, rank, size)
        self._group._set_default_backend(dist.ProcessGroup.BackendType.GLOO)
        self._group._register_backend(
            torch.device("cpu"), dist.ProcessGroup.BackendType.GLOO, backend
        )
        self._executor = ThreadPoolExecutor(1, "gloo-collectives")

    def submit(self, collective: Callable[[Any], None], result: object) -> dist.Work:
        """Start collective(gloo_group). The returned work's future then holds result."""
        outcome: Any = torch.futures.Future()

        def run_collective() -> None:
            try:
                if self._session.is_fenced():
                    raise RuntimeError(f"generation {self._session.generation} has ended")
                with wait_for_peers(self._session), torch.inference_mode():
                    collective(self._group)
            except Exception as error:
                # A future hides its value from the garbage collector, so the error itself would
                # keep its frames, and the sockets in them, forever.
                outcome.set_result(str(error))
            else:
                outcome.set_result(None)

        def get_result(done: Any) -> object:
            if (message := done.value()) is not None:
                raise RuntimeError(message)
            return result

        with self._session.enter_library():
            # C++ callers see an exception only if a callback raises it.
            work = _FutureWork(self._session, outcome.then(get_result))
            self._executor.submit(run_collective)
        return work

    def abort(self) -> None:
        """Fail every running collective, even if a peer is silent. Any thread may call this.

        Gloo has no abort, but it closes all of a group's connections when a receive times out. A
        receive from a peer that is already disconnected fails without that effect.
        """
        for peer_rank in set(range(self.size)) - {self.rank}:
            with suppress(RuntimeError):
                work = self._group.recv([torch.empty(1)], peer_rank, _ABORT_TAG)
                work.wait(timedelta(milliseconds=1))

    def close(self) -> None:
        """Call after abort. Once this returns, no collective writes to a tensor."""
        self._executor.shutdown()
        self._group = None


class _FutureWork(dist.Work):
    def __init__(self, session: Session, future: Any) -> None:
        super().__init__()
        self._session = session
        self._future = future

    def get_future(self) -> Any:
        return self._future

    def is_completed(self) -> bool:
        return bool(self._future.done())

    def result(self) -> Any:
        return self._future.value()

    def wait(self, timeout: timedelta | None = None) -> bool:
        """Ignore timeout: the coordinator ends a generation that has stalled."""
        try:
            self._future.wait()
        except RuntimeError:
            self._session.check_fence()
            raise
        return True
