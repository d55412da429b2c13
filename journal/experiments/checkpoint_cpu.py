"""Prints the CPU milliseconds that one 400 MB part costs an agent and a storage process.

taskset -c 0,1 python -m journal.experiments.checkpoint_cpu [--mb-per-second N] [--call-isal]

One process serves every fragment, as a storage node of a cluster serves one fragment of as many
parts. With a rate, the kernel paces each connection, so that packets arrive one at a time, as from
a network. See journal/checkpoint-cpu.md.
"""

import argparse
import ctypes
import multiprocessing
import socket
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from stepmark.parts.blocks import BlockView
from stepmark.parts.coding import ErasureCode, _create_driver
from stepmark.parts.download import download_object
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.shared_buffer import SharedBuffer
from stepmark.parts.streams import ROUND_BYTES
from stepmark.parts.transfer import Gating, Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import Placement
from stepmark.protocol.config import JobConfig
from stepmark.protocol.gate import Gate, create_gate
from stepmark.quorum.record import ObjectKey
from stepmark.storage.verifier import READ_THREAD_COUNT
from stepmark.system_calls import create_memory_file
from stepmark.transport import sockets
from tests.unit.storage import fragment_cluster
from tests.unit.storage.fragment_cluster import CREDENTIALS, GENERATION, JOB_ID

PART_BYTES = 400_000_000
STORAGE_COUNT = 10
REPEAT_COUNT = 3
SO_MAX_PACING_RATE = 47


def pace_connections(bytes_per_second):
    configure_socket = sockets.configure_socket

    def configure_paced_socket(connection):
        configure_socket(connection)
        connection.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, bytes_per_second)

    sockets.configure_socket = configure_paced_socket


def replace_encoder():
    """Call the ISA-L that pyeclib's wheel has loaded, without pyeclib's copies."""
    count = STORAGE_COUNT - 2
    _create_driver(count, 2)
    library, parity = ctypes.CDLL("libisal-pyeclib.so.2"), np.zeros((2, ROUND_BYTES), "u1")
    matrix, tables = map(ctypes.create_string_buffer, (STORAGE_COUNT * count, 64 * count))
    library.gf_gen_cauchy1_matrix(matrix, STORAGE_COUNT, count)
    library.ec_init_tables(count, 2, ctypes.byref(matrix, count * count), tables)

    def list_addresses(rows):
        return (ctypes.c_void_p * len(rows))(*(row.ctypes.data for row in rows))

    def encode_parity(_code, stripe):
        data, size = np.asarray(stripe).reshape(count, -1), len(stripe) // count
        library.ec_encode_data(size, count, 2, tables, list_addresses(data), list_addresses(parity))
        return [row[:size].data for row in parity]

    ErasureCode.encode_parity = encode_parity


def serve_fragments(directory, pipe):
    storage = fragment_cluster.FragmentCluster(Path(directory), STORAGE_COUNT)
    stores = [server.store for server in storage.servers.values()]
    pipe.send(storage.holders)
    with ThreadPoolExecutor(READ_THREAD_COUNT) as readers:
        while command := pipe.recv():
            if command == "read-back":
                assert all(readers.map(lambda s: s.is_intact(*s.list_fragments()), stores))
            for store in stores if command == "delete" else ():
                store.delete(store.list_fragments())
            pipe.send(time.process_time())


def measure_phases(pipe):
    def send_command(command):
        pipe.send(command)
        return pipe.recv()

    def read_clocks():
        return 1000 * np.array([time.process_time(), send_command("clock"), time.monotonic()])

    @contextmanager
    def measure_phase(name):
        start = read_clocks()
        yield
        samples[name].append(read_clocks() - start)

    samples, holders = defaultdict(list), tuple(pipe.recv())
    buffer = SharedBuffer(create_memory_file("part")).get_view(PART_BYTES)
    np.random.default_rng().random(out=np.frombuffer(buffer))
    view, uploader = BlockView(buffer), Uploader(CREDENTIALS, JobConfig(failure_timeout=60.0))
    source, gate = RemoteFragmentSource(CREDENTIALS, 60.0), Gate(create_gate(1))
    source.job_id, key = JOB_ID, ObjectKey(GENERATION, 1, 0, "part")
    source.update_holders(holders)
    for _ in range(1 + REPEAT_COUNT):
        with measure_phase("seal"):
            digest = fragment_cluster.compute_digest(view)
        gated = Transfer(JOB_ID, 1e6, Gating(gate, time.monotonic() + 1e6))
        for name, transfer in (("ungated", Transfer(JOB_ID)), ("gated", gated)):
            send_command("delete")
            with measure_phase(name):
                stored = uploader.upload_object(view, key, digest, Placement(holders, 2), transfer)
        with measure_phase("read-back"):
            send_command("read-back")
        with measure_phase("download"):
            download_object(source, stored, view, Transfer(JOB_ID))
    return samples


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mb-per-second", type=int)
    parser.add_argument("--call-isal", action="store_true")
    options = parser.parse_args()
    if options.mb_per_second:
        pace_connections(options.mb_per_second * 10**6)
    if options.call_isal:
        replace_encoder()
    pipe, server_pipe = multiprocessing.Pipe()
    with tempfile.TemporaryDirectory() as directory:
        arguments = directory, server_pipe
        multiprocessing.Process(target=serve_fragments, args=arguments, daemon=True).start()
        samples = measure_phases(pipe)
    print("agent/storage/wall ms:", end=" ")
    for name, rows in samples.items():
        medians = map(statistics.median, zip(*rows[1:], strict=True))
        print(name, "/".join(f"{median:.0f}" for median in medians), end="  ")
    print()


if __name__ == "__main__":
    main()
