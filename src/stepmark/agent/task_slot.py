"""The one rewrite, or the one archive task, that an agent runs at a time. No I/O happens here."""

from collections.abc import Callable, Hashable
from typing import Generic, Literal, TypeVar

from stepmark.agent.actions import AgentAction, CancelTransfer

ResultT = TypeVar("ResultT")


class TaskSlot(Generic[ResultT]):
    def __init__(self, kind: Literal["rewrite", "archive"]) -> None:
        self.result: ResultT | None = None
        """Reported for as long as the directive has its task."""
        self._cancellation = CancelTransfer(kind)
        self._task_id: Hashable | None = None
        """Of the task that is running, or of result."""

    def finish_task(self, result: ResultT) -> None:
        self.result = result

    def reconcile_task(
        self, task_id: Hashable | None, create_start: Callable[[], AgentAction | None]
    ) -> list[AgentAction]:
        """task_id is the directive's. create_start returns None while no task can start."""
        if task_id == self._task_id:
            return []
        if self._task_id is not None and self.result is None:
            return [self._cancellation]
        start = create_start()
        self._task_id, self.result = task_id if start else None, None
        return [start] if start else []
