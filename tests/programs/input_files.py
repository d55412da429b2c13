"""The input files of the programs: 4 shards of 32 records in each format."""

import gzip
import io
import json
import tarfile

import numpy as np
import pyarrow

from stepmark.compatibility import zstd

SHARD_COUNT = 4
SHARD_SIZE = 32
WORDS = ["the", "a", "cat", "dog", "bird", "sees", "follows", "small", "large", "and", "runs"]


def create_record(record_id):
    rng = np.random.default_rng(record_id)
    features = rng.normal(size=4)
    return {
        "id": record_id,
        "features": features.tolist(),
        "label": int(features.sum() > 0),
        "text": " ".join(rng.choice(WORDS, rng.integers(3, 12))),
    }


def write_tar_shard(path, records):
    with tarfile.open(path, "w") as archive:
        for record in records:
            fields = {"cls": str(record["id"]), "json": json.dumps(record), "txt": record["text"]}
            for extension, text in fields.items():
                member = tarfile.TarInfo(f"{record['id']:04}.{extension}")
                member.size = len(text)
                archive.addfile(member, io.BytesIO(text.encode()))


def write_input_files(directory):
    """Write shard-N in each format. The .npy and .bin files hold tokens below 32."""
    directory.mkdir(parents=True)
    for index in range(SHARD_COUNT):
        path = directory / f"shard-{index}"
        records = [create_record(index * SHARD_SIZE + offset) for offset in range(SHARD_SIZE)]
        lines = "".join(json.dumps(record) + "\n" for record in records).encode()
        path.with_suffix(".jsonl").write_bytes(lines)
        path.with_suffix(".jsonl.gz").write_bytes(gzip.compress(lines))
        path.with_suffix(".jsonl.zst").write_bytes(zstd.compress(lines))
        table = pyarrow.Table.from_pylist(records)
        with pyarrow.ipc.new_stream(path.with_suffix(".arrow"), table.schema) as writer:
            writer.write(table)
        np.random.default_rng(index).integers(32, size=259, dtype="u2").tofile(f"{path}.bin")
        write_tar_shard(path.with_suffix(".tar"), records)
        np.save(path, np.random.default_rng(index).integers(32, size=(SHARD_SIZE, 8)))
