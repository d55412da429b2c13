"""Faults while workers start, and while the job ends."""

import signal
import time
from functools import partial

from tests.audit.deployment import send_signal
from tests.audit.faults import (
    FAULT_WEIGHTS,
    FAULTS,
    LIFECYCLE_WEIGHTS,
    SIGTERM_SECONDS,
    SUCCESSOR_TIMEOUT_SECONDS,
    choose_processes,
    find_targets,
    register_fault,
)
from tests.audit.history import parse_events, select_events

PAUSED_EXIT_TIMEOUT_SECONDS = 180
"""The documentation states 2 minutes."""


def list_entries(run, after_generation=0):
    """Return the calls of the job's function, oldest first."""
    events = parse_events((run.directory / "workers.jsonl").read_text())
    return [e for e in select_events(events, "enter") if e["generation"] > after_generation]


def kill_entered_worker(run, rng, entries):
    """Return whether one of the entries' processes was alive. A spare has no entry."""
    pids = {entry["pid"] for entry in entries}
    workers = [process for process in find_targets(run, "worker").values() if process.pid in pids]
    send_signal(rng.sample(workers, min(1, len(workers))), signal.SIGKILL)
    return bool(workers)


@register_fault(LIFECYCLE_WEIGHTS, 3)
def kill_during_startup(run, rng):
    """The other workers are in their first calls then, such as those to S3."""
    run.wait_until_restart_is_tolerated()
    with run.restart_launchers(run.deployment.machines):
        run.deployment.kill(run.deployment.machines)
        generation = max((entry["generation"] for entry in list_entries(run)), default=0)
    delays = [rng.expovariate(5) for _ in range(rng.randint(1, 3))]
    for delay in delays:
        run.wait_until(partial(list_entries, run, generation), "a worker to start")
        time.sleep(delay)
        entries = list_entries(run, generation)
        if kill_entered_worker(run, rng, entries):
            generation = entries[-1]["generation"]
    return delays


@register_fault(FAULT_WEIGHTS, 2.5)
def signal_standby(run, rng):
    """A standby is killed or suspended, and then a new generation needs it."""
    chosen = choose_processes(run, rng, "standby")
    number = rng.choice([signal.SIGKILL, signal.SIGSTOP])
    send_signal([processes[0] for processes in chosen.values()], number)
    time.sleep(rng.choice([0, rng.uniform(0, 2)]))
    return [*chosen, number.name, FAULTS["kill_worker"](run, rng)] if chosen else None


@register_fault(FAULT_WEIGHTS, 1.5)
def terminate_starting_worker(run, rng):
    """SIGTERM reaches the successor of a killed worker while it starts."""
    workers = find_targets(run, "worker")
    if not workers:
        return None
    name, deadline = rng.choice(list(workers)), time.monotonic() + SUCCESSOR_TIMEOUT_SECONDS
    send_signal([workers[name]], signal.SIGKILL)
    while time.monotonic() < deadline:
        if (successor := find_targets(run, "worker").get(name, workers[name])) != workers[name]:
            send_signal([successor], signal.SIGTERM)
            time.sleep(SIGTERM_SECONDS)
            break
    return name


@register_fault({}, 0)
def pause_machine_until_end(run, rng):
    """The others finish without the machine. Unless they keep serving, it cannot learn that."""
    deployment = run.deployment
    machine = rng.choice(deployment.machines)
    others = [other for other in deployment.machines if other != machine]
    processes = deployment.list_processes({deployment.launchers[machine].pid})
    send_signal(processes, signal.SIGSTOP)
    run.allow_last_step()
    if deployment.keeps_serving:
        run.wait_until(lambda: run.clients.last_status.state == "finished", "the finished state")
        send_signal(processes, signal.SIGCONT)
    else:
        run.collect_exits(others, 0)
        send_signal(processes, signal.SIGCONT)
        run.collect_exits([machine], 1, timeout=PAUSED_EXIT_TIMEOUT_SECONDS)
    return machine
