"""--prestart with real processes: where an early process waits, and when it is discarded."""

import os
import signal
from collections import defaultdict
from pathlib import Path

import psutil
import pytest

from tests.cluster.harness import Cluster, run_command, signal_node, wait_until

JOB = f"{Path(__file__).with_name('prestart_job.py')}:train"
TORCH_JOB = f"{Path(__file__).with_name('prestart_torch_job.py')}:train"
OPTIONS = {"workers": 2, "storage_nodes": 3, "checkpoint_steps": 2, "failure_timeout": 20}


def read_phases(directory):
    """Return the phases that each process has reached, by its pid."""
    phases, path = defaultdict(list), directory / "phases"
    for line in path.read_text().splitlines() if path.exists() else ():
        pid, phase = line.split()
        phases[int(pid)].append(phase)
    return phases


def list_processes(directory, last_phase):
    return [pid for pid, phases in read_phases(directory).items() if phases[-1] == last_phase]


@pytest.fixture
def start_held_job(tmp_path):
    """Return a job with a spare, once it waits in a step and its set-ups have ended."""
    cluster = Cluster(tmp_path / "run")

    def start_job(target, variant):
        (tmp_path / "table").write_text("1")
        (tmp_path / "hold").touch()
        cluster.start(target, tmp_path, variant, prestart=True, spares=1, **OPTIONS)
        wait_until(lambda: len(list_processes(tmp_path, "held")) == 2, cluster.read_log)
        cluster.wait_for_status(lambda s: s.prestart.ready_count + len(s.prestart.errors) == 3)
        return cluster

    yield start_job
    cluster.kill()


def finish_and_compare(cluster, directory, target):
    """Return the pids that ran the held step again."""
    first_pids = set(list_processes(directory, "held"))
    wait_until(lambda: len(list_processes(directory, "held")) == 4, cluster.read_log)
    pids = set(list_processes(directory, "held")) - first_pids
    (directory / "hold").unlink()
    cluster.wait()
    reference = Cluster(directory / "reference").run(target, directory, "attribute", **OPTIONS)
    assert cluster.read_output() == reference.read_output() != b""
    assert len(cluster.read_events("failure")) == 1
    return pids


@pytest.mark.parametrize(
    ("target", "variant"),
    [(JOB, "attribute"), (JOB, "environment"), (JOB, "program"), (TORCH_JOB, "ddp")],
    ids=["attribute", "environment", "program", "ddp"],
)
def test_spare_waits_for_its_rank_and_a_standby_for_its_generation(
    start_held_job, tmp_path, target, variant
):
    if target == TORCH_JOB:
        pytest.importorskip("torch")
    cluster = start_held_job(target, variant)
    spares, standbys = list_processes(tmp_path, "independent"), list_processes(tmp_path, "ranked")
    assert (len(spares), len(standbys)) == (1, 2)
    signal_node(cluster.find_node(rank=1), signal.SIGKILL)
    pids = finish_and_compare(cluster, tmp_path, target)
    assert set(spares) < pids < {*spares, *standbys}


def test_standby_that_has_read_a_changed_file_is_replaced(start_held_job, tmp_path):
    cluster = start_held_job(JOB, "attribute")
    early_pids = set(read_phases(tmp_path))
    (tmp_path / "table").write_text("22")
    os.kill(list_processes(tmp_path, "held")[0], signal.SIGKILL)
    assert finish_and_compare(cluster, tmp_path, JOB).isdisjoint(early_pids)
    assert "table has changed since its set-up read it" in cluster.read_log()


def test_stopped_processes_and_tracers_do_not_block_a_recovery(start_held_job, tmp_path):
    cluster = start_held_job(JOB, "attribute")
    early_pids = {*list_processes(tmp_path, "independent"), *list_processes(tmp_path, "ranked")}
    for process in map(psutil.Process, early_pids):
        (tracer,) = process.children()
        process.suspend()
        tracer.suspend()
    signal_node(cluster.find_node(rank=1), signal.SIGKILL)
    assert finish_and_compare(cluster, tmp_path, JOB) < early_pids


def test_rank_sees_a_file_that_has_changed_since_native_code_read_it(start_held_job, tmp_path):
    (tmp_path / "offset").write_text("1")
    cluster = start_held_job(JOB, "native")
    early_pids = set(read_phases(tmp_path))
    (tmp_path / "offset").write_text("22")
    signal_node(cluster.find_node(rank=1), signal.SIGKILL)
    pids = finish_and_compare(cluster, tmp_path, JOB)
    assert pids.isdisjoint(early_pids)
    assert set(list_processes(tmp_path, "offset=22")) == pids


@pytest.mark.parametrize("variant", ["dataset", "fork"])
def test_standby_waits_before_it_indexes_files_or_forks(start_held_job, tmp_path, variant):
    cluster = start_held_job(JOB, variant)
    early_pids = list_processes(tmp_path, "independent")
    assert len(early_pids) == 3
    signal_node(cluster.find_node(rank=1), signal.SIGKILL)
    assert finish_and_compare(cluster, tmp_path, JOB) < set(early_pids)


@pytest.mark.parametrize(
    ("variant", "expected"), [("exclusive", "Address already in use"), ("crashing", "code 3")]
)
def test_setup_that_fails_beside_the_worker_is_no_failure(
    start_held_job, tmp_path, variant, expected
):
    cluster = start_held_job(JOB, variant)
    errors = cluster.get_status().prestart.errors
    assert len(errors) == 2 and all(expected in text for text in errors.values())
    assert len(read_phases(tmp_path)) == 5
    os.kill(list_processes(tmp_path, "held")[0], signal.SIGKILL)
    finish_and_compare(cluster, tmp_path, JOB)


@pytest.mark.parametrize(
    ("variant", "verdict"), [("environment", b"IDENTICAL"), ("exclusive", b"NOT PRESTARTED")]
)
def test_check_tests_the_setup(tmp_path, variant, verdict):
    (tmp_path / "table").write_text("1")
    arguments = ("check", JOB, "--workers=2", "--prestart", "--", tmp_path, variant)
    result = run_command(*arguments, check=False)
    assert verdict in result.stdout, result.stdout + result.stderr
    assert (result.returncode == 0) == (verdict == b"IDENTICAL")
