"""With --failure-timeout 30, a TUN device delays the leader's packets by 15 s.

The job must commit within 210 s. In the control, the delay is 1 s. It needs root.
"""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from cluster import run_scenario, wait_for_redundancy, wait_until

TUNSETIFF = 0x400454CA


def delay_packets(cluster, host, delay_seconds):
    def forward_packets():
        packets = collections.deque()
        while True:
            if select.select([descriptor], [], [], 0.005)[0]:
                packets.append((time.monotonic() + delay_seconds, os.read(descriptor, 70000)))
            while packets and packets[0][0] <= time.monotonic():
                os.write(descriptor, packets.popleft()[1])

    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay0", 0x1001))
    for name, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
        for device in ("all", "delay0"):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
    threading.Thread(target=forward_packets, daemon=True).start()
    for command in (
        "ip link set delay0 up mtu 9000",
        "ip route add default dev delay0 table 7",
        "ip rule add pref 100 lookup local",
        "ip rule del pref 0",
        f"ip rule add pref 20 iif lo from {host} ipproto tcp sport {cluster.port} lookup 7",
    ):
        subprocess.run(command.split(), check=True)


def check_commits(cluster, options):
    def list_events(name):
        return [e for e in cluster.read_events() if e["event"] == name and e["time"] > start_time + 30]

    common = ["--workers", 2, "--create", "--storage-nodes", 5, "--checkpoint-seconds", 3]
    for index in range(5):
        cluster.start_machine(index, [*common, "--failure-timeout", 30])
    leader = next(node for node in wait_for_redundancy(cluster, 5, 2)["nodes"] if node["leader"])
    start_time = time.time()
    delay_packets(cluster, leader["machine"].partition(":")[0], 1 if options.control else 15)
    commits = wait_until(lambda: list_events("commit"), 210) or []
    return not commits, f"{len(commits)} commits, aborts: {[e['message'] for e in list_events('abort')]}"


if "HAS_NETWORK_NAMESPACE" not in os.environ:
    os.environ["HAS_NETWORK_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_scenario(check_commits)
