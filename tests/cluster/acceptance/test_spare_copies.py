"""A shard that only the spares have is not left out."""

import shutil

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import read_command_output, start_command

JOB = """
from pathlib import Path
import stepmark


def train(worker):
    if not Path("../removed").exists():
        Path("../removed").touch()
        Path("data/2.jsonl").unlink()
    for batch in worker.steps({}, stepmark.Loader(stepmark.JsonlDataset("data/*.jsonl"), 1)):
        worker.emit(b"%d\\n" % batch.records[0])
"""


def test_rank_whose_machine_lacks_a_shard_moves_to_a_spare(tmp_path):
    machines = Machines(tmp_path, host_count=3)
    (tmp_path / "job.py").write_text(JOB)
    (tmp_path / "data").mkdir()
    for number in range(3):
        (tmp_path / f"data/{number}.jsonl").write_text(f"{number}\n")
    command = ["node", tmp_path / "job.py:train", "--workers", 1, "--create", "--dir", "run"]
    command += ["--archive", tmp_path / "archive", "--failure-timeout", 30]
    try:
        for index, host in enumerate(machines.hosts):
            shutil.copytree(tmp_path / "data", tmp_path / host / "data")
            machines.processes[index] = start_command(
                [*command, "--host", host, "--bind", host, *machines.connection_options],
                tmp_path / f"machine-{index}.log",
                command_prefix=["env", "--chdir", str(tmp_path / host)],
            )
        machines.wait(0)
    finally:
        machines.kill()
    output = read_command_output("output", "--archive", tmp_path / "archive")
    assert sorted(output.split()) == [b"0", b"1", b"2"]
