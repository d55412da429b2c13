"""Runs a fault-free job on 2 saturated cores for 60 s, and counts failures and aborts.

Run from the repository root:
    taskset -c 0,1 python -m journal.experiments.evictions_under_load BUSY_LOOP_COUNT
Two more processes saturate the loopback interface. All timeouts have their defaults.
"""

import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from tests.cluster.faults.scenario import Scenario

BUSY_LOOP = "while True: pass"
NETWORK_LOOP = """
import socket
listener = socket.create_server(("127.0.0.1", 0))
sender = socket.create_connection(listener.getsockname())
receiver, data = listener.accept()[0], bytearray(1 << 15)
while True:
    sender.sendall(data)
    receiver.recv_into(data, 0, socket.MSG_WAITALL)
"""


def main():
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        scenario = Scenario(Path(directory))
        scenario.configure_job(state_bytes=64 << 20, step_seconds=0)
        resources.callback(scenario.kill)
        for program in [BUSY_LOOP] * int(sys.argv[1]) + [NETWORK_LOOP] * 2:
            resources.callback(subprocess.Popen([sys.executable, "-c", program]).kill)
        scenario.launch(workers=4, spares=1, coordinators=2)
        scenario.wait_for_status(lambda status: status.state == "running")
        time.sleep(60)
        names = ("generation", "failure", "abort", "membership", "commit")
        print({name: len(scenario.read_events(name)) for name in names}, scenario.get_status().step)
        print([round(e["commit_latency_seconds"], 1) for e in scenario.read_events("commit")])
        print([e["message"] for e in scenario.read_events() if e["event"] in ("abort", "failure")])


if __name__ == "__main__":
    main()
