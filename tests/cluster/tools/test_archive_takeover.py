"""A running job that writes no heartbeat cannot be told from a lost one."""

import pytest

from stepmark.errors import UsageError
from stepmark.protocol.archive import create_origin_state
from tests.cluster.tools.test_archive_owner import create_archive
from tests.cluster.tools.test_archive_writers import start_copy


@pytest.mark.xfail(strict=True, raises=UsageError, reason="journal/archive-heartbeat.md")
def test_job_without_a_heartbeat_keeps_its_archive(tmp_path):
    directory, record = create_archive(tmp_path, first_generation=1)
    start_copy(directory, 8, 2, create_origin_state(record))()
    start_copy(directory, record.job_id, 3)()
