"""Jobs that share a token and addresses stay apart, on real processes."""

import json
import os
import shutil
import signal
from contextlib import suppress

import psutil
import pytest

from stepmark.reader.run_directory import read_launch_info, read_stored_vote
from tests.cluster.acceptance.machines import Machines
from tests.cluster.acceptance.support import JOB_DIRECTORY, list_descendants
from tests.cluster.harness import kill_launchers, read_command_output, run_command, wait_until

OPTIONS = ("--create", "--checkpoint-steps", 4, "--failure-timeout", 2)
"""Step 4 is the first checkpoint, so no slow earlier upload can make the job skip it."""
PRINTING_JOB = "printing_job.py:train"


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path, host_count=6)
    yield machines
    machines.kill()


def run_until_commit(machines, indexes, *options, workers=1):
    machines.hold_at("step-5")
    machines.start(indexes, *OPTIONS, *options, workers=workers)
    return wait_for_commit(machines)


def wait_for_commit(machines):
    return machines.wait_for_status(lambda s: s["committed_step"] == 4 and s["has_quorum"])


def get_directory(machines, index):
    return machines.root / machines.hosts[index]


def set_join_list(machines, indexes):
    machines.connection_options[1] = ",".join(machines.hosts[index] for index in indexes)


def test_directory_does_not_reach_the_next_job_on_its_ports(machines):
    run_until_commit(machines, range(3))
    machines.kill()
    first = get_directory(machines, 0).rename(machines.root / "first")
    for index in (1, 2):
        shutil.rmtree(get_directory(machines, index))
    run_until_commit(machines, range(3))
    for command in ("output", "stop"):
        result = run_command(command, "--dir", first, check=False)
        assert result.returncode == 1 and b"another job" in result.stderr
    machines.hold_at(None)
    machines.wait(0)


def test_copy_of_a_running_local_job_is_not_that_job(job, tmp_path):
    job.run_until("step-5", 4, checkpoint_steps=4)
    copy = tmp_path / "copy"
    shutil.copytree(job.cluster.run_dir, copy, ignore=shutil.ignore_patterns("staging-*", "*.tmp"))
    assert not json.loads(read_command_output("status", "--dir", copy, "--json"))["nodes"]


def test_suspended_job_leaves_the_next_one_in_its_directory_alone(cluster):
    target, options = f"{JOB_DIRECTORY}/{PRINTING_JOB}", {"workers": 1, "storage_nodes": 3}
    cluster.run(target, "old", 100_000, stop_at_step=2, exit_code=75, **options)
    suspended = cluster.start(target, "old", 100_000, **options).process
    try:
        cluster.wait_for_status(lambda status: status.step > 4)
        suspended.send_signal(signal.SIGSTOP)
        cluster.run_dir.rename(cluster.run_dir.with_name("deleted"))
        cluster.run(target, "new", 50, **options)
        suspended.send_signal(signal.SIGCONT)
        assert suspended.wait(20) == 1
    finally:
        kill_launchers([suspended])
    assert b"old" not in read_command_output("logs", "--dir", cluster.run_dir)
    assert (cluster.get_status().state, cluster.get_status().generation) == ("finished", 1)


def test_wiped_machine_keeps_its_failure_domain_and_logs(machines):
    for index in range(3):
        options = ("--create", "--failure-domain", f"rack{index}", "--", "line", 100_000)
        machines.start([index], *options, job=PRINTING_JOB, workers=3)
    machines.wait_for_status(lambda status: status["step"] > 60)
    directory = get_directory(machines, 2)
    for path in list(directory.iterdir()):
        path.rename(machines.root / f"deleted-{path.name}")
    names = ("created", "launch.json", "logs/rank-*.log", "log-entries/*")
    wait_until(lambda: all(any(directory.glob(name)) for name in names), machines.read_logs)
    assert read_launch_info(directory).failure_domains == {machines.hosts[2]: "rack2"}


@pytest.mark.parametrize("are_workers_late", [False, True])
def test_create_is_refused_if_only_the_workers_have_their_directories(machines, are_workers_late):
    def start_storage():
        machines.start(range(3), *OPTIONS, "--agents", 0, workers=1)

    start_storage()
    run_until_commit(machines, [3], "--no-storage")
    machines.kill()
    for index in range(3):
        shutil.rmtree(get_directory(machines, index))
    machines.hold_at(None)
    step_count = len(machines.list_executed_steps())
    if are_workers_late:
        start_storage()
        machines.wait_for_status(lambda status: status["has_quorum"])
    machines.start([3], *OPTIONS, "--no-storage", workers=1)
    if not are_workers_late:
        start_storage()
    wait_until(
        lambda: None not in [p.poll() for p in machines.processes.values()], machines.read_logs
    )
    assert 0 not in [process.poll() for process in machines.processes.values()]
    assert "--dir of" in machines.read_logs()
    assert len(machines.list_executed_steps()) == step_count


def test_job_that_empty_machines_created_yields_to_the_intact_one(machines):
    first_id = run_until_commit(machines, range(5), "--storage-nodes", 5)["job_id"]
    machines.kill()
    for index in (0, 1):
        shutil.rmtree(get_directory(machines, index))
    assert run_until_commit(machines, [0, 1, 5])["job_id"] != first_id
    machines.start([2, 3, 4], *OPTIONS, "--accept-bare-majority", workers=1)
    machines.wait(1, [0, 1, 5])
    assert "belong to an earlier one" in machines.read_logs()
    assert wait_for_commit(machines)["job_id"] == first_id
    machines.hold_at(None)
    machines.wait(0)


def test_new_job_on_a_former_coordinator_host_runs_by_itself(machines):
    machines.start(range(3), *OPTIONS, "--agents", 0, "--storage-nodes", 4, workers=1)
    first_id = run_until_commit(machines, [3], "--storage-nodes", 4)["job_id"]
    kill_launchers([machines.processes.pop(0)])
    shutil.rmtree(get_directory(machines, 0))
    first_join = machines.connection_options[1]
    set_join_list(machines, [0, 4, 5])
    machines.start([0, 4, 5], *OPTIONS, workers=2)
    status = machines.wait_for_status(lambda s: s["workers"] == 2 and s["committed_step"] == 4)
    assert status["job_id"] != first_id and len(status["nodes"]) <= 9
    machines.connection_options[1] = first_join
    assert wait_for_commit(machines)["job_id"] == first_id
    machines.hold_at(None)
    machines.wait(0)


def test_machine_that_missed_the_end_does_not_end_the_next_launch(machines):
    machines.configure(epochs=1)
    run_until_commit(machines, range(5), "--storage-nodes", 5)
    processes = [
        psutil.Process(machines.processes[0].pid),
        *list_descendants(machines.processes[0]),
    ]
    for process in processes:
        process.suspend()
    machines.wait_for_status(lambda s: s["has_quorum"] and s["generation"] > 1)
    machines.hold_at(None)
    machines.wait(0, range(1, 5))
    machines.configure(epochs=2)
    for node in processes[0].children():
        for worker in node.children():  # It has imported epochs=1, and may get the rank.
            worker.kill()
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.resume()
    machines.hold_at("end")  # Otherwise the job may end before its last machine has started.
    machines.start(range(1, 5), *OPTIONS, workers=1)
    machines.wait_for_arrivals(1, describe=machines.read_logs)
    machines.wait_for_storage_nodes(range(1, 5))
    machines.hold_at(None)
    machines.wait(0, range(1, 5))
    assert max(machines.list_executed_steps()) == 59


def test_machine_without_storage_and_agents_reports_that_the_job_has_finished(machines):
    def count_launchers():
        _, record = read_stored_vote(get_directory(machines, 0))
        return len(record.launch.launch_ids)

    run_until_commit(machines, range(3))
    machines.start([3], *OPTIONS, "--no-storage", "--agents", 0, workers=1)
    wait_until(lambda: count_launchers() == 4, machines.read_logs)
    machines.hold_at(None)
    machines.wait(0)


@pytest.mark.parametrize("has_sigterm", [False, True])
def test_next_command_of_a_machine_does_not_get_the_outcome_of_the_last_launch(
    machines, has_sigterm
):
    """Each machine starts its next command as soon as the last one has exited."""

    def start_machine(index):
        role = ("--no-storage",) if index == 3 else ("--agents", 0)
        machines.start([index], *OPTIONS, *role, workers=1)

    def restart_exited_machines():
        for index, process in list(first.items()):
            if process.poll() is not None:
                assert first.pop(index).returncode == 75, machines.read_logs()
                shutil.rmtree(get_directory(machines, index))
                start_machine(index)
        return not first

    machines.configure(epochs=1000)
    machines.set_flag("slow")
    for index in range(4):
        start_machine(index)
    machines.wait_for_status(lambda status: status["committed_step"])
    first = dict(machines.processes)
    if has_sigterm:  # The only agent leaves, so the job stops. Its machine has no coordinator.
        first[3].terminate()
        wait_until(lambda: any(p.poll() is not None for p in first.values()), machines.read_logs)
    else:
        machines.call("stop")
    machines.configure(epochs=1)
    machines.clear_flag("slow")
    (machines.directory / "executed").unlink()
    wait_until(restart_exited_machines, machines.read_logs)
    machines.wait(0)
    assert set(machines.list_executed_steps()) >= set(range(10))


def test_only_the_creation_needs_the_archive(machines):
    options = ("--from-archive", machines.root / "pruned", "--failure-timeout", 2)
    machines.start(range(3), *options, workers=1)
    machines.wait(1)
    assert machines.read_logs().count("failed: cannot create the job") == 3

    run_until_commit(machines, range(3))
    kill_launchers([machines.processes.pop(0)])
    shutil.rmtree(get_directory(machines, 0))
    machines.start([0], *options, "--checkpoint-steps", 2, workers=1)
    machines.wait_for_status(lambda status: status["has_quorum"] and len(status["nodes"]) == 9)


def test_job_is_created_from_the_archive_as_it_is_once_all_machines_are_up(machines):
    archive = machines.root / "archive"

    def run_source_job(stop_step):
        options = ("--workers", 1, "--storage-nodes", 3, "--stop-at-step", stop_step)
        location = ("--dir", machines.root / "source", "--archive", archive)
        command = ("run", f"{JOB_DIRECTORY}/jobs.py:train", *options, *location)
        result = run_command(*command, check=False, env=os.environ | machines.environment)
        assert result.returncode == 75, result.stderr.decode()

    run_source_job(5)
    options = ("--from-archive", archive, "--archive", archive)
    machines.start([0], *options, workers=1)
    wait_until(lambda: "waiting for storage" in machines.read_logs(), machines.read_logs)
    run_source_job(10)
    machines.start([1, 2], *options, workers=1)
    machines.wait(0)
    lines = (get_directory(machines, 0) / "events.jsonl").read_text().splitlines()
    assert next(e["step"] for e in map(json.loads, lines) if e["event"] == "assignment") == 10
