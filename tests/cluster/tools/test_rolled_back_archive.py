"""Commands that read an archive whose newest step a rollback has discarded."""

import pytest
from typer.testing import CliRunner

import stepmark
from stepmark.cli.main import app
from stepmark.errors import UsageError
from stepmark.parts.archive import read_archive_record
from tests.cluster.harness import read_command_output
from tests.cluster.tools.support import STEP_COUNT


@pytest.fixture
def archive(finished_run_dir, tmp_path):
    read_command_output("archive", path := tmp_path / "archive", "--dir", finished_run_dir)
    record = read_archive_record(str(path))
    (path / f"rollback.{record.job_id}-{record.version.sequence}-1").write_text("\n")
    return path


@pytest.mark.parametrize("command", ["export", "archive"])
def test_copy_of_a_discarded_step_needs_its_number(archive, tmp_path, command):
    arguments = (command, tmp_path / "copy", "--archive", archive)
    with pytest.raises(UsageError, match="rolled back to step 1 "):
        read_command_output(*arguments)
    read_command_output(*arguments, "--step", STEP_COUNT)


def test_state_of_a_discarded_step_needs_its_number(archive):
    with pytest.raises(UsageError, match="rolled back to step 1 "):
        stepmark.load_state(archive)
    assert stepmark.load_state(archive, step=STEP_COUNT)


@pytest.mark.parametrize("command", [["output"], ["metrics", "--format", "csv"]])
def test_history_says_that_it_includes_discarded_steps(archive, command):
    result = CliRunner().invoke(app, [*command, "--archive", str(archive)])
    assert result.exit_code == 0 and "rolled back to step 1 " in result.stderr
