"""Shared memory in which a worker shows its progress to its agent without a system call."""

import mmap
import os
import struct
from typing import get_args

from stepmark.protocol.progress import NOT_WAITING, Activity, Progress, StepTotals

_ACTIVITIES: tuple[Activity, ...] = get_args(Activity)
_GENERATION, _ACTIVITY, _STEP, _STEP_COUNT, _WAITING_FOR, _CHANGE_COUNT = range(6)
_TOTALS = struct.Struct("q4d")
_TOTALS_OFFSET = 64


class ProgressPage:
    def __init__(self, descriptor: int) -> None:
        os.ftruncate(descriptor, mmap.PAGESIZE)
        self.descriptor = descriptor
        page = memoryview(mmap.mmap(descriptor, mmap.PAGESIZE))
        self._fields = page.cast("q")
        self._totals = page[_TOTALS_OFFSET : _TOTALS_OFFSET + _TOTALS.size]

    def set_activity(
        self, generation: int, activity: Activity, step: int = 0, step_count: int = 0
    ) -> None:
        fields = self._fields
        if generation != fields[_GENERATION]:
            self.set_totals(StepTotals())
        fields[_ACTIVITY] = _ACTIVITIES.index(activity)
        fields[_STEP] = step
        fields[_STEP_COUNT] = step_count
        self.set_waiting_for(NOT_WAITING)
        fields[_GENERATION] = generation

    def set_waiting_for(self, rank: int) -> None:
        self._fields[_WAITING_FOR] = rank
        self._fields[_CHANGE_COUNT] += 1

    def set_totals(self, totals: StepTotals) -> None:
        self._totals[:] = _TOTALS.pack(*totals)

    def read(self, suspended: bool = False) -> Progress:
        generation, activity, step, step_count, waiting_for, changes = self._fields[:6].tolist()
        totals = StepTotals(*_TOTALS.unpack(bytes(self._totals)))
        return Progress(
            generation,
            _ACTIVITIES[activity],
            step,
            step_count,
            waiting_for,
            changes,
            suspended,
            totals,
        )
