"""Runs a process group's collectives in order, beside the backward pass."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

from stepmark.exchange.group import ExchangeError, ExchangeGroup
from stepmark.integrations.torch.checksums import compute_checksum, is_repeatable
from stepmark.integrations.torch.collectives import TensorCollectives
from stepmark.protocol.agent import NOT_WAITING, Failure
from stepmark.transport.sockets import Address
from stepmark.worker.session import Session


class CollectiveThread:
    """The exchange connections of one process group. They open at its first collective.

    `members` has the job rank of each group rank. `addresses` is indexed by job rank.
    """

    def __init__(
        self, session: Session, name: str, members: list[int], addresses: list[Address]
    ) -> None:
        self._session = session
        self._members = members
        self.group = ExchangeGroup(
            session.listener,
            session.config.credentials,
            session.generation,
            members.index(session.assignment.rank),
            len(members),
            {index: addresses[member] for index, member in enumerate(members)},
            lambda peer_index: session.page.set_waiting_for(members[peer_index]),
            name,
        )
        self._executor = ThreadPoolExecutor(1, "torch-collectives")

    def submit(
        self,
        collective: Callable[[TensorCollectives], None],
        inputs: Sequence[torch.Tensor | None],
        result: object,
    ) -> dist.Work:
        """Start collective, which sends inputs. The returned work's future then holds result."""
        self._session.check_fence()
        if self._session.hashers.is_enabled and is_repeatable(inputs):
            self._session.hashers.add_checksum(self._executor.submit(compute_checksum, inputs))
        outcome: Any = torch.futures.Future()
        collectives = TensorCollectives(self.group, self._session.step)

        def run_collective() -> None:
            try:
                self._run_collective(collective, collectives)
            except Exception as error:
                # A future hides its value from the garbage collector, so the error itself would
                # keep its frames, and the tensors in them, forever.
                outcome.set_result(str(error))
            else:
                outcome.set_result(None)

        def get_result(done: Any) -> object:
            if (message := done.value()) is not None:
                raise RuntimeError(message)
            return result

        # C++ callers see an exception only if a callback raises it.
        work = _FutureWork(self._session, outcome.then(get_result))
        self._session.timer.begin_background_collective()
        self._executor.submit(run_collective)
        return work

    def close(self) -> None:
        """Once this returns, no collective writes to a tensor."""
        self.group.abort()
        self._executor.shutdown()
        self.group.close()

    def _run_collective(
        self, collective: Callable[[TensorCollectives], None], collectives: TensorCollectives
    ) -> None:
        session = self._session
        try:
            self.group.connect()
            with torch.inference_mode():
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
            session.page.set_waiting_for(NOT_WAITING)
            session.timer.end_background_collective()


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
