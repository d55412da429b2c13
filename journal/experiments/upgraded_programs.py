"""Interrupts each program of `tests/programs` under a release, and resumes it on this version.

    python -m journal.experiments.upgraded_programs RELEASE_PYTHON DIRECTORY [NAME_OR_GLOB...]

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


class ReleasedRun(runs.InterruptedRun):
    def run_to_end(self):
        self.set_breakpoint(0)
        self.launch_job()
        self.commit_checkpoint(self.program.fault_steps[2])


def copy_program(program, directory, is_corrected, declared_names=()):
    shutil.rmtree(directory, ignore_errors=True)
    if is_corrected:
        program = program.create_corrected_copy(directory)
    else:
        shutil.copytree(CASE_DIRECTORY / "project", directory / "project")
        program = replace(program, path=Path(shutil.copy(program.path, directory)))
    if declared_names:
        tree = ast.parse(program.path.read_text())
        declaration = ast.keyword("process_local", ast.Constant(tuple(declared_names)))
        for node in ast.walk(tree):
            if isinstance(node, ast.Call) and getattr(node.func, "attr", "") == "steps":
                node.keywords = [k for k in node.keywords if k.arg != declaration.arg]
                node.keywords.append(declaration)
        program.path.write_text(ast.unparse(tree))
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


def check_upgrade(program, directory, release_python):
    """Yield the name and the outcome of each attempt."""
    shutil.rmtree(directory / "job", ignore_errors=True)
    if not (directory / "released").exists():
        with (
            mock.patch.object(runs, "COMMAND", [release_python, "-m", "stepmark"]),
            mock.patch.dict(os.environ, PYTHONPATH=""),
        ):
            copy = copy_program(program, directory / "source", False)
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
        match = re.search(r"\.{3}, process_local=(\[.*\])", outcome)
        if outcome != "identical" and not is_corrected and program.patch_path.exists():
            is_corrected = True
        elif match and json.loads(match[1]) != names:
            names = json.loads(match[1])
        elif "--allow-change state" in outcome and "state" not in changes:
            changes.append("state")
        else:
            return


def report_upgrade(program, directory, release_python):
    attempts = []
    try:
        attempts += check_upgrade(program, directory, release_python)
    except Exception as error:
        attempts.append(("harness", repr(error)))
    print(json.dumps([program.name, attempts]) + "\n", end="", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release_python")
    parser.add_argument("directory", type=Path)
    parser.add_argument("names", nargs="*", default=["*"])
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    programs = [p for p in list_programs() if any(fnmatch(p.name, n) for n in arguments.names)]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for program in programs:
            directory = arguments.directory.resolve() / program.name
            pool.submit(report_upgrade, program, directory, arguments.release_python)
