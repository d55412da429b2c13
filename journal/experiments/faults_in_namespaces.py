"""Faults that need root: a cut link between two workers, and a file system that is really full.

Run from the repository root, with iproute2 and nftables installed:
    unshare --net --mount python -m journal.experiments.faults_in_namespaces
All interfaces and mounts exist only in the new namespaces.
"""

import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from tests.cluster.faults.machines import start_machine
from tests.cluster.faults.scenario import Scenario
from tests.cluster.faults.test_failure_domains import is_serving
from tests.cluster.harness import wait_until

HOSTS = [f"192.0.2.{index}" for index in range(1, 6)]


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def create_network():
    run_shell("ip link set lo up && mount -t tmpfs none /run && ip link add hub type bridge")
    run_shell("ip address add 192.0.2.100/24 dev hub && ip link set hub up")
    for index, host in enumerate(HOSTS):
        run_shell(
            f"ip netns add {host} && ip link add v{index} type veth peer name eth0 netns {host}"
            f" && ip link set v{index} master hub up && ip -n {host} link set lo up"
            f" && ip -n {host} address add {host}/24 dev eth0 && ip -n {host} link set eth0 up"
        )


def cut_link(directory, with_spare):
    scenario = Scenario(directory)
    with ExitStack() as resources:
        for host in HOSTS:
            agent_count = int(with_spare or host != HOSTS[-1])
            options = ("--workers", 4, "--checkpoint-steps", 25, "--agents", agent_count)
            prefix = ("ip", "netns", "exec", host)
            start_machine(scenario, host, HOSTS, resources, *options, command_prefix=prefix)
        wait_until(lambda: is_serving(scenario), scenario.read_log)
        scenario.wait_for_commits()
        first, second = (scenario.find_node(rank=rank).address[0] for rank in (2, 3))
        run_shell(
            f"ip netns exec {first} nft 'add table ip cut; add chain ip cut input"
            f" {{ type filter hook input priority 0; }}; add rule ip cut input"
            f" ip saddr {second} drop'"
        )
        resources.callback(run_shell, f"ip netns exec {first} nft delete table ip cut")
        start_time = time.monotonic()
        time.sleep(1)
        step = scenario.get_status().step
        scenario.wait_for_status(lambda status: status.step > step + 1)
        print(f"{with_spare=}: steps continue after {time.monotonic() - start_time:.1f} s")
        scenario.wait_for_commits(3)
        print(f"three commits after {time.monotonic() - start_time:.1f} s")
        print([event["message"] for event in scenario.read_events("failure")])
        print(f"{scenario.check_output()} steps match")


def fill_disk(directory):
    scenario = Scenario(directory)
    disk, names = scenario.run_dir / "storage-0", [f"storage-{index}" for index in range(5)]
    disk.mkdir(parents=True)
    run_shell(f"mount -t tmpfs -o size=64m none {disk}")
    with ExitStack() as resources:
        resources.callback(run_shell, f"umount --lazy {disk}")
        resources.callback(scenario.kill)
        scenario.launch_and_commit()
        with (disk / "filler").open("wb", buffering=0) as filler:
            for _ in range(100):  # Takes the space that the node frees, too.
                with suppress(OSError):
                    filler.write(bytes(64 << 20))
                time.sleep(0.05)
        status = scenario.wait_for_commits(5)
        voter_count = len(scenario.read_record().voters)
        print(f"full: {voter_count=} redundancy={scenario.measure_redundancy()} {status.state}")
        (disk / "filler").unlink()
        scenario.wait_for_voters(names)
        scenario.wait_for_commits()
        print(f"{scenario.stop_and_check(redundancy=2)} steps match\n{scenario.read_log()}")


if __name__ == "__main__":
    create_network()
    with tempfile.TemporaryDirectory() as temporary:
        fill_disk(Path(temporary, "full"))
        cut_link(Path(temporary, "spare"), with_spare=True)
        cut_link(Path(temporary, "no-spare"), with_spare=False)
