"""Milestones, and copies to an archive. ArchiveStore checks the archive after each request."""

import pytest

from stepmark.coordinator.archive import checkpoint_copy
from stepmark.coordinator.archive.checkpoint_copy import PROGRESS_TIMEOUT_SECONDS
from stepmark.coordinator.checkpoint import retention
from stepmark.parts.archive import get_object_name
from stepmark.protocol.archive import ArchiveOwner
from stepmark.protocol.control import FINAL_STATES, Command
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.scenario_steps import find_agent, list_holders


def create_cluster(settings=None, seed=0, **options):
    options = {"archive_destination": ARCHIVE_URL, "archive_seconds": 1.0, **options}
    return Cluster(Settings(**{"step_count": 40, **(settings or {})}, options=options), seed)


def get_status(cluster):
    return cluster.find_leader().get_status()


def wait_for_final_status(cluster, timeout=60.0):
    cluster.run_until(lambda: cluster.checker.newest.archive.is_final, timeout)
    cluster.run_for(0.5)
    assert get_status(cluster).state in FINAL_STATES
    return get_status(cluster)


def delay_next_request(cluster, method, prefix, seconds):
    """Run until an agent has sent such a request, and return its host."""
    store, hosts = cluster.archive_store, []
    get_default_delay = store.get_delay

    def get_delay(host, actual_method, name):
        if hosts or actual_method != method or not name.startswith(prefix):
            return get_default_delay(host, actual_method, name)
        hosts.append(host)
        return seconds

    store.get_delay = get_delay
    cluster.run_until(lambda: hosts)
    return hosts[0]


def wait_for_snapshot(cluster, agent, step):
    contents = agent.machine.buffers.contents
    cluster.run_until(lambda: any(c.seal and c.snapshot.step == step for c in contents))


def test_archive_keeps_the_milestones_and_the_two_newest_copies(monkeypatch):
    monkeypatch.setattr(checkpoint_copy, "OUTPUT_SEGMENT_BYTES", 1)
    cluster = create_cluster({"workers": 4, "has_deltas": False}, milestone_steps=11)
    cluster.run_to_end()
    store, copied = cluster.archive_store, [e["step"] for e in cluster.list_events("archive")]
    assert len(set(copied)) > 8
    assert store.list_steps() == [11, 22, 33, *sorted(set(copied))[-2:]]
    named = {(stored.digest, stored.archive_suffix) for stored in store.record.iterate_objects()}
    assert len(store.files) == len(named) + len(["record", "writer"])
    assert not any(checkpoint.is_milestone for checkpoint in cluster.checker.newest.checkpoints)
    object_writes = [write for write in store.writes if write[1].startswith("objects/")]
    output_count = len(list(store.record.iterate_output_objects()))
    assert len(object_writes) == 4 * len(set(copied)) + output_count
    assert len({host for host, _, _ in object_writes}) == 4


def test_interval_continues_under_a_new_leader():
    cluster = create_cluster(archive_seconds=1000.0)
    cluster.run_until_step(12)
    cluster.crash_node(cluster.find_leader())
    cluster.run_to_end()
    assert [event["step"] for event in cluster.list_events("archive")] == [2, 40]


def test_checkpoint_is_retained_until_its_copy_ends():
    cluster = create_cluster()
    delay_next_request(cluster, "read", "writer", 5.0)
    cluster.run_until(lambda: cluster.archive_store.record)
    assert cluster.archive_store.list_steps() == [2] and cluster.get_committed_step() > 10
    assert not cluster.list_events("archive_failed")


def test_unreachable_archive_delays_only_the_exit():
    cluster = create_cluster(milestone_steps=11)
    cluster.run_until(lambda: cluster.list_events("archive"))
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until(lambda: cluster.checker.newest.finished)
    assert not cluster.list_events("failure") and not cluster.list_events("abort")
    cluster.run_for(420)
    status = get_status(cluster)
    assert status.state == "waiting" and "the store is unreachable" in status.message
    assert status.archive.step == 2 and status.archive.age_seconds > 390
    cluster.archive_store.outages.clear()
    status = wait_for_final_status(cluster)
    assert (status.state, status.archive.step, status.archive.error) == ("finished", 40, "")
    assert cluster.archive_store.list_steps() == [11, 22, 33, 40]


def test_release_of_a_milestone_ends_its_failed_copy_and_clears_the_error():
    cluster = create_cluster({"step_count": 10000}, milestone_steps=500, archive_seconds=1e9)
    cluster.run_until(lambda: cluster.list_events("archive"))
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until(lambda: cluster.list_events("archive_failed"), 300.0)
    cluster.archive_store.observe_commit = lambda _: None  # It requires every milestone.
    cluster.send_command(Command("unpin", 500, edit_id=1))
    cluster.run_until(lambda: cluster.checker.newest.index.edit_ids)
    cluster.archive_store.outages.clear()
    cluster.run_for(30)
    assert (get_status(cluster).archive.error, get_status(cluster).message) == ("", "")
    assert cluster.checker.newest.checkpoints[0].step > 500


def test_launch_that_lacks_an_agent_completes_an_abandoned_archive():
    cluster = create_cluster(archive_timeout=20.0)
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until_step(40)
    assert wait_for_final_status(cluster).archive.is_abandoned
    cluster.archive_store.outages.clear()
    cluster.shut_down()
    cluster.relaunch_job()
    cluster.crash_node(cluster.list_nodes("agent")[0])
    cluster.run_for(30)
    assert get_status(cluster).state == "waiting"
    assert cluster.archive_store.list_steps() == [40]


def test_launch_that_stops_while_it_repeats_an_abandoned_copy_makes_its_own_last_copy():
    cluster = create_cluster(archive_timeout=20.0)
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until_step(40)
    assert wait_for_final_status(cluster).archive.is_abandoned
    cluster.shut_down()
    cluster.relaunch_job()
    cluster.crash_node(cluster.list_nodes("agent")[0])
    cluster.run_for(30)
    assert not get_status(cluster).archive.is_abandoned
    failure_count = len(cluster.list_events("archive_failed"))
    cluster.run_until(lambda: len(cluster.list_events("archive_failed")) > failure_count)
    cluster.archive_store.outages.clear()
    cluster.send_command(Command("stop"))
    assert not wait_for_final_status(cluster).archive.is_abandoned
    assert cluster.archive_store.record.outcome.state == "stopped"


@pytest.mark.parametrize("reason", ["timeout", "stop"])
def test_abandoned_archive_is_completed_by_the_next_launch(reason):
    cluster = create_cluster(
        milestone_steps=11, archive_timeout=20.0 if reason == "timeout" else 1e9
    )
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until_step(40)
    cluster.run_for(15)
    assert get_status(cluster).state == "waiting"
    if reason == "stop":
        cluster.send_command(Command("stop"))
    assert wait_for_final_status(cluster).archive.is_abandoned
    cluster.archive_store.outages.clear()
    cluster.shut_down()
    cluster.relaunch_job()
    cluster.run_until(lambda: not cluster.checker.newest.outcome)
    assert not wait_for_final_status(cluster).archive.is_abandoned
    assert cluster.archive_store.list_steps() == [11, 22, 33, 40]


@pytest.mark.parametrize("is_store_back", [True, False])
def test_last_copy_is_waiting_only_while_it_fails(is_store_back):
    """After SIGTERM, a launcher gives up on a job that is `waiting`."""
    cluster = create_cluster({"step_count": 10})
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until(lambda: cluster.checker.newest and cluster.checker.newest.outcome)
    cluster.run_for(5.0)
    if is_store_back:
        cluster.archive_store.outages.clear()
        delay_next_request(cluster, "write", "objects/", 30.0)
    cluster.run_for(2.0)
    for _ in range(200):
        cluster.run_for(0.1)
        assert get_status(cluster).state == ("running" if is_store_back else "waiting")


def test_last_copy_is_waiting_while_the_store_is_slow_to_fail():
    """An S3 client retries a 503 for longer than a failure timeout."""
    cluster = create_cluster({"step_count": 10})
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until(lambda: cluster.list_events("archive_failed"))
    cluster.archive_store.get_delay = lambda *_: 30.0
    cluster.run_until(lambda: cluster.checker.newest and cluster.checker.newest.outcome)
    for _ in range(200):
        cluster.run_for(0.1)
        assert get_status(cluster).state == "waiting"


def test_conflict_during_the_run_does_not_stop_the_job():
    cluster = create_cluster()
    cluster.archive_store.outages.append(cluster.hosts)
    cluster.run_until_step(12)
    cluster.archive_store.files["writer.1-7-1-1"] = b"\n"
    cluster.archive_store.outages.clear()
    leader = cluster.find_leader()
    for node in cluster.list_nodes("coordinator"):
        node.machine.context.launch.set_archive_owner(ArchiveOwner(7, None))
    cluster.crash_node(leader)
    status = wait_for_final_status(cluster)
    assert status.state == "finished" and status.archive.is_abandoned
    assert status.archive.describe_abandonment().endswith(
        "is the archive of another job; to archive this job, run it again with another "
        "--archive. Keep the run directories, which hold the result"
    )


def test_new_leader_completes_the_last_copy():
    cluster = create_cluster(archive_seconds=1000.0)
    cluster.run_until_step(40)
    delay_next_request(cluster, "write", "record", 5.0)
    earlier_files = set(cluster.archive_store.files)
    cluster.crash_node(cluster.find_leader())
    assert wait_for_final_status(cluster).archive.step == 40
    assert len(cluster.list_events("assignment")) == 1
    parts = cluster.archive_store.record.checkpoints[-1].list_objects()
    assert earlier_files.issuperset(map(get_object_name, parts))


@pytest.mark.parametrize(
    ("method", "prefix"),
    [("write", "writer"), ("write", "objects"), ("write", "record"), ("delete", "objects")],
)
def test_hung_writer_is_replaced_and_its_late_request_does_no_harm(method, prefix):
    cluster = create_cluster(milestone_steps=11)
    delay_next_request(cluster, method, prefix, 2 * PROGRESS_TIMEOUT_SECONDS)
    cluster.run_to_end()
    record = cluster.archive_store.record
    cluster.run_for(PROGRESS_TIMEOUT_SECONDS)
    assert cluster.archive_store.record == record and record.finished


def test_machine_that_cannot_reach_the_store_is_avoided():
    cluster = create_cluster({"workers": 3, "has_deltas": False})
    cluster.archive_store.outages.append(cluster.list_hosts("agent")[:1])
    cluster.run_to_end()
    assert cluster.archive_store.record.finished and not cluster.list_events("archive_failed")


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("host_indexes", [[0], [1], [2], [0, 1], [0, 1, 2]])
def test_directory_on_the_disk_of_one_machine_is_no_archive(worker_count, host_indexes):
    settings = {"workers": worker_count, "spares": 3 - worker_count, "step_count": 12}
    cluster = create_cluster(
        settings, archive_destination="/archive", milestone_steps=5, archive_timeout=20.0
    )
    store, hosts = cluster.archive_store, cluster.list_hosts("agent")
    store.private_files = {hosts[index]: {} for index in host_indexes}
    cluster.run_until_step(12)
    archive = wait_for_final_status(cluster).archive
    if len(host_indexes) == 1:
        assert not archive.error and store.record.finished
    else:
        assert archive.is_abandoned and archive.step is None and "same store" in archive.error


def test_rack_whose_requests_hang_is_not_tried_one_machine_at_a_time():
    cluster = create_cluster({"workers": 12, "has_deltas": False, "step_count": 6})
    rack = cluster.list_hosts("agent")[:6]
    cluster.archive_store.get_delay = lambda host, *_: 1e6 if host in rack else 0.01
    cluster.run_to_end(timeout=len(rack) * PROGRESS_TIMEOUT_SECONDS)
    assert cluster.archive_store.record.finished


@pytest.mark.parametrize("fault", ["worker", "machine", "leader", "abort"])
@pytest.mark.parametrize("snapshot_seconds", [None, 0.1])
def test_milestone_survives_a_fault_during_its_upload(fault, snapshot_seconds):
    cluster = create_cluster(
        {"spares": 1},
        archive_destination=None,
        milestone_steps=11,
        checkpoint_steps=4 if snapshot_seconds is None else 100,
        snapshot_seconds=snapshot_seconds,
    )
    cluster.run_until_step(11)
    agent = find_agent(cluster, 1)
    agent.transfers.upload_seconds = 1.5
    wait_for_snapshot(cluster, agent, 22)
    if fault == "abort":
        for index in range(len(agent.buffers)):
            cluster.corrupt_buffer(agent.host, index, 0)
    else:
        cluster.run_until(lambda: agent.worker.read_progress().step >= 27)
        assert cluster.get_committed_step() < 22
    agent.transfers.upload_seconds = 0.02
    if fault == "worker":
        agent.kill_worker()
    elif fault == "machine":
        cluster.destroy_host(agent.host)
    elif fault == "leader":
        cluster.crash_node(cluster.find_leader())
    cluster.run_to_end()
    assert len(cluster.list_events("milestone_retry")) == (fault == "abort")
    assert [c.step for c in cluster.checker.newest.checkpoints if c.is_milestone] == [11, 22, 33]


@pytest.mark.parametrize("milestone_steps", [1, 4, 7, 9, 20])
def test_trial_restore_runs_between_milestones(milestone_steps):
    cluster = create_cluster(
        archive_destination=None,
        checkpoint_steps=100,
        milestone_steps=milestone_steps,
        trial_restore_seconds=1.5,
    )
    cluster.run_to_end()
    assert len(cluster.list_events("trial")) == 1


@pytest.mark.parametrize("limit", ["count", "capacity"])
def test_milestones_without_capacity_are_reported_and_do_not_stop_the_job(limit, monkeypatch):
    cluster = create_cluster(archive_destination=None, milestone_steps=5)
    cluster.run_until_step(15)
    if limit == "count":
        monkeypatch.setattr(retention, "MAX_MILESTONES", 3)
    for node in cluster.list_nodes("storage") if limit == "capacity" else ():
        node.machine.capacity_bytes = 1
    cluster.run_to_end()
    assert [c.step for c in cluster.checker.newest.checkpoints if c.is_milestone] == [5, 10, 15]
    assert get_status(cluster).skipped_milestone_count == 5


@pytest.mark.parametrize("layout", ["equal", "one large", "one unknown", "shared"])
def test_milestones_count_only_the_disk_space_that_fragments_can_use(layout):
    cluster = create_cluster(archive_destination=None, milestone_steps=5)
    cluster.run_until_step(5)
    size = cluster.checker.newest.checkpoints[-1].object_summary.stored_bytes
    first, *_ = machines = [node.machine for node in cluster.list_nodes("storage")]
    for machine in machines:
        machine.capacity_bytes = 4 * size // (1 if layout == "shared" else len(machines))
        machine.file_system_id = int(layout == "shared")
    first.capacity_bytes *= {"one large": 1000, "one unknown": 0}.get(layout, 1)
    cluster.run_until_step(10)
    assert cluster.checker.newest.index.skipped_milestone_count == 1


@pytest.mark.parametrize("kind", ["part", "output"])
@pytest.mark.parametrize("damage", ["delete_fragments", "corrupt_fragments"])
def test_job_with_lost_data_fails_without_waiting_for_the_archive(kind, damage):
    cluster = create_cluster({"spares": 1}, archive_seconds=1000.0, checkpoint_steps=10)
    cluster.run_until_step(20)
    record = cluster.checker.newest
    stored = (
        record.checkpoints[-1].parts[1].base if kind == "part" else record.outputs[0][-1].stored
    )
    for fragment, host in list_holders(cluster, stored):
        getattr(cluster, damage)(host.disk, [fragment])
    cluster.crash_node(find_agent(cluster, 1))
    status = wait_for_final_status(cluster)
    assert status.state == "failed" and "damaged beyond repair" in status.message
    assert status.archive.is_abandoned and cluster.archive_store.list_steps() == [10]
