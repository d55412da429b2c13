"""Compares the built-in exchange with Gloo: a 1 MB float32 all_reduce, and the time to regroup.

One machine:              exchange_gloo.py --processes 8
One process per machine:  exchange_gloo.py --rank R --hosts A,B,C --port 9000 --bind 0.0.0.0

The N ranks use 2 * N + 1 ports from --port on. The listeners have a fixed token, so run this on a
private network. Gloo picks its interface from GLOO_SOCKET_IFNAME.
Rank 0 prints one JSON line for each run and backend.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from datetime import timedelta

import numpy as np
import torch
import torch.distributed as dist

from stepmark.exchange import algorithms
from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.listener import ExchangeListener
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener

CREDENTIALS = Credentials("exchange-experiment")
TIMEOUT = timedelta(seconds=600)
WARMUP_STEPS = 3


class BuiltinBackend:
    """round_cost_bytes selects the schedule: 0 always halves, and a huge value never does."""

    def __init__(self, listener, rank, addresses, round_cost_bytes=algorithms.ROUND_COST_BYTES):
        self.listener, self.rank, self.addresses = listener, rank, addresses
        self.round_cost_bytes = round_cost_bytes

    def connect(self, run_index):
        algorithms.ROUND_COST_BYTES = self.round_cost_bytes
        self.group = ExchangeGroup(
            self.listener,
            self.rank,
            len(self.addresses),
            self.addresses.get,
            report_wait=lambda peer_rank: None,
            name=f"run-{run_index}",
        )
        self.group.connect()

    def all_reduce(self, array):
        return self.group.all_reduce(array, 0, 0)[0]

    def close(self):
        self.group.close()


class GlooBackend:
    def __init__(self, store, rank, world_size):
        self.store, self.rank, self.world_size = store, rank, world_size

    def connect(self, run_index):
        store = dist.PrefixStore(f"run-{run_index}", self.store)
        self.group = dist.ProcessGroupGloo(store, self.rank, self.world_size, TIMEOUT)

    def all_reduce(self, array):
        """Sum in place, which spares Gloo the new array that the built-in exchange returns."""
        self.group.allreduce([torch.from_numpy(array)]).wait()
        return array

    def close(self):
        del self.group


def measure_backend(backend, run_index, control_group, options):
    """Return this rank's regroup time, and its wall and CPU time for each step."""
    rank, world_size = control_group.rank, control_group.world_size
    control_group.barrier(0, 0)
    start_time = time.perf_counter()
    backend.connect(run_index)
    backend.all_reduce(np.zeros(1, np.float32))
    regroup_seconds = time.perf_counter() - start_time

    # Small integers have the same float32 sum in every order, so both backends can be checked.
    pattern = np.random.default_rng(run_index).integers(0, 16, options.bytes // 4).astype("f4")
    step_seconds, cpu_seconds = [], []
    for step in range(WARMUP_STEPS + options.steps):
        array = pattern + np.float32(rank + step)
        time.sleep(options.idle_seconds)
        control_group.barrier(0, 0)
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        total = backend.all_reduce(array)
        step_seconds.append(time.perf_counter() - start_time)
        cpu_seconds.append(time.process_time() - start_cpu_time)
        control_group.barrier(0, 0)
        expected = (pattern + step) * world_size + sum(range(world_size))
        if not np.array_equal(total, expected):
            raise SystemExit(f"rank {rank} has a wrong sum at step {step}")
    backend.close()
    return regroup_seconds, step_seconds[WARMUP_STEPS:], cpu_seconds[WARMUP_STEPS:]


def run_rank(options):
    torch.set_num_threads(1)
    hosts, rank = options.hosts.split(","), options.rank
    addresses = {index: (host, options.port + 1 + index) for index, host in enumerate(hosts)}
    store = dist.TCPStore(hosts[0], options.port, len(hosts), rank == 0, TIMEOUT)
    listener = ExchangeListener(create_listener(options.bind, addresses[rank][1]), CREDENTIALS, 1)
    backends = {
        "builtin": BuiltinBackend(listener, rank, addresses),
        "halving": BuiltinBackend(listener, rank, addresses, 0),
        "doubling": BuiltinBackend(listener, rank, addresses, 1 << 62),
        "gloo": GlooBackend(store, rank, len(hosts)),
    }

    # A second group, on its own listener, aligns the ranks and collects their timings.
    control_socket = create_listener(options.bind, options.port + 1 + len(hosts) + rank)
    control_addresses = {
        index: (host, port + len(hosts)) for index, (host, port) in addresses.items()
    }
    control = BuiltinBackend(
        ExchangeListener(control_socket, CREDENTIALS, 1), rank, control_addresses
    )
    control.connect(0)

    for run_index, name in enumerate(options.backends.split(",") * options.runs):
        timings = measure_backend(backends[name], run_index, control.group, options)
        gathered, _ = control.group.all_gather(timings, 0, 0)
        regroup_seconds, step_seconds, cpu_seconds = zip(*gathered, strict=True)
        slowest_rank_seconds = np.max(step_seconds, axis=0)
        report = {
            "backend": name,
            "world_size": len(hosts),
            "regroup_ms": round(1e3 * max(regroup_seconds), 1),
            "step_median_ms": round(1e3 * statistics.median(slowest_rank_seconds), 2),
            "step_max_ms": round(1e3 * max(slowest_rank_seconds), 2),
            "step_cpu_ms": round(1e3 * np.mean(cpu_seconds), 2),
        }
        if rank == 0:
            print(json.dumps(report), flush=True)
    control.group.barrier(0, 0)


def launch_ranks(process_count):
    command = [sys.executable, *sys.argv, "--hosts", ",".join(["127.0.0.1"] * process_count)]
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    processes = [
        subprocess.Popen([*command, "--rank", str(rank)], env=environment)
        for rank in range(process_count)
    ]
    try:
        for process in processes:
            if process.wait() != 0:
                raise SystemExit(f"process {process.pid} exited with {process.returncode}")
    finally:
        for process in processes:
            process.kill()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--rank", type=int)
    parser.add_argument("--hosts", help="comma-separated, indexed by rank")
    parser.add_argument("--port", type=int, default=9000, help="first of 2 * ranks + 1 ports")
    parser.add_argument("--bind", default="127.0.0.1", help="address to listen on")
    parser.add_argument("--backends", default="builtin,gloo", help="also: halving, doubling")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--steps", type=int, default=50)
    parser.add_argument("--bytes", type=int, default=1_000_000)
    parser.add_argument("--idle-seconds", type=float, default=0.0, help="sleep before each step")
    options = parser.parse_args()
    if (options.rank is None) != (options.hosts is None):
        parser.error("--rank and --hosts must be given together")
    if options.rank is None:
        launch_ranks(options.processes)
    else:
        run_rank(options)


if __name__ == "__main__":
    main()
