"""Alternates runs of several versions, with pinned `stepmark node` launchers on this host.

Usage: python run_on_loopback.py RESULTS FIRST_CORE NAME=SOURCE_DIRECTORY... -- JOB_FLAGS
report_comparison.py reads RESULTS. See journal/even-ranks.md.
"""

import os
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

MACHINE_COUNT = 3
CORES_PER_MACHINE = 2
RUN_COUNT = 3
CHECKPOINT_STEPS = 30
CYCLE_COUNT = 7
SCRIPT_DIRECTORY = Path(__file__).parent


def run_job(results, source_directory, first_core, seed, job_flags):
    ports = [12000 + 100 * first_core + 10 * index for index in range(MACHINE_COUNT)]
    last_step = (CYCLE_COUNT + 1) * CHECKPOINT_STEPS
    path = f"{source_directory}:{SCRIPT_DIRECTORY / 'automatic_rate'}"
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "token").touch(0o600)
        Path(directory, "token").write_text(secrets.token_hex())
        processes = []
        for index, port in enumerate(ports):
            core, host = first_core + index * CORES_PER_MACHINE, f"127.0.0.{index + 1}"
            flags = f"""--results {results}/{index} --dir {directory}/{index}
                --token-file {directory}/token --host {host} --bind {host} --port {port}
                --join {",".join(f"127.0.0.{i + 1}:{p}" for i, p in enumerate(ports))}
                --workers {MACHINE_COUNT} --checkpoint-steps {CHECKPOINT_STEPS} --no-trial-restore
                --seed {seed} --origin-step {last_step + 1} --fault kill-worker:6:9
                --timeout-seconds 600 {"" if index else "--read-output --warm-up-count 2"}
                -- --steps {last_step + CHECKPOINT_STEPS}"""
            command = ["taskset", "-c", f"{core}-{core + CORES_PER_MACHINE - 1}", sys.executable]
            command += [SCRIPT_DIRECTORY / "run_stepmark.py", *flags.split(), *job_flags]
            processes.append(subprocess.Popen(command, env=os.environ | {"PYTHONPATH": path}))
        for process in processes:
            process.wait()


def main():
    separator = sys.argv.index("--")
    results, first_core, *versions = sys.argv[1:separator]
    job_flags = sys.argv[separator + 1 :]
    for number in range(1, RUN_COUNT + 1):
        for name, source in (version.split("=") for version in versions):
            run_job(Path(results, f"{name}-{number}"), source, int(first_core), number, job_flags)


if __name__ == "__main__":
    main()
