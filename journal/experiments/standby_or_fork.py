"""Compares two ways to start a generation: a standby process, and a fork from a template.

Usage: python journal/experiments/standby_or_fork.py

For each hazard, a small job runs in two successive generations, which must print the same result.
"""

import gc
import os
import signal
import statistics
import subprocess
import sys
import time

ROUND_COUNT = 5
JOBS = {
    "NumPy": ("import numpy as np, numpy.random", "np.ones(1000).sum()"),
    "PyTorch": (
        "import torch, torch._dynamo",
        "(model := torch.nn.Linear(64, 64))(torch.ones(64)).sum().backward()"
        " or torch.optim.Adam(model.parameters()).step()",
    ),
}
"""By name, the module-level statements and the expression that a generation evaluates."""
HAZARDS = {
    "control: a list": ("values = []", "values.append(1) or len(values)"),
    "shared mapping": (
        "import torch; counter = torch.zeros(1).share_memory_()",
        "counter.add_(1).item()",
    ),
    "socket": (
        "import socket; near, far = socket.socketpair(); far.send(b'ab')",
        "near.recv(1)",
    ),
    "file offset": ("file = open(sys.argv[0])", "len(file.readline())"),
    "seeded random": ("import random; random.seed(0)", "random.getrandbits(16)"),
    "Python thread": (
        "from concurrent.futures import ThreadPoolExecutor\n"
        "pool = ThreadPoolExecutor(1); pool.submit(int).result()",
        "pool.submit(int, 7).result()",
    ),
    "OpenMP threads": (
        "import torch; torch.set_num_threads(2); values = torch.ones(1 << 20) * 2",
        "values.sum().item()",
    ),
    "unseeded value": (
        "import numpy as np; constant = np.random.default_rng().integers(1 << 16)",
        "constant",
    ),
}
HANG_TIMEOUT_SECONDS = 5


def serve_generations(method, name):
    """Import the job, and run a generation for each line of stdin, until the next line."""
    import stepmark.worker.main  # noqa: F401

    statements, expression = (JOBS | HAZARDS)[name]
    exec(statements, namespace := {"sys": sys})
    gc.freeze()
    print(time.process_time(), flush=True)
    while os.read(0, 1):
        if method == "fork" and os.fork():
            if os.wait()[1]:
                print("hangs", flush=True)
                os.read(0, 1)
            continue
        print(os.getpid(), flush=True)
        signal.alarm(HANG_TIMEOUT_SECONDS)
        print(eval(expression, namespace), flush=True)
        signal.alarm(0)
        os.read(0, 1)
        os._exit(0)


class LoadedProcess:
    def __init__(self, method, name):
        self.process = subprocess.Popen(
            [sys.executable, __file__, method, name],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"OMP_NUM_THREADS": "1"},
            text=True,
        )
        self.load_cpu_seconds = float(self.read_line())

    def read_line(self):
        return self.process.stdout.readline().strip()

    def send_line(self):
        print(file=self.process.stdin, flush=True)


def run_two_generations(method, name):
    processes = [LoadedProcess(method, name) for _ in range(1 if method == "fork" else 2)]
    results, metrics = [], {}
    for loaded in (processes[0], processes[-1]):
        start_time = time.perf_counter()
        loaded.send_line()
        pid = int(loaded.read_line())
        entry_time = time.perf_counter()
        results.append(loaded.read_line())
        end_time = time.perf_counter()
        if name in JOBS and not metrics:
            pids = {pid, *(other.process.pid for other in processes)}
            metrics = {
                "start ms": (entry_time - start_time) * 1e3,
                "first step ms": (end_time - start_time) * 1e3,
                "anonymous MB": sum(map(read_anonymous_bytes, pids)) / 1e6,
                "import CPU s": loaded.load_cpu_seconds,
            }
        loaded.send_line()
    for loaded in processes:
        loaded.process.communicate()
    return results, metrics


def read_anonymous_bytes(pid):
    """Return the proportional set size without file pages, which other jobs may share."""
    with open(f"/proc/{pid}/smaps_rollup") as file:
        return next(int(line.split()[1]) << 10 for line in file if line.startswith("Pss_Anon"))


def main():
    for name in JOBS:
        rounds = {"standby": [], "fork": []}
        for _ in range(ROUND_COUNT):
            for method, metrics in rounds.items():
                metrics.append(run_two_generations(method, name)[1])
        for method, metrics in rounds.items():
            for key in metrics[0]:
                values = [figure[key] for figure in metrics]
                spread = f"{min(values):.2f}-{max(values):.2f}"
                print(f"{name}, {method}, {key}: {statistics.median(values):.2f} ({spread})")
    for name in HAZARDS:
        for method in ("standby", "fork"):
            print(f"{name}, {method}: {', then '.join(run_two_generations(method, name)[0])}")


if __name__ == "__main__":
    serve_generations(*sys.argv[1:]) if sys.argv[1:] else main()
