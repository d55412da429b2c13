"""SIGTERM to one machine after another, each of which starts again."""

from tests.cluster.acceptance.test_machines import machines  # noqa: F401


def test_machine_leaves_with_its_vote_and_rejoins(machines):  # noqa: F811
    options = ("--create", "--storage-nodes", 5, "--checkpoint-steps", 5)
    machines.configure(epochs=400)
    machines.set_flag("slow")
    machines.start(range(5), *options)
    for index in (4, 0):
        machines.wait_for_status(lambda s: s["redundancy"] == 2 and len(s["nodes"]) == 13)
        machines.processes[index].terminate()
        machines.wait(75, [index])
        assert "still needs its vote" in (machines.root / f"machine-{index}.log").read_text()
        status = machines.wait_for_status(lambda s: s["needed_machines"] and s["has_quorum"])
        assert status["needed_machines"] == [f"{machines.hosts[index]}:7450"]
        assert status["redundancy"] == 1
        machines.start([index], *options)
    status = machines.wait_for_status(lambda s: s["redundancy"] == 2 and not s["needed_machines"])
    assert status["failure_count"] == 0
    machines.call("stop")
    machines.wait(75)
