"""The nodes that a machine runs for repairs, and once its launcher has seen the job's end."""

from pathlib import Path

from msgspec.structs import replace

from stepmark.launch.plan import LaunchPlan
from stepmark.launch.supervisor import Supervisor
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.control import JobStatus
from stepmark.protocol.packing import format_repair_agent_name


def has_missed_job(plan: LaunchPlan, final: JobStatus) -> bool:
    """Whether this machine has a target, and no coordinator that is known to have seen the end."""
    launch_ids = final.ended_launch_ids
    return bool(plan.job.target and launch_ids) and plan.launch_id not in launch_ids


def is_appointed_standby(plan: LaunchPlan, final: JobStatus) -> bool:
    """Whether another machine's coordinator leads, and this one is no first host of --join."""
    is_listed = plan.coordinator is None or plan.coordinator.join_index is not None
    leader_launch_id = next(iter(final.ended_launch_ids), plan.launch_id)
    return not is_listed and leader_launch_id != plan.launch_id


def is_new_launch(plan: LaunchPlan, status: JobStatus) -> bool:
    """Whether status comes from an ended launch whose outcome does not apply to this launcher."""
    launch_ids = status.superseded_launch_ids
    return bool(plan.job.target and launch_ids) and plan.launch_id not in launch_ids


def get_command_result(plan: LaunchPlan, final: JobStatus, has_joined: bool) -> JobStatus:
    """Only the launchers of the launch that finished the job report `finished`.

    Any other may be an extension: its command equals a late machine's if a file holds the step
    count. has_joined is whether a leader has given this launcher a status before final.
    """
    if final.state == "finished":
        if not (plan.machine and plan.job.target) or plan.launch_id in final.finished_launch_ids:
            return final
        verb, message = "extend", "the job had ended, and this command has run no step"
    elif final.state == "stopped" and not has_joined and has_missed_job(plan, final):
        verb, message = "resume", final.message
    else:
        return final
    advice = f"to {verb} the job, first end the `node` commands that still serve it"
    return replace(final, state="stopped", message="; ".join(filter(None, (message, advice))))


def remove_coordinator_target(plan: LaunchPlan, supervisor: Supervisor) -> None:
    """As the leader, it would start a new launch, for which no serving machine has an agent."""
    supervisor.stop_nodes(["coordinator"])
    for node in plan.nodes:
        if node.role == "coordinator":
            supervisor.add_node(remove_target(node))


def start_repair_agent(plan: LaunchPlan, supervisor: Supervisor) -> None:
    """It shows the leader that this machine serves, and takes over an ended agent's witness."""
    for node in plan.nodes:
        if node.role == "storage" or (node.witnesses and node.job.target):
            witnesses = node.witnesses if node.role == "agent" else ()
            supervisor.add_node(remove_target(_create_repair_agent(node, witnesses)))


def list_repair_agents(plan: LaunchPlan) -> list[NodeConfig]:
    """Return one for a machine with --agents 0, so that repairs go on without worker machines.

    A first host of --join that runs only a coordinator gets none.
    """
    roles = {node.role for node in plan.nodes}
    if not (plan.machine and plan.coordinator and plan.job.target) or "agent" in roles:
        return []
    storage = [node for node in plan.nodes if node.role == "storage"]
    templates = storage or ([] if "coordinator" in roles else [plan.coordinator])
    return [_create_repair_agent(node) for node in templates]


def _create_repair_agent(
    node: NodeConfig, witnesses: tuple[tuple[str, str], ...] = ()
) -> NodeConfig:
    name, data_dir = format_repair_agent_name(node.machine), Path(node.run_dir) / "agent-0"
    return replace(node, role="agent", name=name, data_dir=str(data_dir), witnesses=witnesses)


def remove_target(node: NodeConfig) -> NodeConfig:
    return replace(node, job=replace(node.job, target=None, create=False))
