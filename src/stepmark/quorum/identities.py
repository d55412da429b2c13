"""Tells a disk that was wiped from one that is absent, by the names of the live nodes."""

from collections.abc import Mapping

from msgspec.structs import replace

from stepmark.quorum.lineage import create_lineage
from stepmark.quorum.messages import StorageReport
from stepmark.quorum.record import ControlRecord, Location

FORMER_NAME_PREFIX = "formerly "
"""No live node has such a name, so none is taken for the successor of the absent node."""
MIN_FORMER_NODE_COUNT = 64
"""A record has the process ids of this many former storage nodes, or as many as it lists."""


def find_successors(
    record: ControlRecord, nodes: Mapping[int, StorageReport]
) -> dict[int, StorageReport]:
    """Return, for each absent node that has lost its identity, the node that has its directory."""
    live_nodes = {report.info.name: report for report in nodes.values()}
    names = _get_absent_names(record, nodes)
    return {node: live_nodes[name] for node, name in names.items() if name in live_nodes}


def has_other_name(record: ControlRecord, report: StorageReport) -> bool:
    """Whether record names another node for the identity of report. That delays a confirmation."""
    name = record.membership.node_names.get(report.node_id, report.info.name)
    return name.removeprefix(FORMER_NAME_PREFIX) != report.info.name


def is_replaced(record: ControlRecord, report: StorageReport) -> bool:
    """Whether a copy of a confirmed node's disk may have voted under its identity since."""
    process_id = record.member_process_ids.get(report.node_id, report.info.process_id)
    return (
        report.is_confirmed_for(record.job_id)
        and report.accepted <= record.version
        and (process_id != report.info.process_id or has_other_name(record, report))
        and not create_lineage(record).diverges_from(report.lineage)
    )


def update_process_ids(record: ControlRecord, nodes: Mapping[int, StorageReport]) -> ControlRecord:
    """A node that is not in nodes keeps its last process id."""
    process_ids = record.member_process_ids | {n: r.info.process_id for n, r in nodes.items()}
    members = sorted(record.get_members() & process_ids.keys())
    others = dict(record.other_process_ids) | process_ids
    for node in members:
        del others[node]
    listed = [(node, others.pop(node)) for node in record.storage_nodes if node in others]
    former = list(others.items())[-max(MIN_FORMER_NODE_COUNT, len(record.storage_nodes)) :]
    return replace(
        record,
        member_process_ids={node: process_ids[node] for node in members},
        other_process_ids=(*former, *listed),
    )


def update_node_names(record: ControlRecord, nodes: Mapping[int, StorageReport]) -> ControlRecord:
    """Keep the name and the location of every member, storage node and holder, and no other."""
    node_ids = {*record.get_members(), *record.storage_nodes}
    node_ids.update(*{checkpoint.object_summary.node_ids for checkpoint in record.checkpoints})
    node_ids.update(*{stored.holders for stored in record.iterate_output_objects()})
    absent_names = _get_absent_names(record, nodes)
    names = {
        node: nodes[node].info.name if node in nodes else absent_names[node]
        for node in sorted(node_ids)
    }
    locations = {
        node: Location(nodes[node].info.machine, nodes[node].info.failure_domain)
        if node in nodes
        else record.get_location(node)
        for node in names
    }
    return record.replace_membership(
        node_names=names,
        node_locations=locations,
        former_names=_list_former_names(record, names),
        displaced_names=find_displaced_names(record, nodes),
    )


def find_displaced_names(
    record: ControlRecord, nodes: Mapping[int, StorageReport]
) -> dict[int, str]:
    """Return the earlier name of each renamed node, until it has shown that it lacks no fragment.

    Its disk may be an older clone, whose original still has the fragments under that name.
    """
    names = record.membership.node_names
    displaced = {n: name for n, name in record.membership.displaced_names.items() if n in names}
    for node, report in nodes.items():
        if has_other_name(record, report):
            if displaced.get(node, report.info.name) == report.info.name:
                displaced[node] = names[node].removeprefix(FORMER_NAME_PREFIX)
        elif report.confirmed and not (report.is_catching_up or report.missing_keys):
            displaced.pop(node, None)
    return displaced


def _list_former_names(record: ControlRecord, names: Mapping[int, str]) -> tuple[str, ...]:
    """names replaces the node_names of record. An empty disk may replace a former node."""
    membership = record.membership
    drained = {drain.machine for drain in membership.drains if not drain.is_forced}
    dropped = (
        name
        for node, name in membership.node_names.items()
        if node not in names and record.get_location(node).machine not in drained
    )
    former = dict.fromkeys((*membership.former_names, *dropped))
    current = set(names.values()) if former else ()
    return tuple(name for name in former if name not in current)[-MIN_FORMER_NODE_COUNT:]


def _get_absent_names(record: ControlRecord, nodes: Mapping[int, StorageReport]) -> dict[int, str]:
    """Once a known disk appears under another name, an absent one may have moved too."""
    names = record.membership.node_names
    absent_names = {node: name for node, name in names.items() if node not in nodes}
    if all(nodes[node].info.name == name for node, name in names.items() if node in nodes):
        return absent_names
    return {
        node: FORMER_NAME_PREFIX + name.removeprefix(FORMER_NAME_PREFIX)
        for node, name in absent_names.items()
    }
