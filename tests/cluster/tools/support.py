import json
import shutil
from pathlib import Path

import numpy as np
import safetensors
import safetensors.numpy
import xxhash

from stepmark.state import flatten_state
from tests.cluster.harness import read_command_output
from tests.cluster.tools import counting_job

TARGET = f"{counting_job.__file__}:train"
WORKERS = 3
STEP_COUNT = 40
ARGUMENTS = (STEP_COUNT, 0)
OPTIONS = {"workers": WORKERS, "storage_nodes": 3, "checkpoint_steps": 2}


def list_steps(run_dir):
    rows = json.loads(read_command_output("checkpoints", "--dir", run_dir, "--json"))
    return [row["step"] for row in rows]


def find_middle_step(run_dir):
    """Return a step before the last. On a slow machine the job commits only two checkpoints."""
    steps = list_steps(run_dir)[:-1]
    return steps[len(steps) // 2]


def assert_expected_state(state, rank, step):
    expected = counting_job.compute_state(rank, WORKERS, step)
    np.testing.assert_equal(flatten_state(state), flatten_state(expected))


def assert_expected_export(directory, ranks=range(WORKERS)):
    """Return the exported step."""
    manifest = json.loads((directory / "manifest.json").read_text())
    step, names = manifest["step"], {"manifest.json"}
    assert [entry["rank"] for entry in manifest["ranks"]] == list(ranks)
    for entry in manifest["ranks"]:
        for file in filter(None, (entry["state"], entry["output"])):
            data = (directory / file["name"]).read_bytes()
            assert (len(data), xxhash.xxh3_64_hexdigest(data)) == (file["size"], file["xxh3_64"])
            names.add(file["name"])
        path = directory / entry["state"]["name"]
        with safetensors.safe_open(path, "numpy") as file:
            leaves = {name: json.loads(text) for name, text in file.metadata().items()}
        expected = counting_job.compute_state(entry["rank"], WORKERS, step)
        np.testing.assert_equal(leaves | safetensors.numpy.load_file(path), flatten_state(expected))
        output = (directory / entry["output"]["name"]).read_bytes() if entry["output"] else b""
        assert output == counting_job.compute_output(entry["rank"], step)
    assert {path.name for path in directory.iterdir()} == names
    return step


def copy_directory(source, destination):
    return Path(shutil.copytree(source, destination))
