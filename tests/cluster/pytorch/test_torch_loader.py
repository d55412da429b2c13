"""TorchLoader resumes at any step with the batches of an uninterrupted run."""

import pytest

torch = pytest.importorskip("torch")
pytest.importorskip("torchdata")

from torch.utils import data  # noqa: E402
from torchdata.stateful_dataloader import StatefulDataLoader  # noqa: E402
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler  # noqa: E402

from stepmark import DataError, UsageError  # noqa: E402
from stepmark.data.source import EndOfInput, InputContext  # noqa: E402
from stepmark.integrations.torch import TorchLoader  # noqa: E402
from tests.cluster.pytorch.resumable_index import ResumableIndex  # noqa: E402
from tests.unit.state.helpers import capture_state, restore_state  # noqa: E402

RECORDS = list(range(7))


class Stream(ResumableIndex, data.IterableDataset):
    """Divides RECORDS between the loader's processes, and has no length."""

    def __iter__(self):
        info = data.get_worker_info()
        share = RECORDS[info.id :: info.num_workers] if info else RECORDS
        yield from self.skip_records(share)


OPTIONS = {
    "shuffle": lambda: {"shuffle": True},
    "generator": lambda: {"shuffle": True, "generator": torch.Generator().manual_seed(3)},
    "random_sampler": lambda: {"sampler": data.RandomSampler(RECORDS)},
    "distributed": lambda: {"sampler": data.DistributedSampler(RECORDS, 1, 0)},
    "stateful_distributed": lambda: {"sampler": StatefulDistributedSampler(RECORDS, 1, 0)},
    "stream": lambda: {"dataset": Stream()},
}


def open_source(source, peer_batch_count):
    source.open(
        InputContext(0, 2, None, lambda own: [own, b"%d" % peer_batch_count], lambda *_: None)
    )
    return source


def run_steps(kind, num_workers, peer_batch_count, start_step=0, snapshot=None):
    """Return each step's records and global random number, and the snapshot after each step."""
    torch.manual_seed(0)
    options = {"dataset": RECORDS, "batch_size": 3, "num_workers": num_workers} | OPTIONS[kind]()
    max_batches = 4 if kind == "stream" else None
    source = TorchLoader(StatefulDataLoader(**options), epochs=2, max_batches=max_batches)
    open_source(source, peer_batch_count)
    source.start(start_step, snapshot and restore_state({}, memoryview(snapshot), 1))
    steps, snapshots = [], []
    for _ in range(start_step, source.get_step_count()):
        try:
            batch = source.fetch_batch()
        except EndOfInput:
            break
        records = [] if batch.records is None else batch.records.tolist()
        steps.append((batch.step, batch.epoch, records, torch.rand(()).item()))
        state = {}
        capture = capture_state(state, source.get_cursor())
        snapshots.append(bytearray(capture.size_bytes))
        capture.write_into(memoryview(snapshots[-1]), 1)
    source.close()
    return steps, snapshots


@pytest.mark.parametrize("kind", OPTIONS)
@pytest.mark.parametrize(("num_workers", "peer_batch_count"), [(0, 0), (0, 5), (2, 4)])
def test_resume_at_every_step(kind, num_workers, peer_batch_count):
    expected, snapshots = run_steps(kind, num_workers, peer_batch_count)
    orders = [
        [r for _, e, records, _ in expected if e == epoch for r in records] for epoch in (0, 1)
    ]
    assert [sorted(order) for order in orders] == [RECORDS] * 2
    assert kind == "stream" or orders[0] != orders[1]
    for step in range(1, len(expected)):
        # Each run resumes from a snapshot of the previous resumed run.
        steps, snapshots = run_steps(kind, num_workers, peer_batch_count, step, snapshots[0])
        assert steps == expected[step:]


def test_batches_beyond_max_batches_are_not_dropped():
    source = open_source(TorchLoader(StatefulDataLoader(Stream()), max_batches=2), 0)
    source.start(0, None)
    batch = source.fetch_batch()
    with pytest.raises(DataError, match="more than 2 batches"):
        source.fetch_batch()
    with pytest.raises(UsageError, match="after the next batch was requested"):
        _ = batch.records


@pytest.mark.parametrize(
    ("loader", "message"),
    [
        (data.DataLoader(RECORDS), "got DataLoader"),
        (StatefulDataLoader(RECORDS, in_order=False), "in_order"),
        (StatefulDataLoader(Stream()), "pass max_batches"),
    ],
)
def test_loader_that_cannot_resume_is_refused(loader, message):
    with pytest.raises(UsageError, match=message):
        TorchLoader(loader)


def test_fingerprint_changes_with_the_length_of_the_dataset():
    first, second = (
        open_source(TorchLoader(StatefulDataLoader(range(length), batch_size=4)), 0)
        for length in (7, 8)
    )
    assert first.get_step_count() == second.get_step_count()
    assert first.get_fingerprint() != second.get_fingerprint()
