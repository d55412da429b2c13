"""The replay check compares a step with the digest log of a surviving agent."""

import os
from unittest.mock import Mock

import pytest

from stepmark.worker.replay import ReplayCheck, StepReplayError


def run_step(descriptor, batch, accepted_changes=(), steps=(10,)):
    assignment = Mock(
        rank=0, environment={}, input_fingerprint={}, reference=b"", checkpoint_generation=1
    )
    session = Mock(assignment=assignment, generation=2, digest_descriptor=descriptor)
    session.accepted_changes, session.config.job.args = accepted_changes, []
    session.machine = Mock(step=10, committed_step=10, pending=None, uploading=None)
    session.hashers.compute_digests.return_value = 0, 0, 0
    check = ReplayCheck(session, Mock(list_unsaved_variables=list), ())
    check.open_log({})
    for step in steps:
        session.machine.step, session.machine.is_requested = step, False
        check.begin_step(batch)
        check.end_step(Mock())
    return session.machine.is_requested


def test_allowed_replay_change_ignores_the_log_of_a_surviving_agent(request, tmp_path):
    descriptor = os.open(tmp_path / "digests", os.O_RDWR | os.O_CREAT)
    request.addfinalizer(lambda: os.close(descriptor))
    run_step(descriptor, batch=1)
    with pytest.raises(StepReplayError):
        run_step(descriptor, batch=2)
    run_step(descriptor, batch=2, accepted_changes=["replay"])


def test_later_steps_in_the_log_make_no_checkpoint_due(request, tmp_path, monkeypatch):
    monkeypatch.setattr("stepmark.worker.replay.LOG_CHECKPOINT_STEPS", 5)
    descriptor = os.open(tmp_path / "digests", os.O_RDWR | os.O_CREAT)
    request.addfinalizer(lambda: os.close(descriptor))
    assert run_step(descriptor, 1, steps=range(10, 30))
    assert not run_step(descriptor, 1, steps=range(10, 14))
    assert run_step(descriptor, 1, steps=range(10, 15))
