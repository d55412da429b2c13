"""A shard that only other machines have is not left out."""

import pytest

from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import read_command_output, start_command, wait_until

WAIT_FOR_AGENTS = """
import os, time

while not os.path.exists("../registered"):
    time.sleep(0.05)
"""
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
MODULE_LEVEL_JOB = """
import stepmark

DATASET = stepmark.JsonlDataset("data/*.jsonl")
DATASET.get_shard_sizes()


def train(worker):
    for batch in worker.steps({}, stepmark.Loader(DATASET, 1)):
        pass
"""
ONE_RANK_JOB = """
from pathlib import Path
import stepmark


def train(worker):
    loader = stepmark.Loader(stepmark.JsonlDataset("data/*.jsonl"), 1)
    if worker.rank == 0:
        Path("data/2.jsonl").unlink(missing_ok=True)
        loader.count_steps(worker)
    for batch in worker.steps({}, loader):
        pass
"""


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path, host_count=3)
    for host in machines.hosts:
        (tmp_path / host / "data").mkdir(parents=True)
        for number in range(3):
            (tmp_path / host / f"data/{number}.jsonl").write_text(f"{number}\n")
    yield machines
    machines.kill()


def start_job(machines, source, worker_count=1):
    root = machines.root
    (root / "job.py").write_text(WAIT_FOR_AGENTS + source)
    command = ["node", root / "job.py:train", "--workers", worker_count, "--create", "--dir", "run"]
    command += ["--archive", root / "archive", "--failure-timeout", 30]
    for index, host in enumerate(machines.hosts):
        machines.processes[index] = start_command(
            [*command, "--host", host, "--bind", host, *machines.connection_options],
            root / f"machine-{index}.log",
            command_prefix=["env", "--chdir", str(root / host)],
        )
    # The leader cannot ask a spare that it does not know yet.
    machines.wait_for_status(
        lambda status: (
            status["is_leader"] and sum(n["role"] == "agent" for n in status["nodes"]) == 3
        )
    )
    (root / "registered").touch()


def wait_for_error(machines, text):
    def read_rank_logs():
        return "".join(path.read_text() for path in machines.root.glob("*/run/**/rank-*.log"))

    def has_ended():
        return any(process.poll() is not None for process in machines.processes.values())

    wait_until(lambda: text in read_rank_logs() or has_ended(), machines.read_logs)
    assert text in read_rank_logs(), machines.read_logs()


def test_rank_whose_machine_lacks_a_shard_moves_to_a_spare(tmp_path, machines):
    start_job(machines, JOB)
    machines.wait(0)
    output = read_command_output("output", "--archive", tmp_path / "archive")
    assert sorted(output.split()) == [b"0", b"1", b"2"]


def test_files_that_module_level_code_has_listed_are_compared_with_the_spares(tmp_path, machines):
    for index, host in enumerate(machines.hosts):
        (tmp_path / host / f"data/{index}.jsonl").unlink()
    start_job(machines, MODULE_LEVEL_JOB)
    wait_for_error(machines, "but files of other names on the machine")


def test_files_that_one_rank_lists_alone_are_compared_with_the_other_ranks(machines):
    start_job(machines, ONE_RANK_JOB, worker_count=3)
    wait_for_error(machines, "has 2 files with 4 bytes here, but 3 with 6 on the machine")
