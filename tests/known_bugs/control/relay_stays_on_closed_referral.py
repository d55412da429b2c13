"""A relay that connects just as a launcher closes its referral server never reaches that machine's coordinator.

The script repeats appointments until a launcher keeps such a connection, and then lets that coordinator lead.
"""

import contextlib
import signal
import threading
import time

import psutil
from harness import require, run_main, send_signal

MACHINES, JOIN = range(7), [0]
TIMEOUT, ROUND_COUNT, ROUND_SECONDS = 2, 5, 28


def throttle_launchers(launchers, is_done):
    """Like CPU starvation, it makes each iteration of a launcher's event loop handle more events."""
    while not is_done.is_set():
        send_signal(launchers, signal.SIGSTOP)
        time.sleep(0.08)
        send_signal(launchers, signal.SIGCONT)
        time.sleep(0.003)


def list_kept_connections(cluster, index):
    """Return the peers of the connections that the launcher holds on the port of its running coordinator."""
    with contextlib.suppress(psutil.Error):
        if cluster.list_processes(index, "coordinator"):
            connections = cluster.list_processes(index)[0].net_connections("tcp")
            return {c.raddr for c in connections if c.status == "ESTABLISHED" and c.laddr.port == cluster.port}
    return set()


def repeat_appointments(cluster, has_trigger):
    """Launch the job. Return the machine whose launcher keeps a connection, or None, and the count of appointments."""
    options = ("--failure-timeout", TIMEOUT, "--coordinators", 4, "--storage-nodes", 7, "--no-trial-restore")
    for index in MACHINES:
        cluster.start_machine(index, JOIN, "--create", *options, "--agents", int(index < 2))
    require(cluster.wait_for_status(JOIN, lambda status: status["state"] == "running"), "the job does not run")
    others, is_done = MACHINES[1:], threading.Event()
    launchers = [cluster.list_processes(index)[0] for index in others] * has_trigger
    thread = threading.Thread(target=throttle_launchers, args=(launchers, is_done), daemon=True)
    thread.start()
    first_times, start_times, stopped, affected = {}, {}, set(), None
    deadline = time.monotonic() + ROUND_SECONDS
    while affected is None and (now := time.monotonic()) < deadline:
        for index in others:
            peers = list_kept_connections(cluster, index)
            if any(now - first_times.setdefault((index, peer), now) > 2 * TIMEOUT for peer in peers):
                affected = index
                break
            for process in cluster.list_processes(index, "coordinator"):
                if now - start_times.setdefault(process, now) > 1 and has_trigger and not peers:
                    send_signal([process], signal.SIGSTOP)  # The leader then appoints another machine.
                    stopped.add(process)
        time.sleep(0.2)
    is_done.set()
    thread.join()
    send_signal(stopped, signal.SIGCONT)
    return affected, len(start_times)


def run_scenario(cluster, has_trigger):
    total_count = 0
    for _ in range(ROUND_COUNT if has_trigger else 1):
        cluster.kill_machines(MACHINES)
        affected, count = repeat_appointments(cluster, has_trigger)
        total_count += count
        if affected is not None:
            break
    if affected is None and has_trigger:
        require(total_count >= 20, f"only {total_count} appointments")
        return False, f"no launcher has kept a connection, after {total_count} appointments"
    if affected is None:
        affected = next(index for index in MACHINES[1:] if cluster.list_processes(index, "coordinator"))

    cluster.log(
        f"after {total_count} appointments, machine {affected} keeps {list_kept_connections(cluster, affected)}"
    )
    rivals = [p for index in MACHINES if index != affected for p in cluster.list_processes(index, "coordinator")]
    send_signal(rivals, signal.SIGSTOP)
    time.sleep(10 * TIMEOUT)
    status = require(cluster.get_status([affected]), "no leader")
    cluster.log(cluster.describe_status(status))
    require(cluster.list_machines(status, "coordinator", "leader") == [affected], "another coordinator leads")
    if missing := sorted(set(MACHINES) - set(cluster.list_machines(status, "storage"))):
        return True, f"10 failure timeouts after a failover, the leader does not hear the healthy machines {missing}"
    return False, "the new leader hears every machine"


run_main(run_scenario)
