"""Datasets and samplers that draw from the global generators repeat after a resume."""

import random

import numpy as np
import pytest

torch = pytest.importorskip("torch")
pytest.importorskip("torchdata")

from torch.utils import data  # noqa: E402
from torchdata.stateful_dataloader import StatefulDataLoader  # noqa: E402

from stepmark.data.source import InputContext  # noqa: E402
from stepmark.integrations.torch import TorchLoader  # noqa: E402
from tests.cluster.pytorch.resumable_index import ResumableIndex  # noqa: E402
from tests.unit.state.helpers import restore_state, take_snapshot  # noqa: E402


class ShuffledStream(data.IterableDataset):
    """Shuffles when it starts, and adds noise to each record. Process 0 runs out first."""

    def __iter__(self):
        info = data.get_worker_info()
        share = [range(2), range(2, 8)][info.id] if info else range(8)
        for record in self.skip_records(np.random.permutation(share)):
            yield record + (random.random() + torch.rand(()).item()) / 2

    def skip_records(self, records):
        return records


class ResumableStream(ResumableIndex, ShuffledStream):
    pass


class ShuffledSampler(data.Sampler):
    def __len__(self):
        return 8

    def __iter__(self):
        yield from random.sample(range(8), 8)


class ShuffledRecords(list):
    def set_epoch(self, epoch):
        self[:] = random.sample(range(8), 8)


OPTIONS = {
    "stateless": lambda: {"dataset": ShuffledStream()},
    "stateful": lambda: {"dataset": ResumableStream()},
    "sampler": lambda: {"dataset": list(range(8)), "sampler": ShuffledSampler()},
    "set_epoch": lambda: {"dataset": ShuffledRecords(range(8))},
}


def run_steps(options, start_step=0, snapshot=None, report_progress=lambda *_: None):
    """Return each step's records and the job's own random number, and the snapshots."""
    random.seed(0), np.random.seed(0), torch.manual_seed(0)
    source = TorchLoader(StatefulDataLoader(batch_size=2, **options), epochs=2, max_batches=4)
    source.open(InputContext(0, 1, None, lambda own: [own], report_progress))
    source.start(start_step, snapshot and restore_state({}, snapshot, 1))
    steps, snapshots = [], []
    for _ in range(start_step, source.get_step_count()):
        records = source.fetch_batch().records.tolist()
        steps.append((records, random.random() + np.random.random() + torch.rand(()).item()))
        snapshots.append(take_snapshot({}, source.get_cursor()))
    source.close()
    return steps, snapshots


@pytest.mark.parametrize(
    ("kind", "num_workers"), [*((kind, 0) for kind in OPTIONS), ("stateful", 2), ("sampler", 2)]
)
def test_records_repeat_after_each_resume(kind, num_workers):
    expected, snapshots = run_steps(OPTIONS[kind]() | {"num_workers": num_workers})
    records = [record for batch, _ in expected for record in batch]
    assert sorted(map(int, records[:8])) == sorted(map(int, records[8:])) == list(range(8))
    assert records[:8] != records[8:]
    previous_step = 0
    for step in (1, 3, 4, 6):
        snapshot, previous_step = snapshots[step - previous_step - 1], step
        options = OPTIONS[kind]() | {"num_workers": num_workers}
        steps, snapshots = run_steps(options, step, snapshot)
        assert steps == expected[step:]
