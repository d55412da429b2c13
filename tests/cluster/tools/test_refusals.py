"""A refused command leaves the run directory, the job in its record, and the archive unchanged."""

import json
import os
import re
import shutil
import socket
from contextlib import closing

import pytest

import stepmark
from stepmark.errors import StepmarkError
from stepmark.parts.archive import read_archive_record
from stepmark.reader.job import Job
from stepmark.reader.run_directory import read_job_id
from tests.cluster.harness import Cluster, read_command_output, run_command
from tests.cluster.tools import counting_job

TARGET = f"{counting_job.__file__}:train_with_control_files"
RUN = f"run {TARGET} --storage-nodes 3 --checkpoint-steps 10 --workers"
NODE = f"node {TARGET} --workers 1 --join 127.0.0.1 --token-file token --create --bind 127.0.0.1"
ARGUMENTS = "-- 30 ."
VOTE_NAMES = ("/control", "/committed")

REFUSALS_BEFORE_THE_START = {
    f"{RUN} 1 --dir machine {ARGUMENTS}": "resume that job with `stepmark node`",
    f"{NODE} --dir run {ARGUMENTS}": "holds a whole job of `stepmark run`",
    f"{NODE} --dir new --port BUSY {ARGUMENTS}": "cannot listen",
    f"{NODE} --dir machine --port BUSY --failure-domain other {ARGUMENTS}": "cannot listen",
    f"{NODE} --dir new --from-archive archive --from-step 30 --archive archive": "would take",
    f"{RUN} 1 --dir new --from-archive archive --from-step 30 --archive archive/": "would take",
    f"{RUN} 1 --dir new --from-archive archive --from-step 7": "no checkpoint of step 7",
    f"{RUN} 1 --dir new --from-archive missing": "not a complete archive",
    f"{RUN} 1 --dir new --from-step 7": "needs --from-archive",
    f"{RUN} 1 --dir archive": "not a run directory",
    f"{RUN} 1 --dir run --parity-fragments 2": "needs --storage-nodes 5",
    f"{RUN} 1 --dir run --checkpoint-seconds 1": "exclude each other",
    "run missing.py:train --workers 1 --dir run": "does not exist",
    f"{RUN} 1 --dir s3://bucket/a": "looks like a URL",
    f"{RUN} 1 --dir ~/a": "has not expanded",
    f"{RUN} 1 --dir run --archive s3:/bucket/a": "has no '://'",
    "check job:train --workers 1 --dir s3://bucket/a": "looks like a URL",
    "export s3:/bucket/a --dir run": "has no '://'",
    "export gs:bucket --dir run": "has no '://'",
    "archive s3:/bucket/a --dir run": "has no '://'",
    "metrics --dir run --format tensorboard --output s3://bucket/a": "looks like a URL",
    "metrics --dir run --format csv --output run/events.jsonl": "event log",
    "report --dir run --output run/events.jsonl": "event logs",
    "export archive --dir run": "is not empty",
    "export new --dir run --step 7": "no checkpoint of step 7",
    "export new --dir run --rank 5": "rank",
    "export new --dir run --weights missing": "no module at key path",
    "archive archive --dir run": "is not empty",
    "archive archive --dir run --overwrite": "a job has written",
    "logs --dir interrupted --copy-to archive": "another job",
    "logs --dir run --copy-to new": "not a complete archive",
    "pin --dir run --step 7": "no checkpoint of step 7",
    "rollback --dir run --step 7": "no checkpoint of step 7",
    "checkpoint --dir run": "not running",
}
REFUSALS_BY_THE_NODES = [
    ("run", f"2 --archive archive {ARGUMENTS}", "--allow-change workers"),
    ("run", "1 --archive other -- 40 .", "change args"),
    (
        "run",
        "1 --archive other --keep-checkpoints 9 --milestone-steps 5 --allow-change args -- 40 .",
        "--allow-change dataset",
    ),
    ("run", f"1 --archive archive --stop-at-step 5 {ARGUMENTS}", "precedes the committed step"),
    ("run", f"1 --archive interrupted-archive {ARGUMENTS}", "archive of another job"),
    ("interrupted", f"2 --archive interrupted-archive {ARGUMENTS}", "--allow-change workers"),
    ("interrupted", "1 --archive interrupted-archive -- 40 .", "--allow-change args"),
    ("new", "1 --archive archive --from-archive archive -- 40 .", "--allow-change args"),
    ("new", f"2 --archive archive --from-archive archive {ARGUMENTS}", "--allow-change workers"),
    ("new", f"1 --archive link --from-archive archive --from-step 30 {ARGUMENTS}", "another job"),
]


@pytest.fixture(scope="module")
def original_directory(tmp_path_factory):
    """A finished job and an interrupted one, each with its archive, and a machine's directory."""
    directory = tmp_path_factory.mktemp("refusals") / "work"
    directory.mkdir()
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(directory)
        run_command(*f"{RUN} 1 --dir run --archive archive {ARGUMENTS}".split())
        # No second checkpoint may be in flight at the kill: the next election would commit it.
        (directory / "pause-15").touch()
        cluster = Cluster(directory / "interrupted")
        options = {"workers": 1, "storage_nodes": 3, "checkpoint_steps": 10}
        try:
            cluster.start(TARGET, 30, ".", **options, archive="interrupted-archive")
            cluster.wait_for_status(lambda s: s.step == 15 and s.archive and s.archive.step)
        finally:
            cluster.kill()
    (directory / "pause-15").unlink()
    shutil.copytree(directory / "run/storage-0", directory / "machine/storage")
    shutil.copy(directory / "run/created", directory / "machine")
    shutil.copy(directory / "run/token", directory)
    (directory / "link").symlink_to("archive")
    return directory.rename(directory.with_name("original"))


@pytest.fixture
def directory(original_directory, monkeypatch):
    """A copy at the path that the records name."""
    path = original_directory.with_name("work")
    shutil.copytree(original_directory, path, symlinks=True)
    monkeypatch.chdir(path)
    yield path
    shutil.rmtree(path)


def read_tree(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


def read_job_files(run_dir):
    """Leave out the logs, and the lease that excludes a second launcher."""
    files = {str(p.relative_to(run_dir)): data for p, data in read_tree(run_dir).items() if data}
    pattern = re.compile(r"events\.jsonl|logs/|log-entries/|lease/")
    return {name: data for name, data in files.items() if not pattern.match(name)}


def describe_job(run_dir):
    """Leave out the election and the launch's log: its message, its failure and its times."""
    with closing(Job.open_directory(run_dir)) as job:
        record, status = job.get_view().record, job.get_status()
    archive, files = status.archive, read_job_files(run_dir)
    return (
        {name: data for name, data in files.items() if not name.endswith(VOTE_NAMES)},
        (status.state, status.workers, record.finished, record.launch.options, record.voters),
        (record.checkpoints, record.outputs, record.index.resizes, record.index.environment),
        (archive.url, archive.step, archive.error, record.archive.published_sequence),
    )


def read_report_summary(directory, *location):
    read_command_output("report", "--output", directory / "report.html", *location)
    pattern = r"<dt>Outcome</dt><dd>(\w+).*<dt>Last commit</dt><dd>step (\d+)"
    return re.search(pattern, (directory / "report.html").read_text()).groups()


@pytest.mark.parametrize("command", REFUSALS_BEFORE_THE_START, ids=lambda c: c.replace(TARGET, ""))
def test_refusal_before_the_nodes_start_changes_no_byte(directory, monkeypatch, command):
    monkeypatch.setattr("stepmark.launch.plan.PORT_TIMEOUT_SECONDS", 0.0)
    expected_tree = read_tree(directory)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = command.replace("BUSY", str(listener.getsockname()[1])).split()
        with pytest.raises(StepmarkError, match=re.escape(REFUSALS_BEFORE_THE_START[command])):
            read_command_output(*arguments)
    assert read_tree(directory) == expected_tree


@pytest.mark.parametrize(("name", "options", "expected_text"), REFUSALS_BY_THE_NODES)
def test_refusal_by_the_nodes_changes_only_the_log(directory, name, options, expected_text):
    archives = [directory / name for name in ("archive", "interrupted-archive", "other")]
    expected_trees = list(map(read_tree, archives))
    expected_job = name != "new" and describe_job(directory / name)
    arguments = f"{RUN} {options}".split()
    result = run_command(*arguments[:2], "--dir", name, *arguments[2:], check=False)
    assert result.returncode == 1 and expected_text in result.stderr.decode()
    assert list(map(read_tree, archives)) == expected_trees
    if expected_job:
        assert describe_job(directory / name) == expected_job
        status = json.loads(read_command_output("status", "--dir", name, "--json"))
        expected_summary = (status["state"], str(status["committed_step"]))
        for location in (["--dir", name], ["--events", f"{name}/events.jsonl"]):
            assert read_report_summary(directory, *location) == expected_summary


def test_refused_launch_keeps_none_of_the_nodes_that_it_has_added(directory):
    expected_files = read_job_files(directory / "run")
    command = f"{RUN} 1 --dir run --storage-nodes 7 --coordinators 3 -- 40 ."
    assert run_command(*command.split(), check=False).returncode == 1
    assert read_job_files(directory / "run") == expected_files
    assert len(list(directory.glob("run/storage-*"))) == 3
    run_command(*f"{RUN} 1 --dir run --storage-nodes 4 {ARGUMENTS}".split())
    assert [path.name for path in directory.glob("run/.*")] == []


def test_refused_import_continues_the_archive_once_it_is_corrected(directory):
    command = f"{RUN} 1 --dir new --from-archive archive --archive archive".split()
    assert run_command(*command, "--", 40, ".", check=False).returncode == 1
    run_command(*command, "--", 30, ".")
    record = read_archive_record("archive")
    assert record.finished and record.job_id == read_job_id(directory / "new")


def test_report_shows_a_rollback(directory):
    step = json.loads(read_command_output("checkpoints", "--dir", "run", "--json"))[0]["step"]
    run_command("rollback", "--dir", "run", "--step", step)
    for location in (["--dir", "run"], ["--events", "run/events.jsonl"]):
        assert read_report_summary(directory, *location) == ("stopped", str(step))


def test_repeated_stop_at_the_last_step_leaves_the_job_finished(directory):
    run_command(*f"{RUN} 1 --dir run --archive archive --stop-at-step 30 {ARGUMENTS}".split())
    for location in (["--dir", "run"], ["--archive", "archive"]):
        assert read_command_output("status", *location).startswith(b"finished")


def test_stop_at_the_imported_step_completes_the_import(directory):
    command = f"{RUN} 1 --dir new --from-archive archive --stop-at-step 30 {ARGUMENTS}"
    assert run_command(*command.split(), check=False).returncode == 75
    assert stepmark.load_state("new")["step_count"] == 30


def test_import_of_a_discarded_step_needs_from_step(directory):
    step = json.loads(read_command_output("checkpoints", "--dir", "run", "--json"))[0]["step"]
    expected_tree = read_tree(directory / "archive")
    run_command("pin", "--dir", shutil.copytree("run", "copy"), "--step", step)
    run_command("rollback", "--dir", "copy", "--step", step)
    assert read_tree(directory / "archive") == expected_tree
    # The fixture's directory is a copy too, until it is launched with its archive.
    run_command(*f"{RUN} 1 --dir run --archive archive {ARGUMENTS}".split())
    run_command("rollback", "--dir", "run", "--step", step)
    assert b"rolled back to step" in read_command_output("status", "--archive", "archive")
    with pytest.raises(StepmarkError, match=f"rolled back to step {step}.*--from-step"):
        read_command_output(*f"{RUN} 1 --dir new --from-archive archive {ARGUMENTS}".split())
    command = f"{RUN} 1 --dir new --from-archive archive --archive archive"
    for options, text in [("", "needs another --archive"), ("--from-step 30", "Unless that job")]:
        with pytest.raises(StepmarkError, match=text):
            read_command_output(*f"{command} {options} {ARGUMENTS}".split())
    run_command(*f"{RUN} 1 --dir new --from-archive archive --from-step 30 {ARGUMENTS}".split())
    run_command(*f"{RUN} 1 --dir run --archive archive {ARGUMENTS}".split())
    assert read_archive_record("archive").finished and not list(directory.glob("archive/rollback*"))


def test_rollback_is_noted_in_a_copy_that_the_job_has_not_recorded(directory):
    """As after a crash between the copy's last write and the commit that follows it."""
    command = f"{RUN} 1 --dir new --keep-checkpoints 9"
    run_command(*f"{command} --archive other --stop-at-step 20 {ARGUMENTS}".split(), check=False)
    run_command(*f"{command} {ARGUMENTS}".split())
    read_command_output("archive", "later", "--dir", "new")
    shutil.copy("later/record", next(directory.glob("other/record.*")))
    result = run_command("rollback", "--dir", "new", "--step", 20)
    assert b"loses its checkpoints" in result.stdout
    assert b"rolled back" in read_command_output("status", "--archive", "other")


def test_rollback_ends_at_its_timeout_if_the_archive_hangs(directory):
    step = json.loads(read_command_output("checkpoints", "--dir", "run", "--json"))[0]["step"]
    run_command(*f"{RUN} 1 --dir run --archive archive {ARGUMENTS}".split())
    for path in list(directory.glob("archive/record*")):
        path.unlink()
        os.mkfifo(path)
    result = run_command("rollback", "--dir", "run", "--step", step, "--timeout", 10, check=False)
    assert result.returncode == 75
    assert b"cannot note the rollback" in result.stderr and b"no reply in 10 s" in result.stderr


def roll_back_without_archive(directory):
    """Return the command and its result. The archive is reachable again afterwards."""
    step = json.loads(read_command_output("checkpoints", "--dir", "run", "--json"))[0]["step"]
    run_command(*f"{RUN} 1 --dir run --archive archive {ARGUMENTS}".split())
    moved = (directory / "archive").rename(directory / "unreachable")
    (directory / "archive").mkdir()  # The mount point of an absent file system.
    result = run_command(*(command := ("rollback", "--dir", "run", "--step", step)), check=False)
    moved.rename(directory / "archive")
    return command, result


def test_rollback_succeeds_only_once_the_archive_shows_it(directory):
    command, result = roll_back_without_archive(directory)
    assert result.returncode == 75 and b"Repeat this command" in result.stderr
    run_command(*command)
    assert b"rolled back to step" in read_command_output("status", "--archive", "archive")


def test_rollback_fails_if_the_archive_of_the_last_launch_is_missing(directory):
    """Its parent may be the mount point of an absent file system, although that has entries."""
    step = json.loads(read_command_output("checkpoints", "--dir", "run", "--json"))[0]["step"]
    run_command(*f"{RUN} 1 --dir run --archive archive {ARGUMENTS}".split())
    (directory / "archive").rename(directory / "unreachable")
    result = run_command("rollback", "--dir", "run", "--step", step, check=False)
    assert result.returncode == 75 and b"Repeat this command" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rollback_accepts_absent_mount")
def test_rollback_fails_if_an_unused_archive_is_behind_an_absent_mount(directory):
    step = json.loads(read_command_output("checkpoints", "--dir", "run", "--json"))[0]["step"]
    run_command(*f"{RUN} 1 --dir run --archive mount/archive {ARGUMENTS}".split())
    run_command(*f"{RUN} 1 --dir run {ARGUMENTS}".split())
    (directory / "mount").rename(directory / "unreachable")
    (directory / "mount" / "backup").mkdir(parents=True)  # An entry of the mount point itself.
    result = run_command("rollback", "--dir", "run", "--step", step, check=False)
    assert result.returncode == 75 and b"Repeat this command" in result.stderr


EMPTY_DIRECTORY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rollback_fails_without_archive"
)


@pytest.mark.parametrize("url", ["archive", pytest.param("parent/archive", marks=EMPTY_DIRECTORY)])
def test_rollback_succeeds_if_the_archive_was_deleted(directory, url):
    step = json.loads(read_command_output("checkpoints", "--dir", "run", "--json"))[0]["step"]
    run_command(*f"{RUN} 1 --dir run --archive {url} {ARGUMENTS}".split())
    shutil.rmtree(directory / url)
    run_command(*f"{RUN} 1 --dir run {ARGUMENTS}".split())
    result = run_command("rollback", "--dir", "run", "--step", step, check=False)
    assert result.returncode == 0 and b"holds no archive" in result.stderr
    assert not (directory / url).exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="import_resumes_discarded_history")
def test_archive_that_was_unreachable_at_a_rollback_shows_it(directory):
    roll_back_without_archive(directory)
    assert b"rolled back to step" in read_command_output("status", "--archive", "archive")


def test_stop_during_an_import_succeeds(directory, cluster):
    options = {"workers": 1, "storage_nodes": 3, "upload_mb_per_second": 0.05}
    cluster.start(TARGET, 30, ".", **options, from_archive="archive")
    cluster.wait_for_status(lambda status: "importing" in status.message)
    assert b"committed 0" in run_command("stop", "--dir", cluster.run_dir).stdout
    cluster.wait(75)


def test_failure_of_an_imported_job_before_its_first_commit_is_archived(directory):
    step = read_archive_record("interrupted-archive").get_committed_step()
    (directory / f"error-{step + 3}").touch()
    options = "--from-archive interrupted-archive --archive interrupted-archive"
    command = f"{RUN} 1 --dir new {options} {ARGUMENTS}"
    assert run_command(*command.split(), check=False).returncode == 1
    assert read_command_output("status", "--archive", "interrupted-archive").startswith(b"failed")
