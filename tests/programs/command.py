"""Prints the outcome of each program. Exits with 1 unless all are as expected."""

import argparse
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from fnmatch import fnmatch
from pathlib import Path

from tests.programs.comparison import Outcome, check_program
from tests.programs.program import list_programs


def report_outcome(program, directory):
    start_time = time.monotonic()
    try:
        outcome = check_program(program, directory)
    except Exception as error:
        outcome = Outcome("failed", repr(error))
    seconds, detail = time.monotonic() - start_time, " ".join(outcome.detail.split())
    print(f"{program.name}: {outcome.kind} ({seconds:.0f} s): {detail}\n", end="", flush=True)
    return outcome


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.programs", description=__doc__)
    parser.add_argument("names", nargs="*", default=["*"], metavar="NAME", help="a name or glob")
    parser.add_argument("--jobs", type=int, default=2, help="programs to run at once")
    parser.add_argument("--keep", type=Path, help="a new directory in which the runs are kept")
    arguments = parser.parse_args()
    programs = {}
    for pattern in arguments.names:
        matches = {p.name: p for p in list_programs() if fnmatch(p.name, pattern)}
        programs |= matches or parser.error(f"no program matches {pattern!r}")
    pool = ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("forkserver"))
    with tempfile.TemporaryDirectory() as temporary, pool:
        directory = Path(arguments.keep or temporary).resolve()
        futures = [pool.submit(report_outcome, p, directory / p.name) for p in programs.values()]
        outcomes = [future.result() for future in as_completed(futures)]
    counts = Counter(outcome.kind for outcome in outcomes)
    print(", ".join(f"{count} {kind}" for kind, count in counts.most_common()))
    return 0 if all(outcome.is_accepted for outcome in outcomes) else 1
