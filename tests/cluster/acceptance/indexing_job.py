"""A job that sizes its schedule before the loop. Each rank has a cache, as on its own machine."""

import os
import signal
from pathlib import Path

import stepmark
from stepmark.worker.session import Session

KILLED_STEP = 5


def get_cache_directory(session):
    """Rank 0 moves to a machine with an empty cache in each generation."""
    rank = session.assignment.rank
    return Path(session.config.run_dir, "cache", f"{rank}-{rank or session.generation}")


Session.cache_directory = property(get_cache_directory)


class LoggedDataset(stepmark.JsonlDataset):
    def scan_shard(self, reader, rule):
        with Path(reader.path).with_name("scans.log").open("a") as log:
            log.write(f"{reader.file.name}\n")
        return super().scan_shard(reader, rule)


def train(worker):
    directory = Path(worker.args[0])
    dataset = LoggedDataset(directory / "*.jsonl")
    record_count = sum(dataset.get_shard_sizes())
    loader = stepmark.Loader(dataset, 2)
    step_count = worker.broadcast(loader.count_steps(worker))
    if worker.rank == 1:
        assert stepmark.JsonlDataset(directory / "000.jsonl").get_shard_sizes() == [6]
    for batch in worker.steps({}, loader):
        if (worker.rank, batch.step) == (0, KILLED_STEP) and not (directory / "a.jsonl").exists():
            (directory / "a.jsonl").write_text("1\n")
            os.kill(os.getpid(), signal.SIGKILL)
        for record in batch.records:
            worker.emit(f"{record['id']} {record_count} {step_count}\n".encode())
