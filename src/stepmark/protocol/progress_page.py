"""Shared memory in which a worker shows its progress to its agent without a system call."""

import mmap
import os
from typing import get_args

from stepmark.protocol.agent import NOT_WAITING, Activity, Progress

_ACTIVITIES: tuple[Activity, ...] = get_args(Activity)
_GENERATION, _ACTIVITY, _STEP, _STEP_COUNT, _WAITING_FOR, _CHANGE_COUNT = range(6)


class ProgressPage:
    def __init__(self, descriptor: int) -> None:
        os.ftruncate(descriptor, mmap.PAGESIZE)
        self.descriptor = descriptor
        self._fields = memoryview(mmap.mmap(descriptor, mmap.PAGESIZE)).cast("q")

    def set_activity(
        self, generation: int, activity: Activity, step: int = 0, step_count: int = 0
    ) -> None:
        fields = self._fields
        fields[_ACTIVITY] = _ACTIVITIES.index(activity)
        fields[_STEP] = step
        fields[_STEP_COUNT] = step_count
        self.set_waiting_for(NOT_WAITING)
        fields[_GENERATION] = generation

    def set_waiting_for(self, rank: int) -> None:
        self._fields[_WAITING_FOR] = rank
        self._fields[_CHANGE_COUNT] += 1

    def read(self, suspended: bool = False) -> Progress:
        generation, activity, step, step_count, waiting_for, changes = self._fields[:6].tolist()
        return Progress(
            generation, _ACTIVITIES[activity], step, step_count, waiting_for, changes, suspended
        )
