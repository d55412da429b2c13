"""The leader records the first proposal of each file list, within a size limit."""

from types import SimpleNamespace

from stepmark.coordinator.scheduling.file_lists import record_file_lists
from stepmark.protocol.file_lists import FileListRequest
from stepmark.quorum.file_lists import MAX_PACKED_BYTES, MAX_WRITTEN_LISTS, FileList
from stepmark.quorum.record import Version
from tests.records import build_record

RECORD = build_record(1, Version(3, 9), 1, ())


def propose(key, digest, size=1, generation=3, content_digest=b"content"):
    request = FileListRequest(key, False, FileList(digest, content_digest, bytes(size)), generation)
    return SimpleNamespace(file_list_requests=(request,))


def test_first_proposal_of_the_current_generation_is_kept():
    reports = [propose("a", b"old", generation=2), propose("a", b"first"), propose("a", b"second")]
    record = record_file_lists(RECORD, reports)
    assert record.launch.file_lists["a"].listing_digest == b"first"
    assert record_file_lists(record, reports[::-1]) is record


def test_only_digests_are_kept_beyond_the_size_limit():
    reports = [propose(key, b"digest", MAX_PACKED_BYTES // 2) for key in "abc"]
    lists = record_file_lists(RECORD, reports).launch.file_lists
    assert [bool(lists[key].packed_sizes) for key in "abc"] == [True, True, False]


def test_only_the_newest_lists_of_datasets_that_the_job_has_written_are_kept():
    keys = list(map(str, range(MAX_WRITTEN_LISTS + 2)))
    reports = [propose("input", b""), *(propose(key, b"", content_digest=b"") for key in keys)]
    assert list(record_file_lists(RECORD, reports).launch.file_lists) == ["input", *keys[2:]]
