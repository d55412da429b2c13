"""Faults that aim at local snapshots, their commit on demand, the trial restore and moves."""

import os
import signal
import time
from pathlib import Path

from tests.audit.damage import DAMAGE_WEIGHTS, flip_bit, is_fully_stopped
from tests.audit.deployment import list_children, send_signal
from tests.audit.faults import (
    FAULT_WEIGHTS,
    FAULTS,
    choose_processes,
    register_fault,
    suspend_processes,
)
from tests.audit.history import parse_events
from tests.audit.startup_faults import kill_entered_worker, list_entries

EVENT_TIMEOUT_SECONDS = 6
MOVE_TIMEOUT_SECONDS = 35
KILLS = ("kill_worker", "kill_agent", "kill_leader")
CORRUPT_OFFSETS = range(4096, 250_000)
"""They lie within the smallest part."""


def wait_for_probe(run, name, timeout=EVENT_TIMEOUT_SECONDS):
    """Return whether a probe or the event log reports name before the timeout."""
    deadline = time.monotonic() + timeout
    with (run.directory / "probes.jsonl").open() as file:
        file.seek(0, os.SEEK_END)
        while time.monotonic() < deadline:
            if any(e.get("event", e.get("name")) == name for e in parse_events(file.read())):
                return True
            time.sleep(0.002)
    return False


def wait_for_local_set(run):
    return run.scenario.has_local_snapshots and wait_for_probe(run, "snapshot")


@register_fault(FAULT_WEIGHTS, 3)
def interrupt_commit_on_demand(run, rng):
    """A worker is killed, and another node while the local snapshots are being committed."""
    role = rng.choice(["agent", "agent", "leader", "leader", "storage", "worker"])
    if role == "storage":
        run.wait_until_restart_is_tolerated()
    if not wait_for_local_set(run):
        return None
    chosen = choose_processes(run, rng, role)
    processes = [process for group in chosen.values() for process in group]
    kill_entered_worker(run, rng, list_entries(run))
    if not wait_for_probe(run, "commit on demand started"):
        return None
    time.sleep(rng.choice([0, rng.expovariate(30)]))
    run.log.append("commit_interrupted", role=role)
    if rng.random() < 0.3:
        return [*chosen, suspend_processes(processes, rng)]
    send_signal(processes, signal.SIGKILL)
    return list(chosen)


@register_fault(DAMAGE_WEIGHTS, 3)
def corrupt_snapshot_buffers(run, rng):
    """The agents are killed too, so that none seals a snapshot after its corruption."""
    wait_for_local_set(run)
    agents = {name: group[0] for name, group in choose_processes(run, rng, "agent").items()}
    processes = [p for agent in agents.values() for p in (agent, *list_children(agent))]
    send_signal(processes, signal.SIGSTOP)
    run.wait_until(lambda: all(map(is_fully_stopped, agents.values())), "SIGSTOP")
    for agent in agents.values():
        # A mapping duplicates its descriptor, so each buffer is identified by its inode.
        paths = Path(f"/proc/{agent.pid}/fd").iterdir()
        buffers = {p.stat().st_ino: p for p in paths if "stepmark-snapshot" in os.readlink(p)}
        for path in buffers.values():
            flip_bit(path, rng.choice(CORRUPT_OFFSETS))
    send_signal(processes, signal.SIGKILL)
    return list(agents) or None


@register_fault({}, 0)
def interrupt_trial_restore(run, rng):
    phase = rng.choice(["STEPPING", "HOLDING", "COMPLETE"])
    if not wait_for_probe(run, f"trial restore {phase.lower()}"):
        return None
    return [phase, FAULTS[rng.choice(KILLS)](run, rng)]


@register_fault({}, 0)
def slow_down_machine(run, rng, event_name="move"):
    """The machine of one rank is slow until the event."""
    run.wait_until_running()
    entry = rng.choice(list_entries(run)[-run.scenario.workload.world_size :])
    path = run.directory / f"slow-{entry['agent']}"
    path.touch()
    has_occurred = wait_for_probe(run, event_name, MOVE_TIMEOUT_SECONDS)
    path.unlink()
    return entry["rank"] if has_occurred else None


@register_fault({}, 0)
def interrupt_move(run, rng):
    event_name = rng.choice(["move planned", "move"])
    if slow_down_machine(run, rng, event_name) is None:
        return None
    time.sleep(rng.uniform(0, 2) * (event_name == "move planned"))
    return [event_name, FAULTS[rng.choice(KILLS)](run, rng)]
