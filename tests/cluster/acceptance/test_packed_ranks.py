"""A job without spares goes on while machines are away."""

import shutil

from tests.cluster.acceptance.test_machines import machines  # noqa: F401
from tests.cluster.harness import kill_launchers


def test_lost_rank_runs_on_another_machine_until_one_joins(machines, expected_output):  # noqa: F811
    options = ("--storage-nodes", 4, "--checkpoint-steps", 5, "--keep-serving")
    machines.hold_at("step-6")
    machines.start([0], "--create", "--no-pack-ranks", *options)
    machines.start([1, 3], "--create", *options)
    machines.start([2], "--create", "--agents", 0, *options)
    machines.wait_for_arrivals(describe=machines.read_logs)
    generation = machines.wait_for_status(lambda s: s["committed_step"] == 5)["generation"]

    machines.set_flag("expects-stop")
    kill_launchers([machines.processes.pop(3)])
    shutil.rmtree(machines.root / machines.hosts[3])
    machines.wait_for_arrivals(generation=generation + 1, describe=machines.read_logs)
    status = machines.wait_for_status(lambda status: status["state"] == "running")
    assert status["extra_agents"] == [f"{machines.hosts[1]}:7450/extra-agent-0"]
    assert (
        f"further ranks run on {machines.hosts[1]}:7450\n".encode()
        in machines.call("status").stdout
    )

    machines.start([3], *options)
    machines.wait_for_stop_requests(machines.read_logs)
    machines.hold_at("step-20")
    machines.wait_for_arrivals(describe=machines.read_logs)
    machines.wait_for_status(lambda s: not any("extra" in node["name"] for node in s["nodes"]))
    machines.hold_at(None)
    machines.wait_for_status(lambda status: status["state"] == "finished")
    assert machines.call("output").stdout == expected_output


def test_machine_whose_agent_hosts_a_witness_runs_an_extra_agent(machines, expected_output):  # noqa: F811
    options = ("--create", "--checkpoint-steps", 5, "--keep-serving")
    machines.hold_at("step-6")
    machines.start(range(3), "--agents", 0, *options)
    machines.start([3], "--no-storage", "--agents", 2, *options)
    machines.start([4], "--no-storage", *options)
    machines.wait_for_arrivals(describe=machines.read_logs)
    machines.wait_for_status(lambda status: status["committed_step"] == 5)

    kill_launchers([machines.processes.pop(4)])
    status = machines.wait_for_status(lambda s: s["state"] == "running" and s["extra_agents"])
    assert status["extra_agents"] == [f"{machines.hosts[3]}:7450/extra-agent-0"]
    machines.hold_at(None)
    machines.wait_for_status(lambda status: status["state"] == "finished")
    assert machines.call("output").stdout == expected_output
