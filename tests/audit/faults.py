"""Process faults and operator commands. To add one, register a function of (run, rng).

A function returns a description of what it did, or None if it found no target.
"""

import json
import os
import signal
import time
from functools import partial

from tests.audit.deployment import list_children, send_signal

FAULTS = {}
FAULT_WEIGHTS = {}
LIFECYCLE_WEIGHTS = {}
AGENT_CHILD_ROLES = ("worker", "standby")
UNLIMITED_SECONDS = 100_000
SUCCESSOR_TIMEOUT_SECONDS = 8
TARGET_TIMEOUT_SECONDS = 30
SIGTERM_SECONDS = 1.5
"""A fault by SIGTERM lasts until the launcher has killed the node."""
COMMAND_TIMEOUT = ("--timeout", 60)


def register_fault(weights, weight, name=None):
    def register_function(function):
        FAULTS[name or function.__name__] = function
        weights[name or function.__name__] = weight
        return function

    return register_function


def find_targets(run, role):
    if role in AGENT_CHILD_ROLES:
        return {
            name: child
            for name, agent in run.deployment.find_nodes("agent").items()
            for child_role, child in zip(AGENT_CHILD_ROLES, list_children(agent), strict=False)
            if child_role == role
        }
    nodes = run.deployment.find_nodes("coordinator" if role == "leader" else role)
    if role == "leader":
        status = run.clients.last_status
        leaders = {node.name for node in status.nodes if node.leader} if status else set()
        return {name: process for name, process in nodes.items() if name in leaders}
    return nodes


def choose_processes(run, rng, role):
    """Return processes by name. The worker of a suspended agent may keep running."""
    deadline = time.monotonic() + TARGET_TIMEOUT_SECONDS * (not run.may_finish)
    while not (targets := find_targets(run, role)) and time.monotonic() < deadline:
        time.sleep(0.05)
    names = rng.sample(list(targets), min(len(targets), rng.choice([1, 1, 1, 2, 2, 3, 5])))
    include_children = rng.random() < 0.6
    return {n: [targets[n], *list_children(targets[n]) * include_children] for n in names}


def kill_processes(role, run, rng):
    if role == "storage":
        run.wait_until_restart_is_tolerated()
    chosen = choose_processes(run, rng, role)
    for processes in chosen.values():
        send_signal(processes, signal.SIGKILL)
    return list(chosen) or None


def suspend_processes(processes, rng):
    seconds = rng.choice([rng.uniform(0.05, 1), rng.uniform(1, 3), rng.uniform(1, 7)])
    send_signal(processes, signal.SIGSTOP)
    time.sleep(seconds)
    send_signal(processes, signal.SIGCONT)
    return f"{seconds:.2f} s"


def pause_processes(role, run, rng):
    chosen = choose_processes(run, rng, role)
    processes = [process for group in chosen.values() for process in group]
    return [*chosen, suspend_processes(processes, rng)] if chosen else None


for _role in ("worker", "agent", "storage", "coordinator", "leader"):
    register_fault(FAULT_WEIGHTS, 3, f"kill_{_role}")(partial(kill_processes, _role))
    register_fault(FAULT_WEIGHTS, 2, f"pause_{_role}")(partial(pause_processes, _role))


for _verb, _inject in (("kill", kill_processes), ("pause", pause_processes)):
    register_fault({}, 0, f"{_verb}_relay")(partial(_inject, "relay"))


@register_fault(FAULT_WEIGHTS, 1.5)
def terminate_node(run, rng):
    """SIGTERM to a node or worker alone, which its launcher answers with a restart."""
    chosen = choose_processes(run, rng, rng.choice(["worker", "agent", "coordinator"]))
    send_signal([processes[0] for processes in chosen.values()], signal.SIGTERM)
    time.sleep(SIGTERM_SECONDS)
    return list(chosen) or None


@register_fault(FAULT_WEIGHTS, 1)
def pause_machine(run, rng):
    launchers = list(run.deployment.launchers.values())
    if not launchers:
        return None
    return suspend_processes(run.deployment.list_processes({rng.choice(launchers).pid}), rng)


@register_fault(FAULT_WEIGHTS, 1.5)
def resume_old_leader(run, rng):
    """After its successor has committed, the old leader is the only coordinator to answer."""
    old_leaders = choose_processes(run, rng, "leader")
    coordinators = run.deployment.find_nodes("coordinator")
    others = [process for name, process in coordinators.items() if name not in old_leaders]
    if not old_leaders or not others or run.is_at_last_step():
        return None
    (processes,) = old_leaders.values()
    old_status, deadline = run.clients.last_status, time.monotonic() + SUCCESSOR_TIMEOUT_SECONDS

    def has_successor():
        status = run.clients.last_status
        is_newer = status.generation > old_status.generation
        has_committed = is_newer and status.committed_step > old_status.step
        return has_committed or time.monotonic() > deadline

    send_signal(processes, signal.SIGSTOP)
    run.wait_until(has_successor, "a commit of the next leader")
    send_signal(others, signal.SIGSTOP)
    send_signal(processes, signal.SIGCONT)
    run.clients.get_status()
    if rng.random() < 0.3:  # This waits for a leader until its timeout.
        run.clients.read_state(0)
    send_signal(others, signal.SIGCONT)
    return list(old_leaders)


@register_fault(FAULT_WEIGHTS, 0.5)
def suspend_worker_forever(run, rng):
    for name, processes in choose_processes(run, rng, "worker").items():
        send_signal(processes, signal.SIGSTOP)
        return name
    return None


@register_fault({}, 0)
def suspend_agent_until_detected(run, rng):
    """Its machine's relay goes on reporting. Only directed scenarios use this fault."""
    run.wait_until_running()
    name = next(n.name for n in run.clients.last_status.nodes if n.rank is not None)
    agent = run.deployment.find_nodes("agent")[name]

    def is_detected():
        status = run.clients.last_status
        is_listed = any(node.pid == agent.pid for node in status.nodes)
        return status.is_leader and (status.waiting_for_ranks or not is_listed)

    send_signal([agent], signal.SIGSTOP)
    run.wait_until(is_detected, "the detection of a stopped agent", timeout=20)
    send_signal([agent], signal.SIGCONT)
    return name


def request_user_fault(modes, run, rng):
    rank = rng.randrange(run.scenario.workload.world_size)
    request = [rng.choice(modes), rng.choice([rng.uniform(1, 4), UNLIMITED_SECONDS])]
    path = run.directory / f"request-{rank}"
    run.write_control_file(path.name, json.dumps(request))
    run.wait_until(lambda: not path.exists() or run.is_at_last_step(), "a step in user code")
    return None if path.exists() else [rank, *request]


register_fault(FAULT_WEIGHTS, 1.5, "hang")(partial(request_user_fault, ["sleep", "hold_gil"]))
register_fault(FAULT_WEIGHTS, 0.3, "raise")(partial(request_user_fault, ["raise"]))


@register_fault(FAULT_WEIGHTS, 1, "checkpoint")
def request_checkpoint(run, rng):
    if run.is_at_last_step():
        return None
    event = run.clients.run_command("checkpoint", *COMMAND_TIMEOUT)
    return event["reply"] if event["error"] is None else None


@register_fault(FAULT_WEIGHTS, 1.5, "pin")
def pin_checkpoint(run, rng):
    """If the checkpoint is retired first, the command must fail, and a newer one is pinned."""
    step = None
    with run.launcher_lock:  # With no launcher, the command starts one of its own.
        while checkpoints := run.clients.run_command("checkpoints", "--json").get("reply"):
            if any(row["step"] == step for row in checkpoints):
                return None  # The refused step is retained, so the refusal was wrong.
            step = checkpoints[-1]["step"]
            event = run.clients.run_command("pin", "--step", step, *COMMAND_TIMEOUT, step=step)
            if f"no checkpoint of step {step} is retained" not in (event["error"] or ""):
                return step if event["error"] is None else None
    return None


@register_fault(LIFECYCLE_WEIGHTS, 4)
def kill_all_processes(run, rng):
    run.wait_until_restart_is_tolerated()
    with run.restart_launchers(run.deployment.machines):
        run.deployment.kill(run.deployment.machines)
        time.sleep(rng.uniform(0, 0.5))
    return "all"


@register_fault(LIFECYCLE_WEIGHTS, 3)
def kill_launcher(run, rng):
    """The nodes must end with their launcher, after SIGKILL or Ctrl-C."""
    run.wait_until_restart_is_tolerated()
    deployment = run.deployment
    machines = rng.sample(deployment.machines, min(len(deployment.machines), rng.randint(1, 2)))
    with run.restart_launchers(machines):
        launchers = [deployment.launchers[machine] for machine in machines]
        number, code = rng.choice([(signal.SIGKILL, -signal.SIGKILL), (signal.SIGINT, 130)])
        if number == signal.SIGINT:
            run.wait_until(deployment.are_all_started, "every launcher's nodes")
        send_signal(launchers, number)
        run.collect_exits(machines, code, is_terminating=True)
        time.sleep(rng.uniform(0, 4 * (not deployment.is_local)))
    return machines


def request_stop(run):
    """Call within restart_launchers. Only a new launch ends a request that is left pending."""
    event = run.clients.run_command("stop", *COMMAND_TIMEOUT)
    if "is pending after" in (event["error"] or ""):
        run.deployment.kill(run.deployment.machines)
    if "took effect: stopped" in (event["error"] or ""):  # Another fault prevented the checkpoint.
        return event | {"reply": event["error"], "error": None}
    return event


@register_fault(LIFECYCLE_WEIGHTS, 3, "stop")
def stop_job(run, rng):
    run.wait_until_restart_is_tolerated()
    run.wait_until_running()
    if run.is_at_last_step():
        return None
    with run.restart_launchers(run.deployment.machines):
        event = request_stop(run)
        if event["error"] is None:
            run.collect_exits(run.deployment.machines, os.EX_TEMPFAIL)
    return event["reply"] if event["error"] is None else None


@register_fault(LIFECYCLE_WEIGHTS, 3, "drain")
def drain_node(run, rng):
    """A machine returns afterwards. A local agent stays drained until the next launch."""
    run.wait_until_restart_is_tolerated()
    run.wait_until_running()
    deployment = run.deployment
    if run.is_at_last_step():
        return None
    if deployment.is_local:
        name = f"agent-{rng.randrange(run.scenario.workload.world_size)}"
        event = run.clients.run_command("drain", name, *COMMAND_TIMEOUT)
        return name if event["error"] is None else None
    machine = rng.choice(deployment.machines)
    with run.restart_launchers([machine]):
        name = deployment.get_machine_name(machine)
        event = run.clients.run_command("drain", name, *COMMAND_TIMEOUT)
        if event["error"] is None:
            run.collect_exits([machine], os.EX_TEMPFAIL)
        elif "is pending after" in event["error"]:  # Only a new launch ends the request.
            deployment.kill([machine])
    return machine if event["error"] is None else None
