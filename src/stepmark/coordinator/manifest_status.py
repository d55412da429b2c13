"""What the status says of the manifest files, and the rollback that follows the loss of one."""

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.edits import apply_edit
from stepmark.protocol.control import Command
from stepmark.protocol.text import describe_disk_errors, join_names
from stepmark.quorum.proposer import LiveNodes, Proposer
from stepmark.quorum.record import ControlRecord, Outcome


def find_intact_step(proposer: Proposer) -> int | None:
    """Return the newest checkpoint that has its manifest, if the loss of another blocks the job."""
    intact = proposer.download.intact
    return intact.checkpoints[-1].step if intact else None


def roll_back_to_intact(record: ControlRecord, edit: Command, launch_id: int) -> ControlRecord:
    """record lacks the checkpoints whose manifests are lost. launch_id is the writer's."""
    outcome = Outcome("stopped", f"rolled back to step {edit.step}")
    record = record.replace_launch(outcome=outcome, cleared_outcome=None, finished=False)
    edit = replace(edit, newest_step=edit.step, previous_edit_id=record.get_last_edit_id())
    edited = apply_edit(record, edit)
    assert edited
    edited = edited.replace_launch(world_size=edited.get_worker_count(), running_generation=0)
    return edited.replace_index(
        archive=edited.archive.add_write(launch_id, record.version.sequence)
    )


def describe_manifest_wait(proposer: Proposer, record: ControlRecord, nodes: LiveNodes) -> str:
    """Return why a quorum of voters can neither elect nor commit, or an empty string."""
    if digests := proposer.download.unavailable_digests:
        absent = [
            record.membership.node_names[node] for node in record.storage_nodes if node not in nodes
        ]
        advice = "copy it from a backup, or start in a new directory with --from-archive"
        if absent:
            advice = f"missing: {join_names(absent)}"
        if (step := find_intact_step(proposer)) is not None:
            advice += (
                f"; `stepmark rollback --step {step}` continues without that file's checkpoint"
            )
        name = f"manifests/{digests[0].hex()}"
        return f"no reachable storage node has an intact copy of {name}; {advice}"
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
