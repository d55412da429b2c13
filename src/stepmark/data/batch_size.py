"""The Loader's arguments batch_size, global_batch_size and stream_count."""

import math

from stepmark.data.arguments import check_integer
from stepmark.data.order.streams import ReadSettings
from stepmark.data.resizing import check_world_size
from stepmark.data.source import InputContext
from stepmark.errors import MismatchError, UsageError

MAX_DEFAULT_WORKER_COUNT = 1024
"""The default stream_count supports the divisors of global_batch_size up to this one."""
MAX_STREAM_COUNT = 2**20


def choose_stream_count(global_batch_size: int) -> int:
    stream_count = 1
    for worker_count in range(2, min(global_batch_size, MAX_DEFAULT_WORKER_COUNT) + 1):
        multiple = math.lcm(stream_count, worker_count)
        if global_batch_size % worker_count == 0 and multiple <= MAX_STREAM_COUNT:
            stream_count = multiple
    return stream_count


class BatchSize:
    def __init__(
        self, batch_size: int | None, global_batch_size: int | None, stream_count: int | None
    ) -> None:
        if (batch_size is None) == (global_batch_size is None):
            raise UsageError(
                "pass either global_batch_size (records per step) or batch_size (records per rank "
                f"and step), got global_batch_size={global_batch_size!r} and "
                f"batch_size={batch_size!r}"
            )
        self.is_global = batch_size is None
        name = "global_batch_size" if self.is_global else "batch_size"
        self._size = check_integer(name, global_batch_size if self.is_global else batch_size, 1)
        self._stream_count = None
        if stream_count is None:
            return
        if not self.is_global:
            raise UsageError(f"stream_count={stream_count!r} needs global_batch_size")
        self._stream_count = check_integer("stream_count", stream_count, 1, MAX_STREAM_COUNT)
        if self._size % self._stream_count:
            raise UsageError(
                f"stream_count={stream_count} must divide global_batch_size={self._size}"
            )

    def divide_batch(self, context: InputContext) -> tuple[int, int | None]:
        """Return ReadSettings.batch_size and ReadSettings.fixed_stream_count."""
        if not self.is_global:
            return self._size, None
        saved_count = int(context.saved_fingerprint.get("stream_count", 0))
        stream_count = self._stream_count or saved_count or choose_stream_count(self._size)
        if self._size % stream_count:
            raise MismatchError(
                f"global_batch_size={self._size} is no multiple of the job's "
                f"stream_count={stream_count}. Use a multiple, or pass another stream_count, which "
                "changes the record order."
            )
        check_world_size(stream_count, context.world_size)
        return self._size // stream_count, stream_count

    def describe_settings(self, settings: ReadSettings) -> dict[str, str]:
        """Return the entries of the input fingerprint."""
        if not self.is_global:
            return {"batch_size": str(self._size)}
        return {"global_batch_size": str(self._size), "stream_count": str(settings.stream_count)}
