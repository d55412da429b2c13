"""Distributes rewrites and archive tasks. agent/task_slot.py is the agents' half."""

from collections import Counter
from collections.abc import Callable, Container, Hashable, Iterable, Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

from stepmark.backoff import compute_backoff_seconds

MAX_RETRY_DOUBLINGS = 5
ItemT = TypeVar("ItemT", bound=Hashable)
"""Identifies work across the tasks that attempt it."""
TaskT = TypeVar("TaskT")
WorkT = TypeVar("WorkT")


@dataclass
class _Progress(Generic[ItemT]):
    item: ItemT
    change_time: float
    value: int = 0


class TaskScheduler(Generic[ItemT, TaskT]):
    """An agent runs one task at a time. The caller ranks the agents and the work."""

    def __init__(self, stall_timeout: float, retry_seconds: float) -> None:
        self.running: dict[int, TaskT] = {}
        """By the process id of the agent."""
        self._stall_timeout = stall_timeout
        self._retry_seconds = retry_seconds
        self._progress: dict[int, _Progress[ItemT]] = {}
        self._retry_times: dict[ItemT, float] = {}
        self._failure_counts: Counter[ItemT] = Counter()
        self._timeout_doublings: Counter[ItemT] = Counter()

    def match_agents(
        self,
        queue: Iterable[WorkT],
        agents: Iterable[int],
        task_limit: int,
        get_required_agent: Callable[[WorkT], int | None] = lambda _: None,
    ) -> Iterator[tuple[int, WorkT]]:
        """Yield idle agents with their work. Call start_task for each before taking the next."""
        idle = dict.fromkeys(key for key in agents if key not in self.running)
        for work in queue:
            if not idle or len(self.running) >= task_limit:
                return
            if (process_id := get_required_agent(work) or next(iter(idle))) in idle:
                del idle[process_id]
                yield process_id, work

    def start_task(self, now: float, process_id: int, item: ItemT, task: TaskT) -> None:
        self.running[process_id], self._progress[process_id] = task, _Progress(item, now)

    def end_task(self, process_id: int) -> TaskT:
        del self._progress[process_id]
        return self.running.pop(process_id)

    def get_item(self, process_id: int) -> ItemT:
        return self._progress[process_id].item

    def observe_progress(self, now: float, process_id: int, value: int) -> bool:
        """Return whether the task has advanced. The first value may be the previous task's."""
        progress = self._progress[process_id]
        has_advanced = value > progress.value > 0
        if value != progress.value:
            progress.value, progress.change_time = value, now
        return has_advanced

    def get_idle_seconds(self, now: float, process_id: int) -> float:
        """Return the time since the task has started or advanced."""
        return now - self._progress[process_id].change_time

    def describe_stall(self, now: float, process_id: int) -> str | None:
        progress = self._progress[process_id]
        doublings = self._timeout_doublings[progress.item]
        timeout = compute_backoff_seconds(self._stall_timeout, doublings)
        return f"no progress for {timeout:g} s" if now - progress.change_time > timeout else None

    def double_timeout(self, item: ItemT) -> None:
        self._timeout_doublings[item] += 1

    def delay_retry(self, now: float, item: ItemT) -> int:
        """Count a failure of item, and return that count."""
        self._retry_times[item] = now + compute_backoff_seconds(
            self._retry_seconds, self._failure_counts[item], max_exponent=MAX_RETRY_DOUBLINGS
        )
        self._failure_counts[item] += 1
        return self._failure_counts[item]

    def is_due(self, now: float, item: ItemT) -> bool:
        return now >= self._retry_times.get(item, now)

    def retain_items(self, items: Container[ItemT]) -> None:
        """Forget the failures of all other items."""
        for values in (self._retry_times, self._failure_counts, self._timeout_doublings):
            for item in [item for item in values if item not in items]:
                del values[item]
