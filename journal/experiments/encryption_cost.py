"""CPU time of a 400 MB transfer and of a handshake, and all_reduce latency, for each transport.

    python -m journal.experiments.encryption_cost [transfer] [handshake] [exchange]

Each end is a process on loopback. Variants alternate. "tls-batched" is the ssl module behind memory
BIOs. "pyopenssl", which needs that package, is TLS on the OpenSSL that cryptography bundles.
"""

import importlib.util
import multiprocessing
import os
import socket
import ssl
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from stepmark.exchange.group import ExchangeGroup
from stepmark.exchange.listener import ExchangeListener
from stepmark.transport import noise, records, sockets
from stepmark.transport.handshake import Credentials
from tests.tls_files import create_tls_files

CHUNK_BYTES = 512 << 10
CHUNK_COUNT = 400_000_000 // CHUNK_BYTES
HANDSHAKE_COUNT = 200
RUN_COUNT = 5
RANK_COUNT = 4


class BatchedTls:
    def __init__(self, connection, credentials, is_client):
        self.connection, self.incoming, self.outgoing = connection, ssl.MemoryBIO(), ssl.MemoryBIO()
        context = credentials.client_context if is_client else credentials.server_context
        self.tls = context.wrap_bio(self.incoming, self.outgoing, not is_client)
        self.buffer = memoryview(bytearray(CHUNK_BYTES))
        self.call_until_done(self.tls.do_handshake)
        connection.sendall(self.outgoing.read())

    def call_until_done(self, function, *arguments):
        while True:
            try:
                return function(*arguments)
            except ssl.SSLWantReadError:
                if self.outgoing.pending:
                    self.connection.sendall(self.outgoing.read())
                self.incoming.write(self.buffer[: self.connection.recv_into(self.buffer)])

    def sendall(self, data):
        self.tls.write(data)
        self.connection.sendall(self.outgoing.read())

    def recv_into(self, buffer):
        return self.call_until_done(self.tls.read, len(buffer), buffer)


def wrap_with_pyopenssl(connection, credentials, is_client):
    from OpenSSL import SSL

    context = SSL.Context(SSL.TLS_METHOD)
    context.use_certificate_file(credentials.tls.certificate)
    context.use_privatekey_file(credentials.tls.key)
    wrapped = SSL.Connection(context, connection)
    (wrapped.set_connect_state if is_client else wrapped.set_accept_state)()
    wrapped.do_handshake()
    return wrapped


def open_connection(is_client, listener, credentials, wrap):
    address = listener.getsockname()
    if wrap:
        connection = socket.create_connection(address) if is_client else listener.accept()[0]
        sockets.configure_socket(connection)
        return wrap(connection, credentials, is_client)
    if is_client:
        return sockets.connect(address, credentials, 60)
    return sockets.authenticate_client(listener.accept()[0], credentials)


def measure_transfer(index, listeners, credentials, wrap):
    """CPU ms of the sender and of the receiver."""
    connection = open_connection(index == 0, listeners[0], credentials, wrap)
    expected = np.random.default_rng(0).bytes(CHUNK_BYTES)
    buffer, start = memoryview(bytearray(CHUNK_BYTES)), time.process_time()
    if index == 0:
        for _ in range(CHUNK_COUNT):
            connection.sendall(expected)
        sockets.receive_exactly(connection, 1)
    else:
        for _ in range(CHUNK_COUNT):
            sockets.receive_into(connection, buffer)
        connection.sendall(b"\0")
        assert bytes(buffer) == expected
    return [(time.process_time() - start) * 1000]


def measure_handshake(index, listeners, credentials, wrap):
    """CPU ms of the client and of the server."""
    open_connection(index == 0, listeners[0], credentials, wrap).close()
    start = time.process_time()
    for _ in range(HANDSHAKE_COUNT):
        open_connection(index == 0, listeners[0], credentials, wrap).close()
    return [(time.process_time() - start) * 1000 / HANDSHAKE_COUNT]


def measure_exchange(rank, listeners, credentials, _wrap):
    """Median ms for an all_reduce of 4 bytes, 1 MB and 25 MB among 4 ranks."""
    addresses = dict(enumerate(listener.getsockname() for listener in listeners))
    listener = ExchangeListener(listeners[rank], credentials, 1)
    group = ExchangeGroup(listener, rank, RANK_COUNT, addresses.get, bool)
    group.connect()
    medians = []
    for size, repeat_count in ((1, 500), (250_000, 100), (6_250_000, 5)):
        array, durations = np.ones(size, np.float32), []
        for _ in range(repeat_count):
            start = time.perf_counter()
            result, _ = group.all_reduce(array, 0, 0)
            durations.append((time.perf_counter() - start) * 1000)
        assert (result == RANK_COUNT).all()
        medians.append(statistics.median(durations))
    return medians if rank == 0 else []


def measure_cipher():
    cipher, chunk = noise.Cipher(os.urandom(32)), memoryview(os.urandom(CHUNK_BYTES))
    output, start = memoryview(bytearray(CHUNK_BYTES + records.TAG_BYTES)), time.process_time()
    for _ in range(CHUNK_COUNT):
        cipher.encrypt_into(chunk, output)
    return (time.process_time() - start) * 1000


def run_processes(measure, variant):
    count = RANK_COUNT if measure is measure_exchange else 2
    context = multiprocessing.get_context("fork")
    listeners = [sockets.create_listener("127.0.0.1", 0) for _ in range(count)]
    results = context.Queue()

    def run_process(index):
        results.put((index, measure(index, listeners, *variant)))

    for index in range(count):
        context.Process(target=run_process, args=[index], daemon=True).start()
    return [value for _, row in sorted(results.get(timeout=60) for _ in listeners) for value in row]


def main(directory):
    tls = Credentials("token", tls=create_tls_files(directory))
    print(f"AES-256-GCM alone: {min(measure_cipher() for _ in range(3)):.0f} ms")
    for name in sys.argv[1:] or ("transfer", "handshake", "exchange"):
        measure = globals()[f"measure_{name}"]
        variants = {
            "plain": (Credentials("token", is_network_trusted=True), None),
            "noise": (Credentials("token"), None),
            "tls": (tls, None),
        }
        if name == "transfer":
            variants["tls-batched"] = (tls, BatchedTls)
            if importlib.util.find_spec("OpenSSL"):
                variants["pyopenssl"] = (tls, wrap_with_pyopenssl)
        runs = [[run_processes(measure, v) for v in variants.values()] for _ in range(RUN_COUNT)]
        print(f"{name}: {measure.__doc__}")
        for variant, rows in zip(variants, np.transpose(runs, (1, 2, 0)), strict=True):
            cells = (f"{np.median(row):.3g} ({min(row):.3g}-{max(row):.3g})" for row in rows)
            print(f"  {variant:12}", *cells)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory))
