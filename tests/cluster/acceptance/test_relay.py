"""The relay of a `node` command: its connections, its pause and its death."""

from contextlib import suppress

import psutil

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import wait_until


def find_nodes(launcher):
    """Return a launcher's live children by the last part of their names."""
    nodes = {}
    for child in psutil.Process(launcher.pid).children():
        with suppress(psutil.NoSuchProcess, IndexError):  # It may have exited, or be exiting.
            nodes[child.cmdline()[-1].rpartition("/")[2]] = child
    return nodes


def list_coordinator_hosts(process):
    connections = process.net_connections("tcp")
    return sorted(c.raddr.ip for c in connections if c.raddr and c.raddr.port == 7450)


def test_only_the_relay_connects_and_the_job_survives_its_pause_and_death(
    tmp_path, request, expected_output
):
    machines = Machines(tmp_path, host_count=4)
    request.addfinalizer(machines.kill)
    machines.hold_at("step-6")
    options = ("--create", "--checkpoint-steps", 5, "--keep-serving")
    machines.start([0], *options, "--agents", 0)
    machines.start([1, 2, 3], *options)
    machines.wait_for_status(lambda status: status["committed_step"] == 5)
    launcher = psutil.Process(machines.processes[3].pid)
    nodes = find_nodes(launcher)
    relay = nodes.pop("relay")
    wait_until(lambda: list_coordinator_hosts(relay) == sorted(machines.hosts[:3]))
    wait_until(lambda: not any(map(list_coordinator_hosts, (launcher, *nodes.values()))))

    for process in (nodes["agent-0"], relay):
        process.suspend()
        status = machines.wait_for_status(lambda status: status["waiting_for_ranks"])
        process.resume()
        machines.wait_for_status(lambda status: not status["waiting_for_ranks"])
        assert status["failure_count"] == 0

    relay.kill()
    machines.wait_for_status(lambda status: status["failure_count"] == 1)
    machines.wait_for_status(lambda status: status["state"] == "running")

    # Without a spare, the leader would wait for the agent of a stopped relay indefinitely.
    ranks = machines.wait_for_status(lambda status: status["is_leader"])["nodes"]
    agent = psutil.Process(next(node["pid"] for node in ranks if node["rank"] is not None))
    wait_until(lambda: find_nodes(agent.parent()).get("relay")).suspend()
    machines.wait_for_status(lambda status: status["waiting_for_ranks"])
    agent.kill()
    machines.wait_for_status(lambda status: status["failure_count"] == 2)
    machines.hold_at(None)
    machines.wait_for_status(lambda status: status["state"] == "finished")
    assert machines.call("output").stdout == expected_output
