"""Times the commands that need a real job's input, metrics and logs. See command-timings.md.

Run from the repository root: python -m journal.experiments.job_command_timings WORK_DIRECTORY
"""

import argparse
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np

import stepmark
from stepmark.protocol.logs import ENTRY_DIRECTORY_NAME, MAX_FILE_BYTES, LogEntry

TARGET = f"{__file__}:train"
# Ranks, steps, records, shards, batch size, arrays of 16 KiB, calls of worker.log in a step.
SIZES = {
    "small": (4, 100, 10_000, 10, 64, 10, 1),
    "large": (16, 1000, 10**9, 20_000, 4096, 2000, 64),
}
LOG_RANK_COUNT = 64


def train(worker):
    _, step_count, record_count, shard_count, batch_size, array_count, call_count = SIZES[
        worker.args[0]
    ]
    rng = np.random.default_rng(1)
    state = {"layers": [rng.random(2048) for _ in range(array_count)]}
    dataset = stepmark.GeneratedDataset(
        np.negative, record_count=record_count, shard_count=shard_count, version="1"
    )
    loader = stepmark.Loader(dataset, global_batch_size=batch_size, max_steps=step_count)
    for batch in worker.steps(state, loader, replicated_keys=["layers"]):
        total = worker.all_reduce(int(batch.records.sum()))
        state["layers"][batch.step % array_count] += total
        for index in range(call_count):
            worker.log({"loss": 1 / (1 + batch.step), "rate": 1e-3, f"norm{index % 8}": total})
        worker.emit(f"{batch.step} {total}\n".encode())
        print(f"step {batch.step}: {total}")


def write_large_logs(run_dir):
    """Fill one file for each rank with entries of one line, which are the slowest to read."""
    for rank in range(LOG_RANK_COUNT):
        text = "loss 0.123456, learning rate 0.001, gradient norm 1.234567, 12345 tokens/s\n"
        entries = (
            LogEntry(1.8e9 + step + rank / 100, f"host{rank}", rank, 1, step, text)
            for step in range(MAX_FILE_BYTES // 180)
        )
        path = run_dir / ENTRY_DIRECTORY_NAME / f"rank-{rank}.jsonl"
        path.write_bytes(msgspec.json.Encoder().encode_lines(entries))


def create_run_arguments(size, run_dir, worker_count, *options):
    options = ["--dir", run_dir, "--workers", worker_count, "--failure-timeout", 30, *options]
    return ["run", TARGET, "--no-trial-restore", *map(str, options), "--", size]


def list_commands(size, run_dir, destination):
    rank_count, step_count = SIZES[size][:2]
    reads = {
        "status": ["status"],
        "output": ["output"],
        "checkpoints": ["checkpoints"],
        "records-step": ["records", "--step", step_count // 2],
        "records-id": ["records", "--id", 1234],
        "audit": ["audit"],
        "audit-all": ["audit", "--all-ranks"],
        "jsonl": ["metrics", "--format", "jsonl"],
        "csv": ["metrics", "--format", "csv"],
        "tensorboard": ["metrics", "--format", "tensorboard", "--output", destination],
        "report": ["report", "--output", f"{destination}.html"],
        "logs-rank": ["logs", "--rank", 3],
        "logs": ["logs"],
        "logs-json": ["logs", "--json"],
        "dcp": ["export", destination, "--format", "dcp"],
    }
    stop_option = ["--stop-at-step", step_count - 9]
    check = ["check", TARGET, "--workers", 4, "--steps", 50]
    return {name: [*arguments, "--dir", run_dir] for name, arguments in reads.items()} | {
        "resume": create_run_arguments(size, destination, rank_count, *stop_option),
        "resize": create_run_arguments(
            size, destination, rank_count // 2, *stop_option, "--allow-change", "workers"
        ),
        "check": [*check, "--", size],
        "check-prestart": [*check, "--prestart", "--", size],
    }


def main():
    from journal.experiments.command_timings import format_results, time_command

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("commands", nargs="*", help="default: all")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    destination = options.directory / "destination"
    for size, (rank_count, step_count, *_) in SIZES.items():
        if not (run_dir := options.directory / size).exists():
            steps = ["--milestone-steps", step_count // 20, "--stop-at-step", step_count - 10]
            arguments = create_run_arguments(size, run_dir, rank_count, *steps)
            command = [sys.executable, "-m", "stepmark", *arguments]
            assert subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 75
            if size == "large":
                write_large_logs(run_dir)
        for name, arguments in list_commands(size, run_dir, destination).items():
            if options.commands and name not in options.commands:
                continue
            results, is_resume = [], arguments[0] == "run"
            for _ in range(options.repeats):
                if is_resume:
                    ignore = shutil.ignore_patterns(ENTRY_DIRECTORY_NAME)
                    shutil.copytree(run_dir, destination, ignore=ignore)
                command = ["-m", "stepmark", *map(str, arguments)]
                results.append(time_command(command, 75 if is_resume else 0))
                shutil.rmtree(destination, ignore_errors=True)
            print(f"{size} {name:14} {format_results(results)}", flush=True)


if __name__ == "__main__":
    main()
