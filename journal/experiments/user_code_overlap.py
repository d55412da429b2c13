"""Milliseconds for a step and its batch: OMP_NUM_THREADS=1 python user_code_overlap.py [PREFETCH]

Run it with the interpreters of two releases. Their checksums must be equal.
"""

import json
import sys
import tempfile
import time
import zlib
from pathlib import Path

import numpy as np

import stepmark

STEP_COUNT, BATCH_SIZE = 60, 64
MATRIX = np.random.default_rng(0).random((500, 500))
IMAGES = np.random.default_rng(0).integers(256, size=(64, 256, 256, 3), dtype=np.uint8)


def measure_loader(name, dataset, transform=None):
    options = {"prefetch": int(sys.argv[1])} if sys.argv[1:] else {}
    loader = stepmark.Loader(
        dataset, BATCH_SIZE, epochs=None, max_steps=STEP_COUNT + 1, transform=transform, **options
    )
    batches, checksum = iter(loader), 0
    next(batches)
    start_time = time.perf_counter()
    for batch in batches:
        checksum = zlib.crc32(np.array(batch.records), checksum)
        MATRIX @ MATRIX @ MATRIX
    print(f"{name} {(time.perf_counter() - start_time) / STEP_COUNT * 1e3:.1f} {checksum:08x}")


with tempfile.TemporaryDirectory() as directory:
    rng, path = np.random.default_rng(0), Path(directory, "0.jsonl")
    path.write_text("".join(json.dumps(rng.bytes(2000).hex()) + "\n" for _ in range(4000)))
    texts = stepmark.JsonlDataset(path)
    images = stepmark.GeneratedDataset(lambda ids: [IMAGES[i % 64] for i in ids], record_count=9999)
    measure_loader("trivial", texts, lambda text, _: len(text))
    measure_loader("python", texts, lambda text, _: sum(ord(character) for character in text))
    measure_loader("zlib", texts, lambda text, _: len(zlib.compress(text.encode())))
    measure_loader("tokenize", stepmark.PackedDataset(texts, 4000, lambda t: list(map(ord, t))))
    measure_loader("crop", images, lambda image, _: image[:8, :8])
