"""Rank 0 packs a validation set before the loop. Its records are the same each time."""

import io
import tarfile
import time

import stepmark


def write_shard(modification_time):
    with tarfile.open("validation.tar", "w", format=tarfile.GNU_FORMAT) as archive:
        member = tarfile.TarInfo("sample.txt")
        member.size, member.mtime = 5, modification_time
        archive.addfile(member, io.BytesIO(b"hello"))


def train(worker):
    if worker.rank == 0:
        write_shard(0 if "--fixed-time" in worker.args else int(time.time()))
    worker.all_reduce(1)
    validation_set = stepmark.TarDataset("validation.tar")
    validation_set.get_shard_sizes()
    for step in worker.steps({"count": 0}, range(200)):
        if step % 20 == 0:
            worker.emit(f"{step} {validation_set.read_records([0])}\n".encode())
        time.sleep(0.02)
