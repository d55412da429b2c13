"""What the status says of the manifest files."""

from stepmark.protocol.text import describe_disk_errors, join_names
from stepmark.quorum.proposer import LiveNodes, Proposer
from stepmark.quorum.record import ControlRecord


def describe_manifest_wait(proposer: Proposer, record: ControlRecord, nodes: LiveNodes) -> str:
    """Return why a quorum of voters can neither elect nor commit, or an empty string."""
    if digests := proposer.download.unavailable_digests:
        absent = [
            record.membership.node_names[node] for node in record.storage_nodes if node not in nodes
        ]
        advice = "copy it from a backup, or start in a new directory with --from-archive"
        return f"no reachable storage node has an intact copy of manifests/{digests[0].hex()}; " + (
            f"missing: {join_names(absent)}" if absent else advice
        )
    if not (awaited := proposer.list_awaited_nodes(nodes)):
        return ""
    names = record.membership.node_names | {
        node: report.info.name for node, report in nodes.items()
    }
    message = (
        "waiting for a majority of storage nodes, in enough failure domains, to store a manifest; "
        f"missing: {join_names(names[node] for node in awaited if node in names)}"
    )
    errors = {r.info.name: r.disk_error for r in nodes.values() if r.disk_error}
    return f"{message}; {describe_disk_errors(errors)}" if errors else message
