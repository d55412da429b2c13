"""Child processes can import the job's file, and a resume compares what the job has imported."""

import multiprocessing
import os
import py_compile

import pytest

POOL_JOB = """
import multiprocessing
from typing import NamedTuple

class Square(NamedTuple):
    value: int

def compute_square(value):
    return Square(value * value)

def train(worker):
    for step in worker.steps({}, range(len(worker.args))):
        with multiprocessing.get_context(worker.args[step]).Pool(1) as pool:
            worker.emit(f"{pool.apply(compute_square, [step + 2])} ".encode())
"""
LOADER_JOB = """
from torchdata.stateful_dataloader import StatefulDataLoader
from stepmark.integrations.torch import TorchLoader

class Squares:
    def __len__(self):
        return 4

    def __getitem__(self, index):
        return index * index

def train(worker):
    loader = StatefulDataLoader(Squares(), 2, num_workers=1, multiprocessing_context="forkserver")
    for batch in worker.steps({}, TorchLoader(loader, 1)):
        worker.emit(str(batch.records.tolist()).encode())
"""
LATE_IMPORT_JOB = """
import os

def train(worker):
    for step in worker.steps({}, range(int(os.environ["STEP_COUNT"]))):
        if worker.rank == 1 and step in (2, 6):
            import late_settings
            worker.emit(late_settings.TEXT)
"""


def write_job(directory, source):
    (directory / "job.py").write_text(source)
    return f"{directory / 'job.py'}:train"


def test_pool_runs_code_of_the_job_file_with_every_start_method(cluster, tmp_path):
    methods = multiprocessing.get_all_start_methods()
    cluster.run(write_job(tmp_path, POOL_JOB), *methods, workers=1, storage_nodes=3)
    assert cluster.read_output() == b"Square(value=4) Square(value=9) Square(value=16) "


def test_loader_process_of_a_fork_server_reads_a_dataset_of_the_job_file(cluster, tmp_path):
    pytest.importorskip("torchdata")
    cluster.run(write_job(tmp_path, LOADER_JOB), workers=1, storage_nodes=3)
    assert cluster.read_output() == b"[0, 1][4, 9]"


def test_edited_module_that_one_rank_imported_in_a_step_is_refused_by_name(cluster, tmp_path):
    target, path = write_job(tmp_path, LATE_IMPORT_JOB), tmp_path / "library" / "late_settings.py"

    def run_job(step_count, **options):
        environment = {"STEP_COUNT": str(step_count), "PYTHONPATH": str(path.parent)}
        return cluster.run(target, workers=2, storage_nodes=3, environment=environment, **options)

    path.parent.mkdir()
    path.write_text("TEXT = b'old '")
    run_job(4)
    path.write_text("TEXT = b'new'")
    assert f"{path} has changed (--allow-change code" in run_job(5, exit_code=1).read_log()
    assert run_job(7, allow_change="code").read_output() == b"old new"


def test_stale_bytecode_of_a_file_with_the_same_size_and_time_does_not_run(cluster, tmp_path):
    source = "def train(worker):\n    for _ in worker.steps({}, range(1)): worker.emit(b'old')"
    target, path = write_job(tmp_path, source), tmp_path / "job.py"
    os.utime(path, (1, 1))
    py_compile.compile(path, invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    path.write_text(source.replace("old", "new"))
    os.utime(path, (1, 1))
    assert cluster.run(target, workers=1, storage_nodes=3).read_output() == b"new"


VALIDATION_JOB = """
import stepmark

def train(worker):
    validation = stepmark.Loader(stepmark.JsonlDataset(worker.args[0]), batch_size=4)
    for step in worker.steps({}, range(8)):
        if step % 4 == 3:
            worker.emit(b"%d " % sum(sum(batch.records) for batch in validation))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uncompared_inputs")
def test_changed_validation_dataset_is_refused_by_the_next_launch(cluster, tmp_path):
    target, path = write_job(tmp_path, VALIDATION_JOB), tmp_path / "validation.jsonl"
    path.write_text("1\n")
    cluster.run(target, path, exit_code=75, workers=1, storage_nodes=3, stop_at_step=4)
    path.write_text("100\n")
    cluster.run(target, path, exit_code=1, workers=1, storage_nodes=3)
