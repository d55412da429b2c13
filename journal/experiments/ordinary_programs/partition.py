"""Cuts off a rank's machine in the middle of a step, and compares with a run on one machine.

It needs root and iproute2. All interfaces and mounts exist only in the new namespaces:
    unshare --net --mount python journal/experiments/ordinary_programs/partition.py NAME...
"""

import os
import secrets
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from run import SOURCE_DIRECTORY, STEPMARK, Run, kill_process_tree, list_differences, list_programs

HOSTS = [f"192.0.2.{index}" for index in range(1, 4)]
PARTITION_SECONDS, TIMEOUT_SECONDS = 20, 400


def run_shell(command):
    return subprocess.check_output(command, shell=True, text=True).strip()


def create_network():
    run_shell("ip link set lo up && mount -t tmpfs none /run && ip link add hub type bridge")
    run_shell("ip link set hub up")
    for index, host in enumerate(HOSTS):
        run_shell(
            f"ip netns add {host} && ip link add v{index} type veth peer name eth0 netns {host}"
            f" && ip link set v{index} master hub up && ip -n {host} link set lo up"
            f" && ip -n {host} address add {host}/24 dev eth0 && ip -n {host} link set eth0 up"
        )


def start_machine(run, host, resources):
    program = run.program
    command = ["ip", "netns", "exec", host, STEPMARK, "node", f"{program.module}.py:{program.name}"]
    command += ["--workers", str(program.worker_count), "--dir", host, "--host", host, "--create"]
    command += ["--join", ",".join(HOSTS), "--token-file", "token", "--failure-domain", host]
    command += ["--checkpoint-steps", "1", "--failure-timeout", "8", "--accept-global-local-rank"]
    with (run.directory / f"{host}.log").open("wb") as log:
        process = subprocess.Popen(command, cwd=run.directory, stdout=log, stderr=log)
    resources.callback(lambda: process.poll() is None and kill_process_tree(process))
    return process


def run_with_partition(run):
    """Return the machines' exit codes."""
    (run.directory / "token").touch(0o600)
    (run.directory / "token").write_text(secrets.token_hex(32))
    with ExitStack() as resources:
        processes = [start_machine(run, host, resources) for host in HOSTS]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while any(p.poll() is None for p in processes) and time.monotonic() < deadline:
            time.sleep(0.1)
            for request_path in run.directory.glob("faults/request.*"):
                index = HOSTS.index(run_shell(f"ip netns identify {request_path.suffix[1:]}"))
                run_shell(f"ip link set v{index} nomaster")
                request_path.unlink()
                time.sleep(PARTITION_SECONDS)
                run_shell(f"ip link set v{index} master hub")
                run.fault_count += 1
        return [process.poll() for process in processes]


def check_program(program, directory):
    source = (SOURCE_DIRECTORY / "common.py").read_text()
    reference = Run(program, directory / "reference", source)
    assert reference.launch() == 0, reference.log
    faulty = Run(program, directory / "faulty", source, {12: "partition"})
    exit_codes = run_with_partition(faulty)
    differences = list_differences(reference.read_results(), faulty.read_results())
    print((faulty.directory / f"{HOSTS[0]}.log").read_text(), file=sys.stderr)
    print(f"{program.name}: {faulty.fault_count=} {exit_codes=} {differences=}", flush=True)
    return faulty.fault_count == 1 and not differences and set(exit_codes) == {0}


if __name__ == "__main__":
    if run_shell("ip link show up"):  # A new namespace has no interface that is up.
        sys.exit("run this script under `unshare --net --mount`")
    create_network()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
        os.environ.update(HF_HUB_OFFLINE="1", HF_HOME=f"{root}/cache", OMP_NUM_THREADS="1")
        programs = [program for program in list_programs() if program.name in sys.argv[1:]]
        results = [check_program(program, Path(root, program.name)) for program in programs]
    sys.exit(0 if results and all(results) else 1)
