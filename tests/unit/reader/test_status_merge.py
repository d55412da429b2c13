import pytest

from stepmark.protocol.control import JobStatus
from stepmark.reader.job import merge_status

STORED = JobStatus(state="recovering", generation=3, record_sequence=9, step=40, committed_step=40)


def create_leader_status(generation, record_sequence, committed_step):
    return JobStatus(
        state="running",
        is_leader=True,
        generation=generation,
        record_sequence=record_sequence,
        step=committed_step + 15,
        committed_step=committed_step,
    )


@pytest.mark.parametrize(
    ("live", "expected"),
    [
        (None, ("recovering", 3, 40, 40)),
        (JobStatus(state="starting", message="standing by"), ("recovering", 3, 40, 40)),
        (JobStatus(state="waiting", message="no quorum"), ("waiting", 3, 40, 40)),
        (create_leader_status(2, 7, 20), ("recovering", 3, 40, 40)),
        (create_leader_status(3, 8, 30), ("running", 3, 45, 40)),
        (create_leader_status(3, 10, 50), ("running", 3, 65, 50)),
    ],
)
def test_status_is_never_behind_the_files(live, expected):
    status = merge_status(live, STORED)
    assert (status.state, status.generation, status.step, status.committed_step) == expected
