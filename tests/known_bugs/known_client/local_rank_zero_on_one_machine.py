"""The rank with LOCAL_RANK 0 refreshes a file on its machine's disk, on only one of three machines.

--control runs the same job with all ranks on one machine.
"""

from harness import IS_CONTROL, Job, SetupError, run_test
from machines import Machines

SOURCE = """
    import json
    import os
    from pathlib import Path

    def train(worker):
        local_rank = int(os.environ["LOCAL_RANK"])
        if local_rank == 0:
            Path("scale.txt").write_text("10")
        worker.all_reduce(0)
        scale = int(Path("scale.txt").read_text())
        for _ in worker.steps({}, range(1)):
            worker.emit(json.dumps([local_rank, worker.all_reduce(scale)]).encode() + b"\\n")
"""


def check_total(directory):
    if IS_CONTROL:
        (directory / "scale.txt").write_text("1")
        job = Job(directory, SOURCE, workers=3)
        job.start()
    else:
        job = Machines(directory, SOURCE, workers=3, machine_count=3)
        for index, path in enumerate(job.directories):
            (path / "scale.txt").write_text("1")  # An earlier job has left it.
            job.start_machine(index, "--create", "--archive", str(directory / "archive"))
    if job.wait_for_exit():
        if "LOCAL_RANK" in job.read_log() and "UsageError" in job.read_log():
            return False, "the read of LOCAL_RANK was refused"
        raise SetupError(job.read_log())
    local_ranks, totals = zip(*(lines[0] for lines in job.read_output()), strict=False)
    return totals[0] != 30, f"exit code 0, LOCAL_RANK {local_ranks}, total {totals[0]}; expected 30"


run_test(check_total)
