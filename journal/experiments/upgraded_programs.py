"""Interrupts each program of `tests/programs` under a release, and resumes it on this version.

    export PYTHONHASHSEED=0  # The cached results depend on the order of sets in this process.
    python -m journal.experiments.upgraded_programs RELEASE_CHECKOUT DIRECTORY [NAME_OR_GLOB...]

A refused program gets its correction, and then each declaration and option that a message
offers. Each result is compared with an uninterrupted run. DIRECTORY caches those and the
release's runs.
"""

import argparse
import ast
import json
import os
import pickle
import re
import shutil
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from fnmatch import fnmatch
from pathlib import Path
from unittest import mock

from tests.programs import runs
from tests.programs.comparison import complete_run, read_results
from tests.programs.program import CASE_DIRECTORY, list_programs

UPGRADE_EDITS = {
    "numpy_molecular_dynamics_with_mapped_trajectory": {
        '"forces": forces}': '"forces": forces, "first": None, "second": None}',
        'state["pairs"]': 'state["first"], state["second"]',
    },
    "sklearn_estimator_attributes_in_state": {
        '"scaler": scaler, "pca": pca': '"scaler": vars(scaler), "pca": vars(pca)',
        "create_loader())": 'create_loader(), process_local=["scaler", "pca"])',
    },
    "variable_average_meter": {"np.zeros(4)}": 'np.zeros(4), "meter": None}'},
    "variable_event_queue_late": {'"deliveries"': '"queue"'},
    "variable_lru_cache_of_random_vectors_late": {'"vectors"': '"get_vector"'},
    "variable_mutable_default_argument": {
        "deque(maxlen=200)": "smooth_loss.__defaults__[0]",
        "loss, window)": "loss, window=deque(maxlen=200))",
    },
    "variable_sqlite_deduplication_late": {
        '"keys": []': '"connection": {}',
        'connection.executemany("INSERT INTO seen VALUES (?)", [[key] for key in state["keys"]])': (
            'list(map(connection.deserialize, state["connection"].values()))'
        ),
        'state["keys"].append(key)': 'state["connection"]["<database>"] = connection.serialize()',
    },
}
"""Where a correction gives a variable another name and another object, these keep one of them."""


class ReleasedRun(runs.InterruptedRun):
    def run_to_end(self):
        self.set_breakpoint(0)
        self.launch_job()
        self.commit_checkpoint(self.program.fault_steps[2])


def copy_program(program, directory, is_corrected, declared_names=()):
    shutil.rmtree(directory, ignore_errors=True)
    if is_corrected:
        program = program.create_corrected_copy(directory)
        for old, new in UPGRADE_EDITS.get(program.name, {}).items():
            program.path.write_text(program.path.read_text().replace(old, new))
    else:
        shutil.copytree(CASE_DIRECTORY / "project", directory / "project")
        program = replace(program, path=Path(shutil.copy(program.path, directory)))
    for path in directory.rglob("*.py") if declared_names else ():
        tree = ast.parse(path.read_text())
        declaration = ast.keyword("process_local", ast.Constant(tuple(declared_names)))
        for node in ast.walk(tree):
            if isinstance(node, ast.Call) and getattr(node.func, "attr", "") == "steps":
                node.keywords = [k for k in node.keywords if k.arg != declaration.arg]
                node.keywords.append(declaration)
        path.write_text(ast.unparse(tree))
    return program


def run_program(program, directory, checkpoint_directory=None, changes=()):
    """Return the results by name, or the launcher's log if the job fails."""
    if not checkpoint_directory:
        run = runs.UninterruptedRun(program, directory)
    else:
        shutil.copytree(checkpoint_directory, directory, symlinks=True)
        with mock.patch.object(runs, "write_input_files"):
            run = runs.UninterruptedRun(program, directory)
    options = [*runs.OPTIONS, *(f"--allow-change={name}" for name in changes)]
    try:
        with mock.patch.object(runs, "OPTIONS", options):
            return run.read_log() if complete_run(run) else dict(read_results(run))
    finally:
        shutil.rmtree(directory)


def resume_program(program, directory, is_corrected, declared_names, changes):
    source, job = directory / "source", directory / "job"
    copy = copy_program(program, source, is_corrected, declared_names)
    if isinstance(actual := run_program(copy, job, directory / "released", changes), str):
        return actual
    if not (path := directory / f"expected-{is_corrected}.pickle").exists():
        path.write_bytes(pickle.dumps(run_program(copy, job)))
    expected = pickle.loads(path.read_bytes())
    names = [name for name in expected | actual if expected.get(name) != actual.get(name)]
    return f"DIFFERENT: {names[:6]}" if names else "identical"


def check_upgrade(program, directory, release):
    """Yield the name and the outcome of each attempt."""
    shutil.rmtree(directory / "job", ignore_errors=True)
    if not (directory / "released").exists():
        with (
            mock.patch.object(runs, "COMMAND", [release / ".venv/bin/python", "-m", "stepmark"]),
            mock.patch.dict(os.environ, PYTHONPATH=""),
        ):
            path = release / "tests/programs/cases" / program.path.name
            if not path.exists():
                yield "release", "it lacks this program"
                return
            copy = copy_program(replace(program, path=path), directory / "source", False)
            expected = run_program(copy, directory / "job")  # A new job may have another order.
            (directory / "expected-False.pickle").write_bytes(pickle.dumps(expected))
            if outcome := complete_run(run := ReleasedRun(copy, directory / "job")):
                yield "release", outcome.detail
                return
        ignore = shutil.ignore_patterns("*.sock", "*.socket")
        shutil.copytree(run.directory, directory / "released", symlinks=True, ignore=ignore)
        shutil.rmtree(run.directory)
    is_corrected, names, changes = False, [], ["code"]
    while True:
        outcome = resume_program(program, directory, is_corrected, names, changes)
        label = "corrected" if is_corrected else "unchanged"
        yield f"{label} {names + changes[1:] or ''}".strip(), outcome
        match = re.search(r"steps\(\.{3}, process_local=(\[.*\])", outcome)
        offered = set(re.findall(r"--allow-change (state|dataset)", outcome)).difference(changes)
        if outcome != "identical" and not is_corrected and program.patch_path.exists():
            is_corrected = True
        elif match and json.loads(match[1]) != names:
            names = json.loads(match[1])
        elif offered:
            changes += offered
        else:
            return


def report_upgrade(program, directory, release):
    attempts = []
    try:
        attempts += check_upgrade(program, directory, release)
    except Exception as error:
        attempts.append(("harness", repr(error)))
    print(json.dumps([program.name, attempts]) + "\n", end="", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("names", nargs="*", default=["*"])
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    programs = [p for p in list_programs() if any(fnmatch(p.name, n) for n in arguments.names)]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for program in programs:
            directory = arguments.directory.resolve() / program.name
            pool.submit(report_upgrade, program, directory, arguments.release)
