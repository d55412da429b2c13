import asyncio
import errno
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from stepmark.launch.node_main import _run_witness
from stepmark.protocol.config import JobConfig
from stepmark.storage import control_files, startup


def test_witness_starts_once_its_disk_has_room(tmp_path, monkeypatch):
    errors = [OSError(errno.ENOSPC, "No space left on device")] * 2
    monkeypatch.setattr(
        control_files, "fence_earlier_writers", Mock(side_effect=[*errors, tmp_path])
    )
    monkeypatch.setattr(startup, "StorageNode", Mock(return_value=(witness := AsyncMock())))
    config = SimpleNamespace(job=JobConfig(failure_timeout=0.01), coordinators=())
    info = SimpleNamespace(name="witness", data_dir=tmp_path)
    asyncio.run(_run_witness(config, info, None))
    witness.send_heartbeats.assert_awaited_once()
