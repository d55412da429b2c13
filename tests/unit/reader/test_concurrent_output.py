import threading
from types import SimpleNamespace

import pytest

from stepmark.errors import StepmarkError
from stepmark.reader import output
from stepmark.reader.output import iterate_job_output

SEGMENT_BYTES = 10
OUTPUTS = [bytes(range(35)), b"", bytes(range(100, 120)), b"x"]


def create_record():
    parts = [SimpleNamespace(output_size=len(data)) for data in OUTPUTS]
    return SimpleNamespace(
        get_newest_checkpoint=lambda: SimpleNamespace(parts=parts),
        outputs={
            rank: [SimpleNamespace(offset=offset) for offset in range(0, len(data), SEGMENT_BYTES)]
            for rank, data in enumerate(OUTPUTS)
            if data
        },
    )


class RecordingJob:
    """Yields each range in two chunks, and calls before_read(rank, offset) before each."""

    def __init__(self, before_read=lambda rank, offset: None):
        self.local_dir = None
        self.requested_bytes = 0
        self._before_read = before_read

    def iterate_output(self, rank, size, offset):
        self.requested_bytes += size - offset
        return self._read_chunks(rank, size, offset)

    def _read_chunks(self, rank, size, offset):
        for start in range(offset, size, SEGMENT_BYTES // 2):
            self._before_read(rank, start)
            yield OUTPUTS[rank][start : min(size, start + SEGMENT_BYTES // 2)]


def test_output_keeps_its_order_when_the_first_read_ends_last():
    has_read_last_rank = threading.Event()

    def delay_first_read(rank, offset):
        if rank == 3:
            has_read_last_rank.set()
        elif (rank, offset) == (0, 0):
            assert has_read_last_rank.wait(60)

    chunks = iterate_job_output(RecordingJob(delay_first_read), create_record(), range(4))
    assert b"".join(chunks) == b"".join(OUTPUTS)
    assert b"".join(iterate_job_output(RecordingJob(), create_record(), [2])) == OUTPUTS[2]


@pytest.mark.parametrize("limit", [1, 25])
def test_read_ahead_is_bounded(monkeypatch, limit):
    monkeypatch.setattr(output, "MAX_PENDING_BYTES", limit)
    job, received = RecordingJob(), b""
    for chunk in iterate_job_output(job, create_record(), range(4)):
        assert job.requested_bytes - len(received) <= max(limit, SEGMENT_BYTES)
        received += chunk
    assert received == b"".join(OUTPUTS)


def test_error_is_raised_after_every_byte_that_precedes_it():
    def fail_read(rank, offset):
        if (rank, offset) == (2, 15):
            raise StepmarkError("rolled back")

    received = []
    with pytest.raises(StepmarkError, match="rolled back"):
        received.extend(iterate_job_output(RecordingJob(fail_read), create_record(), range(4)))
    assert b"".join(received) == OUTPUTS[0] + OUTPUTS[2][:15]
