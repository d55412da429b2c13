"""The wheel runs outside the checkout, and the documentation's links resolve."""

import re
import subprocess
import sys
import zipfile
from pathlib import Path
from urllib.parse import urlsplit

import pytest

ROOT_DIRECTORY = Path(__file__).parents[1]
PAGES = [ROOT_DIRECTORY / "README.md", *sorted((ROOT_DIRECTORY / "docs").glob("*.md"))]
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


def read_without_code_blocks(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(page), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(page):
    broken_links = []
    for link in re.findall(r"\]\(([^)\s]+)\)", read_without_code_blocks(page)):
        url = urlsplit(link)
        if url.scheme:
            continue
        target = page.parent / url.path if url.path else page
        if not target.exists() or (url.fragment and url.fragment not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_relative_links_resolve(page):
    assert list_broken_links(page) == []


def test_missing_files_and_anchors_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# `status --json`\n```sh\n# comment\n```\n"
        "[a](#status---json) [b](page.md#comment) [c](missing.md) [d](page.md)\n"
    )
    assert list_broken_links(page) == ["page.md#comment", "missing.md"]
