"""Accelerate divides the work between the ranks, or the job is refused."""

from contextlib import closing
from pathlib import Path

import pytest

import stepmark
from stepmark.errors import UsageError
from tests.cluster.pytorch.local_loop import LocalLoop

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="accelerate_misses_epoch_end")
def test_accumulation_ends_with_the_epoch(monkeypatch):
    from accelerate import Accelerator, DataLoaderConfiguration, state

    from stepmark.integrations.torch import TorchLoader

    for cls in (state.PartialState, state.AcceleratorState, state.GradientState):
        monkeypatch.setattr(cls, "_shared_state", {})
    configuration = DataLoaderConfiguration(use_stateful_dataloader=True)
    accelerator = Accelerator(
        cpu=True, gradient_accumulation_steps=2, dataloader_config=configuration
    )
    loader = accelerator.prepare(torch.utils.data.DataLoader(range(3)))
    loop, sync_flags = LocalLoop(None, {}, TorchLoader(loader), None, None), []
    with closing(loop):
        while not loop.is_at_end():
            loop.begin_step()
            with accelerator.accumulate():
                sync_flags.append(accelerator.sync_gradients)
            loop.end_step()
    assert sync_flags == [False, True, True]
