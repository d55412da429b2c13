"""Audits many seeds in parallel, on a frozen copy of a commit: python -m tests.audit --help."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tests.audit.object_store import share_s3_server

PROJECT_ROOT = Path(__file__).parents[2]
SUMMARY_TITLES = {
    "features": "schedules by feature",
    "faults": "faults that fired",
    "paths": "paths that ran",
    "events": "events checked",
}


def parse_arguments():
    parser = argparse.ArgumentParser("python -m tests.audit", description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=200, help="number of schedules")
    parser.add_argument("--seeds", type=int, nargs="+", help="run these seeds instead")
    parser.add_argument("--parallel", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--revision", default="HEAD", help="the commit whose src/ is audited")
    parser.add_argument("--output-directory", type=Path, help="keeps the records of failing seeds")
    return parser.parse_args()


def freeze_source(revision, directory):
    archive = subprocess.check_output(["git", "archive", revision, "src"], cwd=PROJECT_ROOT)
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    shutil.copytree(Path(__file__).parent, directory / "tests" / "audit")
    for path in (PROJECT_ROOT / "tests").glob("*.py"):
        shutil.copy(path, directory / "tests")
    subprocess.run([sys.executable, "-m", "compileall", "-q", directory], check=True)


def run_seed(source_directory, output_directory, environment, seed):
    """seed is a number, or the path of a scenario."""
    name = Path(str(seed)).stem
    directory, start_time = output_directory / f"seed-{name}", time.monotonic()
    shutil.rmtree(directory, ignore_errors=True)
    python_path = f"{source_directory / 'src'}{os.pathsep}{source_directory}"
    process = subprocess.run(
        [sys.executable, "-m", "tests.audit.run_seed", directory, str(seed)],
        cwd=source_directory,
        env=os.environ | environment | {"PYTHONPATH": python_path, "OMP_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
    )
    result = {"violations": {"recorder": [process.stderr[-690:]]}}
    if process.returncode == 0:
        result = json.loads((directory / "result.json").read_text())
    summary = f"FAILED, see {directory}" if result["violations"] else "passed"
    lines = [f"seed {name} ({time.monotonic() - start_time:.0f} s): {summary}"]
    lines += [f"  {name} x{len(m)}: {m[0][:700]}" for name, m in result["violations"].items()]
    print("\n".join(lines), flush=True)
    if not result["violations"]:
        shutil.rmtree(directory)
    return result


def format_counts(counts):
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items())) or "none"


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the files are deleted.
    arguments = parse_arguments()
    seeds = arguments.seeds or range(arguments.first_seed, arguments.first_seed + arguments.count)
    output_directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="audit-"))
    with (
        tempfile.TemporaryDirectory(prefix="audit-source-") as source_directory,
        tempfile.TemporaryDirectory(prefix="audit-s3-") as s3_directory,
        share_s3_server(Path(s3_directory)) as environment,
        ThreadPoolExecutor(arguments.parallel) as executor,
    ):
        freeze_source(arguments.revision, Path(source_directory))
        run = partial(run_seed, Path(source_directory), output_directory.resolve(), environment)
        results = list(executor.map(run, seeds))
    failed_seeds = [s for s, result in zip(seeds, results, strict=True) if result["violations"]]
    print(f"{len(seeds) - len(failed_seeds)} of {len(seeds)} passed; failed seeds: {failed_seeds}")
    for key, title in SUMMARY_TITLES.items():
        print(f"{title}: {format_counts(sum((Counter(r.get(key)) for r in results), Counter()))}")
    violations = Counter(name for result in results for name in result["violations"])
    print(f"schedules with violations, by check: {format_counts(violations)}")
    return 1 if failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
