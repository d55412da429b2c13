"""The nodes that a machine runs once its launcher has seen the job's end."""

from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from stepmark.launch.plan import LaunchPlan
from stepmark.launch.supervisor import Supervisor
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.control import JobStatus
from stepmark.quorum.envelope import decode_envelope
from stepmark.quorum.record import ControlRecord
from stepmark.reader.client import ControlClient


def has_missed_job(plan: LaunchPlan, final: JobStatus) -> bool:
    """Whether this machine has a target, and no coordinator that is known to have seen the end."""
    launch_ids = final.ended_launch_ids
    return bool(plan.job.target and launch_ids) and plan.launch_id not in launch_ids


def is_new_launch(plan: LaunchPlan, status: JobStatus) -> bool:
    """Whether status comes from an ended launch whose outcome does not apply to this launcher."""
    launch_ids = status.superseded_launch_ids
    return bool(plan.job.target and launch_ids) and plan.launch_id not in launch_ids


def explain_missed_job(plan: LaunchPlan, final: JobStatus) -> JobStatus:
    """Call it if final is the first status that a leader has given this launcher."""
    is_extension = final.state == "finished" and _is_extension(plan, final)
    if final.state == "failed" or not (is_extension or has_missed_job(plan, final)):
        return final
    verb = "extend" if final.state == "finished" else "resume"
    advice = f"to {verb} the job, first end the `node` commands that still serve it"
    if is_extension:
        final = replace(final, state="stopped", message="this command has run no step")
    return replace(final, message="; ".join(filter(None, (final.message, advice))))


def _is_extension(plan: LaunchPlan, final: JobStatus) -> bool:
    """Whether this command declares a change of the job, and the finished launch ran without it."""
    job = plan.job
    if not (plan.machine and job.target) or not (job.allowed_changes or job.continue_after):
        return False
    addresses = [*plan.coordinators, *final.coordinators]
    with closing(ControlClient(addresses, plan.credentials, job_id=final.job_id)) as client:
        records = [decode_envelope(r.encoded_record, ControlRecord) for r in client.get_records()]
    # Without a reply, the coordinators have exited, so nothing serves the job.
    return bool(records) and all(plan.launch_id not in record.launch_ids for record in records)


def remove_coordinator_target(plan: LaunchPlan, supervisor: Supervisor) -> None:
    """As the leader, it would start a new launch, for which no serving machine has an agent."""
    supervisor.stop_nodes(["coordinator"])
    for node in plan.nodes:
        if node.role == "coordinator":
            supervisor.add_node(_remove_target(node))


def start_repair_agent(plan: LaunchPlan, supervisor: Supervisor) -> None:
    """It shows the leader that this machine serves, and takes over an ended agent's witness."""
    for node in plan.nodes:
        if node.role == "storage" or (node.witnesses and node.job.target):
            name, data_dir = f"{plan.machine}/repair", Path(node.run_dir) / "agent-0"
            agent = replace(node, role="agent", name=name, data_dir=str(data_dir))
            witnesses = node.witnesses if node.role == "agent" else ()
            supervisor.add_node(_remove_target(replace(agent, witnesses=witnesses)))


def _remove_target(node: NodeConfig) -> NodeConfig:
    return replace(node, job=replace(node.job, target=None, create=False))
