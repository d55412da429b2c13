"""Notices list(worker.steps(state, range(n))). An integer cannot record that it has been read."""

from collections.abc import Callable

from stepmark.errors import UsageError
from stepmark.worker.hashers import StepHashers
from stepmark.worker.session import Session


class IdleSteps:
    """Follows a new job until a step has output, a collective or a change of the state."""

    def __init__(self, session: Session, digest_state: Callable[[], dict[str, int]]) -> None:
        self._session = session
        self._digest_state = digest_state
        self._initial_digests: dict[str, int] | None = None
        self._is_idle = True

    def end_step(self) -> None:
        """The state is digested after the first two steps, and after the last."""
        if not self._is_idle:
            return
        session, machine = self._session, self._session.machine
        has_collective = session.hashers.compute_digests() != StepHashers(True).compute_digests()
        if has_collective or machine.output.get_size() or machine.finish_called:
            self._is_idle = False
        elif machine.step == 0:
            self._initial_digests = self._digest_state()
        elif machine.step in (1, machine.step_count - 1):
            self._is_idle = self._digest_state() == self._initial_digests

    def check_final_state(self) -> None:
        """Call it when the job's function has returned. This is a collective."""
        session = self._session
        if not all(session.run_all_gather(self._is_idle and session.step > 1)):
            return
        try:
            is_changed = self._digest_state() != self._initial_digests
        except UsageError:  # The state has got an unsupported value.
            is_changed = True
        if is_changed:
            raise UsageError(
                f"`state` changed only after all {session.step} steps had been requested, as with "
                "list(worker.steps(...)) or a pool's map, so the checkpoints hold the initial "
                "state. A step counts as applied when the next is requested. Iterate over "
                "worker.steps directly, and start a new job."
            )
