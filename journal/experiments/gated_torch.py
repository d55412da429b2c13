"""Measures the gates under DDP and FSDP2, with pinned `stepmark node` launchers on this host.

choice KIND FIRST_CORE CORES_PER_RANK THREAD_COUNT: prints the commits of a run without forcing.
steps FIRST_CORE OTHER_PYTHON: times steps against another installation, alternately.
See journal/gated-torch.md.
"""

import json
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import stepmark

RANK_COUNT = 3


def reduce_scalars(worker):
    def measure_seconds():
        start_time = time.perf_counter()
        for _ in range(100):
            worker.all_reduce(1.0)
        with Path(os.environ["CONTROL_DIRECTORY"], "steps").open("a") as file:
            file.write(f"[{worker.rank}, {(time.perf_counter() - start_time) / 100}, {{}}]\n")

    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=RANK_COUNT * 60)
    for _ in worker.steps({}, stepmark.Loader(dataset, batch_size=1)):
        measure_seconds()


@contextmanager
def run_job(first_core, core_count, *options, **settings):
    from tests.cluster.acceptance.machines import Machines

    job = "uneven_torch_job.py:train"
    if settings["kind"] == "scalar":
        job = "../../../journal/experiments/gated_torch.py:reduce_scalars"
    with tempfile.TemporaryDirectory() as directory:
        machines = Machines(Path(directory), RANK_COUNT)
        machines.configure(**settings)
        try:
            for index in range(RANK_COUNT):
                start = first_core + index * core_count
                os.sched_setaffinity(0, range(start, start + core_count))
                machines.start([index], "--create", "--no-trial-restore", *options, job=job)
            assert not any(p.wait() for p in machines.processes.values()), machines.read_logs()
            yield machines
        finally:
            machines.kill()


def print_choices(kind, first_core, core_count, thread_count):
    with run_job(
        int(first_core),
        int(core_count),
        "--checkpoint-steps=14",
        kind=kind,
        thread_count=int(thread_count),
        product_counts=[count * int(thread_count) for count in (120, 160, 320)],
        table_bytes=100 << 20,
        step_count=14 * 4 + 12,
        observes_gate=True,
    ) as machines:
        for path in machines.root.glob("*/events.jsonl"):
            for event in map(json.loads, path.read_text().splitlines()):
                if event["event"] == "commit":
                    print(
                        f"step {event['step']}: {event['gated_bytes'] / event['stored_bytes']:.0%}"
                        f" gated, latency {event['commit_latency_seconds']:.1f} s"
                    )
                elif event["event"] in ("abort", "failure"):
                    print(event)
        for rank in range(RANK_COUNT):
            rows = [row for row in machines.read_lines("steps") if row[0] == rank]
            counts = sum((Counter(row[2]) for row in rows[1:]), Counter())
            print(
                f"rank {rank}: step {statistics.fmean(row[1] for row in rows):.3f} s,"
                f" idle {rows[-1][2]['idle_seconds'] / len(rows):.3f} s, gate open in"
                f" {counts['open']} of {counts['open'] + counts['closed']} samples during compute"
            )


def compare_steps(first_core, other_python):
    from tests.cluster.harness import COMMAND

    cases = [("scalar", [0], 0)]
    cases += [(k, *c) for k in ("ddp", "fsdp") for c in (([0], 200), ([20, 30, 60], 30))]
    for kind, product_counts, step_count in cases:
        medians = {other_python: [], sys.executable: []}
        for COMMAND[0] in list(medians) * 3:
            settings = {"product_counts": product_counts, "step_count": step_count}
            with run_job(
                int(first_core), 1, "--checkpoint-steps=9999", kind=kind, table_bytes=8, **settings
            ) as machines:
                seconds = statistics.median(row[1] for row in machines.read_lines("steps"))
                medians[COMMAND[0]].append(round(1000 * seconds, 3))
        print(kind, product_counts, "ms, other and this:", *medians.values(), flush=True)


if __name__ == "__main__":
    {"choice": print_choices, "steps": compare_steps}[sys.argv[1]](*sys.argv[2:])
