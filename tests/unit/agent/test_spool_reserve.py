"""Temporary files leave room for the control record."""

import shutil

import pytest

from stepmark.agent.workspaces import Spool
from stepmark.coordinator.spool import DiskSpool
from stepmark.files import RESERVED_BYTES


@pytest.fixture(autouse=True)
def nearly_full_disk(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=RESERVED_BYTES + 100)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)


def test_agent_refuses_a_file_that_needs_the_reserve(tmp_path):
    assert len(Spool(tmp_path).allocate_buffer(100)) == 100
    with pytest.raises(OSError, match="a temporary file needs 101 plus a reserve"):
        Spool(tmp_path).allocate_buffer(101)


def test_coordinator_keeps_a_manifest_in_memory_that_needs_the_reserve(tmp_path):
    content = bytes(101)
    assert DiskSpool(str(tmp_path)).store_content(content)() is content
