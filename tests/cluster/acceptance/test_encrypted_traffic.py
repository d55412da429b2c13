"""With default options, a relay that carries all traffic of `stepmark node` can read none of it."""

import socket
import socketserver
import threading
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.connection import wait

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import run_command, start_command

COORDINATOR_PORT, STORAGE_PORT, EXCHANGE_PORT = PORTS = (7450, 7451, 7452)
REPEAT_COUNT = 100_000
JOB = f"""
import sys
import numpy as np

def train(worker):
    state = {{"text": np.frombuffer(b"secret state" * {REPEAT_COUNT}, np.uint8).copy()}}
    for _ in worker.steps(state, range(2)):
        assert len(worker.all_gather(b"secret exchange" * {REPEAT_COUNT})) == 3
        worker.emit(f"secret output for {{sys.argv[1]}}\\n".encode())
"""


@contextmanager
def record_traffic(address, target_address, recordings):
    """Forward connections, and append (port, bytes) to recordings for each direction of each."""

    def forward_connection(client, *_):
        with suppress(OSError), socket.create_connection(target_address) as server:
            routes = {client: (server, bytearray()), server: (client, bytearray())}
            recordings.extend([(address[1], recording) for _, recording in routes.values()])
            while True:
                for source in wait(routes):
                    destination, recording = routes[source]
                    if not (data := source.recv(1 << 20)):
                        return
                    recording += data
                    destination.sendall(data)

    class Relay(socketserver.ThreadingTCPServer):
        daemon_threads = allow_reuse_address = True
        request_queue_size = 64

    with Relay(address, forward_connection) as relay:
        threading.Thread(target=relay.serve_forever, args=[0.05]).start()
        try:
            yield
        finally:
            relay.shutdown()


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    (tmp_path / "job.py").write_text(JOB)
    yield machines
    machines.kill()


def start_machine(machines, index, bind_host, *options):
    arguments = [
        *("node", f"{machines.root}/job.py:train", "--workers", 3, "--create", "--keep-serving"),
        *("--dir", machines.root / "{host}", "--host", machines.hosts[index], "--bind", bind_host),
        *(*machines.connection_options, *options, "--", "secret argument"),
    ]
    log_path = machines.root / f"machine-{index}.log"
    machines.processes[index] = start_command(arguments, log_path, machines.environment)


def test_relay_sees_no_state_output_argument_or_token(machines):
    recordings = []
    with ExitStack() as stack:
        for index, host in enumerate(machines.hosts[:3]):
            network, _, number = host.rpartition(".")
            bind_host = f"{network}.{int(number) + len(machines.hosts)}"
            for port in PORTS:
                stack.enter_context(record_traffic((host, port), (bind_host, port), recordings))
            start_machine(machines, index, bind_host)
        machines.wait_for_status(lambda status: status["state"] == "finished")
        assert machines.call("output").stdout == b"secret output for secret argument\n" * 6
        machines.kill()
    stored = (path for path in machines.root.glob("127.*/storage/**/*") if path.is_file())
    assert any(b"secret state" in path.read_bytes() for path in stored)
    sizes = {port: sum(len(data) for p, data in recordings if p == port) for port in PORTS}
    assert sizes[COORDINATOR_PORT] > 1000
    assert sizes[STORAGE_PORT] > len(b"secret state") * REPEAT_COUNT
    assert sizes[EXCHANGE_PORT] > len(b"secret exchange") * REPEAT_COUNT
    for text in (b"secret", b"job.py", b"generation", machines.token_file.read_bytes()):
        assert not [port for port, data in recordings if text in data]


def test_trusted_network_must_be_given_to_every_command(machines):
    for index in range(3):
        start_machine(machines, index, machines.hosts[index], "--trusted-network")
    start_machine(machines, 3, machines.hosts[3])
    machines.wait(2, [3])
    message = "the peer uses --trusted-network (no encryption), but this command uses the default"
    assert message in machines.read_logs()
    result = machines.call("status", check=False)
    assert result.returncode == 2 and message.encode() in result.stderr
    machines.connection_options.append("--trusted-network")
    machines.wait_for_status(lambda status: status["state"] == "finished")
    output = run_command("output", "--dir", machines.root / machines.hosts[0]).stdout
    assert output == b"secret output for secret argument\n" * 6
