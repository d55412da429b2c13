"""Whether a rewrite is likely to end sooner if another agent starts it again."""

from collections import deque

MIN_AGE_SECONDS = 5.0
BEST_DURATION_FACTOR = 10
"""A task is slow if its rest takes so many times as long as all of it would at the best rate."""
MIN_BYTES_PER_SECOND, AGE_FACTOR = 2e6, 3
"""Below this rate, it is also slow if its rest takes so many times its age.

All links may be that slow, and a restart then adds at most a quarter to the duration.
"""
MIN_REMAINING_FRACTION = 0.1
"""Of the bytes to read. A task that repeats a transfer moves more bytes than were planned."""
SAMPLE_SECONDS = 0.5


class TaskRate:
    def __init__(self, start_time: float, read_bytes: float, write_bytes: float) -> None:
        self._start_time, self._read_bytes, self._write_bytes = start_time, read_bytes, write_bytes
        self._samples = deque([(start_time, 0)])
        """Times and moved bytes, from the middle of the task's age on."""

    def add_sample(self, now: float, moved_bytes: int) -> None:
        if now - self._samples[-1][0] >= SAMPLE_SECONDS:
            self._samples.append((now, moved_bytes))
        while len(self._samples) > 2 and self._samples[1][0] <= (self._start_time + now) / 2:
            self._samples.popleft()

    def compute_final_rate(self, now: float) -> float:
        """Return a candidate for the best_rate of is_slow, for a task that has just ended."""
        return self._read_bytes / max(now - self._start_time, 0.1)

    def is_slow(self, best_rate: float) -> bool:
        """The rate of the read says nothing about the write, so only the current one counts."""
        (first_time, first_bytes), (now, moved_bytes) = self._samples[0], self._samples[-1]
        if (age := now - self._start_time) < MIN_AGE_SECONDS:
            return False
        rate = (moved_bytes - first_bytes) / (now - first_time)
        end_bytes = self._read_bytes + self._write_bytes * (first_bytes >= self._read_bytes)
        remaining_bytes = max(end_bytes - moved_bytes, MIN_REMAINING_FRACTION * self._read_bytes)
        if rate < MIN_BYTES_PER_SECOND and remaining_bytes >= rate * AGE_FACTOR * age:
            return True
        return remaining_bytes * best_rate > rate * BEST_DURATION_FACTOR * self._read_bytes
