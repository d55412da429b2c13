from types import SimpleNamespace

from stepmark.agent.transfers import Transfers
from stepmark.parts.archive import Archive
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Rewrite
from tests.unit.reader.test_changed_source import write_archive


def test_import_reports_progress_during_the_read_of_one_object(tmp_path, monkeypatch):
    def record_progress(*arguments):
        progress.append(transfer.total_bytes)
        read_range(*arguments)

    stored = write_archive(tmp_path / "archive", [b"a1", b"a2"]).checkpoints[0].parts[0].base
    transfer, progress, read_range = Transfer(7), [], Archive._read_range
    monkeypatch.setattr(Archive, "_read_range", record_progress)
    monkeypatch.setattr("stepmark.parts.archive.VERIFY_BUFFER_BYTES", 4)
    rewrite = Rewrite(stored.key, (stored,), (stored.size,), (), str(tmp_path / "archive"))
    Transfers._spool_sources(SimpleNamespace(_data_dir=tmp_path), rewrite, transfer)
    assert progress == [0, 4, 8]
