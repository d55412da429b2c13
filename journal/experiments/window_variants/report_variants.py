"""Prints C and the upload times of each variant. Usage: python report_variants.py DIRECTORY

DIRECTORY has the --results directories of all machines. Times are seconds from the snapshot.
"""

import gzip
import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from stepmark.bench import cost
from stepmark.bench.replay import compute_replayed_delays
from stepmark.bench.run_log import read_run_log

WARM_UP_COUNT = 3


def describe_upload(upload, snapshot_time):
    times, numbers, states, sizes, latencies = np.array(upload["chunks"]).T
    ends = sorted(times[numbers == number].max() for number in set(numbers))
    in_waits = latencies[(states < 2) & (latencies > 0)]
    return {
        "sent": upload["end_time"] - snapshot_time,
        "k streams sent": upload["start_time"] + ends[upload["data_count"] - 1] - snapshot_time,
        "MB open": sizes[states == 0].sum() / 1e6,
        "MB in guard": sizes[states == 1].sum() / 1e6,
        "MB working": sizes[states == 2].sum() / 1e6,
        "MB forced": upload["forced_bytes"] / 1e6,
        "ack ms, p90": 1000 * np.quantile(in_waits if len(in_waits) else [0], 0.9),
        "sender CPU": upload["cpu_seconds"],
    }


def format_mean(samples):
    mean, interval = cost.estimate_mean(list(samples))
    return f"{mean:.2f} ± {interval[1] - mean:.2f}" if interval else f"{mean:.2f}"


def main():
    directory, uploads = Path(sys.argv[1]), defaultdict(list)
    for path in directory.rglob("uploads.gz"):
        for upload in map(json.loads, gzip.decompress(path.read_bytes()).splitlines()):
            uploads[upload["generation"], upload["attempt"]].append(upload)
    cost.WARM_UP_CHECKPOINTS = 0
    log = read_run_log(directory)
    cycles, columns = defaultdict(list), defaultdict(lambda: defaultdict(list))
    for index, cycle in enumerate(cost.find_cycles(log, log.compute_periods())):
        commit = cycle.commit
        if not (traces := uploads[commit["generation"], commit["attempt"]]):
            continue
        latency, variant = commit["commit_latency_seconds"], traces[0]["variant"]
        rows = [describe_upload(trace, commit["time"] - latency) for trace in traces]
        figures = {f"C {kind}": cycle.compute_delay(kind) for kind in cost.DURATIONS}
        figures |= {"L": latency} | {name: np.mean([r[name] for r in rows]) for name in rows[0]}
        figures["MB working, worst rank"] = max(row["MB working"] for row in rows)
        if not index:
            print("attempt", "variant", *figures, sep=" | ")
        print(commit["attempt"], variant, *(f"{v:.2f}" for v in figures.values()), sep=" | ")
        if index >= WARM_UP_COUNT:
            cycles[variant].append(cycle)
            for name, value in figures.items():
                columns[name][variant].append(value)
    columns["C replayed"] = {name: compute_replayed_delays(c) for name, c in cycles.items()}
    print("\nMeans and 95% intervals", *(f"{n} ({len(c)})" for n, c in cycles.items()), sep=" | ")
    for name, samples in columns.items():
        print(name, *map(format_mean, samples.values()), sep=" | ")


if __name__ == "__main__":
    main()
