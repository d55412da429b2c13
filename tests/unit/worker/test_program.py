"""A resume compares every file of the job and every numerical library that a rank has imported."""

import importlib.util
import os
import py_compile
import shutil
import subprocess
import sys
import textwrap
import zipfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from stepmark.protocol.fingerprint import LIBRARY_MISMATCH
from stepmark.worker.user_code import is_job_module
from tests.write_tracking import needs_fanotify

RANK_SOURCE = """
import sys
from pathlib import Path
from stepmark.errors import StepmarkError
from stepmark.worker.program import Program

record = Path(sys.argv[1])
try:
    program = Program("job/job.py:train", (), sys.argv[2:], "")
    program.function(lambda: record.exists() and program.restore_record(record.read_bytes()))
    record.write_bytes(program.capture_record())
    print("accepted" if program.has_changed else "unchanged")
except StepmarkError as error:
    print(error)
"""
JOB_HEADER = """
import importlib.util, multiprocessing, os, sys
from pathlib import Path

IS_FIRST_RUN = not Path("record").exists()

class EditableFinder:
    def find_spec(name, path, target=None):
        if name == "mapped":
            return importlib.util.spec_from_file_location(name, "other/source/__init__.py")

sys.meta_path.append(EditableFinder)

def load_path(path):
    specification = importlib.util.spec_from_file_location("settings", path)
    specification.loader.exec_module(importlib.util.module_from_spec(specification))

def import_helper():
    import helper

def import_in_child(method):
    with multiprocessing.get_context(method).Pool(1) as pool:
        pool.apply(import_helper)

"""
UNCHANGED = "unchanged"


class Project:
    def __init__(self, directory, body, parameters="restore"):
        self.directory = directory / "project"
        function = f"def train({parameters}):\n{textwrap.indent(body, '    ')}"
        self.write("job/job.py", JOB_HEADER + function)

    def write(self, name, text):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)

    def run(self, *allowed_changes):
        return subprocess.check_output(
            [sys.executable, "-P", "-c", RANK_SOURCE, "record", *allowed_changes],
            cwd=self.directory,
            env=os.environ | {"PYTHONPATH": str(self.directory / "path")},
            text=True,
        ).strip()

    def describe_refusal(self, name):
        return (
            f"the program differs from the checkpoint's: {self.directory / name} has changed "
            "(--allow-change code accepts this)"
        )


@pytest.mark.parametrize(
    ("file", "statement"),
    [
        ("job/helper.py", "import helper"),
        ("path/helper.py", "import helper"),
        ("path/package/__init__.py", "import package"),
        ("path/namespace/inner/module.py", "import namespace.inner.module"),
        ("other/source/__init__.py", "import mapped"),
        ("other/settings.py", "load_path('other/settings.py')"),
        ("job/helper.py", "import_in_child('fork')"),
        ("job/helper.py", "import_in_child('forkserver')"),
    ],
)
def test_file_that_only_an_earlier_process_imported_is_compared(tmp_path, file, statement):
    project = Project(tmp_path, f"restore()\nif IS_FIRST_RUN: {statement}")
    project.write(file, "VALUE = 1")
    project.run()
    project.directory = project.directory.rename(tmp_path / "moved")
    assert project.run() == UNCHANGED
    project.write(file, "VALUE = 22")
    assert project.run() == project.describe_refusal(file)


TORCH_JOB = """
import os, sys
INHERITED_MODULES, IMPORT_PID = set(sys.modules), os.getpid()
import multiprocessing, torch
{statement}

def inspect_child():
    import helper
    return "torch" in INHERITED_MODULES, IMPORT_PID == os.getpid()

def train(restore):
    restore()
    with multiprocessing.get_context("forkserver").Pool(1) as pool:
        print(*pool.apply(inspect_child))
"""


@pytest.mark.skipif(sys.version_info < (3, 14), reason="the fork server may ignore sys.path")
@pytest.mark.parametrize("has_own_preload", [False, True])
def test_fork_server_preloads_torch_but_no_file_of_the_job(tmp_path, has_own_preload):
    pytest.importorskip("torch")
    project = Project(tmp_path, "pass")
    statement = "multiprocessing.set_forkserver_preload([])" if has_own_preload else ""
    project.write("job/job.py", TORCH_JOB.format(statement=statement))
    project.write("job/helper.py", "VALUE = 1")
    assert project.run() == f"{not has_own_preload} True\n{UNCHANGED}"
    project.write("job/helper.py", "VALUE = 22")
    assert project.run() == project.describe_refusal("job/helper.py")


def test_accepted_change_is_reported_once(tmp_path):
    project = Project(tmp_path, "restore()\nif IS_FIRST_RUN: import helper")
    project.write("job/helper.py", "VALUE = 1")
    project.run()
    assert project.run("code", "args", "arithmetic") == UNCHANGED
    project.write("job/helper.py", "VALUE = 22")
    assert project.run("code", "args") == "accepted"
    assert project.run() == UNCHANGED


def test_file_is_hashed_as_it_was_imported(tmp_path):
    body = "import helper\nPath(helper.__file__).write_text('VALUE = 22')\nrestore()"
    project = Project(tmp_path, body)
    project.write("job/helper.py", "VALUE = 1")
    assert project.run() == UNCHANGED
    assert project.run() == project.describe_refusal("job/helper.py")


def test_file_on_a_later_search_path_is_compared_when_it_is_imported(tmp_path):
    project = Project(tmp_path, "restore()\nsys.path.insert(0, 'other')\nimport helper")
    project.write("job/helper.py", "UNUSED = 1")
    project.write("other/helper.py", "VALUE = 1")
    project.run()
    assert project.run() == UNCHANGED
    project.write("other/helper.py", "VALUE = 22")
    assert project.run() == project.describe_refusal("other/helper.py")


def test_temporary_modules_are_no_change(tmp_path):
    body = "restore()\npath = Path(f'{os.getpid()}.py')\npath.write_text(path.stem)\n"
    project = Project(tmp_path, body + "load_path(path)\npath.unlink()")
    project.run()
    assert project.run() == UNCHANGED


def test_version_of_a_library_that_a_step_imported_is_compared(tmp_path):
    body = "sys.path.insert(0, 'site-packages')\nrestore()\nif IS_FIRST_RUN: import jax"
    project = Project(tmp_path, body)
    project.write("site-packages/jax/__init__.py", "")
    project.write("site-packages/jax.dist-info/METADATA", "Name: jax\nVersion: 1.0\n")
    project.run()
    project.write("site-packages/jax.dist-info/METADATA", "Name: jax\nVersion: 1.1\n")
    assert project.run().endswith(": jax is 1.1, expected 1.0 (--allow-change jax accepts this)")
    assert project.run("jax") == "accepted"


def test_function_without_a_worker_parameter_is_refused(tmp_path):
    assert "def train(worker)" in Project(tmp_path, "pass", parameters="").run()


def test_job_modules_are_told_from_installed_modules(tmp_path):
    body = """
from stepmark.worker.user_code import is_job_module
import helper
load_path("other/settings.py")
print(*filter(is_job_module, [__name__, "helper", "settings", "json", "numpy", "stepmark", "sys"]))
"""
    project = Project(tmp_path, body)
    project.write("path/helper.py", "")
    project.write("other/settings.py", "")
    assert project.run().splitlines()[0] == "stepmark_job helper settings"


@pytest.mark.parametrize("kind", ["zip", "pyc"])
def test_module_without_a_source_file_is_compared(tmp_path, kind):
    project = Project(tmp_path, "restore()\nsys.path.append('job/code.zip')\nimport helper")
    name = {"zip": "job/code.zip/helper.py", "pyc": "job/helper.pyc"}[kind]
    for value, expected in [(1, UNCHANGED), (1, UNCHANGED), (2, project.describe_refusal(name))]:
        source = tmp_path / "helper.py"
        source.write_text(f"VALUE = {value}")
        if kind == "zip":
            with zipfile.ZipFile(project.directory / "job/code.zip", "w") as archive:
                archive.write(source, source.name)
        else:
            mode = py_compile.PycInvalidationMode.CHECKED_HASH
            py_compile.compile(source, project.directory / name, invalidation_mode=mode)
        assert project.run() == expected


def test_import_after_the_environment_was_cleared_is_compared(tmp_path):
    project = Project(tmp_path, "os.environ.clear()\nrestore()\nimport helper")
    project.write("job/helper.py", "VALUE = 1")
    project.run()
    project.write("job/helper.py", "VALUE = 22")
    assert project.run() == project.describe_refusal("job/helper.py")


def test_file_that_a_later_child_process_imports_after_an_edit_is_refused(tmp_path):
    body = """for value in (1, 22):
    Path('job/helper.py').write_text(f'VALUE = {value}')
    import_in_child('fork')
"""
    assert "job/helper.py has changed while the job was running" in Project(tmp_path, body).run()


def install_library(project, version, distribution):
    for path in project.directory.glob("path/*.dist-info"):
        shutil.rmtree(path)
    project.write("path/cleaning/__init__.py", "import dependency")
    project.write("path/dependency.py", "")
    project.write(f"path/{distribution}-{version}.dist-info/RECORD", "cleaning/__init__.py,,\n")
    project.write(f"path/dependency-{version}.dist-info/RECORD", "dependency.py,,\n")


def install_vendored_dependency(project):
    project.write("job/helper.py", "import sys\nsys.path.insert(0, 'vendor')\nimport cleaning")
    project.write("vendor/dependency.py", "")
    project.write("vendor/dependency-0.1.dist-info/RECORD", "dependency.py,,\n")


@pytest.mark.parametrize(
    ("statement", "distribution"),
    [
        ("import os, cleaning as text", "Cleaning"),
        ("if IS_FIRST_RUN: from cleaning import dependency", "other_name"),
    ],
)
def test_version_of_any_library_that_the_job_imports_is_compared(tmp_path, statement, distribution):
    project = Project(tmp_path, f"restore()\n{statement}")
    install_library(project, "1.0", distribution)
    assert project.run() == project.run() == UNCHANGED
    install_library(project, "2.0", distribution)
    assert "cleaning is 2.0, expected 1.0 (--allow-change cleaning accepts this)" in project.run()
    assert project.run("cleaning", "dependency") == "accepted"
    assert project.run() == UNCHANGED


def test_library_on_a_path_that_a_late_import_adds_is_compared(tmp_path):
    project = Project(tmp_path, "restore()\nimport helper")
    project.write("job/helper.py", "import sys\nsys.path.insert(0, 'vendor')\nimport cleaning")
    install_library(project, "1.0", "cleaning")
    vendor = (project.directory / "path").rename(project.directory / "vendor")
    assert project.run() == project.run() == UNCHANGED
    (vendor / "cleaning-1.0.dist-info").rename(vendor / "cleaning-1.1.dist-info")
    assert "cleaning is 1.1, expected 1.0" in project.run()


def upgrade_dependency_after_a_run(tmp_path, body):
    project = Project(tmp_path, body)
    install_library(project, "1.0", "cleaning")
    project.run()
    directory = project.directory / "path"
    (directory / "dependency-1.0.dist-info").rename(directory / "dependency-2.0.dist-info")
    return project


@pytest.mark.parametrize("setting", ["dependency", "dependencies"])
def test_version_of_a_dependency_of_a_library_is_compared(tmp_path, setting):
    project = upgrade_dependency_after_a_run(tmp_path, "restore()\nimport cleaning")
    assert "dependency is 2.0, expected 1.0 (--allow-change dependencies accepts" in project.run()
    assert project.run(setting) == "accepted"
    assert project.run() == UNCHANGED


def test_dependency_that_only_a_child_imports_is_compared(tmp_path):
    Project(tmp_path, "pass").write("job/helper.py", "import cleaning")
    project = upgrade_dependency_after_a_run(tmp_path, "restore()\nimport_in_child('fork')")
    assert "dependency is 2.0, expected 1.0" in project.run()


@pytest.mark.parametrize(
    "call",
    ["import_helper()", "import_in_child('fork')", "import_helper(); import_in_child('spawn')"],
)
def test_dependency_that_shadows_an_installed_one_is_compared_only_at_its_import(tmp_path, call):
    project = Project(tmp_path, f"restore()\n{call}")
    install_library(project, "1.0", "cleaning")
    install_vendored_dependency(project)
    assert project.run() == project.run() == UNCHANGED
    vendor = project.directory / "vendor"
    (vendor / "dependency-0.1.dist-info").rename(vendor / "dependency-0.2.dist-info")
    assert "dependency is 0.2, expected 0.1" in project.run()


@pytest.mark.parametrize(
    "body",
    [
        "import_helper(); restore()",
        pytest.param(
            "restore(); import_helper()",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="missing_vendored_dependency_accepted"
            ),
        ),
    ],
)
def test_installed_dependency_cannot_replace_the_one_that_shadowed_it(tmp_path, body):
    project = Project(tmp_path, body)
    install_library(project, "1.0", "cleaning")
    install_vendored_dependency(project)
    assert project.run() == project.run() == UNCHANGED
    shutil.rmtree(project.directory / "vendor")
    assert "dependency is 1.0, expected 0.1" in project.run()
    assert [project.run("dependencies"), project.run()] == ["accepted", UNCHANGED]


def test_error_type_tells_the_leader_that_only_libraries_differ(tmp_path):
    body = "try: restore()\nexcept Exception as error: print(type(error).__name__); sys.exit()\n"
    body += "import cleaning"
    assert upgrade_dependency_after_a_run(tmp_path, body).run() == LIBRARY_MISMATCH


RECOVERY_BODY = """
import cleaning, __main__
__main__.program.allowed_changes, __main__.program.is_recovery = (), True
try: restore()
except Exception as error: print(type(error).__name__, error); sys.exit()
"""


def test_recovery_moves_a_rank_whose_machine_has_another_dependency(tmp_path):
    result = upgrade_dependency_after_a_run(tmp_path, RECOVERY_BODY).run()
    assert result.startswith("DataError") and "dependency is 2.0, expected 1.0" in result


@pytest.mark.parametrize("setting", ["dependency", "dependencies"])
def test_allowed_dependency_may_differ_in_each_recovery_of_the_command(tmp_path, setting):
    assert upgrade_dependency_after_a_run(tmp_path, RECOVERY_BODY).run(setting) == UNCHANGED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uncompared_inputs")
def test_changed_extension_of_the_job_is_compared(tmp_path):
    project = Project(tmp_path, "restore()\nimport native")
    source = Path(importlib.util.find_spec("xxhash._xxhash").origin)
    project.write("job/native/__init__.py", "from . import _xxhash")
    extension = Path(shutil.copy(source, project.directory / "job/native"))
    project.run()
    extension.write_bytes(source.read_bytes() + b"another build")
    assert project.run() != UNCHANGED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uncompared_inputs")
def test_kernels_of_a_late_import_of_torch_are_compared(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    body = "restore()\nimport torch, __main__\nprint(__main__.program.environment['arithmetic'])"
    project = Project(tmp_path, body)
    first_result = project.run()
    monkeypatch.setenv("ATEN_CPU_CAPABILITY", "default")
    assert project.run() != first_result


RUN_SCRIPT = "subprocess.check_call([sys.executable, 'job/script.py'])"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="library_change_not_compared")
def test_library_that_only_another_program_imports_is_compared(tmp_path):
    Project(tmp_path, "pass").write("job/script.py", "import cleaning")
    body = f"import subprocess\nrestore()\n{RUN_SCRIPT}"
    project = upgrade_dependency_after_a_run(tmp_path, body)
    assert "dependency is 2.0, expected 1.0" in project.run()


@pytest.mark.parametrize(
    ("statement", "name"),
    [(RUN_SCRIPT, "script"), (RUN_SCRIPT, "helper"), ("runpy.run_path('job/helper.py')", "helper")],
)
def test_file_that_another_program_runs_is_compared(tmp_path, statement, name):
    project = Project(tmp_path, f"import runpy, subprocess\nrestore()\n{statement}")
    project.write("job/script.py", "import helper")
    project.write("job/helper.py", "")
    assert project.run() == project.run() == UNCHANGED
    project.write(f"job/{name}.py", "RATE = 2")
    assert project.run() == project.describe_refusal(f"job/{name}.py")


def test_programs_that_the_steps_generate_are_not_compared(tmp_path):
    body = f"""
import subprocess, time
restore()
time.sleep(0.05)  # A file's time comes from a coarser clock.
for _ in range(2):
    Path("job/script.py").write_text(f"TIME = {{time.time()}}")
    {RUN_SCRIPT}
"""
    project = Project(tmp_path, body)
    assert project.run() == project.run() == UNCHANGED


def test_program_that_a_step_has_generated_stays_uncompared_in_later_processes(tmp_path):
    body = f"""
import subprocess, time
restore()
if IS_FIRST_RUN:
    time.sleep(0.05)
    Path("job/script.py").write_text("RATE = 2")
{RUN_SCRIPT}
"""
    project = Project(tmp_path, body)
    for rate in (1, 3, 4):
        project.write("job/script.py", f"RATE = {rate}")
        assert project.run() == UNCHANGED


@needs_fanotify
def test_older_program_that_the_worker_rewrites_may_run_again(tmp_path):
    edit = "Path('job/script.py').write_text(str(time.time()))"
    body = f"import subprocess, time\nrestore()\n{RUN_SCRIPT}\n{edit}\n{RUN_SCRIPT}"
    body += "\nfrom stepmark.data.index.own_writes import own_writes"
    body += "\nif own_writes._descriptor < 0: print('no group')"
    project = Project(tmp_path, body)
    project.write("job/script.py", "1")
    results = [project.run(), project.run()]
    if "no group" in "".join(results):
        pytest.skip("the workers of other tests hold all of the user's fanotify groups")
    assert results == [UNCHANGED] * 2


def test_program_outside_the_directory_of_the_target_may_be_rewritten(tmp_path):
    run_script = RUN_SCRIPT.replace("job/script.py", "script.py")
    edit = "Path('script.py').write_text(str(time.time()))"
    body = f"import subprocess, time\nrestore()\n{run_script}\n{edit}\n{run_script}"
    project = Project(tmp_path, body)
    project.write("script.py", "1")
    assert project.run() == project.run() == UNCHANGED


def test_vendored_copy_of_a_library_is_compared_instead_of_the_installed_one(tmp_path):
    project = Project(tmp_path, "restore()\nimport_in_child('spawn')")
    path = project.directory / "job/job.py"
    path.write_text(
        f"import sys\nsys.path.insert(0, 'vendor')\nimport cleaning\n{path.read_text()}"
    )
    project.write("job/helper.py", "")
    install_library(project, "1.0", "cleaning")
    vendor = shutil.copytree(project.directory / "path", project.directory / "vendor")
    install_library(project, "2.0", "cleaning")
    assert project.run() == project.run() == UNCHANGED
    (vendor / "cleaning-1.0.dist-info").rename(vendor / "cleaning-1.1.dist-info")
    assert "cleaning is 1.1, expected 1.0" in project.run()


def test_other_library_in_a_recovery_is_an_error_of_the_machine(tmp_path):
    body = """
import cleaning, __main__, stepmark
__main__.program.is_recovery = True
try:
    restore()
except stepmark.DataError as error:
    raise stepmark.UsageError(f"DataError: {error}")
"""
    project = Project(tmp_path, body)
    install_library(project, "1.0", "cleaning")
    project.run()
    install_library(project, "1.1", "cleaning")
    assert project.run().startswith("DataError: the program differs")


@pytest.mark.parametrize("has_own_module", [False, True])
def test_other_program_keeps_its_sitecustomize_and_its_path(tmp_path, has_own_module):
    source = "import sys; print(getattr(sys.modules.get('sitecustomize'), 'VALUE', 0), sys.path)"
    command = [sys.executable, "-c", source]
    body = f"import subprocess\nsubprocess.check_call({command}, stderr=subprocess.STDOUT)"
    project = Project(tmp_path, body)
    project.write("path/sitecustomize.py" if has_own_module else "path/other.py", "VALUE = 1")
    environment = os.environ | {"PYTHONPATH": str(project.directory / "path")}
    expected = subprocess.check_output(command, env=environment, text=True)
    assert project.run() == expected + UNCHANGED


def test_edit_of_another_programs_file_during_the_run_is_refused(tmp_path):
    edit = "if IS_FIRST_RUN: subprocess.check_call(['sed', '-i', 's/1/2/', 'job/script.py'])"
    body = f"import subprocess\nrestore()\n{RUN_SCRIPT}\n{edit}\n{RUN_SCRIPT}"
    project = Project(tmp_path, body)
    project.write("job/script.py", "RATE = 1")
    assert "script.py has changed" in project.run() + project.run()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="generated_program_fails_recovery")
def test_program_that_is_edited_before_its_first_run_is_compared(tmp_path):
    edit = "if IS_FIRST_RUN: time.sleep(0.05); os.system('echo RATE = 2 > job/script.py')"
    project = Project(tmp_path, f"import os, subprocess, time\nrestore()\n{edit}\n{RUN_SCRIPT}")
    project.run()
    project.write("job/script.py", "RATE = 3")
    assert "script.py has changed" in project.run()


def test_submodule_that_a_library_generates_is_not_the_jobs(tmp_path, monkeypatch):
    for name in ("numpy.generated.kernel", "generated_kernel"):
        monkeypatch.setitem(sys.modules, name, SimpleNamespace(__file__=f"{tmp_path}/kernel.py"))
    assert "numpy" in sys.modules and not is_job_module("numpy.generated.kernel")
    assert is_job_module("generated_kernel")


def test_vendored_path_of_a_step_does_not_refuse_the_library_of_another_program(tmp_path):
    body = f"import subprocess\nrestore()\nsys.path.insert(0, 'vendor')\n{RUN_SCRIPT}"
    project = Project(tmp_path, body)
    project.write("job/script.py", "import cleaning")
    install_library(project, "2.0", "cleaning")
    (project.directory / "path").rename(project.directory / "vendor")
    install_library(project, "1.0", "cleaning")
    assert project.run() == project.run() == UNCHANGED
