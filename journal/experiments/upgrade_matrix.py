"""Interrupts jobs under an earlier release, resumes them with this one, and prints a table.

    python -m journal.experiments.upgrade_matrix OLD_STEPMARK NEW_STEPMARK [--only GLOB...]

Each case, named PROGRAM/COMMAND/FAULT/STORE, runs a job of `upgrade_jobs` with OLD_STEPMARK until
the fault. NEW_STEPMARK then resumes it from its directories, and from its archive in new ones.
Each resume must start at the last commit or copy, and end with the output and the arrays of an
uninterrupted run of OLD_STEPMARK. The exit code is 1 if a case fails. `weed` must be on PATH.
"""

import argparse
import gzip
import itertools
import json
import os
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path

import fsspec
import psutil
import pyarrow.parquet
import safetensors

from tests.s3_server import run_s3_server

JOB_DIRECTORY = Path(__file__).resolve().with_name("upgrade_jobs")
PROGRAMS = ["trainer", "lightning", "ddp", "files", "numpy"]
FAULTS = ["stop", "upload", "notice", "repair"]
MACHINE_COUNT = 4
TIMEOUT_SECONDS = 240
OLD_OPTIONS = [
    *("--checkpoint-steps=7", "--keep-checkpoints=3", "--milestone-steps=14"),
    *("--upload-mb-per-second=1", "--archive-seconds=3"),
]
"""Uploads and repairs take seconds, so that a kill can interrupt them."""


class CaseError(Exception):
    pass


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise CaseError(f"timeout of {TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.05)
    return result


class Job:
    """One `run` command, or MACHINE_COUNT `node` commands on the loopback addresses of `subnet`."""

    def __init__(self, directory, program, command, subnet):
        self.directory, self.program, self.command = directory, program, command
        self.hosts = [f"{subnet}.{index + 1}" for index in range(MACHINE_COUNT)]
        self.processes = []
        self.location = ["--dir=state-0"]
        if command == "node":
            self.location = [f"--join={','.join(self.hosts[:3])}", "--token-file=../token"]
        shutil.copytree(JOB_DIRECTORY, directory)

    def start_launchers(self, stepmark, *options):
        arguments = [stepmark, self.command, f"{self.program}_job.py:train", "--workers=2"]
        arguments += [*self.location, f"--storage-nodes={MACHINE_COUNT}", *options]
        arguments += ["--accept-global-local-rank"] * (self.program == "trainer")
        machines = [
            [f"--dir=state-{index}", f"--host={host}", f"--bind={host}", f"--agents={index < 3:d}"]
            for index, host in enumerate(self.hosts)
        ]
        machines = machines if self.command == "node" else [[]]
        self.processes = [self.start_launcher(i, arguments + m) for i, m in enumerate(machines)]

    def start_launcher(self, index, arguments):
        with open(self.directory / f"launcher-{index}.log", "ab") as log:
            return subprocess.Popen(arguments, cwd=self.directory, stdout=log, stderr=log)

    def run_command(self, *arguments):
        result = subprocess.run(
            arguments, cwd=self.directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        if result.returncode:
            raise CaseError(f"{arguments[1:]} exited {result.returncode}: {result.stderr[-600:]}")
        return result.stdout

    def read_status(self, stepmark, *location):
        return json.loads(self.run_command(stepmark, "status", "--json", *location))

    def read_events(self, name, start_time=0):
        texts = (path.read_text() for path in self.directory.glob("state-*/events.jsonl"))
        events = []
        for line in itertools.chain.from_iterable(map(str.splitlines, texts)):
            with suppress(ValueError):  # A kill can tear a line.
                events.append(json.loads(line))
        events = [e for e in events if e["event"] == name and e["time"] > start_time]
        return sorted(events, key=lambda event: event["time"])

    def wait_for_event(self, name, start_time=0, step=0):
        def has_event():
            if all(process.poll() is not None for process in self.processes):
                raise CaseError(f"the job ended without an event {name}: {self.read_log()}")
            return any(e.get("step", 0) >= step for e in self.read_events(name, start_time))

        wait_until(has_event, f"an event {name}")

    def has_fragment_after(self, start_time):
        for root in self.directory.glob("state-*/storage*/fragments"):
            with suppress(FileNotFoundError):
                if any(p.stat().st_mtime > start_time for p in root.rglob("*") if p.is_file()):
                    return True
        return False

    def has_uncommitted_fragment(self):
        return self.has_fragment_after(self.read_events("commit")[-1]["time"])

    def read_log(self):
        return (self.directory / "launcher-0.log").read_text(errors="replace")[-900:]

    def wait_for_exit(self, expected_code):
        wait_until(lambda: None not in [p.poll() for p in self.processes], "the launchers' exit")
        if set(codes := [process.returncode for process in self.processes]) != {expected_code}:
            raise CaseError(f"exit codes {codes}: {self.read_log()}")

    def list_processes(self, first_index=0):
        """Return the live launchers from `first_index` on, and their descendants."""
        roots = [psutil.Process(p.pid) for p in self.processes[first_index:] if p.poll() is None]
        return roots + [child for root in roots for child in root.children(recursive=True)]

    def kill_processes(self, processes=None):
        """A listing takes long on a loaded machine, so a timed kill passes `processes`."""
        processes = processes or self.list_processes()
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for launcher in self.processes:
            if launcher.pid in [process.pid for process in processes]:
                launcher.wait()

    def read_results(self, stepmark, location):
        """Return the output and the bytes of each exported array, by name."""
        self.run_command(stepmark, "export", "export", location)
        results = {"output": self.run_command(stepmark, "output", location)}
        for path in (self.directory / "export").glob("*.safetensors"):
            for key, tensor in safetensors.deserialize(path.read_bytes()):
                name = re.sub(r"'/.*/", "'", key)  # A key has an absolute path.
                results[f"{path.stem}:{name}"] = bytes(tensor["data"])
        shutil.rmtree(self.directory / "export")
        return results


def inject_fault(job, fault, stepmark):
    """Interrupt `job`, and return what showed that the fault had the intended timing."""
    if fault == "stop":
        job.run_command(stepmark, "stop", *job.location)
        job.wait_for_exit(75)
        return "exit 75"
    nodes = job.read_status(stepmark, *job.location)["nodes"]
    processes = job.list_processes()
    job.wait_for_event("commit", time.time())
    start_time = time.time()
    if fault == "upload":
        wait_until(job.has_uncommitted_fragment, "an upload")
        job.kill_processes(processes)
        return "uncommitted fragments" if job.has_uncommitted_fragment() else "missed"
    if fault == "notice":
        host = next(node["machine"] for node in nodes if node["rank"] == 1).partition(":")[0]
        launcher = job.processes[job.hosts.index(host) if job.command == "node" else 0]
        launcher.terminate()
        wait_until(
            lambda: job.has_fragment_after(start_time + 0.1) or launcher.poll() is not None,
            "an upload during the notice",
        )
        is_running = launcher.poll() is None
        job.kill_processes(processes)
        return "signalled and running" if is_running else "missed"
    if job.command == "node":
        job.kill_processes(job.list_processes(MACHINE_COUNT - 1))
        shutil.rmtree(job.directory / f"state-{MACHINE_COUNT - 1}")
        job.processes[-1] = job.start_launcher(MACHINE_COUNT - 1, job.processes[-1].args)
    else:
        node = [node for node in nodes if node["role"] == "storage"][-1]
        (process := psutil.Process(node["pid"])).suspend()
        shutil.rmtree(job.directory / node["data_dir"])
        process.kill()
    job.wait_for_event("rewrite", start_time)
    job.kill_processes(processes)
    job.kill_processes()
    return f"after {len(job.read_events('rewrite', start_time))} rewrites"


def resume_job(job, stepmark, archive, options, first_step, expected):
    start_time = time.time()
    try:
        job.start_launchers(stepmark, f"--archive={archive}", *options)
        job.wait_for_exit(0)
        step = job.read_events("assignment", start_time)[0]["step"]
        if step < first_step:
            raise CaseError(f"the resume began at step {step}, but {first_step} was saved")
        job.run_command(stepmark, "verify", f"--archive={archive}")
        location = job.location[0] if job.command == "run" else f"--archive={archive}"
        actual = job.read_results(stepmark, location)
        if names := [name for name in expected if expected[name] != actual.get(name)]:
            raise CaseError(f"{len(names)} of {len(expected)} results differ: {names[:6]}")
        return f"identical from {step}"
    except (CaseError, subprocess.TimeoutExpired) as error:
        print(f"{job.directory}: {error}", file=sys.stderr, flush=True)
        return "FAILED"
    finally:
        job.kill_processes()


def copy_archive(source, destination):
    filesystem, root = fsspec.url_to_fs(source, use_listings_cache=False)
    for path in filesystem.find(root):
        with fsspec.open(destination + path.removeprefix(root), "wb") as file:
            file.write(filesystem.cat_file(path))


def run_case(name, index, arguments, root, bucket, reference):
    program, command, fault, store = name.split("/")
    start_time, label = time.monotonic(), name.replace("/", "-")
    job = Job(root / label, program, command, f"127.71.{index}")
    imported_job = Job(root / f"{label}-imported", program, command, f"127.72.{index}")
    archive = f"s3://{bucket}/{label}" if store == "s3" else str(job.directory / "archive")
    archive_copy = f"{archive}-copy"
    try:
        (job.directory / "slow").touch()
        options = [*OLD_OPTIONS, f"--archive={archive}", *["--create"] * (command == "node")]
        job.start_launchers(arguments.old, *options)
        job.wait_for_event("archive", step=14)
        timing = inject_fault(job, fault, arguments.old)
        (job.directory / "slow").unlink()
        if (command, fault) == ("run", "stop"):  # The first upgrade step of the changelog.
            job.run_command(arguments.old, "archive", archive_copy, *job.location)
        else:
            copy_archive(archive, archive_copy)
        steps = [job.read_events(event)[-1]["step"] for event in ("commit", "archive")]
        expected = reference.result()
        outcomes = [resume_job(job, arguments.new, archive, [], steps[0], expected)]
        options = [f"--from-archive={archive_copy}"]
        outcomes += [
            resume_job(imported_job, arguments.new, archive_copy, options, steps[1], expected)
        ]
    except Exception as error:
        print(f"{job.directory}: {error!r}", file=sys.stderr, flush=True)
        timing, outcomes = "SETUP FAILED", ["FAILED"] * 2
    finally:
        job.kill_processes()
    if "FAILED" not in outcomes:
        shutil.rmtree(job.directory)
        shutil.rmtree(imported_job.directory)
    seconds = round(time.monotonic() - start_time)
    print(f"| {name} | {timing} | {' | '.join(outcomes)} | {seconds} |", flush=True)
    return "FAILED" not in outcomes


def run_reference(program, arguments, root):
    job = Job(root / program, program, "run", "127.70.0")
    try:
        job.start_launchers(arguments.old)
        job.wait_for_exit(0)
    finally:
        job.kill_processes()
    results = job.read_results(arguments.old, job.location[0])
    if len(results["output"].splitlines()) < 300 or len(results) < 3:
        raise CaseError(f"the uninterrupted run of {program} lacks output or arrays")
    return results


def list_cases(is_complete):
    """By default, a PyTorch program meets each fault once, and each pair of command and store."""
    for index, program in enumerate(PROGRAMS):
        for fault_index, fault in enumerate(FAULTS):
            for command_index, command in enumerate(["run", "node"]):
                is_selected = (index + fault_index + command_index) % 2 == 0
                if is_complete or is_selected or program in ("files", "numpy"):
                    store = ["directory", "s3"][(index + fault_index // 2 + command_index) % 2]
                    yield f"{program}/{command}/{fault}/{store}"


def write_input_files(root):
    (root / "token").write_text(secrets.token_hex(32))
    (root / "token").chmod(0o600)
    (directory := root / "data").mkdir()
    for index, record_count in enumerate([40, 170, 90]):
        records = [{"text": f"{index} {number} " * (number % 9)} for number in range(record_count)]
        text = "".join(json.dumps(record) + "\n" for record in records)
        (directory / f"{index}.jsonl").write_text(text)
        (directory / f"{index}.jsonl.gz").write_bytes(gzip.compress(text.encode()))
        table = pyarrow.Table.from_pylist(records)
        pyarrow.parquet.write_table(table, directory / f"{index}.parquet", row_group_size=32)


def run_matrix(arguments, root, bucket):
    names = list_cases(arguments.complete)
    names = [name for name in names if any(fnmatch(name, glob) for glob in arguments.only)]
    print("| Case | Timing of the fault | From its directories | From its archive | Seconds |")
    print("|---|---|---|---|---|", flush=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        references = {
            program: pool.submit(run_reference, program, arguments, root)
            for program in {name.split("/")[0] for name in names}
        }
        cases = [
            pool.submit(run_case, name, i, arguments, root, bucket, references[name.split("/")[0]])
            for i, name in enumerate(names)
        ]
    return [case.result() for case in cases]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=lambda name: os.path.abspath(shutil.which(name) or name))
    parser.add_argument("new", type=lambda name: os.path.abspath(shutil.which(name) or name))
    parser.add_argument("--only", nargs="+", default=["*"], metavar="GLOB")
    parser.add_argument("--complete", action="store_true", help="40 cases instead of 28")
    parser.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))))
    arguments = parser.parse_args()
    start_time, root = time.monotonic(), Path(tempfile.mkdtemp(prefix="upgrade-"))
    write_input_files(root)
    (root / "s3").mkdir()
    with run_s3_server(root / "s3") as server:
        options = server.get_storage_options()
        fsspec.config.conf["s3"] = options
        os.environ.pop("PYTHONPATH", None)  # Each command must import its own release.
        os.environ.update(
            AWS_ACCESS_KEY_ID=server.key,
            AWS_SECRET_ACCESS_KEY=server.secret,
            AWS_DEFAULT_REGION="us-east-1",
            FSSPEC_S3_ENDPOINT_URL=options["endpoint_url"],
            HF_HUB_OFFLINE="1",
        )
        results = run_matrix(arguments, root, server.bucket)
    seconds = time.monotonic() - start_time
    print(f"\n{sum(results)} of {len(results)} cases passed in {seconds:.0f} s.")
    if not all(results):
        sys.exit(f"The failed cases are in {root}.")
    shutil.rmtree(root)


if __name__ == "__main__":
    main()
