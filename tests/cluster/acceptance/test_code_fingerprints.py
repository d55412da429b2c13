"""Which files the `code` fingerprint covers, and that a stored job keeps its value."""

import json
import os
import subprocess
import sys

import pytest

from stepmark.protocol.fingerprint import select_code_fingerprint
from stepmark.protocol.launch import LaunchRequirements
from stepmark.quorum.launch_options import LaunchOptions

PRINT_ENVIRONMENT = """
import json, sys
from stepmark.worker.program import Program
print(json.dumps(Program(sys.argv[1], (), (), "").environment))
"""
JOB = "import model\n\ndef train(worker):\n    pass\n"
RELEASED_CODE = {"ml-packages": "train@13da66ce9ecd9d80", "project": "train@624083eba560651c"}
"""What release 0.3.0 computed in the directory `scripts` of write_project's project."""

CHILD_JOB = """
import multiprocessing
from helper import read_rate


def train(worker):
    with multiprocessing.get_context(worker.args[0]).Pool(1) as pool:
        pool.apply(read_rate)
    for _ in worker.steps({}, range(1)):
        pass
"""


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def write_project(directory):
    job = f"import schedule\n{JOB}"
    files = {"scripts/train.py": job, "scripts/schedule.py": "A = 1", "src/model.py": "B = 2"}
    write_files(directory, files)
    return f"{directory}/scripts/train.py:train"


def load_environment(target, working_directory, search_path):
    output = subprocess.check_output(
        [sys.executable, "-P", "-c", PRINT_ENVIRONMENT, target],
        cwd=working_directory,
        env=os.environ | {"PYTHONPATH": str(search_path)},
    )
    return json.loads(output)


def describe_difference(code, environment):
    expected = {name: value for name, value in environment.items() if "code" not in name}
    requirements = LaunchRequirements(LaunchOptions(), expected | {"code": code})
    return requirements.describe_environment_differences(environment)


def test_code_does_not_depend_on_the_working_directory(tmp_path):
    target, search_path = write_project(tmp_path), tmp_path / "src"
    code = load_environment(target, tmp_path, search_path)["code"]
    assert not describe_difference(code, load_environment(target, "/usr", search_path))
    write_files(tmp_path, {"src/model.py": "B = 3"})
    assert "code is" in describe_difference(code, load_environment(target, "/usr", search_path))


def test_code_covers_the_installed_package_of_the_target(tmp_path):
    directory = tmp_path / "site-packages"
    job = JOB.replace("import model", "from trainer import model")
    write_files(directory, {"trainer/train.py": job, "trainer/model.py": "RATE = 1"})
    code = load_environment("trainer.train:train", "/usr", directory)["code"]
    write_files(directory, {"trainer/model.py": "RATE = 2"})
    assert load_environment("trainer.train:train", "/usr", directory)["code"] != code


@pytest.mark.parametrize("has_late_import", [False, True])
def test_machine_with_another_version_of_a_library_is_named_at_the_launch(
    tmp_path, has_late_import
):
    target, environments = write_project(tmp_path), []
    if has_late_import:
        job = "def train(worker):\n    import schedule\n"
        write_files(tmp_path, {"scripts/train.py": job, "scripts/schedule.py": "import model"})
    for version in ("1.0", "1.1"):
        directory = tmp_path / version / "site-packages"
        write_files(directory, {"model.py": "", f"model-{version}.dist-info/RECORD": "model.py,,"})
        environments.append(load_environment(target, tmp_path, directory))
    expected = select_code_fingerprint(environments[0], {})
    describe = LaunchRequirements(LaunchOptions(), expected).describe_environment_differences
    assert describe(environments[0]) == ""
    assert describe(environments[1]).startswith("model is 1.1, expected 1.0 (install the same")


def test_late_imports_are_followed_through_packages(tmp_path):
    target, directory = write_project(tmp_path), tmp_path / "site-packages"
    files = {
        "scripts/train.py": "def train(worker):\n    from tools.plots import (\n draw,\n)\n",
        "scripts/tools/plots/__init__.py": "",
        "scripts/tools/plots/draw.py": "from .. import colors as palette, sizes",
        "scripts/tools/sizes.py": "import os, model",
        "scripts/tools/unused.py": "import other",
    }
    write_files(tmp_path, files)
    for name in ("model", "other"):
        write_files(directory, {f"{name}.py": "", f"{name}-1.0.dist-info/RECORD": f"{name}.py,,"})
    keys = load_environment(target, tmp_path, directory)
    assert [key for key in keys if key.endswith((":model", ":other"))] == ["library:model"]


def test_code_covers_a_project_below_a_directory_named_packages(tmp_path):
    directory = tmp_path / "ml-packages"
    target = write_project(directory)
    code = load_environment(target, directory, directory / "src")["code"]
    write_files(directory, {"scripts/schedule.py": "A = 2"})
    assert load_environment(target, directory, directory / "src")["code"] != code


def test_code_is_that_of_the_files_as_they_were_imported(tmp_path):
    target = write_project(tmp_path)
    code = load_environment(target, tmp_path, tmp_path / "src")["code"]
    reverted_edit = "import pathlib; A = 2; pathlib.Path(__file__).write_text('A = 1')"
    write_files(tmp_path, {"scripts/schedule.py": reverted_edit})
    assert describe_difference(code, load_environment(target, tmp_path, tmp_path / "src"))


@pytest.mark.parametrize("name", RELEASED_CODE)
def test_code_that_a_release_stored_is_accepted(tmp_path, name):
    directory = tmp_path / name
    target = write_project(directory)
    environment = load_environment(target, directory / "scripts", directory / "src")
    assert environment["code"] != RELEASED_CODE[name]
    assert not describe_difference(RELEASED_CODE[name], environment)


@pytest.mark.parametrize("start_method", ["spawn", "forkserver"])
def test_import_in_a_child_that_does_not_load_the_target_is_compared(
    cluster, tmp_path, start_method
):
    helper = "def read_rate():\n    import rates\n"
    write_files(tmp_path, {"job.py": CHILD_JOB, "helper.py": helper, "rates.py": "RATE = 1"})
    target, options = f"{tmp_path}/job.py:train", {"workers": 1, "storage_nodes": 3}
    cluster.run(target, start_method, **options)
    write_files(tmp_path, {"rates.py": "RATE = 2"})
    log = cluster.run(target, start_method, exit_code=1, **options).read_log()
    assert "rates.py has changed" in log


def test_code_tells_apart_two_functions_of_one_name(tmp_path):
    files = {"pkg/__init__.py": "from . import a, b", "pkg/a.py": JOB, "pkg/b.py": f"{JOB}#"}
    write_files(tmp_path, {**files, "model.py": ""})
    first, second = (load_environment(f"pkg.{name}:train", tmp_path, tmp_path) for name in "ab")
    assert "code is" in describe_difference(first["code"], second)


def test_hash_seed_is_compared_unless_the_stored_job_lacks_it(tmp_path, monkeypatch):
    target, environments = write_project(tmp_path), []
    write_files(tmp_path, {"src/model.py": "import os; os.environ['PYTHONHASHSEED'] = '7'"})
    for seed in ("0", "5"):
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        environments.append(load_environment(target, tmp_path, tmp_path / "src"))
    stored = {name: value for name, value in environments[0].items() if name != "version 3 code"}
    describe = LaunchRequirements(LaunchOptions(), stored).describe_environment_differences
    assert describe(environments[1]).startswith("PYTHONHASHSEED is 5, expected 0")
    del stored["PYTHONHASHSEED"]
    assert describe(environments[1]) == ""
