"""Records the input that a launch finds first, so that its recoveries find the same."""

from collections.abc import Iterable

from msgspec.structs import replace

from stepmark.protocol.agent import AgentReport
from stepmark.quorum.file_lists import MAX_PACKED_BYTES, MAX_WRITTEN_LISTS
from stepmark.quorum.record import ControlRecord


def record_file_lists(record: ControlRecord, reports: Iterable[AgentReport]) -> ControlRecord:
    """Return record itself unless a proposal is new. The caller must propose another."""
    for request in (request for report in reports for request in report.file_list_requests):
        file_list, file_lists = request.proposal, record.launch.file_lists
        is_current = request.generation == record.version.generation
        if file_list is None or not is_current or request.key in file_lists:
            continue
        written_keys = [key for key, other in file_lists.items() if not other.content_digest]
        if not file_list.content_digest and len(written_keys) >= MAX_WRITTEN_LISTS:
            file_lists = {key: file_lists[key] for key in file_lists if key != written_keys[0]}
        size = sum(len(other.packed_sizes or b"") for other in (file_list, *file_lists.values()))
        if size > MAX_PACKED_BYTES:
            file_list = replace(file_list, packed_sizes=b"")
        record = record.replace_launch(file_lists=file_lists | {request.key: file_list})
    return record


def record_first_input(record: ControlRecord, reports: Iterable[AgentReport]) -> ControlRecord:
    """Keep the loader's fingerprint until a checkpoint has it. It covers any kind of dataset."""
    for report in () if record.checkpoints or record.index.input_fingerprint else reports:
        first = report.first_input
        if first and first.fingerprint and first.generation == record.version.generation:
            return record.replace_index(input_fingerprint=first.fingerprint)
    return record
