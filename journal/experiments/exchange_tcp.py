"""Compares socket options for a 1 MB all_reduce on connections that idle for 2 s between steps.

Needs root and an empty network namespace:

    ip netns add exchange && ip netns exec exchange python exchange_tcp.py --mtu 60000
    ip netns delete exchange

A TUN device simulates the network. It returns each packet with its addresses swapped, after 1 ms
plus the packet's time on a link of 250 MB/s for each connection and direction. It loses nothing.
"""

import argparse
import fcntl
import heapq
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time

import numpy as np

from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.listener import ExchangeListener
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener

LOCAL_HOST, REFLECTED_HOST = "10.213.0.1", "10.213.0.2"
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
DELAY_SECONDS, BYTES_PER_SECOND, IDLE_SECONDS = 0.001, 250e6, 2.0
CREDENTIALS = Credentials("exchange-experiment")

BBR = [(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")]
CUBIC = [(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")]
RENO = [(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")]
FIXED_BUFFERS = [
    (socket.SOL_SOCKET, name, 4 << 20) for name in (socket.SO_RCVBUF, socket.SO_SNDBUF)
]
# Raising the low-water mark grows the receive buffer without turning autotuning off.
GROWN_BUFFER = [(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size) for size in (2 << 20, 1)]
VARIANTS = {
    "unchanged": [],
    "bbr": BBR,
    "bbr, fixed buffers": BBR + FIXED_BUFFERS,
    "bbr, grown buffer": BBR + GROWN_BUFFER,
    "cubic": CUBIC,
    "cubic, fixed buffers": CUBIC + FIXED_BUFFERS,
    "cubic, grown buffer": CUBIC + GROWN_BUFFER,
    "reno, grown buffer": RENO + GROWN_BUFFER,
}


def create_device(mtu):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"reflector", IFF_TUN_NO_PI))
    for command in (
        f"ip address add {LOCAL_HOST} peer {REFLECTED_HOST} dev reflector",
        f"ip link set reflector mtu {mtu} txqueuelen 10000 up",
    ):
        subprocess.run(command.split(), check=True)
    return descriptor


def reflect_packets(descriptor):
    queue, link_free_times = [], {}
    while True:
        now = time.perf_counter()
        while queue and queue[0][0] <= now:
            os.write(descriptor, heapq.heappop(queue)[1])
        if select.select([descriptor], [], [], 0 if queue else None)[0]:
            packet = bytearray(os.read(descriptor, 65536))
            if packet[0] >> 4 == 4:
                packet[12:20] = packet[16:20] + packet[12:16]
                ports = bytes(packet[20:24])
                start_time = max(time.perf_counter(), link_free_times.get(ports, 0))
                link_free_times[ports] = start_time + len(packet) / BYTES_PER_SECOND
                heapq.heappush(queue, (link_free_times[ports] + DELAY_SECONDS, packet))


def run_rank(rank, options, barrier, results):
    groups = {}
    for index, (name, socket_options) in enumerate(VARIANTS.items()):
        first_port = 9000 + index * options.ranks
        listener = ExchangeListener(create_listener(LOCAL_HOST, first_port + rank), CREDENTIALS, 1)
        addresses = {peer: (REFLECTED_HOST, first_port + peer) for peer in range(options.ranks)}
        group = ExchangeGroup(listener, rank, options.ranks, addresses.get, bool)
        group.connect()
        for link in group._links.values():
            for socket_option in socket_options:
                link._connection.setsockopt(*socket_option)
        groups[name] = group
    array = np.full(options.bytes // 4, rank, np.float32)
    seconds = np.zeros((len(groups), options.steps))
    for step in range(options.steps):
        for index, group in enumerate(groups.values()):
            time.sleep(IDLE_SECONDS / len(groups))
            barrier.wait()
            start_time = time.perf_counter()
            total, _ = group.all_reduce(array, step, 0)
            seconds[index, step] = time.perf_counter() - start_time
            assert (total == sum(range(options.ranks))).all()
    results.put(seconds)
    barrier.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mtu", type=int, default=60000)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--bytes", type=int, default=1_000_000)
    options = parser.parse_args()
    if any(name.startswith(("eth", "en")) for _, name in socket.if_nameindex()):
        parser.error("run this in an empty network namespace")
    barrier, results = multiprocessing.Barrier(options.ranks), multiprocessing.Queue()
    targets = [(reflect_packets, [create_device(options.mtu)])]
    targets += [(run_rank, [rank, options, barrier, results]) for rank in range(options.ranks)]
    for target, arguments in targets:
        multiprocessing.Process(target=target, args=arguments, daemon=True).start()
    timeout_seconds = 2 * IDLE_SECONDS * options.steps + 30
    seconds = np.max([results.get(timeout=timeout_seconds) for _ in range(options.ranks)], axis=0)
    for name, row in zip(VARIANTS, 1e3 * seconds, strict=True):
        print(
            f"{name:22} first {row[0]:6.1f} ms, then median {np.median(row[1:]):6.1f} ms, "
            f"mean {row[1:].mean():6.1f} ms, max {row[1:].max():6.1f} ms"
        )


if __name__ == "__main__":
    main()
