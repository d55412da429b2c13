"""The storage nodes of a record that does not list them."""

from collections.abc import Collection

from stepmark.quorum.record import ControlRecord


def list_storage_nodes(record: ControlRecord) -> Collection[int]:
    """Before format 5, a record names only its members and the holders of its objects."""
    if record.storage_nodes:
        return record.storage_nodes
    return record.membership.node_names.keys() - {
        *record.membership.witnesses,
        *record.membership.next_witnesses,
    }
