"""Faults that strike during a notice, a set-up, an awaited upload or a repair."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from tests.audit.damage import DAMAGE_WEIGHTS, choose_nodes, corrupt_fragments, suspend_storage
from tests.audit.deployment import send_signal
from tests.audit.faults import FAULTS, LIFECYCLE_WEIGHTS, choose_processes, register_fault
from tests.audit.scenario import STORAGE_NODE_COUNT
from tests.audit.startup_faults import kill_entered_worker, list_entries
from tests.audit.timed_faults import wait_for_probe

REPAIR_TIMEOUT_SECONDS = 15
THROTTLED_RUN_SECONDS = 0.05


def throttle_processes(run, rng, processes):
    """Each pause is shorter than the failure timeout, so the processes are slow but not silent."""
    seconds = rng.uniform(4, 8)
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        send_signal(processes, signal.SIGSTOP)
        time.sleep(rng.uniform(0.3, 0.8) * run.scenario.failure_timeout)
        send_signal(processes, signal.SIGCONT)
        time.sleep(THROTTLED_RUN_SECONDS)
    return f"{seconds:.2f} s"


@register_fault({}, 0)
def slow_down_leader(run, rng):
    chosen = choose_processes(run, rng, "leader")
    processes = [group[0] for group in chosen.values()]
    return [*chosen, throttle_processes(run, rng, processes)] if chosen else None


@register_fault({}, 0)
def slow_down_holder(run, rng):
    """It starts with an awaited upload, which another fault of the episode must cause."""
    nodes = run.deployment.find_nodes("storage")
    if not nodes or not wait_for_probe(run, "awaited upload started"):
        return None
    name = rng.choice(list(nodes))
    return [name, throttle_processes(run, rng, [nodes[name]])]


def kill_after_notice(run, rng, machines, loses_disks):
    deployment = run.deployment
    seconds = rng.uniform(0, rng.choice([0.5, 4]) * run.scenario.failure_timeout)
    with run.restart_launchers(machines):
        run.wait_until(deployment.are_all_started, "every launcher's nodes")
        send_signal([deployment.launchers[machine] for machine in machines], signal.SIGTERM)
        time.sleep(seconds)
        deployment.kill(machines)
        for machine in machines if loses_disks else ():
            shutil.rmtree(deployment.get_storage_directory(machine))
    return [machines, f"{seconds:.2f} s"]


@register_fault(LIFECYCLE_WEIGHTS, 0)
def expire_notice(run, rng):
    """SIGKILL follows SIGTERM on any number of machines, which return with their disks."""
    run.wait_until_restart_is_tolerated()
    machines = run.deployment.machines
    chosen = rng.sample(machines, rng.randint(1, len(machines)))
    return kill_after_notice(run, rng, chosen, loses_disks=False)


@register_fault(DAMAGE_WEIGHTS, 0)
def expire_notice_and_wipe(run, rng):
    if run.deployment.is_local:
        return None
    machines = choose_nodes(rng)
    run.lost_vote_count = len(machines)
    return kill_after_notice(run, rng, machines, loses_disks=True)


@register_fault(DAMAGE_WEIGHTS, 0)
def wipe_disk_during_setup(run, rng):
    """The ranks stay before `worker.steps` until a repair has committed, or until a timeout."""
    path, index = run.directory / "block-setup", rng.randrange(STORAGE_NODE_COUNT)
    entries = list_entries(run)
    path.touch()
    kill_entered_worker(run, rng, entries)
    generation = max(entry["generation"] for entry in entries)
    run.wait_until(lambda: list_entries(run, generation), "the set-up of a new generation")
    run.lost_vote_count = 1
    with suspend_storage(run, [index], signal.SIGKILL):
        shutil.rmtree(run.deployment.get_storage_directory(index))
    killed_agents = FAULTS["kill_agent"](run, rng) if rng.random() < 0.5 else None
    if wait_for_probe(run, "rewrite", REPAIR_TIMEOUT_SECONDS):
        run.log.append("path", name="repair during a set-up")
    path.unlink()
    return [index, killed_agents]


@register_fault(DAMAGE_WEIGHTS, 0)
def interrupt_repair(run, rng):
    indexes = choose_nodes(rng)
    name = rng.choice(["kill_agent", "kill_leader", "kill_storage", "kill_all_processes"])
    with ThreadPoolExecutor() as executor:
        probe = executor.submit(wait_for_probe, run, "repair started", REPAIR_TIMEOUT_SECONDS)
        for index in indexes:
            corrupt_fragments(run, rng, index)
    if not probe.result():
        return None
    time.sleep(rng.choice([0, rng.expovariate(20)]))
    return [indexes, name, FAULTS[name](run, rng)]
