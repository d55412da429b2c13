"""Times every reading command on a small and a large run. See journal/command-timings.md.

Run from the repository root: python -m journal.experiments.command_timings WORK_DIRECTORY

The runs are synthetic archives that real agents import into five real storage nodes.
"""

import argparse
import itertools
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np

from stepmark.launch.launcher import SilentObserver, run_launch
from stepmark.launch.plan import plan_local_cluster
from stepmark.parts.archive import RECORD_NAME, get_object_name
from stepmark.parts.blocks import BlockView, combine_digests
from stepmark.parts.external_directory import open_external_directory
from stepmark.parts.layout import PartFooter, encode_footer
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import (
    NO_VERSION,
    Checkpoint,
    ControlRecord,
    IndexSection,
    LaunchSection,
    ObjectKey,
    OutputSegment,
    Part,
    StoredObject,
)
from stepmark.reader.job import Job
from tests.unit.state.helpers import capture_state
from tests.unit.tools.event_logs import create_long_log

MAX_AGENT_COUNT = 24
STEPS = (100, 200)
SEGMENT_BYTES = 128 << 10
# Ranks, tensors of 16 floats per rank, output segments per rank, commits in the event log.
SIZES = {"small": (4, 10, 1, 10), "large": (512, 10_000, 8, 3000)}


def write_archive(url, rank_count, tensor_count, segment_count):
    directory, rng = open_external_directory(url), np.random.default_rng(1)
    state = {f"layer{i}": np.zeros(16, np.float32) for i in range(tensor_count)}
    capture = capture_state(state)
    buffer = bytearray(capture.size_bytes)
    capture.write_into(memoryview(buffer), 1)
    attempts, output_size = itertools.count(), segment_count * SEGMENT_BYTES

    def store_object(data, rank, kind):
        digest = combine_digests(BlockView(memoryview(data)).compute_block_digests())
        stored = StoredObject(ObjectKey(0, next(attempts), rank, kind), len(data), digest, 1, ())
        directory.write(get_object_name(stored), data)
        return stored

    def create_part(rank, step):
        footer = encode_footer(PartFooter(rank, step, len(buffer), 0, output_size, 0))
        stored = store_object(buffer + footer, rank, "part")
        return Part(stored.size, stored.digest, stored, output_size=output_size)

    def create_segment(rank, offset):
        stored = store_object(rng.bytes(SEGMENT_BYTES), rank, "output")
        return OutputSegment(offset, SEGMENT_BYTES, stored)

    ranks, offsets = range(rank_count), range(0, output_size, SEGMENT_BYTES)
    checkpoints = tuple(
        Checkpoint(step, 1, 1, time.time(), tuple(create_part(rank, step) for rank in ranks))
        for step in STEPS
    )
    outputs = {rank: tuple(create_segment(rank, offset) for offset in offsets) for rank in ranks}
    record = ControlRecord(
        1,
        NO_VERSION,
        launch=LaunchSection(world_size=rank_count),
        index=IndexSection(checkpoints=checkpoints, outputs=outputs),
    )
    directory.write(RECORD_NAME, encode_envelope(record))


def import_archive(url, run_dir, rank_count):
    class StoppingObserver(SilentObserver):
        def show_status(self, status):
            if status.is_leader and status.committed_step and "importing" not in status.message:
                with closing(Job.open_directory(run_dir)) as job:
                    job.get_status([Command("stop")])

    config = JobConfig(target="json:loads", workers=rank_count, archive_url=url)
    with ExitStack() as resources:
        # With fewer agents than ranks the target is never called.
        spare_count = min(MAX_AGENT_COUNT - rank_count, -1)
        plan = plan_local_cluster(resources, run_dir, config, spare_count, 1)
        status = run_launch(plan, StoppingObserver())
    assert status.state == "stopped", status


def build_run(run_dir, rank_count, tensor_count, segment_count, commit_count):
    url = f"{run_dir}-archive"
    write_archive(url, rank_count, tensor_count, segment_count)
    start_time = time.perf_counter()
    import_archive(url, run_dir, rank_count)
    print(f"{run_dir.name}: import took {time.perf_counter() - start_time:.1f} s", flush=True)
    shutil.rmtree(url)
    create_long_log(commit_count).write(run_dir / "events.jsonl")


def list_commands(run_dir, destination):
    arguments = {
        "status": ["status"],
        "checkpoints": ["checkpoints"],
        "metrics": ["metrics"],
        "report": ["report", "--output", f"{destination}.html"],
        "output-rank": ["output", "--rank", "3"],
        "output": ["output"],
        "verify": ["verify"],
        "export-rank": ["export", destination, "--rank", "3"],
        "export": ["export", destination],
        "archive": ["archive", destination],
        "pin": ["pin", "--step", str(STEPS[0])],
    }
    commands = {name: ["-m", "stepmark", *a, "--dir", run_dir] for name, a in arguments.items()}
    loading = "import stepmark, sys; stepmark.load_state(sys.argv[1], 3)"
    return {
        "help": ["-m", "stepmark", "--help"],
        **commands,
        "load_state": ["-c", loading, run_dir],
    }


def time_command(arguments, exit_code=0):
    """Return wall seconds, CPU seconds, and the peak memory of the largest process in MB."""
    start_time = time.perf_counter()
    process = subprocess.Popen([sys.executable, *arguments], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert os.waitstatus_to_exitcode(status) == exit_code, arguments
    return time.perf_counter() - start_time, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1000


def format_results(results):
    wall, cpu, memory = map(sorted, zip(*results, strict=True))
    return (
        f"wall {wall[0]:6.2f} to {wall[-1]:6.2f} s, "
        f"CPU {cpu[0]:6.2f} to {cpu[-1]:6.2f} s, {memory[-1]:4.0f} MB"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("commands", nargs="*", help="default: all")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    destination = options.directory / "destination"
    for size, parameters in SIZES.items():
        run_dir = options.directory / size
        if not run_dir.exists():
            # A job counts as running for as long as the process that launched it lives.
            builder = multiprocessing.Process(target=build_run, args=(run_dir, *parameters))
            builder.start()
            builder.join()
            assert builder.exitcode == 0
        for name, arguments in list_commands(run_dir, destination).items():
            if options.commands and name not in options.commands:
                continue
            results = []
            for _ in range(options.repeats):
                results.append(time_command(arguments))
                shutil.rmtree(destination, ignore_errors=True)
            print(f"{size} {name:12} {format_results(results)}", flush=True)


if __name__ == "__main__":
    main()
