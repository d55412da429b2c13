"""The memory of a large window is reused only after the window has been freed."""

import numpy as np

import stepmark
from stepmark import buffer_pool
from stepmark.data import InputContext


def test_batches_keep_their_records_when_later_windows_reuse_the_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(buffer_pool, "MINIMUM_BYTES", 1)
    records = np.random.default_rng(0).integers(256, size=(2048, 4096), dtype=np.uint8)
    records.tofile(tmp_path / "0.bin")
    dataset = stepmark.BinaryDataset(tmp_path / "0.bin", 4096)
    loader = stepmark.Loader(dataset, global_batch_size=64, shuffle_blocks=4)
    loader.open(InputContext(0, 1, tmp_path / "cache", lambda m: [m], lambda *_: None))
    loader.start(0, None)
    fetched = (loader.fetch_batch() for _ in range(loader.get_step_count()))
    batches = [(batch.ids, batch.records) for batch in fetched]
    loader.close()
    assert sorted(np.concatenate([ids for ids, _ in batches])) == list(range(2048))
    assert all(np.array_equal(rows, records[ids]) for ids, rows in batches)
