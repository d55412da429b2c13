import signal
import subprocess
import sys
from contextlib import ExitStack, nullcontext
from pathlib import Path

import pytest
from msgspec.structs import replace

import stepmark
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.export.claim import DestinationClaim
from stepmark.parts.archive import get_object_name, read_archive_record
from stepmark.parts.external_directory import _LocalDirectory
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import Outcome
from tests.cluster.harness import (
    COMMAND,
    TIMEOUT_SECONDS,
    read_command_output,
    run_command,
    wait_until,
)
from tests.cluster.tools import counting_job
from tests.cluster.tools.support import (
    ARGUMENTS,
    OPTIONS,
    STEP_COUNT,
    TARGET,
    WORKERS,
    assert_expected_export,
    assert_expected_state,
    copy_directory,
    find_middle_step,
)
from tests.ports import allocate_port_ranges

EXPECTED_OUTPUT = b"".join(counting_job.compute_output(r, STEP_COUNT) for r in range(WORKERS))


@pytest.fixture(scope="module")
def archive(finished_run_dir, tmp_path_factory):
    """An archive of a middle step that has replaced one of the last step."""
    directory = tmp_path_factory.mktemp("archive")
    command = ("archive", directory, "--dir", finished_run_dir)
    run_command(*command)
    assert run_command(*command, check=False).returncode == 2
    run_command(*command, "--step", find_middle_step(finished_run_dir), "--overwrite")
    return directory


@pytest.fixture
def expired_claims(monkeypatch):
    """Other commands see no claim of this process, as if it had expired after each check."""
    monkeypatch.setattr(DestinationClaim, "__enter__", lambda self: self)
    for name in ("__exit__", "check_exclusive"):
        monkeypatch.setattr(DestinationClaim, name, lambda *_: None)


def test_overwritten_archive_holds_only_the_new_objects(archive):
    names = set(map(get_object_name, read_archive_record(str(archive)).iterate_objects()))
    assert {str(path.relative_to(archive)) for path in archive.glob("objects/*")} == names


def test_archive_resumes_on_fewer_machines_with_the_same_bits(archive, tmp_path):
    """The job had five storage nodes. Now it has three machines, two of them with agents."""
    token_file = tmp_path / "token"
    token_file.write_text("a token for this test")
    ports = allocate_port_ranges(3, 4)
    shared = [
        *("--workers", WORKERS, "--from-archive", archive, "--token-file", token_file),
        *("--host", "127.0.0.1", "--bind", "127.0.0.1", "--join", f"127.0.0.1:{ports[0]}"),
    ]
    with ExitStack() as stack:
        machines = []
        for index, agent_count in enumerate((2, 1, 0)):
            own = ("--dir", tmp_path / f"machine-{index}", "--port", ports[index])
            arguments = ["node", TARGET, *shared, *own, "--agents", agent_count, "--keep-serving"]
            machines.append(subprocess.Popen([*COMMAND, *map(str, [*arguments, "--", *ARGUMENTS])]))
            stack.callback(machines[-1].wait, TIMEOUT_SECONDS)
            stack.callback(machines[-1].kill)
        join = ("--join", f"127.0.0.1:{ports[0]}", "--token-file", token_file)

        def has_finished():
            assert all(machine.poll() is None for machine in machines)
            return (read_command_output("status", *join, check=False) or b"").startswith(
                b"finished"
            )

        wait_until(has_finished)
        run_command("export", tmp_path / "export", *join)
    assert assert_expected_export(tmp_path / "export") == STEP_COUNT
    assert b'"step":0' not in (tmp_path / "machine-0" / "events.jsonl").read_bytes()


def delete_record(directory, _):
    (directory / "record").unlink()


def corrupt_record(directory, _):
    flip_byte(directory, directory / "record")


def delete_object(_, path):
    path.unlink()


def truncate_object(_, path):
    path.write_bytes(path.read_bytes()[:-1])


def flip_byte(_, path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (delete_record, "is not a complete archive"),
        (corrupt_record, "does not match its checksum"),
        (delete_object, "is missing"),
        (truncate_object, "bytes, expected"),
    ],
)
def test_incomplete_archive_is_refused_before_a_job_exists(
    archive, cluster, tmp_path, damage, message
):
    damaged = copy_directory(archive, tmp_path / "damaged")
    damage(damaged, min(damaged.glob("objects/*")))
    exit_code = 2 if damage is delete_record else 1
    cluster.run(TARGET, *ARGUMENTS, **OPTIONS, from_archive=damaged, exit_code=exit_code)
    assert message in cluster.read_log() and "Traceback" not in cluster.read_log()
    assert not (cluster.run_dir / "created").exists()


def test_failed_import_continues_from_another_location(archive, cluster, tmp_path):
    damaged = copy_directory(archive, tmp_path / "damaged")
    flip_byte(damaged, min(damaged.glob("objects/*")))
    cluster.run(TARGET, *ARGUMENTS, **OPTIONS, from_archive=damaged, exit_code=1)
    cluster.run(TARGET, *ARGUMENTS, **OPTIONS, from_archive=archive)
    assert cluster.read_events("running")[0]["step"] > 0
    assert cluster.read_output() == EXPECTED_OUTPUT


def test_failed_import_from_another_location_names_the_first(archive, cluster, tmp_path):
    first, second = (copy_directory(archive, tmp_path / name) for name in ("first", "second"))
    for directory in (first, second):
        flip_byte(directory, min(directory.glob("objects/*")))
        cluster.run(TARGET, *ARGUMENTS, **OPTIONS, from_archive=directory, exit_code=1)
    expected = f"of {first}; unless {second} is a copy of that, import it with an empty --dir"
    assert expected in cluster.read_log()


def test_corrupt_object_fails_the_import_until_it_is_restored(archive, cluster, tmp_path):
    damaged = copy_directory(archive, tmp_path / "damaged")
    path = min(damaged.glob("objects/*"))
    flip_byte(damaged, path)
    options = {**OPTIONS, "from_archive": damaged}
    cluster.run(TARGET, *ARGUMENTS, **options, exit_code=1)
    assert path.name in cluster.read_log() and "does not match its digest" in cluster.read_log()
    assert not cluster.read_events("running")
    refusal = run_command("export", tmp_path / "export", "--dir", cluster.run_dir, check=False)
    assert refusal.returncode == 2 and b"has not finished importing" in refusal.stderr
    with pytest.raises(stepmark.UsageError, match="has not finished importing"):
        for rank in range(WORKERS):
            stepmark.load_state(cluster.run_dir, rank)
            read_command_output("output", "--dir", cluster.run_dir, "--rank", rank)

    flip_byte(damaged, path)
    cluster.run(TARGET, *ARGUMENTS, **options)
    archived_step = read_archive_record(str(archive)).checkpoints[0].step
    assert 0 < cluster.read_events("running")[0]["step"] == archived_step < STEP_COUNT
    assert cluster.read_output() == EXPECTED_OUTPUT
    for rank in range(WORKERS):
        assert_expected_state(stepmark.load_state(cluster.run_dir, rank), rank, STEP_COUNT)


def test_archive_refuses_another_worker_count(archive, cluster):
    cluster.run(TARGET, *ARGUMENTS, **OPTIONS | {"workers": 2}, from_archive=archive, exit_code=1)
    assert f"a worker count of {WORKERS}" in cluster.read_log()


def test_replay_mismatch_still_blocks_after_an_import(archive, cluster, tmp_path):
    blocked = copy_directory(archive, tmp_path / "blocked")
    outcome = Outcome("failed", "step 7 did not repeat", blocking=True)
    record = read_archive_record(str(blocked)).replace_launch(outcome=outcome)
    (blocked / "record").write_bytes(encode_envelope(record))
    cluster.run(TARGET, *ARGUMENTS, **OPTIONS, from_archive=blocked, exit_code=1)
    assert outcome.message in cluster.read_log() and not cluster.read_events("running")


def test_replay_mismatch_does_not_block_an_older_checkpoint(archive, tmp_path):
    blocked = copy_directory(archive, tmp_path / "blocked")
    record = read_archive_record(str(blocked))
    [older] = record.checkpoints
    newest = replace(older, step=older.step + 1)
    outcome = Outcome("failed", "a step did not repeat", blocking=True)
    record = record.replace_index(checkpoints=(older, newest)).replace_launch(outcome=outcome)
    (blocked / "record").write_bytes(encode_envelope(record))
    for checkpoint, expected in ((older, None), (newest, outcome)):
        assert read_archive_record(str(blocked), checkpoint.step).outcome == expected
        copy = tmp_path / str(checkpoint.step)
        run_command("archive", copy, "--archive", blocked, "--step", checkpoint.step)
        assert read_archive_record(str(copy)).outcome == expected


def test_overwrite_keeps_a_file_of_the_user_that_is_named_like_an_object(
    finished_run_dir, tmp_path
):
    path = tmp_path / "objects" / ("ab" * 16)
    path.parent.mkdir()
    path.write_text("not an object")
    run_command("archive", tmp_path, "--dir", finished_run_dir, "--overwrite")
    assert path.exists()


@pytest.mark.parametrize("options", [(), ("--overwrite",)])
def test_object_that_the_store_damages_fails_the_command(
    finished_run_dir, tmp_path, monkeypatch, options
):
    write_file = _LocalDirectory.write
    monkeypatch.setattr(
        _LocalDirectory, "write", lambda self, name, data: write_file(self, name, bytes(len(data)))
    )
    with pytest.raises(stepmark.CorruptionError, match="does not match its digest"):
        read_command_output("archive", tmp_path, "--dir", finished_run_dir, *options)
    assert not (tmp_path / "record").exists()
    assert not (options and list(tmp_path.glob("objects/*")))


@pytest.mark.usefixtures("expired_claims")
def test_overwrite_keeps_the_objects_of_a_command_that_has_replaced_its_record(
    finished_run_dir, tmp_path, monkeypatch
):
    command = ("archive", tmp_path, "--dir", finished_run_dir, "--overwrite")
    run_command(*command)
    write_file = _LocalDirectory.write

    def write_and_run_other_command(self, name, data):
        write_file(self, name, data)
        if name == "record":
            monkeypatch.setattr(_LocalDirectory, "write", write_file)
            run_command(*command)

    monkeypatch.setattr(_LocalDirectory, "write", write_and_run_other_command)
    with pytest.raises(stepmark.StepmarkError, match="another command has overwritten"):
        read_command_output(*command, "--step", find_middle_step(finished_run_dir))
    run_command("verify", "--archive", tmp_path)


def test_overwrite_keeps_objects_that_were_written_after_its_start(
    finished_run_dir, tmp_path, monkeypatch
):
    other, destination = tmp_path / "other", tmp_path / "destination"
    options = ("--dir", finished_run_dir, "--overwrite")
    run_command("archive", other, *options, "--step", find_middle_step(finished_run_dir))
    other_name = get_object_name(read_archive_record(str(other)).checkpoints[0].parts[0].base)
    map_ranks = CheckpointReader.map_ranks

    def write_object_and_map_ranks(*arguments):
        _LocalDirectory(str(destination)).write(other_name, (other / other_name).read_bytes())
        return map_ranks(*arguments)

    monkeypatch.setattr(CheckpointReader, "map_ranks", write_object_and_map_ranks)
    read_command_output("archive", destination, *options)
    assert (destination / other_name).exists()


def test_command_fails_if_another_has_deleted_its_objects(finished_run_dir, tmp_path, monkeypatch):
    write_file = _LocalDirectory.write

    def delete_object_and_write(self, name, data):
        if name == "record":
            min((tmp_path / "objects").iterdir()).unlink()
        write_file(self, name, data)

    monkeypatch.setattr(_LocalDirectory, "write", delete_object_and_write)
    with pytest.raises(stepmark.CorruptionError, match="is missing"):
        read_command_output("archive", tmp_path, "--dir", finished_run_dir)


@pytest.mark.usefixtures("expired_claims")
def test_overwrite_keeps_an_archive_that_is_written_during_its_deletions(
    finished_run_dir, tmp_path, monkeypatch
):
    command = ("archive", tmp_path, "--dir", finished_run_dir, "--overwrite")
    run_command(*command)
    delete_file = _LocalDirectory.delete

    def run_other_command_and_delete(self, name):
        monkeypatch.setattr(_LocalDirectory, "delete", delete_file)
        run_command(*command)
        delete_file(self, name)

    monkeypatch.setattr(_LocalDirectory, "delete", run_other_command_and_delete)
    with pytest.raises(stepmark.StepmarkError, match="another command has overwritten"):
        read_command_output(*command, "--step", find_middle_step(finished_run_dir))
    assert read_archive_record(str(tmp_path)).get_committed_step() == STEP_COUNT


@pytest.mark.parametrize("options", [(), ("--overwrite",)])
@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.usefixtures("expired_claims")
def test_overwrite_keeps_the_objects_of_a_command_only_if_that_may_write_its_record(
    finished_run_dir, tmp_path, monkeypatch, has_marker, options
):
    command = ("archive", tmp_path, "--dir", finished_run_dir, "--overwrite")
    step, write_file = find_middle_step(finished_run_dir), _LocalDirectory.write

    def run_other_command_and_write(self, name, data):
        if name.startswith("record" if has_marker else "objects/publishing"):
            run_command(*command)
        write_file(self, name, data)

    monkeypatch.setattr(_LocalDirectory, "write", run_other_command_and_write)
    with nullcontext() if has_marker else pytest.raises(stepmark.StepmarkError, match="another"):
        read_command_output(*command[:-1], *options, "--step", step)
    expected_step = step if has_marker else STEP_COUNT
    assert read_archive_record(str(tmp_path)).get_committed_step() == expected_step
    run_command(*command)
    test_overwritten_archive_holds_only_the_new_objects(tmp_path)


def test_overwrite_deletes_the_objects_of_killed_commands_of_any_release(
    archive, finished_run_dir, tmp_path
):
    destination = copy_directory(archive, tmp_path / "destination")
    (destination / "record").unlink()
    path = min(destination.glob("objects/*"))
    path.rename(path.with_suffix(""))
    run_command("archive", destination, "--dir", finished_run_dir, "--overwrite")
    test_overwritten_archive_holds_only_the_new_objects(destination)


@pytest.mark.usefixtures("expired_claims")
def test_concurrent_commands_write_their_records_to_separate_files(
    finished_run_dir, tmp_path, monkeypatch
):
    command = ("archive", tmp_path, "--dir", finished_run_dir, "--overwrite")
    step, rename_file = find_middle_step(finished_run_dir), Path.replace

    def run_other_command_and_rename(self, target):
        if target.name == "record":
            run_command(*command)
        rename_file(self, target)

    monkeypatch.setattr(Path, "replace", run_other_command_and_rename)
    read_command_output(*command, "--step", step)
    assert read_archive_record(str(tmp_path)).get_committed_step() == step


@pytest.mark.parametrize("prefix", ["objects/publishing", "record"])
def test_overwrite_keeps_the_objects_of_an_archive_that_a_job_has_continued(
    archive, finished_run_dir, cluster, tmp_path, monkeypatch, prefix
):
    destination, write_file = copy_directory(archive, tmp_path / "copy"), _LocalDirectory.write

    def run_job_and_write(self, name, data):
        if name.startswith(prefix):
            cluster.run(
                TARGET, *ARGUMENTS, **OPTIONS, from_archive=destination, archive=destination
            )
        write_file(self, name, data)

    monkeypatch.setattr(_LocalDirectory, "write", run_job_and_write)
    with pytest.raises(stepmark.UsageError, match="a job has written"):
        read_command_output("archive", destination, "--dir", finished_run_dir, "--overwrite")
    assert read_command_output("output", "--archive", destination) == EXPECTED_OUTPUT


@pytest.mark.parametrize("command", ["archive", "export"])
def test_copy_that_may_lack_output_overwrites_nothing(finished_run_dir, tmp_path, command):
    options = ("--dir", finished_run_dir, "--overwrite", "--accept-lost-output")
    with pytest.raises(stepmark.UsageError, match="last copy of the lost output"):
        read_command_output(command, tmp_path, *options)
    assert not list(tmp_path.iterdir())


SIGNALED_COMMAND = """
import signal
from stepmark.cli.main import main
from stepmark.export import archive_writer, claim

claim.EXPIRY_SECONDS = 0.0
archive_writer._create_record = lambda *_: signal.raise_signal({number})
main()
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_signaled_overwrite_leaves_no_objects(archive, finished_run_dir, tmp_path, number):
    destination = copy_directory(archive, tmp_path / "copy")
    arguments = ["archive", destination, "--dir", finished_run_dir, "--overwrite"]
    # A killed command deletes nothing. The next one does, although it never writes its record.
    for current in dict.fromkeys((number, signal.SIGTERM)):
        command = [sys.executable, "-c", SIGNALED_COMMAND.format(number=current.value)]
        result = subprocess.run([*command, *arguments], timeout=TIMEOUT_SECONDS, check=False)
        assert result.returncode in (-current, 128 + current)
    test_overwritten_archive_holds_only_the_new_objects(destination)


HUNG_COMMAND = """
import signal, threading
from stepmark.cli import termination
from stepmark.cli.main import main
from stepmark.export import archive_writer

termination.CLEANUP_TIMEOUT_SECONDS = 0.1
archive_writer._create_record = lambda *_: signal.raise_signal(signal.SIGTERM)
archive_writer._delete_own_files = lambda *_: threading.Event().wait()
main()
"""


def test_sigterm_ends_the_command_while_the_store_hangs(finished_run_dir, tmp_path):
    command = [sys.executable, "-c", HUNG_COMMAND, "archive", tmp_path, "--dir", finished_run_dir]
    result = subprocess.run(command, timeout=TIMEOUT_SECONDS, check=False)
    assert result.returncode == 128 + signal.SIGTERM
