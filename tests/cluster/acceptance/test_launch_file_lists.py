"""Recoveries read the files that their launch first found, on real processes."""

import json

import pytest

from stepmark.reader.disk import find_committed_record
from tests.cluster.harness import wait_until

JOB = """
import hashlib, json, os, shutil, signal
from pathlib import Path
import stepmark

ROOT = Path(__file__).parent
MODULE_COUNT = sum(stepmark.JsonlDataset(ROOT / "module/*.jsonl").get_shard_sizes())


class Wrapper:
    def __init__(self, inner):
        self.get_shard_sizes, self.read_records = inner.get_shard_sizes, inner.read_records
        self._inner = inner

    def get_fingerprint(self):
        return hashlib.sha256(self._inner.get_fingerprint().encode()).hexdigest()


def train(worker):
    loader = stepmark.Loader(Wrapper(stepmark.JsonlDataset(ROOT / "train/*.jsonl")), batch_size=1)
    for batch in worker.steps({}, loader):
        count = sum(stepmark.JsonlDataset(ROOT / "validation/*.jsonl").get_shard_sizes())
        worker.emit(json.dumps([batch.records[0], count, MODULE_COUNT]).encode() + b"\\n")
        worker.all_reduce(0)
        if batch.step == int(worker.args[0]) and worker.rank == 0 and not (ROOT / "done").exists():
            (ROOT / "done").touch()
            for name in ("train", "validation", "module"):
                (ROOT / name / "added.jsonl").write_text("100\\n101\\n")
            shutil.rmtree(ROOT / "run/cache")
            os.kill(os.getppid(), signal.SIGKILL)
            signal.pause()
"""
GROWING_JOB = """
import os, signal, time
from pathlib import Path
import stepmark


def train(worker):
    marker = Path(__file__).with_name("grown")
    record_count = 6 if marker.exists() else 4
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=record_count, shard_count=1)
    for batch in worker.steps({}, stepmark.Loader(dataset, batch_size=1)):
        if batch.step == 1 and record_count == 4:
            while not marker.exists():
                time.sleep(0.02)
            os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.parametrize(("kill_step", "checkpoint_steps"), [(0, 100), (4, 1)])
def test_recovery_without_any_cache_ignores_added_files(
    cluster, tmp_path, kill_step, checkpoint_steps
):
    for name, count in (("train", 12), ("validation", 5), ("module", 7)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "0.jsonl").write_text("".join(f"{n}\n" for n in range(count)))
    (tmp_path / "job.py").write_text(JOB)
    options = {"workers": 2, "storage_nodes": 3, "checkpoint_steps": checkpoint_steps}
    cluster.run(f"{tmp_path}/job.py:train", kill_step, **options)
    assert cluster.read_events("failure")
    rows = sorted(map(json.loads, cluster.read_output().splitlines()))
    assert rows == [[number, 5, 7] for number in range(12)]


def test_recovery_before_the_first_commit_refuses_another_dataset(cluster, tmp_path):
    (tmp_path / "job.py").write_text(GROWING_JOB)
    target, options = f"{tmp_path}/job.py:train", {"workers": 1, "storage_nodes": 3}
    cluster.start(target, checkpoint_steps=100, **options)
    cluster.wait_for_status(lambda status: status.step == 1)
    wait_until(lambda: find_committed_record(cluster.run_dir).index.input_fingerprint)
    (tmp_path / "grown").touch()
    assert "the loader differs" in cluster.wait(1).read_log()
    cluster.run(target, **options)  # A new launch of a job without a checkpoint is free.
