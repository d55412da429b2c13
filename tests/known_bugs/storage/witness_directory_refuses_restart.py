"""The directory of a --no-storage machine is wiped while the job runs. The job stops and resumes.

The control wipes the directory of a storage machine instead.
"""

import shutil
import time

from cluster import SetupError, get_last_line, log_message, run_scenario, wait_until

WORKER_MACHINE = 5


def check_resume(cluster, options):
    def start_job(*extra):
        for index in range(WORKER_MACHINE + 1):
            role = ["--no-storage"] if index == WORKER_MACHINE else ["--agents", 0]
            common = ["--workers", 1, "--storage-nodes", WORKER_MACHINE, "--checkpoint-steps", 10]
            cluster.start_machine(index, [*common, *role, *extra])

    start_job("--create")
    cluster.wait_for_status(lambda s: s["committed_step"] >= 20, 60, "no commit")
    directory = cluster.get_directory(4 if options.control else WORKER_MACHINE)
    for path in directory.iterdir():
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()
    time.sleep(5)
    step = cluster.get_status()["committed_step"] + 20
    cluster.wait_for_status(lambda s: s["committed_step"] >= step, 60, "no commit after the wipe")
    if cluster.run_command("stop").returncode or set(cluster.wait_for_exits().values()) != {75}:
        raise SetupError("stop failed")
    log_message(f"the wiped directory has {sorted(path.name for path in directory.iterdir())}")

    start_job()
    launcher = cluster.processes[WORKER_MACHINE]
    wait_until(
        lambda: launcher.poll() is not None or cluster.get_status().get("committed_step", 0) >= step + 50,
        60,
        "the job neither commits nor is refused",
    )
    if launcher.poll() is None:
        return False, "the same command resumes the job"
    return (
        True,
        f"exit code {launcher.returncode}: {get_last_line(cluster.read_log(WORKER_MACHINE))}",
    )


run_scenario(check_resume)
