"""A job loads a position into a TorchLoader's loader before `worker.steps`."""

from itertools import islice

import pytest

pytest.importorskip("torchdata")

from torch.utils import data
from torchdata.stateful_dataloader import StatefulDataLoader

from stepmark import UsageError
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


class EpochStream(Stream):
    epoch = 3

    def set_epoch(self, epoch):
        self.epoch = epoch


def create_positioned_loader(kind):
    (sampler := data.DistributedSampler(RECORDS, 1, 0)).set_epoch(3)
    dataset = {"consumed": Stream(), "stream_epoch": EpochStream()}.get(kind, RECORDS)
    options = {"sampler": sampler} if kind == "sampler_epoch" else {}
    loader = load_position(StatefulDataLoader(dataset, 4, **options))
    if kind == "consumed":
        loader.state_dict()
    return loader


@pytest.mark.parametrize("kind", ["map_style", "sampler_epoch", "stream_epoch", "consumed"])
def test_position_that_cannot_be_applied_is_refused(kind):
    with pytest.raises(UsageError, match=r"loaded position.*`if batch.step < N: continue`"):
        run_job(create_positioned_loader(kind), end_step=1, max_batches=6)


def test_omitted_steps_replace_a_loaded_position():
    expected = [batch.tolist() for batch in create_positioned_loader("map_style")]
    batches, _ = run_job(StatefulDataLoader(RECORDS, 4), None, 6, lambda batch: batch.step < 2)
    assert [records for _, records, is_omitted in batches if not is_omitted] == expected


def test_stored_job_keeps_its_loaded_position(monkeypatch):
    monkeypatch.setenv("STEPMARK_RULES_VERSION", "2")
    monkeypatch.setattr("stepmark.data.rules.applied_rules", {})
    batches, _ = run_job(create_positioned_loader("map_style"), end_step=1)
    assert group_by_epoch(batches) == [RECORDS[8:12]]
