from stepmark.parts.archive import find_checkpoint
from stepmark.reader.disk import find_committed_record
from tests.cluster.harness import run_command
from tests.cluster.tools.support import copy_directory, find_middle_step, list_steps


def test_rollback_to_a_damaged_checkpoint_deletes_nothing(finished_run_dir, tmp_path):
    run_dir, step = (
        copy_directory(finished_run_dir, tmp_path / "run"),
        find_middle_step(finished_run_dir),
    )
    checkpoint = find_checkpoint(find_committed_record(run_dir), step)
    key = checkpoint.parts[1].list_objects()[-1].key
    paths = list(run_dir.glob(f"storage-*/fragments/g{key.generation}-a{key.attempt}-r1.part.*"))
    assert paths
    for path in paths:
        path.write_bytes(bytes(path.stat().st_size))
    result = run_command("rollback", "--step", step, "--dir", run_dir, check=False)
    assert list_steps(run_dir) == list_steps(finished_run_dir)
    assert result.returncode == 1 and b"the part of rank 1" in result.stderr
