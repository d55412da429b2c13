from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from stepmark.coordinator.archive.schedule import ArchiveSchedule
from stepmark.coordinator.operations import _roll_back
from stepmark.quorum.record import ArchiveState, Checkpoint, ControlRecord, Outcome, Version


@pytest.mark.parametrize(("archived_step", "expected_step"), [(10, 10), (110, 110), (120, None)])
def test_rollback_defers_the_next_copy_only_if_the_archive_is_ahead(archived_step, expected_step):
    """ArchiveSchedule defers the copy while the step is None."""
    checkpoints = tuple(Checkpoint(step, 1, step, 0.0, ()) for step in (110, 120))
    archive = ArchiveState(url="archive", step=archived_step, published_sequence=3)
    record = ControlRecord(7, Version(1, 9), 1, (), checkpoints=checkpoints, archive=archive)
    assert _roll_back(record, 0, Outcome("stopped")).archive.step == expected_step


@pytest.mark.parametrize(("step", "is_copy_expected"), [(20, False), (30, True)])
def test_rollback_in_format_version_3_defers_the_copy_until_a_commit(step, is_copy_expected):
    """That format has no published_sequence."""
    context = Mock(config=Mock(archive_destination="archive"), info=Mock(launch_id=4))
    archive = ArchiveState(url="archive", step=None, unix_time=1.0, rollbacks=((8, 20),))
    checkpoints, outcome = (Checkpoint(step, 1, 1, 0.0, ()),), Outcome("failed")
    record = ControlRecord(
        7, Version(2, 9), 1, (), checkpoints=checkpoints, archive=archive, outcome=outcome
    )
    record = replace(record, launch_generation=1, launch_ids=(4,))
    assert ArchiveSchedule(context, 2, lambda: False).is_pending(record) == is_copy_expected


@pytest.mark.parametrize(("rollbacks", "expected_sequence"), [([[8, 20]], 1), ([], 0)])
def test_rollback_in_format_version_3_still_requires_the_last_copy(rollbacks, expected_sequence):
    """Without a rollback, only a new URL has cleared the step."""
    encoded = msgpack.encode({"url": "archive", "unix_time": 1.0, "rollbacks": rollbacks})
    assert msgpack.decode(encoded, type=ArchiveState).published_sequence == expected_sequence
