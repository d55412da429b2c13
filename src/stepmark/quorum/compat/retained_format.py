"""Decides for how long a record of RETAINED_VERSION keeps that format.

Elections, refusals and serving commands need no field that its release ignores.
"""

from stepmark.quorum.record import ControlRecord


def may_retain_format(original: ControlRecord, record: ControlRecord) -> bool:
    """Both are in their replicated form. original was read with RETAINED_VERSION."""
    launch = record.launch
    has_accepted_launch = launch != original.launch and not (
        launch.outcome or launch.cleared_outcome
    )
    return not has_accepted_launch and _list_contents(record) == _list_contents(original)


def _list_contents(record: ControlRecord) -> tuple[object, ...]:
    """The catalog's digest covers its files, which are written with FORMAT_VERSION."""
    index = record.index
    fingerprints = index.environment, index.input_fingerprint
    return record.job_id, record.catalog, index.checkpoints, index.outputs, fingerprints
