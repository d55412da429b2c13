"""Machines that were cut off while empty ones created a job show that it already existed."""

import random

import pytest
from msgspec.structs import replace

from stepmark.coordinator.other_jobs import OtherJobs, create_job_id
from stepmark.coordinator.registry import Registry
from stepmark.protocol.control import CoordinatorReport
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ArchiveState, Checkpoint, Version
from stepmark.storage.machine import StorageMachine
from tests.records import build_record

EARLIER = build_record(7, Version(1, 5), 0, (1, 2, 3, 4, 5))
NEW = build_record(8, Version(1, 1), 0, (11, 12, 13))
IMPORTED = NEW.replace_index(archive=ArchiveState(origin=(EARLIER.job_id, EARLIER.version, 4)))
CONTINUED = IMPORTED.replace_index(checkpoints=(Checkpoint(6, 1, 1, 0.0, ()),))


def create_info(number):
    name = f"host{number}"
    return NodeInfo(number, 1, f"{name}/storage", name, name, (name, 1))


@pytest.mark.parametrize(
    ("record", "node_ids", "has_conflict"),
    [
        (NEW, (1, 2, 3), True),
        (NEW, (1, 2, 6), False),
        (IMPORTED, (1, 2, 3), True),
        (CONTINUED, (1, 2, 3), True),
        (CONTINUED, (1, 2, 6), False),
        (CONTINUED.replace_index(archive=ArchiveState()), (1, 2, 3), True),
    ],
)
def test_new_job_yields_to_a_majority_of_an_earlier_one(record, node_ids, has_conflict):
    registry = Registry(1.0)
    registry.job_id, registry.is_bound = record.job_id, True
    other_jobs = OtherJobs(create_info(11), registry, 1.0)
    for node_id in node_ids:
        state = AcceptorState(node_id, 7, 1, 1, EARLIER.version, encode_envelope(EARLIER))
        (publish,) = StorageMachine(create_info(node_id), state, (), 1.0).handle_tick(1.0)
        assert other_jobs.filter_report(1.0, publish.message)
    conflict = other_jobs.find_conflict(1.0, record, is_creator=True)
    assert ("belong to an earlier one" in conflict) == has_conflict


def test_job_from_an_archive_yields_to_its_running_origin_after_its_own_commit():
    registry = Registry(1.0)
    registry.job_id, registry.is_bound = CONTINUED.job_id, True
    other_jobs = OtherJobs(create_info(11), registry, 1.0)
    leader = CoordinatorReport(create_info(1), 1, 1, EARLIER.job_id, has_quorum=True)
    assert other_jobs.filter_report(1.0, leader)
    assert "host1 with the same --join" in other_jobs.find_conflict(1.0, CONTINUED, is_creator=True)


@pytest.mark.parametrize(
    ("other_unix_time", "is_first_launch", "has_conflict"),
    [(1.8e9 - 3, True, True), (None, True, True), (1.8e9 + 3, True, False), (1e9, False, False)],
)
def test_later_job_yields_in_its_first_launch_after_a_failover(
    other_unix_time, is_first_launch, has_conflict
):
    """An other_unix_time of None stands for the highest id that release 0.5.0 could draw."""
    rng, registry = random.Random(0), Registry(1.0)
    other_id = create_job_id(other_unix_time, rng) if other_unix_time else 1 << 62
    record = replace(NEW, job_id=create_job_id(1.8e9, rng))
    registry.bind_job(record.job_id)
    other_jobs = OtherJobs(create_info(11), registry, 1.0)
    leader = CoordinatorReport(create_info(1), 1, 1, other_id, has_quorum=True)
    assert other_jobs.filter_report(1.0, leader)
    record = record.replace_launch(is_resume=not is_first_launch)
    assert bool(other_jobs.find_conflict(1.0, record, is_creator=False)) == has_conflict
