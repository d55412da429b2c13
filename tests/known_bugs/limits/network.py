"""A cluster with one network namespace for each machine, joined by a bridge."""

import os
import subprocess
import sys

from harness import Cluster, SetupError, kill_tree, require_condition


def enter_network_namespace():
    """Run this script again in a private network namespace, which holds the bridge."""
    if not os.environ.get("LIMITS_HAS_NETWORK_NAMESPACE"):
        os.environ["LIMITS_HAS_NETWORK_NAMESPACE"] = "1"
        if subprocess.run(["unshare", "--net", "true"]).returncode:
            print("INCONCLUSIVE: cannot create a network namespace")
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])


def run_shell(command, prefix=()):
    result = subprocess.run([*prefix, "sh", "-ec", command], capture_output=True, text=True)
    if result.returncode:
        raise SetupError(f"{command}: {result.stderr}")


class NamespaceCluster(Cluster):
    def __init__(self, *arguments, **options):
        run_shell("ip link set lo up")
        super().__init__(*arguments, **options)
        run_shell("ip link add hub type bridge; ip address add 10.5.0.254/24 dev hub")
        run_shell("ip link set hub up")
        self.get_host = lambda index: f"10.5.0.{index + 1}"
        self.holders = {}

    def __exit__(self, *exception):
        super().__exit__(*exception)
        for holder in self.holders.values():
            kill_tree(holder)

    def get_prefix(self, index):
        if index not in self.holders:
            self.holders[index] = holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
            own, path = os.readlink("/proc/self/ns/net"), f"/proc/{holder.pid}/ns/net"
            require_condition(lambda: os.readlink(path) != own, 10, "a network namespace")
            run_shell(f"ip link add v{index} type veth peer name eth0 netns {holder.pid}")
            run_shell(f"ip link set v{index} master hub up")
            run_shell(
                f"ip address add {self.get_host(index)}/24 dev eth0; ip link set eth0 up; ip link set lo up",
                self.get_prefix(index),
            )
        return ["nsenter", f"--net=/proc/{self.holders[index].pid}/ns/net"]

    def start_machine(self, index, *options, **keywords):
        super().start_machine(index, *options, prefix=self.get_prefix(index), **keywords)

    def limit_rate(self, index, megabits_per_second):
        """Shape both directions. The queue delays a packet by at most 50 ms."""
        discipline = f"root tbf rate {megabits_per_second}mbit burst 64kb latency 50ms"
        run_shell(f"tc qdisc replace dev eth0 {discipline}", self.get_prefix(index))
        run_shell(f"tc qdisc replace dev v{index} {discipline}")
