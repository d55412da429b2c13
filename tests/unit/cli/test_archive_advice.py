import pytest

from stepmark.cli.archive_advice import ArchiveAdvice
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import ArchiveStatus, JobStatus

ARCHIVE = ArchiveStatus("s3://bucket/a b", 40, 1.0, "", False)
RUNNING = JobStatus(state="running", archive=ARCHIVE)
WAITING = JobStatus(state="waiting", loss="voters")
FAILED = JobStatus(state="failed", loss="fragments")


def test_advice_follows_only_a_lasting_loss_and_is_shown_once_for_each():
    advice = ArchiveAdvice(JobConfig(), ["run", "--dir", "/runs/a"])
    history = [(0, RUNNING), (1, WAITING), (9, RUNNING), (10, WAITING), (24, WAITING)]
    history += [(25, WAITING), (99, WAITING), (100, RUNNING), (101, FAILED)]
    assert [now for now, status in history if advice.observe_status(now, status)] == [25, 101]


@pytest.mark.parametrize("job_arguments", ["-- secret --dir", "secret -- --dir"])
def test_command_has_a_new_directory_and_no_argument_of_the_job(job_arguments, monkeypatch):
    monkeypatch.setenv("STEPMARK_CREATE_DEADLINE", "1")
    command = "node a.py:f --create --dir=/runs/{host}/ --from-archive old --from-step 3 --join h"
    job = JobConfig(args=("secret", "--dir"))
    advice = ArchiveAdvice(job, f"{command} {job_arguments}".split())
    advice.observe_status(0, RUNNING)
    text, command = advice.observe_status(1, FAILED)
    assert "step 40 or later" in text
    assert command == (
        "  env -u STEPMARK_CREATE_DEADLINE stepmark node a.py:f --join h "
        "--dir '/runs/{host}-from-archive' --from-archive 's3://bucket/a b' -- ARGUMENTS"
    )


def test_job_without_an_archive_gets_no_command():
    assert ArchiveAdvice(JobConfig(), ["run", "--dir", "/runs/a"]).observe_status(1, FAILED) == []


def test_archive_whose_first_copy_this_command_has_not_seen_is_advised():
    advice = ArchiveAdvice(JobConfig(archive_destination="/archive"), ["run", "--dir", "/runs/a"])
    empty = ArchiveStatus("/archive", None, None, "", False)
    advice.observe_status(0, JobStatus(state="running", archive=empty))
    text, command = advice.observe_status(1, FAILED)
    assert "if it has a copy yet" in text
    assert command.endswith("--from-archive /archive")
