"""Accelerate divides the work between the ranks, or the job is refused."""

from pathlib import Path

import pytest

import stepmark
from stepmark.errors import UsageError

torch = pytest.importorskip("torch")
data_loader = pytest.importorskip("accelerate.data_loader")

JOBS = Path(__file__).with_name("accelerate_jobs.py")
OPTIONS = {"workers": 2, "storage_nodes": 3, "environment": {"RANK": "0", "WORLD_SIZE": "1"}}


def test_ranks_train_one_model_on_disjoint_records(cluster):
    cluster.run(f"{JOBS}:train_on_prepared_batches", **OPTIONS)
    first, second = (stepmark.load_state(cluster.run_dir, rank) for rank in range(2))
    epochs = [first["records"][i : i + 20] + second["records"][i : i + 20] for i in (0, 20)]
    assert epochs[0] != epochs[1] and sorted(epochs[0]) == sorted(epochs[1]) == list(range(40))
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


@pytest.mark.parametrize(
    ("class_name", "options"),
    [
        ("DataLoaderDispatcher", {}),
        ("DataLoaderShard", {"skip_batches": 1}),
        ("DataLoaderShard", {"rng_types": ["torch"]}),
        ("DataLoaderShard", {"use_stateful_dataloader": False}),
    ],
)
def test_wrapper_that_selects_the_batches_itself_is_refused(monkeypatch, class_name, options):
    from accelerate.state import PartialState

    from stepmark.integrations.torch import TorchLoader

    monkeypatch.setattr(PartialState, "_shared_state", {})
    loader = getattr(data_loader, class_name)(
        range(4), **{"use_stateful_dataloader": True} | options
    )
    with pytest.raises(UsageError, match="dispatch_batches=False"):
        TorchLoader(loader)
