from pathlib import Path

import pytest

import stepmark

pytest.importorskip("torch")


def test_gradient_of_ddp_names_its_step_and_rank(cluster):
    job = f"{Path(__file__).with_name('non_finite_job.py')}:train"
    cluster.run(job, workers=2, spares=0, storage_nodes=3, milestone_steps=2)
    message = cluster.read_log().splitlines()[-2]
    assert "a sum was not finite at step 3, first on rank 1" in message
    assert "The checkpoint of step 2 was kept" in message
    assert stepmark.load_state(cluster.run_dir, step=2)["model"]["module.weight"].isfinite().all()
