"""Six containers on two machines lose data with two containers, which 0.5.0 survives.

Each `node` command gets its machine's boot id in a mount namespace of its own.
"""

import argparse
import shutil
import time
import uuid

from operator_harness import STEPMARK, TARGET, SetupError, get_last_line, run_scenario

MOUNT_SCRIPT = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
CONTAINER_COUNT, LOST_CONTAINERS = 6, (4, 5)


def lose_two_containers(harness, options):
    if harness.run_command("--mount", "true", program="unshare").returncode:
        raise SetupError("needs the permission to create a mount namespace")
    machine_count = 1 if options.control else options.machines
    for index in range(CONTAINER_COUNT):
        boot_id_file = harness.root / f"boot-id-{index % machine_count}"
        if not boot_id_file.exists():
            boot_id_file.write_text(f"{uuid.uuid4()}\n")
        host = harness.get_host(index)
        harness.start_process(
            index,
            "--mount",
            "sh",
            "-c",
            MOUNT_SCRIPT,
            boot_id_file,
            options.program,
            "node",
            TARGET,
            "--dir",
            f"machine-{index}",
            *harness.connection,
            "--host",
            host,
            "--bind",
            host,
            "--port",
            harness.port,
            "--workers",
            6,
            "--create",
            "--keep-serving",
            "--checkpoint-steps",
            10,
            "--keep-checkpoints",
            10,
            "--",
            "--steps",
            60,
            program="unshare",
        )
    status = harness.wait_for_status(
        harness.connection,
        lambda s: s["state"] == "finished",
        90,
        "the job's end",
        program=options.program,
    )
    harness.kill_processes(LOST_CONTAINERS)
    for index in LOST_CONTAINERS:
        shutil.rmtree(harness.root / f"machine-{index}", ignore_errors=True)
    time.sleep(8)
    result = harness.run_command("verify", *harness.connection, program=options.program, timeout_seconds=40)
    return bool(result.returncode), (
        f"parity {status['parity_count']}, redundancy {status['redundancy']}; "
        f"{get_last_line(result.stdout)} {get_last_line(result.stderr)}"
    )


parser = argparse.ArgumentParser()
parser.add_argument("--machines", type=int, default=2)
parser.add_argument("--program", default=STEPMARK)
run_scenario(lose_two_containers, parser)
