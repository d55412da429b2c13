"""The replay check: a repeated step must reproduce its exchange and output."""

from collections.abc import Iterable

import xxhash

from stepmark.errors import ReplayError

MAX_REMEMBERED_STEPS = 100_000


class StepReplayError(ReplayError):
    def __init__(self, step: int, rank: int, is_origin: bool) -> None:
        """is_origin: the difference is in what this rank sent, not in what it received."""
        subject = (
            "its input to a collective" if is_origin else "its output or a collective's result"
        )
        super().__init__(
            f"replay check failed: step {step} ran again, and on rank {rank} {subject} differs. "
            "The job depends on something outside `state`, such as an unregistered variable or "
            "the clock (--allow-change replay resumes regardless)"
        )
        self.is_origin = is_origin


class ReplayLog:
    """Lives as long as the worker process, which runs one rank."""

    def __init__(self) -> None:
        self.sent = xxhash.xxh3_64()
        self.produced = xxhash.xxh3_64()
        self._digests: dict[int, tuple[int, int]] = {}

    def add_earlier_digests(self, first_step: int, digests: Iterable[tuple[int, int]]) -> None:
        self._digests.update(enumerate(digests, first_step))

    def begin_step(self) -> None:
        self.sent.reset()
        self.produced.reset()

    def end_step(self, step: int, rank: int) -> tuple[int, int]:
        digests = (self.sent.intdigest(), self.produced.intdigest())
        earlier = self._digests.get(step, digests)
        if earlier != digests:
            raise StepReplayError(step, rank, is_origin=earlier[0] != digests[0])
        if len(self._digests) < MAX_REMEMBERED_STEPS:
            self._digests[step] = digests
        return digests

    def discard_before(self, step: int) -> None:
        self._digests = {key: value for key, value in self._digests.items() if key >= step}
