"""The nodes that a machine runs once its launcher has seen the job's end."""

from pathlib import Path

from msgspec.structs import replace

from stepmark.launch.plan import LaunchPlan
from stepmark.launch.supervisor import Supervisor
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.control import JobStatus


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
    if final.state == "failed" or not has_missed_job(plan, final):
        return final
    verb = "extend" if final.state == "finished" else "resume"
    advice = f"to {verb} the job, first end the `node` commands that still serve it"
    return replace(final, message="; ".join(filter(None, (final.message, advice))))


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
