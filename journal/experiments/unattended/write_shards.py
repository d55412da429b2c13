"""Writes the same zstd JSONL shards to each destination, a directory or a URL."""

import argparse

import fsspec
import numpy as np
from backports import zstd

WORD_COUNT = 1000
WORD_BYTES = 8
WORDS_PER_RECORD = 512


def generate_shard(index, record_count):
    """Words have Zipf frequencies, so a model of bytes has something to learn."""
    words = np.random.default_rng(0).integers(ord("a"), ord("z"), (WORD_COUNT, WORD_BYTES), "u1")
    words[:, -1] = ord(" ")
    exponents = np.random.default_rng([1, index]).random((record_count, WORDS_PER_RECORD))
    texts = words[(WORD_COUNT**exponents).astype(int)]
    return zstd.compress(b"".join(b'{"text": "%b"}\n' % text.tobytes() for text in texts))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("destinations", nargs="+")
    parser.add_argument("--shards", type=int, default=200)
    options = parser.parse_args()
    record_counts = np.random.default_rng(2).integers(200, 1800, options.shards)
    total_bytes = 0
    for index, record_count in enumerate(record_counts):
        content = generate_shard(index, record_count)
        total_bytes += len(content)
        for destination in options.destinations:
            with fsspec.open(f"{destination}/{index:05}.jsonl.zst", "wb") as stream:
                stream.write(content)
    print(f"{options.shards} shards, {record_counts.sum()} records, {total_bytes} bytes")


if __name__ == "__main__":
    main()
