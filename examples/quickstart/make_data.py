"""Writes data/shard-*.jsonl: 40,000 labelled points in four files of unequal size."""

import json
import sys
from pathlib import Path

import numpy as np

directory = Path(sys.argv[1] if len(sys.argv) > 1 else "data")
directory.mkdir(parents=True, exist_ok=True)
rng = np.random.default_rng(0)
true_weights = rng.normal(size=16)
for index, record_count in enumerate([4_000, 8_000, 12_000, 16_000]):
    features = rng.normal(size=(record_count, 16)).round(3)
    labels = (features @ true_weights + rng.logistic(size=record_count) > 0).astype(int)
    records = ({"x": x, "y": y} for x, y in zip(features.tolist(), labels.tolist(), strict=True))
    lines = (json.dumps(record) + "\n" for record in records)
    (directory / f"shard-{index}.jsonl").write_text("".join(lines))
print(f"wrote 4 shards to {directory}")
