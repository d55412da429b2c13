"""Evidence from an orderly shutdown that no commit has followed it."""

from collections.abc import Mapping

from stepmark.quorum.messages import StorageReport
from stepmark.quorum.record import ControlRecord


def find_wiped_members(record: ControlRecord, nodes: Mapping[int, StorageReport]) -> set[int]:
    """Return the members whose name belongs to a node with a new identity."""
    names = record.membership.node_names
    # A known identity under another name is a disk that has moved to that machine.
    taken = {r.info.name for node, r in nodes.items() if names.get(node) in (None, r.info.name)}
    return {node for node in record.get_members() - nodes.keys() if names[node] in taken}


def find_shutdown_quorum(record: ControlRecord, nodes: Mapping[int, StorageReport]) -> set[int]:
    """Return the processes that count as confirmed if all of them take part, or none.

    A restarted node is confirmed only by a commit. So if a majority shut down with record, the next
    commit reached two of their disks, and one old image cannot hide it. The absent voters that were
    not wiped must be too few to form another such majority later, together with one old image.
    """
    voters = {*record.voters, *record.membership.next_voters} - find_wiped_members(record, nodes)
    absent = voters - nodes.keys()
    reports = [nodes[voter] for voter in voters - absent]
    is_unanimous = all(
        len(absent.intersection(electorate.voters)) < len(electorate.voters) // 2
        for electorate in record.list_electorates()
    ) and all(report.shutdown_version == report.accepted == record.version for report in reports)
    return {report.info.process_id for report in reports} if is_unanimous else set()
