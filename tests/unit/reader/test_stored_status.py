from contextlib import closing

import pytest

from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import Checkpoint, Record, Version
from stepmark.reader.job import Job
from stepmark.reader.run_directory import LAUNCH_NAME, list_storage_directories
from stepmark.storage.control_files import write_state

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
        checkpoints = (Checkpoint(step, 1, step, 0.0, ()),)
        record = Record(7, Version(1, step), 1, voters=(1, 2, 3), checkpoints=checkpoints)
        data_dir = tmp_path / f"storage-{node_id}"
        data_dir.mkdir()
        encoded = encode_envelope(record)
        write_state(
            data_dir,
            AcceptorState(node_id, job_id=7, accepted=record.version, encoded_record=encoded),
        )
    with closing(Job.open_directory(tmp_path)) as job:
        status = job.get_status()
    assert (status.state, status.committed_step) == ("interrupted", committed_step)
    assert status.message == message


def test_copy_of_a_storage_directory_is_not_a_node(tmp_path):
    for name in ("storage-10", "storage-2", "storage-2.backup", "storage-old"):
        (tmp_path / name).mkdir()
    assert [path.name for path in list_storage_directories(tmp_path)] == ["storage-2", "storage-10"]
