"""The variables without which a recovery of release 0.3.0 went on. The record keeps their names."""

from msgspec.structs import replace

from stepmark.quorum.record import ControlRecord


def mark_variables_declared(record: ControlRecord) -> ControlRecord:
    """Call once the ranks have passed their first request for a batch, which refuses otherwise."""
    variables = tuple(replace(variable, is_declared=True) for variable in record.lost_variables)
    is_unchanged = variables == record.lost_variables
    return record if is_unchanged else replace(record, lost_variables=variables)
