"""Recognizes the values that a clock has returned in this process."""

import datetime
import struct
import time
from typing import Any

_MAXIMUM_EXACT_SECONDS = 2**53 / 1e9
"""Beyond it, the conversion from nanoseconds rounds twice."""


class ClockHistory:
    """The ranges of the clocks' values. The wall clock may step, and the time zone may change."""

    def __init__(self) -> None:
        self._first_monotonic_time = self._monotonic_time = time.monotonic()
        self._wall_time = time.time()
        self._wall_ranges = [[self._wall_time, self._wall_time]]
        self._utc_offsets = {time.localtime().tm_gmtoff}

    def record_clocks(self) -> None:
        """It covers one step of the wall clock at any time since the previous call."""
        monotonic_time, wall_time = time.monotonic(), time.time()
        elapsed_seconds = time.monotonic() - self._monotonic_time
        last_range = self._wall_ranges[-1]
        last_range[1] = max(last_range[1], self._wall_time + elapsed_seconds)
        start_time = wall_time - elapsed_seconds
        if start_time <= last_range[1] and wall_time >= last_range[0]:
            last_range[:] = min(last_range[0], start_time), max(last_range[1], wall_time)
        else:
            self._wall_ranges.append([start_time, wall_time])
        self._monotonic_time, self._wall_time = monotonic_time, wall_time
        self._utc_offsets.add(time.localtime().tm_gmtoff)

    def has_wall_time(self, unix_time: float) -> bool:
        self.record_clocks()
        return any(start <= unix_time <= end for start, end in self._wall_ranges)

    def has_datetime(self, value: datetime.datetime) -> bool:
        self.record_clocks()
        if value.utcoffset() is not None:
            return self.has_wall_time(value.timestamp())
        local_time = value.replace(tzinfo=datetime.UTC).timestamp()
        return any(self.has_wall_time(local_time - offset) for offset in list(self._utc_offsets))

    def is_in_monotonic_range(self, value: float) -> bool:
        return self._first_monotonic_time <= value <= time.monotonic()

    def has_monotonic_time(self, value: float) -> bool:
        """On Linux, perf_counter reads the same clock.

        It counts from the boot, so it passes ordinary values such as 300.0 or a loss. A reading
        is a whole number of nanoseconds, and a computed value rarely is.
        """
        if not self.is_in_monotonic_range(value) or value == round(value, 1):
            return False
        return value == round(value, 9) or value > _MAXIMUM_EXACT_SECONDS


clock_history = ClockHistory()


def is_clock_reading(value: Any) -> bool:
    """Whether a clock has shown `value` since this process started. An integer may be a counter."""
    if type(value) is datetime.datetime:
        return clock_history.has_datetime(value)
    return type(value) is float and (
        clock_history.has_wall_time(value) or clock_history.has_monotonic_time(value)
    )


def is_in_clock_range(value: Any) -> bool:
    """Whether `value` may be a reading, or the sum of one and a duration."""
    is_monotonic = type(value) is float and clock_history.is_in_monotonic_range(value)
    return is_monotonic or is_clock_reading(value)


def is_later_reading(value: Any, initial_value: Any) -> bool:
    """Whether a variable that held `initial_value`, which is in a clock's range, is a timer.

    One of the two may be a rounded number by chance, or a sum as in `start += pause_seconds`.
    """
    is_round = type(initial_value) is float and initial_value == round(initial_value, 1)
    if is_round and not is_clock_reading(initial_value):
        return False  # A setting such as 300.0, whose later values may be whole nanoseconds.
    readings = filter(is_clock_reading, (initial_value, value))
    return is_in_clock_range(value) and not all(map(_is_rounded, readings))


def _is_rounded(value: Any) -> bool:
    """Whether it has at most three decimals, or is the value of a float32."""
    if type(value) is not float or clock_history.has_wall_time(value):
        return False
    return value in (round(value, 3), *struct.unpack("f", struct.pack("f", value)))
