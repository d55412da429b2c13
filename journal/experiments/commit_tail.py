"""Times one upload of every machine at once, on links that are shaped with tc. It needs root.

PYTHONPATH=CHECKOUT/src:CHECKOUT python commit_tail.py --machines 32 --parity 6 --slow 0.4,0.5

Each machine is a network namespace with a fragment server and an uploader, in two processes. What
it sends and what it receives share one rate, as they share the cores of a VM. With --slow-receivers
only the received bytes are limited. Placements are the leader's. Nothing is written to a disk, and
there is no coordinator, so the figures omit the read-back and the commit.
See journal/commit-tail.md.
"""

import argparse
import ctypes
import dataclasses
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from stepmark.coordinator.checkpoint.candidates import CandidateChooser, Preferences
from stepmark.parts.blocks import BlockView
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.config import JobConfig
from stepmark.protocol.gate import Gate, create_gate
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ObjectKey
from stepmark.quorum.tolerance import Tolerance, get_default_data_count
from stepmark.storage import fragment_store, verifier
from stepmark.transport.sockets import create_listener
from tests.unit.storage import fragment_cluster
from tests.unit.storage.fragment_cluster import CREDENTIALS, GENERATION, JOB_ID

CLONE_NEWNET = 0x40000000
PORT = 7000
LIBC = ctypes.CDLL(None, use_errno=True)


def run_commands(text):
    subprocess.run(["sh", "-ec", text], check=True)


def enter_new_namespace():
    assert LIBC.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())


def connect_machine(index, pid):
    redirect = f"u32 match u32 0 0 action mirred egress redirect dev ifb{index}x"
    run_commands(f"""
        ip link add v{index} mtu 60000 type veth peer name eth0 mtu 60000 netns {pid}
        ip link set v{index} master switch up
        ip link add ifb{index}x mtu 60000 up type ifb
        tc qdisc add dev v{index} clsact
        tc filter add dev v{index} egress {redirect}
        nsenter -t {pid} -n ip addr add 10.9.0.{index + 1}/24 dev eth0
        nsenter -t {pid} -n ip link set eth0 up
        nsenter -t {pid} -n ip link set lo up
    """)
    return f"tc filter add dev v{index} ingress {redirect}"


def limit_machine(index, bytes_per_second):
    limits = f"rate {int(bytes_per_second)}bps burst 1mb limit 8mb"
    run_commands(f"tc qdisc replace dev ifb{index}x root handle 1: tbf {limits}")


def serve_fragments(index, directory, gate):
    parent_pid = os.getppid()
    fragment_store._write_fully = lambda *_: None
    verifier.FragmentVerifier.start_early_read = lambda *_: None
    fragment_cluster.create_gate = lambda _: gate
    fragment_cluster.create_listener = lambda *_: create_listener(f"10.9.0.{index + 1}", PORT)
    fragment_cluster.Server(directory, index + 1)
    while os.getppid() == parent_pid:
        time.sleep(1.0)
    os._exit(0)


def run_machine(index, pipe, directory, data, placement):
    enter_new_namespace()
    pipe.send(None)
    pipe.recv()
    gate = create_gate(1)
    if (server_pid := os.fork()) == 0:
        serve_fragments(index, directory, gate)
    view, uploader = BlockView(data), Uploader(CREDENTIALS, JobConfig())
    digest = fragment_cluster.compute_digest(view)
    pipe.send(None)
    while attempt := pipe.recv():
        transfer, start_time, cpu_time = Transfer(JOB_ID), time.monotonic(), time.process_time()
        transfer.is_awaited, transfer.gate = True, Gate(gate)
        publish_seconds = getattr(transfer.gate, "set_upload_seconds", lambda _: None)
        publish_seconds(float("inf"))
        uploader.upload_object(
            view, ObjectKey(GENERATION, attempt, index, "part"), digest, placement, transfer
        )
        publish_seconds(0.0)
        pipe.send(
            (time.monotonic() - start_time, transfer.total_bytes, time.process_time() - cpu_time)
        )
    os.kill(server_pid, 9)


def log_replacements():
    from stepmark.parts.awaited_sender import AwaitedSender

    replace_stream = AwaitedSender._replace_stream

    def replace_and_log(sender, stream, spare, is_kept):
        seconds, fraction = time.monotonic() - sender._start_time, stream.sent_bytes / stream.size
        sys.stdout.write(
            f"  at {seconds:.1f} s: {stream.holder.name} to {spare.name}, sent {fraction:.2f}, "
            f"own upload {stream.holder_seconds:.1f} s, blocked {stream.blocked_seconds:.2f} s\n"
        )
        sys.stdout.flush()
        replace_stream(sender, stream, spare, is_kept)

    AwaitedSender._replace_stream = replace_and_log


@dataclasses.dataclass
class Report:
    node_id: int
    info: NodeInfo


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=32)
    parser.add_argument("--senders", type=int, help="the other machines only store")
    parser.add_argument("--parity", type=int, default=6)
    parser.add_argument("--mb", type=float, default=200)
    parser.add_argument(
        "--skew", type=float, default=0.0, help="sizes range from 1 - this to 1 + this"
    )
    parser.add_argument("--mb-per-second", type=float, default=70)
    parser.add_argument(
        "--slow", action="append", help="shares of the rate that the slow machines have; repeatable"
    )
    parser.add_argument("--slow-receivers", action="store_true")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    if options.verbose:
        log_replacements()
    count, sender_count = options.machines, options.senders or options.machines
    enter_new_namespace()
    run_commands("ip link add switch mtu 60000 up type bridge")
    names = [f"m{index}" for index in range(count)]
    reports = [
        Report(i + 1, NodeInfo(i + 1, 1, n, n, n, (f"10.9.0.{i + 1}", PORT)))
        for i, n in enumerate(names)
    ]
    data_count = get_default_data_count(options.parity)
    chooser = CandidateChooser(reports, (), Tolerance(options.parity), data_count, Preferences(), 0)
    rng = np.random.default_rng(0)
    sizes = (
        options.mb * 1e6 * rng.permutation(np.linspace(1 - options.skew, 1 + options.skew, count))
    ).astype(int)
    data, pipes = memoryview(rng.bytes(int(sizes.max()))), []
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        for index, name in enumerate(names):
            pipe, child_pipe = multiprocessing.Pipe()
            placement = chooser.get_placement(name, index / count)
            arguments = index, child_pipe, Path(directory), data[: sizes[index]], placement
            (
                process := multiprocessing.Process(target=run_machine, args=arguments, daemon=True)
            ).start()
            pipe.recv()
            limit_sending = connect_machine(index, process.pid)
            run_commands("" if options.slow_receivers else limit_sending)
            pipe.send(None)
            child_pipe.close()
            pipes.append(pipe)
        for pipe in pipes:
            pipe.recv()
        time.sleep(0.5)
        cases = [
            None,
            *(options.slow or ["1"]) * options.repeats,
        ]  # The first only opens the connections.
        for attempt, case in enumerate(cases, 1):
            shares = [float(share) for share in case.split(",")] if case else [100.0] * count
            shares = dict(
                zip(
                    range(count - 1, -1, -1) if not case else range(count - 3, -1, -7),
                    shares,
                    strict=False,
                )
            )
            for index in range(count):
                limit_machine(index, options.mb_per_second * 1e6 * shares.get(index, 1.0))
            for pipe in pipes[:sender_count]:
                pipe.send(attempt)
            seconds, sent_bytes, cpu_seconds = np.array(
                [pipe.recv() for pipe in pipes[:sender_count]]
            ).T
            tail = " / ".join(f"{value:.2f}" for value in np.percentile(seconds, (50, 90, 100)))
            ratio, cpu = (
                sent_bytes.sum() / sizes[:sender_count].sum(),
                1e9 * cpu_seconds.sum() / sizes[:sender_count].sum(),
            )
            if case:
                print(
                    f"slow {case}: {tail} s; {ratio:.3f} bytes a byte; sender {cpu:.2f} CPU s/GB",
                    flush=True,
                )
            time.sleep(1.0)
        for pipe in pipes:
            pipe.send(0)


if __name__ == "__main__":
    main()
