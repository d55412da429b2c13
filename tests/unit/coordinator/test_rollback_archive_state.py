from unittest.mock import Mock

import pytest
from msgspec import msgpack

from stepmark.coordinator.archive.schedule import ArchiveSchedule
from stepmark.coordinator.checkpoint.edits import _roll_back
from stepmark.protocol.archive import ArchiveOwner, compute_origin
from stepmark.quorum.record import ArchiveState, Checkpoint, Outcome, Version
from tests.records import build_record, decode_earlier_record


@pytest.mark.parametrize(("archived_step", "expected_step"), [(10, 10), (110, 110), (120, None)])
def test_rollback_defers_the_next_copy_only_if_the_archive_is_ahead(archived_step, expected_step):
    """ArchiveSchedule defers the copy while the step is None."""
    checkpoints = tuple(Checkpoint(step, 1, step, 0.0, ()) for step in (110, 120))
    archive = ArchiveState(url="archive", step=archived_step, published_sequence=3)
    record = build_record(7, Version(1, 9), 1, (), checkpoints=checkpoints, archive=archive)
    assert _roll_back(record, 110).archive.step == expected_step


@pytest.mark.parametrize(("step", "is_copy_expected"), [(20, False), (30, True)])
def test_rollback_in_format_version_3_defers_the_copy_until_a_commit(step, is_copy_expected):
    """That format has no published_sequence."""
    context = Mock(config=Mock(archive_destination="archive"), info=Mock(launch_id=4))
    archive = ArchiveState(url="archive", step=None, unix_time=1.0, rollbacks=((8, 20),))
    checkpoints, outcome = (Checkpoint(step, 1, 1, 0.0, ()),), Outcome("failed", launch_ids=(4,))
    record = build_record(
        7, Version(2, 9), 1, (), checkpoints=checkpoints, archive=archive, outcome=outcome
    )
    record = record.replace_launch(first_generation=1, launch_ids=(4,))
    assert ArchiveSchedule(context, 2, lambda: False).is_pending(record) == is_copy_expected


@pytest.mark.parametrize(("rollbacks", "expected_sequence"), [([[8, 20]], 1), ([], 0)])
def test_rollback_in_format_version_3_still_requires_the_last_copy(rollbacks, expected_sequence):
    """Without a rollback, only a new URL has cleared the step."""
    encoded = msgpack.encode({"url": "archive", "unix_time": 1.0, "rollbacks": rollbacks})
    assert msgpack.decode(encoded, type=ArchiveState).published_sequence == expected_sequence


def create_schedule(url, launch_id):
    context = Mock(config=Mock(archive_destination=url), info=Mock(launch_id=launch_id))
    return ArchiveSchedule(context, 2, lambda: False)


@pytest.mark.parametrize(
    ("step", "url", "is_copy_expected"),
    [(30, "archive", True), (20, "archive", False), (30, None, False)],
)
def test_commit_of_an_earlier_launch_with_the_url_ends_the_deferral(step, url, is_copy_expected):
    archive = ArchiveState(url="archive", step=None, unix_time=1.0, rollbacks=((8, 20),))
    checkpoints = (Checkpoint(step, 1, 1, 0.0, ()),)
    record = build_record(7, Version(2, 9), 1, (), checkpoints=checkpoints, archive=archive)
    record = record.replace_launch(first_generation=1, launch_ids=(4,))
    record = create_schedule(url, 4).update_record(record, 0.0)
    record = record.replace_launch(
        first_generation=2, launch_ids=(5,), outcome=Outcome("failed", launch_ids=(5,))
    )
    assert create_schedule("archive", 5).is_pending(record) == is_copy_expected


def commit_after_rollback(url):
    """Return the record of a launch with url that has committed step 30 after a rollback to 20."""
    checkpoints = tuple(Checkpoint(step, 1, step, 0.0, ()) for step in (20, 30))
    archive = ArchiveState(url=url, rollbacks=((8, 20),))
    record = build_record(7, Version(2, 9), 1, (), checkpoints=checkpoints, archive=archive)
    record = record.replace_launch(first_generation=1, launch_ids=(4,))
    return create_schedule(url, 4).update_record(record, 0.0)


def may_apply_rollbacks(record, *urls):
    """Start a launch without a commit for each of urls, and return the decision of the last."""
    for launch_id, url in enumerate(urls, 5):
        schedule = create_schedule(url, launch_id)
        record = record.replace_launch(first_generation=2, launch_ids=(launch_id,))
        record = schedule.update_record(record, 0.0)
    return schedule._may_apply_rollbacks(record)


def test_commit_with_another_url_confirms_no_rollback():
    assert not may_apply_rollbacks(commit_after_rollback("other"), "archive")


def test_confirmed_rollback_outlasts_a_launch_with_another_url():
    assert may_apply_rollbacks(commit_after_rollback("archive"), "other", "archive")


def test_next_rollback_needs_its_own_confirmation():
    record = commit_after_rollback("archive")
    record = _roll_back(record, record.checkpoints[0].step)
    assert not may_apply_rollbacks(record, "archive")


def decode_published_sequence(url, checkpoint_step, checkpoint_time):
    """The job was rolled back to step 20, and its last archived checkpoint has the time 2.0."""
    archive = {"url": url, "unix_time": 2.0, "rollbacks": [[8, 20]]}
    checkpoint = Checkpoint(checkpoint_step, 1, 1, checkpoint_time, ())
    record = decode_earlier_record(3, checkpoints=(checkpoint,), archive=archive)
    return record.archive.published_sequence


def test_new_url_after_an_archived_rollback_in_format_version_3_requires_no_copy():
    """The job has finished beyond the rollback's target, and 0.3.0 kept the first URL's time."""
    assert decode_published_sequence("new", 40, 2.0) == 0


@pytest.mark.parametrize(("step", "unix_time"), [(20, 1.0), (20, 2.0), (40, 3.0)])
def test_copy_before_a_rollback_in_format_version_3_is_required(step, unix_time):
    assert decode_published_sequence("archive", step, unix_time) == 1


def test_new_url_after_an_unarchived_rollback_in_format_version_3_needs_another_url():
    archive = ArchiveState(url="new", published_sequence=decode_published_sequence("new", 40, 3.0))
    record = build_record(7, Version(2, 9), 1, (), archive=archive).replace_launch(launch_ids=(4,))
    assert create_schedule("new", 4).update_record(record, 0.0).archive.published_sequence == 1
    assert create_schedule("other", 4).update_record(record, 0.0).archive.published_sequence == 0


def test_job_that_release_0_1_0_imported_is_told_to_use_another_archive():
    archived = build_record(6, Version(1, 9), 1, (), checkpoints=(Checkpoint(20, 1, 1, 1.0, ()),))
    record = build_record(7, Version(2, 9), 1, (), checkpoints=(Checkpoint(40, 1, 1, 2.0, ()),))
    owner = ArchiveOwner(archived.job_id, compute_origin(archived))
    assert "another --archive" in owner.find_refusal(
        record.replace_index(archive_url="archive"), "archive"
    )
