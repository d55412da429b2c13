"""Runs each program without and with faults, and prints a table. See README.md.

python journal/experiments/ordinary_programs/run.py [--jobs 3] [--keep DIRECTORY] [PATTERN...]
"""

import argparse
import ast
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

SOURCE_DIRECTORY = Path(__file__).parent
STEPMARK = str(Path(sys.executable).with_name("stepmark"))
TIMEOUT_SECONDS = 400
PAUSE_SECONDS = 14
STEP_FAULTS = {6: "rank", 9: "rank", 12: "job", 17: "rank", 21: "rank", "end": "rank"}
"""Each adapter's program has 3 epochs of 8 updates, and first evaluates in update 4 or 8."""
PHASE_FAULTS = {"0-6": "rank", "1-0": "rank", "1-5": "job", "1-10": "rank", "2-3": "rank"}
CLOCK_METRIC = re.compile("runtime|per_second|seconds|time|batches_per_sec|samples_per_sec")


class Program(NamedTuple):
    """The last line of the function's docstring has the options, as in `[workers=2 plain]`.

    Attributes:
        options: `plain` also compares with the framework alone. `pause` replaces one kill with a
            pause of a rank and its agent.
    """

    module: str
    name: str
    worker_count: int
    options: list[str]


def list_programs():
    for path in sorted(SOURCE_DIRECTORY.glob("*_programs.py")):
        for node in ast.parse(path.read_text()).body:
            docstring = isinstance(node, ast.FunctionDef) and ast.get_docstring(node)
            if docstring and (match := re.search(r"\[workers=(\d)(.*)\]", docstring)):
                yield Program(path.stem, node.name, int(match[1]), match[2].split())


def signal_processes(processes, method_name):
    for process in processes:
        with suppress(psutil.Error):
            getattr(process, method_name)()


def kill_process_tree(process):
    with suppress(psutil.Error):
        root = psutil.Process(process.pid)
        signal_processes([root, *root.children(recursive=True)], "kill")
    process.wait()


class Run:
    """One copy of the programs, with its own working directory."""

    def __init__(self, program, directory, common_source, faults=None):
        self.program, self.directory, self.faults = program, directory, faults or {}
        self.log, self.fault_count, self.launch_count = "", 0, 0
        directory.mkdir(parents=True)
        shutil.copy(SOURCE_DIRECTORY / f"{program.module}.py", directory)
        (directory / "common.py").write_text(common_source)
        for index, point in enumerate(self.faults):
            (directory / "faults").mkdir(exist_ok=True)
            (directory / f"faults/{point}.{index % program.worker_count}").touch()

    def run_command(self, *command):
        """Return the exit code, or None if a fault has killed the whole job."""
        self.launch_count += 1
        log_path = self.directory / f"command.{self.launch_count}.log"
        deadline = time.monotonic() + TIMEOUT_SECONDS
        with log_path.open("wb") as log:
            process = subprocess.Popen(
                list(map(str, command)), cwd=self.directory, stdout=log, stderr=log
            )
        try:
            while process.poll() is None and time.monotonic() < deadline:
                time.sleep(0.05)
                for request_path in self.directory.glob("faults/request.*"):
                    if self._inject_fault(process, request_path) == "job":
                        return None
            return process.returncode if process.poll() is not None else "timeout"
        finally:
            if process.poll() is None:
                kill_process_tree(process)
            self.log = log_path.read_text(errors="replace")

    def _inject_fault(self, process, request_path):
        _, point, process_id = request_path.name.split(".")
        kind = {str(key): value for key, value in self.faults.items()}[point]
        worker = psutil.Process(int(process_id))
        time.sleep(0.5)
        if kind == "job":
            kill_process_tree(process)
        elif kind == "pause":
            agent = next(p for p in worker.parents() if p.ppid() == process.pid)
            machine = [agent, *agent.children(recursive=True)]
            signal_processes(machine, "suspend")
            time.sleep(PAUSE_SECONDS)
            signal_processes(machine, "resume")
        else:
            worker.kill()
        request_path.unlink()
        self.fault_count += 1
        return kind

    def launch(self, *options):
        program = self.program
        command = [STEPMARK, "run", f"{program.module}.py:{program.name}", "--dir", "run"]
        command += ["--workers", program.worker_count, "--checkpoint-steps", 1]
        command += ["--storage-nodes", 3, "--restart-limit", 1]
        is_paused = "pause" in self.faults.values()
        command += ["--spares", 1, "--failure-timeout", 8] if is_paused else []
        command += [] if is_paused else ["--failure-timeout", 60]
        while (exit_code := self.run_command(*command, *options)) is None:
            pass
        return exit_code

    def run_framework(self):
        program = self.program
        script = f"import {program.module}\n{program.module}.{program.name}(None)\n"
        (self.directory / "main.py").write_text(script)
        torchrun = ["-m", "torch.distributed.run", "--standalone", "--local-addr", "127.0.0.1"]
        torchrun += ["--nproc-per-node", program.worker_count]
        launcher = torchrun if program.worker_count > 1 else []
        return self.run_command(sys.executable, *launcher, "main.py")

    def read_results(self):
        return {
            f"{name} of rank {path.suffixes[0][1:]}": digest
            for path in self.directory.glob("result.*.json")
            for name, digest in json.loads(path.read_text()).items()
        }

    def read_committed_values(self):
        def read_text(*arguments):
            command = [STEPMARK, *arguments, "--dir", self.directory / "run"]
            return subprocess.check_output(command, text=True)

        lines = read_text("metrics", "--format", "csv").splitlines()
        rows = [line.split(",") for line in lines]
        columns = [i for row in rows[:1] for i, n in enumerate(row) if not CLOCK_METRIC.search(n)]
        metrics = [[row[i] for i in columns] for row in rows]
        metrics = [row for row in metrics if not CLOCK_METRIC.search(",".join(row))]
        return {"metrics": metrics, "output": read_text("output")} | self.read_results()

    def get_error(self):
        ending = self.log[max(0, self.log.rfind("failed: ")) :]
        lines = ending.splitlines() or [""]
        errors = [line for line in lines if re.match(r"[\w.]*(Error|Exception)\b", line)]
        return shorten_text(errors[-1] if errors else lines[0])


def apply_remedy(run):
    """Paste the lists of the last error into common.py. Return whether that has changed it."""
    path = run.directory / "common.py"
    source = original = path.read_text()
    ending = run.log[max(0, run.log.rfind("failed: ")) :]
    for call, names in re.findall(r"(\w+)\([^()\n]*process_local=(\[.*?\])\)", ending):
        variable = "LOADER_PROCESS_LOCAL" if call == "TorchLoader" else "PROCESS_LOCAL"
        source = re.sub(f"(?m)^{variable} = .*", f"{variable} = {names}", source)
    path.write_text(source)
    return source != original


def launch_with_remedies(run):
    """Return the exit code, and the refusals. One that follows a fault gets no remedy."""
    exit_code, refusals = run.launch(), []
    while exit_code != 0 and len(refusals) < 3 and not run.fault_count and apply_remedy(run):
        step = re.findall(r"failed: step (\d+)", run.log)[-1]
        names = re.findall(r"holds the value of (.*?)\. ", run.log) or [run.get_error()]
        refusals.append(f"step {step} names `{shorten_text(names[-1])}`; with its remedy, ")
        exit_code = run.launch("--allow-change", "code")
    return exit_code, "".join(refusals)


def shorten_text(text):
    return text if len(text) < 300 else f"{text[:300]}..."


def list_differences(expected, actual):
    return ", ".join(sorted(key for key in expected if expected[key] != actual.get(key)))


def check_program(program, directory):
    """Return whether the promise holds, and the cells of the program's row."""
    source = (SOURCE_DIRECTORY / "common.py").read_text()
    reference = Run(program, directory / "reference", source)
    exit_code, refusals = launch_with_remedies(reference)
    if exit_code != 0:
        return False, [f"{refusals}FAILS with exit {exit_code}: {reference.get_error()}", "", ""]
    source = (reference.directory / "common.py").read_text()
    expected, first_cell = reference.read_committed_values(), f"{refusals}finishes"

    faults = PHASE_FAULTS | {"end": "rank"} if program.module[:5] == "phase" else STEP_FAULTS
    if "pause" in program.options:
        faults = faults | {list(faults)[3]: "pause"}
    faulty = Run(program, directory / "faulty", source, faults)
    exit_code, refusals = launch_with_remedies(faulty)
    if exit_code != 0:
        problem = f"FAILS after {faulty.fault_count} faults, exit {exit_code}: {faulty.get_error()}"
    else:
        problem = list_differences(expected, faulty.read_committed_values())
        problem = problem and f"DIFFERS in {problem}"
    cells = [first_cell, refusals + (problem or f"exact after {faulty.fault_count} faults"), ""]

    if "plain" in program.options:
        plain = Run(program, directory / "plain", source)
        if plain.run_framework() != 0:
            return False, [*cells[:2], f"FAILS: {plain.get_error()}"]
        differences = list_differences(reference.read_results(), plain.read_results())
        cells[2] = f"DIFFERS in {differences}" if differences else "equal"
        problem = problem or differences
    return not problem, cells


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("patterns", nargs="*", help="Regular expressions for MODULE:FUNCTION.")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--keep", type=Path, help="Keep the runs in this directory.")
    arguments = parser.parse_args()
    pattern = "|".join(arguments.patterns)
    programs = [p for p in list_programs() if re.search(pattern, f"{p.module}:{p.name}")]

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        root = (arguments.keep or Path(temporary_directory)).absolute()
        os.environ.update(HF_HUB_OFFLINE="1", HF_HOME=str(root / "cache"), OMP_NUM_THREADS="1")

        def print_row(program):
            shutil.rmtree(root / program.name, ignore_errors=True)
            holds, cells = check_program(program, root / program.name)
            name = f"`{program.module}:{program.name}`"
            print("|", " | ".join([name, str(program.worker_count), *cells]), "|", flush=True)
            return holds

        print("| Program | Workers | Without faults | With faults | Framework alone |")
        print("|---|---|---|---|---|")
        with ThreadPoolExecutor(arguments.jobs) as executor:
            return 0 if all(list(executor.map(print_row, programs))) else 1


if __name__ == "__main__":
    sys.exit(main())
