"""Runs a release's examples with that release, then reads and resumes them with other code.

python upgrade_check.py OLD_PYTHON NEW_PYTHON OLD_CHECKOUT [JOB...]

Each interpreter has its version of Stepmark installed. The runs go into OLD_CHECKOUT/runs.
"""

import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import safetensors

JOBS = {
    "quickstart": ("examples/quickstart/train.py:train", 200, []),
    "tutorial": ("train.py:train", 40, []),
    "ddp": ("examples/pytorch/ddp_stepmark.py:train", 17, []),
    "model": ("examples/pytorch/language_model.py:train", 10, ["--steps", "80"]),
    "fsdp": ("examples/pytorch/fsdp_language_model.py:train", 7, ["--steps", "45"]),
}
LOAD_STATE = """
import sys, stepmark, stepmark.state
for rank in range(3):
    state = stepmark.load_state(sys.argv[1], rank)
    print(sorted(stepmark.state.compute_state_digests(state).items()))
"""


def run_python(python, *arguments):
    result = subprocess.run([python, *map(str, arguments)], cwd=checkout, capture_output=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited {result.returncode}: {result.stderr.decode()}")
    return result.stdout


def run_command(python, *arguments):
    return run_python(python, "-m", "stepmark", *arguments)


def get_run_arguments(job, run_dir, *options):
    target, interval, arguments = JOBS[job]
    common = ["--workers", 3, "--dir", run_dir, "--checkpoint-steps", interval]
    return list(map(str, ["run", target, *common, *options, "--", *arguments]))


def run_until_third_commit(job, run_dir):
    command = [old_python, "-m", "stepmark", *get_run_arguments(job, run_dir)]
    streams = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    log = run_dir / "events.jsonl"
    with subprocess.Popen(command, cwd=checkout, **streams) as process:
        while not log.exists() or len(re.findall(r'"event": ?"commit"', log.read_text())) < 3:
            if process.poll() is not None:
                raise RuntimeError(f"{job} ended before its third commit")
            time.sleep(0.005)
        process.kill()
    time.sleep(3)


def read_exported_file(path):
    """Release 0.1.0 wrote the keys of a safetensors header in any order."""
    content = path.read_bytes()
    if path.suffix != ".safetensors":
        return content
    header_end = 8 + int.from_bytes(content[:8], "little")
    tensors = dict(safetensors.deserialize(content))
    return json.loads(content[8:header_end]).get("__metadata__"), tensors


def read_export(python, *source):
    directory = Path(f"{source[1]}-export")
    run_command(python, "export", directory, *source)
    files = {path.name: read_exported_file(path) for path in directory.glob("rank-*")}
    shutil.rmtree(directory)
    return files


def check_readers(option, path, expected_export, expected_output):
    source = (option, path)
    status = json.loads(run_command(new_python, "status", "--json", *source))
    run_command(new_python, "checkpoints", *source)
    run_command(new_python, "verify", *source)
    assert run_command(new_python, "output", *source) == expected_output, path
    assert read_export(new_python, *source) == expected_export, path
    if option == "--dir":
        run_command(new_python, "report", "--output", f"{path}.html", *source)
    print(f"  {path.name}: {status['state']} at step {status['committed_step']}", flush=True)
    return run_python(new_python, "-c", LOAD_STATE, path)


def read_with_release(run_dir):
    source = ("--dir", run_dir)
    return read_export(old_python, *source), run_command(old_python, "output", *source)


def check_job(job):
    root = checkout / "runs" / job
    finished, interrupted, archive = root / "finished", root / "interrupted", root / "archive"
    run_command(old_python, *get_run_arguments(job, finished))
    run_until_third_commit(job, interrupted)
    run_command(old_python, "archive", archive, "--dir", interrupted)
    final, partial = read_with_release(finished), read_with_release(interrupted)
    assert final != partial, "the kill came too late"
    final_state = check_readers("--dir", finished, *final)
    partial_state = check_readers("--dir", interrupted, *partial)
    assert check_readers("--archive", archive, *partial) == partial_state
    imported = ("--from-archive", archive, "--archive", archive)
    runs = {"finished": (), "interrupted": (), "import": imported}
    if job != "fsdp":  # A new job has another order of its mix.
        runs["new"] = ()
    for name, options in runs.items():
        run_command(new_python, *get_run_arguments(job, root / name, *options))
        assert check_readers("--dir", root / name, *final) == final_state
    assert check_readers("--archive", archive, *final) == final_state
    shutil.rmtree(root)


if __name__ == "__main__":
    old_python, new_python, checkout = sys.argv[1], sys.argv[2], Path(sys.argv[3]).resolve()
    for job_name in sys.argv[4:] or JOBS:
        print(job_name, flush=True)
        check_job(job_name)
        print(f"{job_name}: identical", flush=True)
