"""A job of 4 workers goes on with 3 and then with 6, each time in the middle of an epoch."""

import json
import shutil
from itertools import chain
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import stepmark
from stepmark.errors import UsageError
from tests.cluster.acceptance import resized_job as job
from tests.cluster.acceptance.machines import Machines
from tests.cluster.harness import Cluster, read_command_output, run_command

TARGET = f"{Path(job.__file__)}:train"
FIRST_RESIZE, SECOND_RESIZE, STEP_COUNT = 7, 26, 40
RESIZE = {"allow_change": "workers"}
pytestmark = pytest.mark.xdist_group("resizing")


def run_job(cluster, workers, final_step="", exit_code=0, environment=None, **options):
    control = {"CONTROL_DIRECTORY": str(cluster.run_dir.parent), "FINAL_STEPS": str(final_step)}
    environment = control | (environment or {})
    try:
        return cluster.start(TARGET, workers=workers, environment=environment, **options).wait(
            exit_code
        )
    finally:
        cluster.kill()


def copy_run(source, target):
    shutil.copytree(source, target.run_dir)
    return target


def select_job(location):
    return ["--archive" if location.name == "archive" else "--dir", location]


def list_checkpoints(location):
    rows = json.loads(read_command_output("checkpoints", *select_job(location), "--json"))
    return {row["step"]: row["workers"] for row in rows}


def parse_output(output):
    """Return the ids of each step, by rank."""
    steps = {}
    for line in output.decode().splitlines():
        step, rank, *ids = map(int, line.split())
        assert steps.setdefault(step, {}).setdefault(rank, ids) is ids, f"{line} is repeated"
    return dict(sorted(steps.items()))


def load_arrays(location, world_size, step=None):
    states = [stepmark.load_state(location, rank, step) for rank in range(world_size)]
    table = np.concatenate([state["table"] for state in states])
    return [states[-1]["total"].tobytes(), states[-1]["weights"].tobytes(), table.tobytes()]


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Failure-free runs: `first` has ended before its first resize, and `resized` has both."""
    root = tmp_path_factory.mktemp("resizing")
    first = run_job(Cluster(root / "first"), 4, FIRST_RESIZE, milestone_steps=FIRST_RESIZE)
    resized = copy_run(first.run_dir, Cluster(root / "resized"))
    run_job(resized, 3, SECOND_RESIZE, continue_after=FIRST_RESIZE, **RESIZE)
    run_command("archive", "--dir", resized.run_dir, root / "shrunk")
    archived = copy_run(resized.run_dir, Cluster(root / "archived"))
    run_job(resized, 6, continue_after=SECOND_RESIZE, **RESIZE)
    run_job(archived, 6, continue_after=SECOND_RESIZE, archive=root / "archive", **RESIZE)
    return SimpleNamespace(root=root, first=first, resized=resized, output=resized.read_output())


def test_exact_sums_and_batches_equal_those_of_a_job_that_is_never_resized(runs, cluster):
    steps, expected = parse_output(runs.output), parse_output(run_job(cluster, 2).read_output())
    counts = [4] * FIRST_RESIZE + [3] * (SECOND_RESIZE - FIRST_RESIZE)
    assert [len(ranks) for ranks in steps.values()] == counts + [6] * (STEP_COUNT - SECOND_RESIZE)
    batches = [list(chain(*ranks.values())) for ranks in steps.values()]
    assert batches == [list(chain(*ranks.values())) for ranks in expected.values()]
    for epoch in (batches[:20], batches[20:]):
        assert sorted(chain(*epoch)) == list(range(job.RECORD_COUNT))
    total, _, table = load_arrays(runs.resized.run_dir, 6)
    is_equal = [total, table] == load_arrays(cluster.run_dir, 2)[::2]
    assert is_equal
    resizes = [(event["step"], event["workers"]) for event in runs.resized.read_events("resize")]
    assert resizes == [(FIRST_RESIZE, 3), (SECOND_RESIZE, 6)]


def test_state_equals_a_computation_in_one_process(runs):
    state = job.create_state(0, 1)
    for step, ranks in parse_output(runs.output).items():
        counts, gradients = zip(
            *(job.compute_gradients(state, step, i) for i in ranks.values()), strict=True
        )
        job.apply_gradients(state, sum(counts), sum(gradients))
    is_equal = load_arrays(runs.resized.run_dir, 6) == [array.tobytes() for array in state.values()]
    assert is_equal


def test_kills_and_a_lost_disk_during_the_resizes_change_no_bit(runs, cluster):
    copy_run(runs.first.run_dir, cluster)
    shutil.rmtree(cluster.run_dir / "storage-1")
    names = ["kill-resharding-1", f"kill-step-{FIRST_RESIZE}-2"]
    names += ["kill-resharding-5", f"kill-step-{SECOND_RESIZE}-4"]
    for name in names:
        (cluster.run_dir.parent / name).touch()
    run_job(cluster, 3, SECOND_RESIZE, continue_after=FIRST_RESIZE, **RESIZE)
    run_job(cluster, 6, continue_after=SECOND_RESIZE, **RESIZE)
    assert not list(cluster.run_dir.parent.glob("kill-*"))
    assert len(cluster.read_events("resize")) == 2
    is_equal = load_arrays(cluster.run_dir, 6) == load_arrays(runs.resized.run_dir, 6)
    assert is_equal and cluster.read_output() == runs.output


def test_refusals_leave_the_old_job(runs, cluster):
    copy_run(runs.first.run_dir, cluster)
    for workers, options, message in [
        (3, {}, "--allow-change workers resizes the job"),
        (5, RESIZE, "5 workers cannot divide"),
        (3, RESIZE | {"environment": {"REPLICATED_KEYS": "total"}}, "'weights'"),
    ]:
        run_job(cluster, workers, exit_code=1, continue_after=FIRST_RESIZE, **options)
        assert message in cluster.read_log()
        status = cluster.get_status()
        assert (status.state, status.workers, status.committed_step) == (
            "finished",
            4,
            FIRST_RESIZE,
        )
    run_job(cluster, 4, FIRST_RESIZE + 1, continue_after=FIRST_RESIZE)
    assert not cluster.read_events("resize")


def test_stale_command_is_refused_and_a_rollback_restores_the_worker_count(runs, cluster):
    copy_run(runs.resized.run_dir, cluster)
    run_job(cluster, 3, exit_code=1, **RESIZE)
    assert f"--allow-change workers@{STEP_COUNT}" in cluster.read_log()
    assert cluster.get_status().workers == 6
    result = run_command("rollback", "--dir", cluster.run_dir, "--step", FIRST_RESIZE)
    assert b"from step 7 with --workers 4" in result.stdout
    assert cluster.get_status().workers == 4
    assert cluster.read_output() == runs.first.read_output()
    run_job(cluster, 4, FIRST_RESIZE + 1, continue_after=FIRST_RESIZE)
    assert list_checkpoints(cluster.run_dir) == {FIRST_RESIZE: 4, FIRST_RESIZE + 1: 4}


@pytest.mark.parametrize("name", ["resized", "archive"])
def test_earlier_checkpoints_and_output_stay_readable(runs, name, tmp_path):
    location = runs.root / name
    assert list_checkpoints(location).items() >= {7: 4, 14: 3, 21: 3, 28: 6, 40: 6}.items()
    assert read_command_output("output", *select_job(location)) == runs.output
    run_command("verify", *select_job(location))
    is_equal = load_arrays(location, 4, FIRST_RESIZE) == load_arrays(runs.first.run_dir, 4)
    assert is_equal
    with pytest.raises(UsageError, match="rank=3 is outside 0 to 2"):
        stepmark.load_state(location, 3, 14)
    run_command("export", *select_job(location), "--step", 14, tmp_path)
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    assert (manifest["workers"], list(manifest["retired_outputs"])) == (3, ["3"])
    assert (tmp_path / "rank-00003.output").read_bytes() == runs.first.read_output(3)


def test_job_from_an_archive_continues_the_output_of_a_retired_rank(runs, cluster):
    archive = runs.root / "shrunk"
    run_job(cluster, 6, from_archive=archive, continue_after=SECOND_RESIZE, **RESIZE)
    assert f"the job's worker count is 6 from step {SECOND_RESIZE} on" in cluster.read_log()
    is_equal = load_arrays(cluster.run_dir, 6) == load_arrays(runs.resized.run_dir, 6)
    assert is_equal and cluster.read_output() == runs.output
    run_job(cluster, 3, exit_code=1, **RESIZE)
    assert f"at step {FIRST_RESIZE}, so this command may be stale" in cluster.read_log()


def test_machines_resize_a_job_from_an_archive_and_then_on_their_disks(runs, tmp_path):
    run_command("archive", "--dir", runs.first.run_dir, tmp_path / "first")
    machines, archive = Machines(tmp_path, 3), tmp_path / "archive"
    machines.environment["FINAL_STEPS"] = str(SECOND_RESIZE)
    try:
        for workers, options in [
            (3, ["--continue-after", FIRST_RESIZE, "--from-archive", tmp_path / "first"]),
            (6, ["--continue-after", SECOND_RESIZE, "--agents", 2]),
        ]:
            options += ["--allow-change", "workers", "--archive", archive]
            machines.start(range(3), *options, job="resized_job.py:train", workers=workers)
            machines.wait(0)
    finally:
        machines.kill()
    is_equal = load_arrays(archive, 6) == load_arrays(runs.resized.run_dir, 6)
    assert is_equal and read_command_output("output", "--archive", archive) == runs.output
