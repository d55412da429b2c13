"""DDP, FSDP2 and a table of each rank through resizes, against one process of plain PyTorch."""

from collections import Counter

import pytest

import stepmark
from tests.cluster.harness import Cluster
from tests.fixtures.test_stored_runs import MACHINE_SETTINGS, extract_fixture

torch = pytest.importorskip("torch")
jobs = pytest.importorskip("tests.cluster.pytorch.resized_jobs")
TARGET = f"{jobs.__file__}:train"


def check_state(cluster, world_size, step_count, reference_state):
    reference = {key: value.state_dict() for key, value in reference_state.items()}
    merged = stepmark.load_state(cluster.run_dir, world_size - 1, merge=True)
    for state in (merged, merged["ddp"]):
        torch.testing.assert_close(state["model"], reference["model"], rtol=0, atol=0)
        moments = state["optimizer"]["state"], reference["optimizer"]["state"]
        torch.testing.assert_close(*moments, rtol=0, atol=0)
        assert state["optimizer"]["param_groups"] == reference["optimizer"]["param_groups"]
        assert state["scheduler"] == reference["scheduler"]
    states = [stepmark.load_state(cluster.run_dir, rank) for rank in range(world_size)]
    tokens = [token for step in range(step_count) for token in jobs.get_tokens(step).tolist()]
    assert sum(state["record_count"] for state in states) == len(tokens)
    for rank, state in enumerate(states):
        assert state["token_counts"] == Counter(t for t in tokens if t % world_size == rank)


def test_job_shrinks_and_grows_with_the_bits_of_plain_pytorch(cluster):
    cluster.run(TARGET, workers=4, storage_nodes=3)
    for workers, step in ((3, 3), (6, 6)):
        cluster.run(TARGET, workers=workers, allow_change="workers", continue_after=step)
        check_state(cluster, workers, step + 3, jobs.train_reference(step + 3))


def test_job_of_release_0_4_0_is_resized_once_it_has_functions(tmp_path):
    cluster = Cluster(extract_fixture("release-0.4.0-sharded.tar.xz", tmp_path) / "finished")
    # Another processor may round the stored steps differently, so the reference continues them.
    reference, stored = (
        jobs.create_training_state(),
        stepmark.load_state(cluster.run_dir, merge=True),
    )
    for key, value in reference.items():
        value.load_state_dict(stored[key])
    for step in range(3, 6):
        jobs.run_step(reference, step)
    changes = ["workers", "args", "code", *MACHINE_SETTINGS]
    try:
        cluster.run(TARGET, workers=3, allow_change=changes, continue_after=3)
    finally:
        cluster.kill()
    check_state(cluster, 3, 6, reference)
