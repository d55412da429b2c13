import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from stepmark.errors import CorruptionError, StepmarkError
from stepmark.reader import output
from stepmark.reader.job import Job
from stepmark.reader.output import iterate_job_output
from stepmark.transport.handshake import Credentials

SEGMENT_BYTES = 10
OUTPUTS = [bytes(range(35)), b"", bytes(range(100, 120)), b"x"]


def create_record():
    return SimpleNamespace(
        get_newest_checkpoint=lambda: SimpleNamespace(step=4, output_sizes=list(map(len, OUTPUTS))),
        get_committed_step=lambda: 4,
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

    def iterate_output(self, rank, size, offset, history):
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


class CountingLock:
    def __init__(self):
        self.arrivals = threading.Semaphore(0)
        self._lock = threading.RLock()

    def __enter__(self):
        self.arrivals.release()
        self._lock.acquire()

    def __exit__(self, *_):
        self._lock.release()


def test_threads_share_one_timeout_when_the_job_has_no_leader():
    job, thread_count = Job((), Credentials(""), None), 4
    job._lock, errors = CountingLock(), [StepmarkError("no leader")]

    def fetch_view():
        if not errors:
            return "a view"
        assert all(job._lock.arrivals.acquire(timeout=60) for _ in range(thread_count))
        raise errors.pop()

    job._fetch_view = fetch_view
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(job.get_view, refresh=True) for _ in range(thread_count)]
    assert [str(future.exception()) for future in futures] == ["no leader"] * thread_count
    assert job.get_view() == "a view"


def test_read_uses_the_record_that_another_thread_has_fetched():
    job, versions = Job((), Credentials(""), None), iter(range(9))
    job._fetch_view = lambda: SimpleNamespace(record=SimpleNamespace(version=next(versions)))

    def read_version(view):
        if view.record.version == 0:
            job.get_view(refresh=True)
            raise CorruptionError("the segment was retired")
        return view.record.version

    assert job.read(read_version) == 1


def test_output_after_a_checkpoint_starts_inside_a_segment_and_refuses_a_rollback():
    sizes = [13, 0, 20, 0]
    written = SimpleNamespace(step=3, get_output_size=sizes.__getitem__)
    chunks = iterate_job_output(RecordingJob(), create_record(), range(4), written)
    assert b"".join(chunks) == OUTPUTS[0][13:] + OUTPUTS[3]
    written.step = 5
    with pytest.raises(StepmarkError, match="rolled back after the output up to step 5"):
        list(iterate_job_output(RecordingJob(), create_record(), range(4), written))
