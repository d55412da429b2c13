"""Retained checkpoints fill the control record. The cluster checks every promise as it runs."""

from types import SimpleNamespace

import pytest

from stepmark.cli.operate import pin_checkpoint
from stepmark.errors import UsageError
from stepmark.protocol.control import Command
from stepmark.quorum import record_size
from stepmark.transport.framing import MAX_FRAME_BYTES
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.scenario_steps import start_cluster

LIMIT_BYTES = 12_000


@pytest.fixture
def small_limits(monkeypatch):
    monkeypatch.setattr(record_size, "RETENTION_BYTES", LIMIT_BYTES - 2000)
    monkeypatch.setattr(record_size, "MAX_RECORD_BYTES", LIMIT_BYTES)


def test_limits_leave_room_in_a_frame():
    assert record_size.RETENTION_BYTES < record_size.MAX_RECORD_BYTES < MAX_FRAME_BYTES


def test_milestones_that_do_not_fit_are_skipped(small_limits):
    cluster = Cluster(Settings(step_count=40, options={"milestone_steps": 1}))
    cluster.run_to_end()
    assert 0 < cluster.checker.newest.skipped_milestone_count < 38
    assert cluster.checker.max_record_bytes <= LIMIT_BYTES


def test_job_fails_with_the_cause_and_resumes_with_fewer_checkpoints(small_limits):
    cluster = Cluster(Settings(step_count=80, options={"keep_checkpoints": 100}))
    cluster.run_until(lambda: cluster.checker.newest and cluster.checker.newest.outcome)
    assert "resume with a lower --keep-checkpoints" in cluster.checker.newest.outcome.message
    assert cluster.checker.max_record_bytes <= LIMIT_BYTES
    cluster.relaunch_job(keep_checkpoints=2)
    cluster.run_to_end()


def test_pin_that_does_not_fit_is_refused(monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr(record_size, "RETENTION_BYTES", 100)
    cluster.send_command(Command("pin", step=4, edit_id=1))
    cluster.run_for(0.5)
    assert not any(checkpoint.pinned for checkpoint in cluster.checker.newest.checkpoints)
    record = cluster.checker.newest
    view = SimpleNamespace(record=record, find_checkpoint=lambda _: None)
    job = SimpleNamespace(get_view=lambda: view)
    with pytest.raises(UsageError, match="the control record has no room"):
        pin_checkpoint.__wrapped__(job, record.get_committed_step())
