"""Following the advice of each error about changed input never skips a record silently."""

import json
import random

import pytest

from tests.unit.data.support import write_jsonl_shards

OPTIONS = {"target": "changed_input_jobs.py:emit_records", "workers": 2, "checkpoint_steps": 4}


@pytest.fixture
def job(job):
    write_jsonl_shards(job.directory, [20] * 4)
    return job


def read_lines(job):
    return list(map(json.loads, job.cluster.read_output().splitlines()))


def test_deleted_shard_needs_a_restart_of_the_epoch(job):
    """The remaining shards have fewer steps than the job has run."""
    job.configure(batch_size=4, max_steps=9)
    job.run(**OPTIONS)
    job.configure(batch_size=4)
    (job.directory / "003.jsonl").unlink()
    log = job.run(exit_code=1, **OPTIONS)
    assert "003.jsonl' was removed" in log and "may be skipped or repeated" in log
    log = job.run(exit_code=1, allow_change="dataset", **OPTIONS)
    assert "would skip some records and repeat others" in log and "--allow-change order" in log

    job.run_until("step-13", 12, allow_change=["dataset", "order"], **OPTIONS)
    job.cluster.kill_node(rank=1)
    job.hold_at(None)
    assert "starts epoch 0 again" in job.cluster.wait().read_log()
    assert sorted(index for step, _, index in read_lines(job) if step >= 9) == list(range(60))


def test_rollback_to_before_a_change_of_the_batch_size_applies_each_record_once(job):
    job.configure(batch_size=4, max_steps=5)
    job.run(keep_checkpoints=9, **OPTIONS)
    job.configure(batch_size=7)
    job.run(keep_checkpoints=9, allow_change="batch_size", **OPTIONS)
    assert sorted(index for _, _, index in read_lines(job)) == list(range(80))
    job.call("rollback", "--step", 4)
    assert "batch_size is 7, expected 4" in job.run(exit_code=1, **OPTIONS)
    job.run(allow_change="batch_size", **OPTIONS)
    assert sorted(index for _, _, index in read_lines(job)) == list(range(80))


def test_job_without_a_loader_keeps_its_sampler_version(job):
    options = {"target": "changed_input_jobs.py:evaluate_mix", "workers": 1}
    for end in (1, 2):
        job.configure(first=0, end=end)
        job.run(**options)
    first, second = read_lines(job)
    assert first == second and first[::2] != first[1::2]
    job.configure(first=1, end=9)
    assert "continues at batch 2 of the changed input" in job.run(exit_code=1, **options)


def test_seed_between_steps_and_the_first_batch_applies_once(job):
    for end in (2, 4):
        job.configure(end=end)
        job.run(target="changed_input_jobs.py:seed_before_first_batch", workers=1)
    generator = random.Random(5)
    assert read_lines(job) == [generator.random() for _ in range(4)]


def test_unverified_resume_refuses_a_change_of_the_state_before_the_first_batch(job):
    options = {"target": "changed_input_jobs.py:reset_state_before_first_batch", "workers": 1}
    job.configure(end=2)
    job.run(**options)
    job.configure(end=4)
    assert "has changed the restored state key 'total'" in job.run(exit_code=1, **options)
    assert "--allow-change setup" in job.run(exit_code=1, allow_change="state", **options)
    job.run(allow_change="setup", **options)
    assert read_lines(job) == [11, 12, 11, 12]


def test_repeated_option_accepts_no_second_change_of_the_dataset(job):
    def run_with_change(old, new, max_steps, allow_change, exit_code=0):
        path = job.directory / "000.jsonl"
        path.write_text(path.read_text().replace(old, new, 1))
        job.configure(batch_size=4, max_steps=max_steps)
        return job.run(exit_code=exit_code, allow_change=allow_change, **OPTIONS)

    run_with_change("", "", 1, [])
    run_with_change("1", "2", 2, ["dataset"])
    run_with_change("", "", 3, ["dataset"])
    log = run_with_change("3", "4", 4, ["dataset"], exit_code=1)
    assert "this command may be stale" in log and "--allow-change dataset@3" in log
    run_with_change("", "", 4, ["dataset@3"])
    assert {step for step, _, _ in read_lines(job)} == {0, 1, 2, 3}


TORCH_JOB = """
from pathlib import Path
from torchdata.stateful_dataloader import StatefulDataLoader
from stepmark.integrations.torch import TorchLoader


def train(worker):
    first, end = map(int, Path(__file__).with_name("settings").read_text().split())
    loader = TorchLoader(StatefulDataLoader(list(range(first, first + 8)), 1))
    for batch in worker.steps({}, loader):
        worker.emit(b"%d " % batch.records.item())
        if batch.step + 1 == end:
            worker.finish()
"""


def test_repeated_option_accepts_no_second_change_of_a_torch_loader(cluster, tmp_path):
    pytest.importorskip("torchdata")
    (tmp_path / "job.py").write_text(TORCH_JOB)

    def run_with_data(first, step, allow_change, exit_code=0):
        (tmp_path / "settings").write_text(f"{first} {step + 1}")
        options = {"continue_after": step, "allow_change": allow_change} if step else {}
        return cluster.run(f"{tmp_path}/job.py:train", exit_code=exit_code, workers=1, **options)

    run_with_data(0, 0, None)
    run_with_data(10, 1, "dataset")
    assert "--allow-change dataset@2" in run_with_data(20, 2, "dataset", 1).read_log()
    run_with_data(10, 2, "dataset")
    assert run_with_data(20, 3, "dataset@3").read_output() == b"0 11 12 23 "


def test_misspelled_name_of_a_change_is_refused(job):
    job.configure(batch_size=4, max_steps=1)
    log = job.run(exit_code=1, allow_change=["msgspec", "datset"], **OPTIONS)
    assert "--allow-change datset names no setting and no library" in log
    job.run(allow_change=["msgspec", "state:key", "workers@3"], **OPTIONS)
