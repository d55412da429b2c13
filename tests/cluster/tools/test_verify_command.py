"""`verify` checks each copy of a run directory's manifest files."""

import json
import shutil

import pytest

from tests.cluster.harness import read_command_output


@pytest.fixture
def run_dir(finished_run_dir, tmp_path):
    """Each of the five nodes has every manifest file, although a commit needs only three."""
    run_dir = shutil.copytree(finished_run_dir, tmp_path / "run")
    for source in finished_run_dir.glob("storage-*/manifests"):
        for destination in run_dir.glob("storage-*"):
            shutil.copytree(source, destination / "manifests", dirs_exist_ok=True)
    return run_dir


@pytest.mark.parametrize(
    ("damage", "node_count", "expected_redundancy", "is_named"),
    [
        ("delete", 2, 2, False),
        ("delete", 4, 0, True),
        ("corrupt", 1, 2, True),
        ("corrupt", 3, 1, True),
    ],
)
def test_damaged_manifest_copies_lower_the_redundancy(
    run_dir, damage, node_count, expected_redundancy, is_named
):
    names = [f"storage-{index}" for index in range(node_count)]
    for name in names:
        for path in (run_dir / name / "manifests").iterdir():
            if damage == "delete":
                path.unlink()
            else:
                path.write_bytes(path.read_bytes()[:-1])
    result = json.loads(read_command_output("verify", "--json", "--dir", run_dir))
    assert result["redundancy"] == expected_redundancy
    assert {problem.split()[2] for problem in result["problems"]} == set(names if is_named else ())
