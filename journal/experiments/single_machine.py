"""Runs `stepmark bench` and prints a short summary, with C split along the critical path.

Usage, from the repository root:
    python -m journal.experiments.single_machine [--variants A,B] [--tls] [--python P] BENCH_FLAGS

See upload_variants/sitecustomize.py for the variants, and journal/single-machine.md for results.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from dataclasses import astuple
from pathlib import Path
from statistics import fmean, median, stdev

from stepmark.bench.cost import find_cycles, select_measured_commits
from stepmark.bench.run_log import read_run_log
from tests.tls_files import create_tls_files

COMPONENTS = ("pause", "queue", "work", "update", "exchange")


def split_period(period, steps):
    """Return the seconds of each component, on the rank that reached the exchange last."""
    step = max(period.ranks, key=lambda step: step.exchange_end_time - step.exchange_seconds)
    previous = steps[step.generation, step.step - 1, step.rank]
    return (
        step.between_seconds,
        step.work_seconds - step.work_cpu_seconds,
        step.work_cpu_seconds,
        previous.end_time - previous.exchange_end_time,
        step.exchange_seconds,
    )


def split_cycle(cycle, steps):
    busy, quiet = (
        zip(*(split_period(period, steps) for period in periods), strict=True)
        for periods in (cycle.busy, cycle.baseline)
    )
    return [sum(b) - len(b) * fmean(q) for b, q in zip(busy, quiet, strict=True)]


def format_mean(samples):
    """Milliseconds, with the standard error."""
    error = stdev(samples) / len(samples) ** 0.5 if len(samples) > 1 else 0
    return f"{1e3 * fmean(samples):.0f}+-{1e3 * error:.0f}"


def print_variants(directory, variants, worker_count):
    log, cpu_seconds = read_run_log(directory), Counter()
    steps = {(step.generation, step.step, step.rank): step for step in log.steps}
    for role, attempt, seconds in map(json.loads, (directory / "cpu").read_text().splitlines()):
        cpu_seconds[role, attempt] += seconds / worker_count
    cycles, commits = defaultdict(list), defaultdict(list)
    for cycle in find_cycles(log, log.compute_periods()):
        cycles[variants[cycle.commit["attempt"] % len(variants)]].append(cycle)
    for commit in select_measured_commits(log):
        commits[variants[commit["attempt"] % len(variants)]].append(commit)
    print(f" period={median(period.seconds for period in log.compute_periods()):.3f}")
    for variant, group in sorted(commits.items()):
        latency = median(commit["commit_latency_seconds"] for commit in group)
        line = f" {variant} L={latency:.2f} cpu=" + "+".join(
            f"{1e3 * median(cpu_seconds[role, commit['attempt']] for commit in group):.0f}"
            for role in ("send", "receive", "verify")
        )
        if samples := cycles[variant]:
            line += f" n={len(samples)} C=" + "/".join(
                format_mean([cycle.compute_delay(correct) for cycle in samples])
                for correct in ("raw", "drift_corrected")
            )
            columns = zip(*(split_cycle(cycle, steps) for cycle in samples), strict=True)
            for name, column in zip(COMPONENTS, columns, strict=True):
                line += f" {name}={1e3 * fmean(column):.0f}"
        print(line)


def print_report(report):
    pause, step, latency = report["pause"], report["step"], report["commit_latency"]
    projection = report["projected_lost_time"]
    metrics = {
        "correct": report["correct"],
        "aborts": report["aborts"],
        "generations": report["generations"],
        "start": report["cold_start_seconds"],
        "step": step["seconds"],
        "exchange": step["exchange_seconds"],
        "library": step["library_fraction"],
        "pause": pause["median_seconds"],
        "slowest": pause["slowest_rank_seconds"],
        "copy": pause["plain_copy_seconds"],
        "L": latency["median_seconds"],
        "Lmax": latency["max_seconds"],
        "wire_mb": (report["bytes"]["wire_per_checkpoint"] or 0) / 1e6,
        "memory_mb": report["peak_slot_memory_bytes"] / 1e6,
        "coordinator": report["coordinator_cpu_cores"],
        "lost": projection and projection["raw"]["fraction"],
        **report.get("step_overhead", {}),
    }
    values = " ".join(f"{name}={value:.4g}" for name, value in metrics.items() if value is not None)
    print(report["label"], values, f"R={[fault['recovery_seconds'] for fault in report['faults']]}")


def main():
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--variants", default="default")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--python", default=sys.executable, help="of another checkout")
    parser.add_argument("--plain", action="store_true", help="patch nothing, and log no CPU time")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--timeout-seconds", type=float, help="then summarize the logs so far")
    arguments, bench_flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=".", ignore_cleanup_errors=True) as name:
        directory = Path(name).resolve()
        (directory / "cpu").touch()
        environment = dict(os.environ)
        if not arguments.plain:
            environment["PYTHONPATH"] = str(Path(__file__).resolve().parent / "upload_variants")
            environment["UPLOAD_VARIANTS"] = arguments.variants
            environment["UPLOAD_CPU_LOG"] = str(directory / "cpu")
        if arguments.tls:
            environment["UPLOAD_TLS_FILES"] = json.dumps(astuple(create_tls_files(directory)))
        command = [arguments.python, "-m", "stepmark", "bench", "--keep-files", "--dir", directory]
        command += ["--workers", str(arguments.workers), *bench_flags]
        try:
            result = subprocess.run(
                command, env=environment, capture_output=True, timeout=arguments.timeout_seconds
            )
        except subprocess.TimeoutExpired:
            print("stopped at the timeout, so the output is unchecked")
        else:
            if not result.stdout:
                sys.exit(f"stepmark bench failed: {result.stderr[-800:].decode(errors='replace')}")
            print_report(json.loads(result.stdout))
        print_variants(directory, arguments.variants.split(","), arguments.workers)


if __name__ == "__main__":
    main()
