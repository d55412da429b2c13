"""local_disk_faults.py DIRECTORY SEED [SECONDS]: runs `stepmark run` while its one disk has temporary errors.

Readers use --dir and see no errors. Exits 1 if the launcher exits early, or a reply differs from the model.
"""

import contextlib
import errno
import os
import random
import shutil
import struct
import subprocess
import sys
import time
from pathlib import Path

import psutil

import model
from checker import Expectation, load_reference_ids
from cluster import CLI, CREATE, DELETE, HERE, OPEN, READ, RENAME, STAT, SYNC, WRITE

WORKER_COUNT = 2
FAULTS = {
    "full": (WRITE | CREATE, errno.ENOSPC),
    "sync": (SYNC, errno.EIO),
    "read_only": (WRITE | CREATE | RENAME | DELETE, errno.EROFS),
    "rename": (RENAME | DELETE, errno.EIO),
    "stale": (255, errno.ESTALE),
    "all": (255, errno.EIO),
    "read": (READ, errno.EIO),
    "open": (OPEN, errno.EIO),
    "timeout": (READ | WRITE | SYNC, errno.ETIMEDOUT),
    "stat": (STAT, errno.EIO),
    "hang": (255, 0),
}
seed, duration = int(sys.argv[2]), float(sys.argv[3]) if len(sys.argv) > 3 else 120
rng, root = random.Random(seed), Path(sys.argv[1]).resolve() / str(seed)
shutil.rmtree(root, ignore_errors=True)
root.mkdir(parents=True)
run_directory, fault_path, library_path, violations = root / "run", root / "fault", root / "disk_faults.so", []
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library_path, HERE / "disk_faults.c"], check=True)
fault_path.write_bytes(bytes(4096))
expected = Expectation(load_reference_ids(root.parent, WORKER_COUNT), False, ())


def set_fault(mask=0, error=0, percent=100):
    with open(fault_path, "r+b", buffering=0) as file:
        if mask:
            os.pwrite(file.fileno(), struct.pack("3i512s", error, percent, 0, str(run_directory).encode()), 4)
        os.pwrite(file.fileno(), struct.pack("i", mask), 0)


def start_job():
    command = [CLI, "run", f"{HERE}/job.py:train", "--workers", str(WORKER_COUNT), "--dir", run_directory]
    command += ["--checkpoint-seconds", "1", "--failure-timeout", "2", "--milestone-steps", "170"]
    environment = {"HISTORY_DIRECTORY": root, "HISTORY_FAULT_FILE": fault_path, "LD_PRELOAD": library_path}
    with open(root / "launcher.log", "a") as log:
        return subprocess.Popen(
            [*command, "--", str(WORKER_COUNT), "small"], env=os.environ | environment, stdout=log, stderr=log
        )


def check_output(minimum_step):
    """Return the step at which the output ends."""
    result = subprocess.run([CLI, "output", "--dir", run_directory], capture_output=True)
    sizes = [sum(len(line) for line in result.stdout.splitlines(True) if line[0] == 48 + r) for r in range(2)]
    step = expected.steps_by_sizes.get(tuple(sizes), -1)
    prefixes = b"".join(output[:size] for output, size in zip(expected.outputs, sizes, strict=True))
    if result.returncode or step < minimum_step or result.stdout != prefixes:
        violations.append(f"output exited {result.returncode} at step {step} after {minimum_step}: {result.stderr}")
    return max(step, minimum_step)


launcher, step, fault_count, deadline = start_job(), 0, 0, time.time() + duration
try:
    time.sleep(5)
    while time.time() < deadline:
        arguments = [CLI, "checkpoint", "--dir", run_directory, "--timeout", "60"]
        if (result := subprocess.run(arguments, capture_output=True)).returncode:
            violations.append(f"checkpoint exited {result.returncode}: {result.stderr}")
        name, percent, fault_count = rng.choice(sorted(FAULTS)), rng.choice([100, 100, 30, 5]), fault_count + 1
        set_fault(*FAULTS[name], percent)
        time.sleep(rng.uniform(0, 3))
        victim = None
        if rng.random() < 0.5:
            with contextlib.suppress(psutil.Error, IndexError):
                process = rng.choice(psutil.Process(launcher.pid).children(recursive=True))
                victim = process.cmdline()[-1]
                process.kill()
        time.sleep(rng.choice([1, 4, 15]))
        step = check_output(step)
        set_fault()
        print(f"{name} {percent}%, killed {victim}: step {step}", flush=True)
        time.sleep(2)
        if launcher.poll() is not None:
            last_line = (root / "launcher.log").read_text().splitlines()[-1]
            violations.append(f"run exited {launcher.returncode} after {name} {percent}%: {last_line}")
            launcher = start_job()
            time.sleep(5)
    (root / "fast").touch()
    if launcher.wait(200):
        violations.append(f"run exited {launcher.returncode}")
    check_output(model.STEP_COUNT)
finally:
    set_fault()
    launcher.kill()
    print(f"== {seed}: {fault_count} faults", *violations, sep="\n  ")
sys.exit(bool(violations))
