"""A job loads a position into a TorchLoader's loader before `worker.steps`."""

from itertools import islice

import pytest

pytest.importorskip("torchdata")

from torch.utils import data
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark import DataError
from tests.cluster.pytorch.test_loader_epochs import RECORDS, group_by_epoch, run_job


class Stream(data.IterableDataset):
    def __iter__(self):
        return iter(RECORDS)


def load_position(loader):
    """Load the position after two batches into `loader`."""
    list(islice(loader, 2))
    position = loader.state_dict()
    if loader.num_workers:
        loader._iterator._shutdown_workers()
    loader.load_state_dict(position)
    return loader


@pytest.mark.parametrize("process_count", [0, 1])
@pytest.mark.parametrize(("resume_step", "max_batches"), [(1, 6), (5, 6), (8, 6), (6, 7), (8, 7)])
def test_position_applies_only_to_the_first_epoch(
    resume_step, max_batches, process_count, monkeypatch
):
    # A loader process then reports its variables only with its first batch, which is skipped.
    monkeypatch.setattr("stepmark.integrations.torch.variable_monitors.REPORT_INTERVAL_FACTOR", 1e9)
    first, second = (
        load_position(StatefulDataLoader(Stream(), 4, num_workers=process_count)) for _ in range(2)
    )
    batches, start = run_job(first, end_step=resume_step, max_batches=6)
    batches += run_job(second, start, max_batches=max_batches)[0]
    assert group_by_epoch(batches) == [RECORDS[8:], RECORDS, RECORDS]


@pytest.mark.xfail(strict=True, raises=DataError, reason="loaded_position_misapplied")
def test_position_shortens_the_first_epoch_of_a_map_style_dataset():
    batches, _ = run_job(load_position(StatefulDataLoader(RECORDS, 4)))
    assert group_by_epoch(batches) == [RECORDS[8:], RECORDS, RECORDS]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="loaded_position_misapplied")
def test_position_applies_after_a_call_of_state_dict():
    (loader := load_position(StatefulDataLoader(Stream(), 4))).state_dict()
    assert group_by_epoch(run_job(loader, max_batches=6)[0])[0] == RECORDS[8:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="loaded_position_misapplied")
def test_position_keeps_the_epoch_of_the_sampler():
    def create_loader():
        (sampler := data.DistributedSampler(RECORDS, 1, 0)).set_epoch(3)
        return load_position(StatefulDataLoader(RECORDS, 4, sampler=sampler))

    expected = next(iter(create_loader())).tolist()
    assert group_by_epoch(run_job(create_loader(), end_step=1)[0]) == [expected]
