"""Accelerate divides the work between the ranks, or the job is refused."""

from pathlib import Path

import pytest

import stepmark

torch = pytest.importorskip("torch")
pytest.importorskip("accelerate")

JOBS = Path(__file__).with_name("accelerate_jobs.py")
OPTIONS = {"workers": 2, "storage_nodes": 3, "environment": {"RANK": "0", "WORLD_SIZE": "1"}}


def test_ranks_train_one_model_on_disjoint_records(cluster):
    cluster.run(f"{JOBS}:train_on_prepared_batches", **OPTIONS)
    first, second = (stepmark.load_state(cluster.run_dir, rank) for rank in range(2))
    assert sorted(first["records"] + second["records"]) == list(range(40))
    assert (first["ranks"], second["ranks"]) == ({0}, {1})
    torch.testing.assert_close(first["model"], second["model"], rtol=0, atol=0)


@pytest.mark.parametrize(
    ("function_name", "message"),
    [
        ("omit_process_group", "init_process_group(worker) in place of"),
        ("create_single_process_state", "num_processes=1, but the job has 2 workers"),
    ],
)
def test_independent_copies_are_refused(cluster, function_name, message):
    cluster.run(f"{JOBS}:{function_name}", exit_code=1, **OPTIONS)
    assert message in cluster.read_log()
    assert cluster.get_status().committed_step == 0
