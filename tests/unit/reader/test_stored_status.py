import shutil
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from stepmark.errors import StepmarkError
from stepmark.protocol.archive import create_archive_record
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import (
    Checkpoint,
    ControlRecord,
    FragmentId,
    ObjectKey,
    Outcome,
    Part,
    StoredObject,
    Version,
)
from stepmark.reader import disk
from stepmark.reader.job import Job, create_stored_status
from stepmark.reader.run_directory import LAUNCH_NAME, list_storage_directories
from stepmark.storage.control_files import write_state
from tests.cluster.harness import read_command_output
from tests.records import build_record

ENDED_LAUNCH = """{"pid": 0, "start_ticks": "0", "coordinators": [], "is_local": true,
    "token_file": "", "job_name": "default", "tls": null}"""


@pytest.mark.parametrize(
    ("steps", "committed_step", "message"),
    [
        ((35, 38, 38), 38, ""),
        ((35, 35, 38), 35, "step 38 may also be committed; resume the job to find out"),
    ],
)
def test_files_show_only_a_proven_commit(tmp_path, steps, committed_step, message):
    (tmp_path / LAUNCH_NAME).write_text(ENDED_LAUNCH)
    for node_id, step in enumerate(steps, 1):
        write_record(tmp_path / f"storage-{node_id}", node_id, Version(1, step), step)
    with closing(Job.open_directory(tmp_path)) as job:
        status = job.get_status()
    assert (status.state, status.committed_step) == ("interrupted", committed_step)
    assert status.message == message


def test_copy_of_a_storage_directory_is_not_a_node(tmp_path):
    for name in ("storage-10", "storage-2", "storage-2.backup", "storage-old"):
        (tmp_path / name).mkdir()
    assert [path.name for path in list_storage_directories(tmp_path)] == ["storage-2", "storage-10"]


def write_record(data_dir, node_id, version, step, parts=(), job_id=7, voters=(1, 2, 3)):
    checkpoints = (Checkpoint(step, 1, step, 0.0, parts),)
    record = build_record(job_id, version, 1, voters, checkpoints=checkpoints)
    data_dir.mkdir(exist_ok=True)
    state = AcceptorState(node_id, job_id, accepted=version, encoded_record=encode_envelope(record))
    write_state(data_dir, state)
    return record


def test_reader_waits_for_the_end_of_a_write_back(tmp_path, monkeypatch):
    for node_id, (version, step) in enumerate([((1, 1), 7), ((1, 2), 14), ((2, 2), 14)], 1):
        write_record(tmp_path / f"storage-{node_id}", node_id, Version(*version), step)
    assert disk.wait_for_committed_record(tmp_path, 0).checkpoints[-1].step == 7
    clock = SimpleNamespace(
        monotonic=time.monotonic,
        sleep=lambda _: write_record(tmp_path / "storage-2", 2, Version(2, 2), 14),
    )
    monkeypatch.setattr(disk, "time", clock)  # Other tests' threads keep the real module.
    assert disk.wait_for_committed_record(tmp_path, 60).checkpoints[-1].step == 14


def test_checkpoint_that_is_still_in_an_archive_is_not_committed(tmp_path):
    (tmp_path / LAUNCH_NAME).write_text(ENDED_LAUNCH)
    part = Part(1, b"", StoredObject(ObjectKey(0, 0, 0, "part"), 1, b"", 1, holders=()))
    for node_id in (1, 2, 3):
        write_record(tmp_path / f"storage-{node_id}", node_id, Version(1, 0), 7, (part,))
    with closing(Job.open_directory(tmp_path)) as job:
        assert job.get_status().committed_step == 0


def test_readers_refuse_an_older_commit_if_a_missing_disk_may_hold_the_newest(tmp_path):
    (tmp_path / LAUNCH_NAME).write_text(ENDED_LAUNCH)
    for node_id, step in enumerate((35, 35, 38), 1):
        write_record(tmp_path / f"storage-{node_id}", node_id, Version(1, step), step)
    assert Job.open_directory(tmp_path).get_view().find_checkpoint().step == 35
    shutil.rmtree(tmp_path / "storage-1")
    view = Job.open_directory(tmp_path).get_view()
    assert view.find_checkpoint(35).step == 35
    for command in (["output"], ["export", tmp_path / "export"], ["archive", tmp_path / "archive"]):
        with pytest.raises(StepmarkError, match="step 38 may be the newest commit"):
            read_command_output(*command, "--dir", tmp_path)


@pytest.mark.parametrize("job_id", [7, 8])
def test_directory_of_another_job_or_of_a_continued_copy_is_ignored(tmp_path, job_id):
    (tmp_path / LAUNCH_NAME).write_text(ENDED_LAUNCH)
    voters = (1, 2, 3, 4, 5)
    for node_id in voters[1:]:
        write_record(tmp_path / f"storage-{node_id}", node_id, Version(1, 9), 10, voters=voters)
    record = write_record(tmp_path / "storage-1", 1, Version(2, 30), 40, (), job_id, voters)
    (tmp_path / "storage-1" / "committed").write_bytes(encode_envelope(record))
    status = Job.open_directory(tmp_path).get_status()
    assert (status.committed_step, status.message) == (10, "")


def test_fragments_are_found_after_directories_were_exchanged(tmp_path):
    for node_id in (1, 2):
        record = write_record(tmp_path / f"storage-{3 - node_id}", node_id, Version(1, 1), 1)
    source = disk.DiskFragmentSource(
        tmp_path, record.replace_membership(node_names={1: "storage-1", 2: "storage-2"})
    )
    fragment = FragmentId(ObjectKey(1, 1, 0, "part"), 1, 0)
    with pytest.raises(OSError, match="storage-2"), source.open(fragment, 1):
        pass


def test_failure_after_a_finished_launch_is_shown():
    record = build_record(7, Version(2, 9), 1, (), finished=True, outcome=Outcome("failed", "why"))
    status = create_stored_status(record)
    assert (status.state, status.message) == ("failed", "why")


def test_status_of_an_archive_warns_of_named_code(tmp_path):
    checkpoint = Checkpoint(
        5, 1, 1, 0.0, (), named_code=("job.Result",), unsaved_variables=("counter",)
    )
    source = ControlRecord(1, Version(1, 1)).replace_launch(first_generation=1)
    source = source.replace_index(checkpoints=(checkpoint,), skipped_milestone_count=2)
    record = create_archive_record(source, checkpoint, {})
    (tmp_path / "record").write_bytes(encode_envelope(record))
    text = read_command_output("status", "--archive", tmp_path).decode()
    assert "needs --trust-archive" in text and "job.Result" in text
    assert "no room for 2 milestones" in text and "counter" in text
