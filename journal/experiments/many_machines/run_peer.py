"""Runs one machine's share of the PyTorch baseline: a torchrun agent and a file service.

The first --workers of --hosts run the ranks, and each rank stores its file on another host. The
baseline's worker.py and workload.py, which are not in this repository, must be on PYTHONPATH.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from itertools import cycle
from pathlib import Path

from file_service import send_request, serve_files

WARM_UP_STEPS = [1, 2]
FIRST_CHECKPOINT_STEP = 4


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--results", type=Path, required=True)
    add("--dir", type=Path, required=True, help="for the checkpoints")
    add("--hosts", type=lambda text: text.split(","), required=True)
    add("--index", type=int, required=True, help="of this machine in --hosts")
    add("--port", type=int, default=7600)
    add("--workers", type=int, default=16)
    add("--dedicated-storage", action="store_true", help="store only on hosts without a rank")
    add("--upload-mb-per-second", type=float, nargs="+", default=[40], help="in turn; 0: unpaced")
    add("--state-mb", type=int, default=400)
    add("--hash-rounds", type=int, required=True)
    add("--steps", type=int, required=True)
    add("--checkpoint-steps", type=int, help="the interval; default: no checkpoints")
    add("--fault-steps", type=float, nargs=2, help="kill a worker at a random point between these")
    add("--seed", type=int, default=0)
    add("--timeout-seconds", type=float, default=600)
    return parser.parse_args()


def list_storage_hosts(arguments):
    """Rank r uses index r, modulo the length. torchrun assigns ranks in the order of host names."""
    hosts, worker_count = arguments.hosts, arguments.workers
    spares = hosts[worker_count:]
    if not spares:
        sys.exit(f"--hosts must have more than --workers={worker_count} entries")
    return spares if arguments.dedicated_storage else spares + sorted(hosts[:worker_count])


def start_torchrun(arguments, servers):
    interval, hosts = arguments.checkpoint_steps, arguments.hosts
    steps = interval and [*WARM_UP_STEPS, *range(FIRST_CHECKPOINT_STEP, arguments.steps, interval)]
    config = {
        "run_directory": str(arguments.results),
        "workers": arguments.workers,
        "state_mb": arguments.state_mb,
        "hash_rounds": arguments.hash_rounds,
        "step_count": arguments.steps,
        "checkpoint_steps": steps or [],
        "collective_timeout_seconds": 1800,
        "async_mode": "thread",
        "crc32": False,
    } | dict.fromkeys(("reuse_stager", "reuse_files", "plan_caching"), True)
    rates = zip((steps or [])[len(WARM_UP_STEPS) :], cycle(arguments.upload_mb_per_second))
    environment = os.environ | {
        "LOCAL_HOST": hosts[arguments.index],
        "UPLOAD_MB_PER_SECOND_BY_STEP": json.dumps(list(rates)),
        "JOB_CONFIG": json.dumps(config),
        "FILE_SERVERS": json.dumps(servers),
        "OMP_NUM_THREADS": "1",
    }
    command = [sys.executable, "-m", "torch.distributed.run", f"--nnodes={arguments.workers}"]
    command += ["--nproc-per-node=1", "--max-restarts=3", "--rdzv-backend=c10d", "--rdzv-id=peer"]
    command += [f"--rdzv-endpoint={hosts[0]}:{arguments.port}"]
    command += [f"--rdzv-conf=is_host={int(arguments.index == 0)}"]
    command += [f"--local-addr={hosts[arguments.index]}", Path(__file__).with_name("peer_rank.py")]
    with (arguments.results / "log").open("wb") as log:
        return subprocess.Popen(command, env=environment, stdout=log, stderr=log)


def inject_fault(arguments, torchrun, deadline):
    generator = random.Random(arguments.seed)
    step, fraction = divmod(generator.uniform(*arguments.fault_steps), 1)
    is_fault_target = generator.randrange(arguments.workers) == arguments.index
    while is_fault_target and torchrun.poll() is None and time.monotonic() < deadline:
        lines = (arguments.results / "events.jsonl").read_text().split("\n")[:-1]
        boundaries = [line for line in lines if '"boundary"' in line]
        if len(boundaries) > step:
            previous_time, begin_time = (json.loads(line)["time"] for line in boundaries[-2:])
            time.sleep(max(0, begin_time + fraction * (begin_time - previous_time) - time.time()))
            (arguments.results / "fault-time").write_text(str(time.time()))
            os.kill(json.loads(lines[0])["pid"], signal.SIGKILL)
            return
        time.sleep(0.2)


def main():
    arguments = parse_arguments()
    servers = [(host, arguments.port + 1) for host in list_storage_hosts(arguments)]
    if (address := (arguments.hosts[arguments.index], arguments.port + 1)) in servers:
        service = address, arguments.dir, arguments.timeout_seconds
        threading.Thread(target=serve_files, args=service).start()
    if arguments.index >= arguments.workers:
        return
    arguments.results.mkdir(parents=True)
    (arguments.results / "events.jsonl").touch()
    deadline = time.monotonic() + arguments.timeout_seconds
    torchrun = start_torchrun(arguments, servers)
    try:
        if arguments.fault_steps:
            inject_fault(arguments, torchrun, deadline)
        torchrun.wait(deadline - time.monotonic())
    finally:
        torchrun.terminate()
        torchrun.wait()
        for address in servers if arguments.index == 0 else ():
            with suppress(OSError):  # The service has reached its own timeout.
                send_request(address, "close").close()


if __name__ == "__main__":
    main()
