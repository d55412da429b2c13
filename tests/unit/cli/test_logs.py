"""The order, the text and the archived copy of `stepmark logs`."""

import random
import tempfile
import tracemalloc
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest

from stepmark.cli.logs import _format_entry
from stepmark.errors import StepmarkError, UsageError
from stepmark.parts.external_directory import open_external_directory
from stepmark.protocol.logs import LogEntry, append_entry
from stepmark.reader import log_merge
from stepmark.reader import logs as log_reader
from stepmark.reader.log_merge import SortedLogs

encode_lines = msgspec.json.Encoder().encode_lines


@pytest.fixture
def logs(monkeypatch):
    monkeypatch.setattr(log_merge, "MAX_BYTES_IN_MEMORY", 1000)
    monkeypatch.setattr(log_merge, "BLOCK_BYTES", 1000)
    with closing(SortedLogs()) as sorted_logs:
        yield sorted_logs


def create_entries(count, seed):
    """They are in no order, and many have equal times or are equal."""
    draw = random.Random(seed).randrange
    return [LogEntry(draw(40) / 4, "host", draw(3), draw(3), draw(2), "a\n") for _ in range(count)]


def check_entries(entries, expected):
    keys = [(entry.generation, entry.unix_time, entry.rank) for entry in entries]
    assert keys == sorted(keys)
    assert set(entries) == set(expected)
    assert len(entries) == len(set(expected))


def test_files_are_merged_without_torn_lines_and_repetitions(logs):
    files = [create_entries(count, seed=count) for count in (0, 1, 150, 300)]
    for entries in [*files, files[2]]:
        logs.add_lines(b'{"unix_time":\n\xff\n' * (len(entries) % 100) + encode_lines(entries))
    check_entries(list(logs), [entry for entries in files for entry in entries])


def test_merge_holds_only_a_block_of_each_file(logs):
    for rank in range(10):
        logs.add_lines(encode_lines(LogEntry(i, "", rank, 1, i, "a" * 900) for i in range(1000)))
    tracemalloc.start()
    try:
        assert sum(1 for _ in logs) == 10_000
        assert tracemalloc.get_traced_memory()[1] < logs.size_bytes / 4
    finally:
        tracemalloc.stop()


def test_unwritable_temporary_directory_is_named(logs, monkeypatch, tmp_path):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    with pytest.raises(StepmarkError, match=r"cannot sort the logs.*missing.*set TMPDIR"):
        logs.add_lines(encode_lines(create_entries(100, seed=1)))


def test_repeated_copy_keeps_the_earlier_entries(logs, monkeypatch, tmp_path):
    monkeypatch.setattr(log_reader, "MAX_FILE_BYTES", 70)  # Less than one line.
    directory, expected = open_external_directory(str(tmp_path)), []
    for seed in range(2):
        expected += (entries := create_entries(100, seed))
        with closing(SortedLogs()) as copied:
            copied.add_lines(encode_lines(entries))
            log_reader.archive_logs(copied, directory, "logs.jsonl")
    log_reader._collect_archived_logs(directory, "logs.jsonl", 1, logs)
    check_entries(list(logs), [entry for entry in expected if entry.rank == 1])


def test_rank_that_neither_exists_nor_has_a_log_is_refused(logs, tmp_path):
    job = SimpleNamespace(local_dir=tmp_path, get_status=lambda: SimpleNamespace(workers=2))
    log_reader.collect_logs(job, 1, logs)
    with pytest.raises(UsageError, match="rank=3 is outside 0 to 1"):
        log_reader.collect_logs(job, 3, logs)
    append_entry(str(tmp_path), entry := LogEntry(1.0, "host", 3, 1, 0, "before a resize\n"))
    log_reader.collect_logs(job, 3, logs)
    assert list(logs) == [entry]


def test_each_line_has_a_prefix_and_its_last_drawn_text():
    prefix = "1970-01-02T00:00:01.007Z rank 2 generation 3 set-up: "
    text = _format_entry(LogEntry(86401.007, "host", 2, 3, None, "a\n\n1%\r2%\r\n"))
    assert text == f"{prefix}a\n{prefix}\n{prefix}2%\n"


def test_copy_omits_the_lines_that_release_0_5_0_has_copied(logs, tmp_path):
    entries = [LogEntry(time, "host", 0, 1, 0, "a\n") for time in (1.0, 2.0, 3.0)]
    (tmp_path / "logs.jsonl").write_bytes(encode_lines(entries[:2]))
    logs.add_lines(encode_lines(entries[1:]))
    log_reader.archive_logs(logs, open_external_directory(str(tmp_path)), "logs.1.jsonl")
    assert (tmp_path / "logs.1.jsonl").read_bytes() == encode_lines(entries[2:])
