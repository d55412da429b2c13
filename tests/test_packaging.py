"""The wheel runs outside the checkout."""

import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).parents[1]
JOB_SOURCE = """
import stepmark


def train(worker):
    dataset = stepmark.GeneratedDataset(lambda ids: ids, record_count=10, shard_count=2)
    state = {"total": 0}
    for batch in worker.steps(state, stepmark.Loader(dataset, batch_size=5)):
        state["total"] += int(batch.records.sum())
        if batch.step == 1:
            worker.emit(f"{state['total']} {stepmark.__file__}".encode())
"""


def test_wheel_is_complete_and_runs_a_job(cluster, tmp_path, monkeypatch):
    pytest.importorskip("hatchling")
    command = [sys.executable, "-m", "hatchling", "build", "-t", "wheel", "-d", tmp_path]
    subprocess.run(command, cwd=ROOT_DIRECTORY, check=True)
    (wheel_path,) = tmp_path.glob("*.whl")
    site_directory = tmp_path / "site"
    with zipfile.ZipFile(wheel_path) as wheel:
        wheel.extractall(site_directory)
    package_directory = site_directory / "stepmark"
    assert (package_directory / "py.typed").is_file()
    assert (package_directory / "monitoring" / "report.css").is_file()

    (tmp_path / "job.py").write_text(JOB_SOURCE)
    monkeypatch.chdir(tmp_path)
    environment = {"PYTHONPATH": str(site_directory)}
    cluster.run("job.py:train", workers=1, storage_nodes=3, environment=environment)
    assert cluster.read_output().decode() == f"45 {package_directory / '__init__.py'}"
