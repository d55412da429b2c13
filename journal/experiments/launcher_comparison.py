"""Times a script's updates under torchrun and under Stepmark. Neither takes a checkpoint.

Both jobs are alive at once, and take turns of a few updates on the same cores. A change of the
host's speed therefore affects both alike, which it does not with one whole run after the other.
"""

import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack

TURN_UPDATES = 5
"""The first refills the caches. The other four include each save of the loader's position."""
STANDBY_IMPORT_SECONDS = 8
SOCKET_VARIABLE = "TURN_SOCKET"


class TurnTimer:
    """One in each rank."""

    def __init__(self):
        self.connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.connection.connect(os.environ[SOCKET_VARIABLE])
        self.update_count, self.start_time = 0, time.perf_counter()

    def begin_update(self):
        if self.update_count % TURN_UPDATES == 0:
            seconds = (time.perf_counter() - self.start_time) / (TURN_UPDATES - 1)
            self.connection.send(b"%f" % seconds)
            self.connection.recv(1)
        elif self.update_count % TURN_UPDATES == 1:
            self.start_time = time.perf_counter()
        self.update_count += 1


def start_job(resources, path, workers, arguments):
    listener = resources.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
    listener.bind(path)
    listener.listen()
    listener.settimeout(120)
    variables = {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo", SOCKET_VARIABLE: path}
    log = resources.enter_context(open(f"{path}.log", "w"))  # noqa: SIM115
    command = [sys.executable, "-m", *arguments]
    process = subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log)
    resources.callback(process.wait)
    return lambda: [resources.enter_context(listener.accept()[0]) for _ in range(workers)]


def run_turn(connections):
    """Return the mean milliseconds of an update."""
    for connection in connections:
        connection.send(b".")
    return 1000 * statistics.mean(float(connection.recv(64)) for connection in connections)


def compare_launchers(script, workers, *sizes):
    """The last of `sizes` is the number of updates."""
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        launchers = {
            "torchrun": "torch.distributed.run --standalone --local-addr 127.0.0.1 "
            f"--nproc-per-node {workers} {script}",
            "stepmark": f"stepmark run {script}:train --workers {workers} --dir {directory}/run "
            "--spares 0 --storage-nodes 3 --checkpoint-seconds 3600 --step-timeout 3600 "
            "--no-trial-restore --",
        }
        acceptors = [
            start_job(resources, f"{directory}/{name}", int(workers), [*launcher.split(), *sizes])
            for name, launcher in launchers.items()
        ]
        jobs = [accept_ranks() for accept_ranks in acceptors]
        for connection in jobs[0] + jobs[1]:
            connection.recv(64)
        time.sleep(STANDBY_IMPORT_SECONDS)
        turn_count = (int(sizes[-1]) - 1) // TURN_UPDATES
        pairs = [tuple(map(run_turn, jobs)) for _ in range(turn_count)][1:]
    plain = statistics.median(plain for plain, _ in pairs)
    lower, median, upper = statistics.quantiles([own - plain for plain, own in pairs])
    print(
        f"{os.path.basename(script)} {workers} {' '.join(sizes)}: torchrun {plain:.1f} ms, "
        f"Stepmark {median:+.2f} ms ({median / plain:+.1%}), "
        f"quartiles {lower:+.2f} to {upper:+.2f} ms"
    )
