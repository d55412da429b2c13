"""The bounds of the log files, and their transfer to a command."""

import socket
from contextlib import closing, nullcontext
from types import SimpleNamespace

import pytest

from stepmark.agent import worker_process
from stepmark.protocol import logs
from stepmark.reader.log_merge import SortedLogs
from stepmark.reader.logs import _request_logs
from stepmark.storage.log_server import send_logs


def test_log_keeps_its_newest_lines_in_two_files(tmp_path):
    path = tmp_path / "events.jsonl"
    for index in range(100):
        logs.append_to_log(path, b"%02d\n" % index, max_bytes=10)
    contents = {file.name: file.read_bytes() for file in tmp_path.iterdir()}
    assert contents == {"events.jsonl.1": b"96\n97\n98\n", "events.jsonl": b"99\n"}


def test_torn_line_does_not_swallow_the_next_entry(tmp_path):
    entry = logs.LogEntry(1.0, "host", 0, 1, 5, "text\n")
    logs.append_entry(str(tmp_path), entry)
    path = tmp_path / "log-entries/rank-0.jsonl"
    path.write_bytes((line := path.read_bytes())[:10])
    logs.append_entry(str(tmp_path), entry)
    assert path.read_bytes() == line[:10] + b"\n" + line


def test_reader_gets_the_intact_entries_of_the_reachable_machines(tmp_path, capsys):
    entries = [logs.LogEntry(1.0, "host", rank, 1, 5, "text\n") for rank in (1, 10)]
    for entry in entries:
        logs.append_entry(str(tmp_path), entry)
    (tmp_path / "log-entries/rank-1.jsonl.1").write_bytes(b'{"unix_time":')
    server, client = socket.socketpair()

    def acquire_connection(node_id):
        if node_id:
            raise ConnectionError("node is unreachable")
        return nullcontext(client)

    source = SimpleNamespace(
        job_id=1, list_node_ids=lambda: [0, 1], acquire_connection=acquire_connection, get_name=str
    )
    job = SimpleNamespace(wait_for_status=lambda: SimpleNamespace(nodes=()))
    with server, client, closing(SortedLogs()) as received:
        send_logs(server, str(tmp_path), logs.ReadLogs(1, rank=1))
        _request_logs(job, source, 1, received)
        assert list(received) == entries[:1]
    assert "the logs on 1 are missing" in capsys.readouterr().err


@pytest.mark.parametrize("line_count", [150, 350])
def test_command_has_every_line_of_the_plain_log_and_names_a_rotation(
    tmp_path, monkeypatch, line_count
):
    for module in (logs, worker_process):
        monkeypatch.setattr(module, "MAX_FILE_BYTES", 1000)
    process = SimpleNamespace(
        _setup=SimpleNamespace(config=SimpleNamespace(run_dir=str(tmp_path))),
        _create_entry=lambda data: logs.LogEntry(int(data), "host", 0, 1, 0, data.decode()),
    )
    for index in range(line_count):
        worker_process.WorkerProcess._append_to_files(process, "rank-0", b"%09d\n" % index)
    expected = "".join((tmp_path / "logs" / n).read_text() for n in ("rank-0.log.1", "rank-0.log"))
    with closing(SortedLogs()) as received:
        for content in logs.read_entry_files(tmp_path, 0):
            received.add_lines(content)
        text = "".join(entry.text for entry in received)
    assert text == (logs.DROPPED_LINES_TEXT + expected if line_count > 200 else expected)
