"""Checks a record before a node accepts it. Every later election would read a malformed one."""

from stepmark.errors import StepmarkError
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.messages import WriteRecord
from stepmark.quorum.record import ControlRecord


def find_write_problem(write: WriteRecord) -> str | None:
    try:
        record = decode_envelope(write.encoded_record, ControlRecord)
    except StepmarkError as error:
        return str(error)
    if (record.job_id, record.version) != (write.job_id, write.version):
        return f"its content has job_id={record.job_id:x} and {record.version}"
    if not record.job_id or not record.voters:
        return f"it has job_id={record.job_id:x} and voters={record.voters}"
    node_ids = {*record.get_members(), *record.storage_nodes}
    if record.catalog is None:
        node_ids.update(*(stored.holders for stored in record.iterate_objects()))
    if unnamed := node_ids - record.membership.node_names.keys():
        return f"it has no name for node {min(unnamed):x}"
    return None
