"""A restart at new addresses waits for ever if the only live entry of --join has an empty disk and is no first host."""

import shutil

from harness import require, run_main

OLD, NEW = range(5), range(10, 15)
JOIN = [20, 21, 22, NEW[0]]
"""The first hosts are away."""


def run_scenario(cluster, has_trigger):
    for index in OLD:
        cluster.start_machine(index, OLD[:3], "--create", "--storage-nodes", 5)
    require(cluster.wait_for_commit(OLD[:3], timeout=90), "the job has not committed")
    require(cluster.run_command(OLD[:3], "stop")[0] == 0, "stop has failed")
    require(set(cluster.wait_for_exits(OLD).values()) == {75}, "the commands have not exited with 75")
    shutil.rmtree(cluster.get_directory(0 if has_trigger else 4))
    for directory, index in enumerate(NEW):
        cluster.start_machine(index, JOIN, directory=directory)
    if resumed := cluster.wait_for_status(NEW, lambda s: s["state"] == "running", 60):
        return False, f"the job has resumed: {cluster.describe_status(resumed)}"
    count = sum(len(cluster.list_processes(index, "coordinator")) for index in NEW)
    return True, f"4 of 5 voters run {count} coordinators, and no job after 60 s: {cluster.read_log(NEW[1], 1)}"


run_main(run_scenario)
