"""Random augmentation in a loader's processes repeats after a resume."""

import random

import numpy as np
import pytest

torch = pytest.importorskip("torch")
pytest.importorskip("torchdata")

from torchdata.stateful_dataloader import StatefulDataLoader  # noqa: E402

from stepmark.data.source import InputContext  # noqa: E402
from stepmark.integrations.torch import TorchLoader  # noqa: E402


class AugmentedRecords:
    def __len__(self):
        return 10

    def __getitem__(self, index):
        return np.array([random.random(), np.random.random(), torch.rand(()).item()])


def read_batches(start_step=0, cursor=None, **options):
    """Return the random numbers of each step, and the cursor after each step."""
    torch.manual_seed(0)
    loader = StatefulDataLoader(AugmentedRecords(), batch_size=2, num_workers=2, **options)
    source = TorchLoader(loader, epochs=2)
    source.open(InputContext(0, 1, None, lambda own: [own], lambda *_: None))
    source.start(start_step, cursor)
    batches, cursors = [], []
    for _ in range(start_step, source.get_step_count()):
        batches.append(source.fetch_batch().records.tolist())
        cursors.append(source.get_cursor())
    source.close()
    return batches, cursors


@pytest.mark.parametrize("snapshot_interval", [1, 3])
def test_augmentation_repeats_after_each_resume(snapshot_interval):
    expected, cursors = read_batches(snapshot_every_n_steps=snapshot_interval)
    assert len(np.unique(expected)) == np.size(expected)
    previous_step = 0
    for step in (1, 2, 4, 5, 8):
        cursor, previous_step = cursors[step - previous_step - 1], step
        batches, cursors = read_batches(step, cursor, snapshot_every_n_steps=snapshot_interval)
        assert batches == expected[step:]


def test_seed_from_worker_init_fn_takes_effect():
    first, _ = read_batches(worker_init_fn=lambda _: np.random.seed(1))
    second, _ = read_batches(worker_init_fn=lambda _: np.random.seed(2))
    assert first != second
