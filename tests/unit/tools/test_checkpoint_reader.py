from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock, call

import pytest

from stepmark.export import checkpoint_reader
from stepmark.reader.archive import ArchiveJob
from tests.unit.reader.test_changed_source import write_archive


class EagerExecutor(ThreadPoolExecutor):
    """Its only thread takes every task before the caller can cancel one."""

    def __init__(self, _):
        super().__init__(1)

    def map(self, *arguments):
        results = super().map(*arguments)
        self.shutdown()
        return results


def test_no_rank_starts_after_another_has_failed(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoint_reader, "ThreadPoolExecutor", EagerExecutor)
    write_archive(tmp_path, [b"a1"])
    reader = checkpoint_reader.CheckpointReader(ArchiveJob(str(tmp_path)), None)
    copy_rank = Mock(side_effect=[None, ConnectionError("outage"), None, None])
    with pytest.raises(ConnectionError, match="outage"):
        reader.map_ranks(copy_rank, range(4))
    assert copy_rank.call_args_list == [call(0), call(1)]
