"""Machines get SIGTERM, and then lose their disks. The cluster checks every promise."""

import pytest

from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.control import Command
from stepmark.quorum.proposer import ProposerPhase
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.notice_faults import create_notice, send_notice
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    block_rewrites,
    count_prepared_ranks,
    find_agent,
    has_full_redundancy,
    heal_network,
    list_voter_names,
    serve_job,
    start_cluster,
)
from tests.simulation.test_local_snapshot_scenarios import start_slow_upload


def start_machines(count=12, workers=8, **settings):
    """Return a cluster with a pinned checkpoint. Its first three machines have coordinators."""
    settings = {"step_count": 60, "coordinators": 3, "colocated": True, **settings}
    cluster = start_cluster(
        workers=workers, spares=count - workers, storage_nodes=count, **settings
    )
    cluster.send_command(Command("pin", cluster.get_committed_step(), edit_id=1))
    cluster.run_until(lambda: cluster.checker.newest.index.edit_ids)
    cluster.run_until_step(10)
    return cluster


def reclaim_hosts(cluster, hosts, gap_seconds=0.0):
    for host in hosts:
        send_notice(cluster, host)
        cluster.run_for(gap_seconds)
    cluster.run_until(lambda: not set(hosts).intersection(cluster.hosts))
    assert all(event["has_exited"] for event in cluster.list_events("reclaimed"))


def finish_with_new_hosts(cluster, lost_hosts):
    assert has_full_redundancy(cluster)
    cluster.add_hosts([host.roles for host in lost_hosts])
    if cluster.checker.newest.outcome:
        cluster.relaunch_job()
    cluster.run_to_end(200)


def list_unreadable_keys(cluster, objects):
    node_ids = {host.disk.state.node_id for host in cluster.hosts}
    return [s.key for s in objects if len(node_ids.intersection(s.holders)) < s.data_count]


@pytest.mark.parametrize(
    ("count", "workers", "indexes"),
    [
        (12, 8, range(3, 8)),
        (12, 8, range(5)),
        (12, 2, range(3)),
        (12, 8, range(3, 12)),
        (5, 5, range(2)),
    ],
    ids=["too few spares", "leader", "all coordinators", "three remain", "bare majority"],
)
@pytest.mark.parametrize("is_stopped", [False, True])
def test_job_stops_or_waits_once_the_other_machines_can_resume_it(
    count, workers, indexes, is_stopped
):
    cluster = start_machines(count, workers)
    hosts = [cluster.hosts[index] for index in indexes]
    if is_stopped:
        cluster.send_command(Command("stop"))
    reclaim_hosts(cluster, hosts)
    outcome = cluster.checker.newest.outcome
    if is_stopped or set(cluster.list_hosts("coordinator")) <= set(hosts):
        assert (outcome.state, outcome.message) == ("stopped", "")
    else:
        assert outcome is None and not cluster.list_events("failure")
    finish_with_new_hosts(cluster, hosts)


@pytest.mark.parametrize("gap_seconds", [0.0, 0.3, 2.0])
def test_job_with_enough_spares_goes_on_without_waiting_for_its_setup(gap_seconds):
    cluster = start_machines(workers=6, setup_seconds=40.0)
    hosts = [cluster.hosts[index] for index in (0, 3, 4, 6, 1)]
    reclaim_hosts(cluster, hosts, gap_seconds)
    assert has_full_redundancy(cluster) and not cluster.checker.newest.outcome
    cluster.run_to_end()
    assert not cluster.list_events("failure")


def test_requested_drain_does_not_wait_for_the_setup():
    cluster = start_machines(6, 2, setup_seconds=40.0)
    machine = find_agent(cluster, 1).host.name
    cluster.send_command(Command("drain", machine=machine))
    cluster.run_until(lambda: any(status.drained for status in cluster.list_statuses()))
    assert len(cluster.list_events("running")) == 1


@pytest.mark.parametrize("workers", [6, 8])
@pytest.mark.parametrize("phase", ["upload", "recovery", "stop", "last step"])
def test_notice_during_another_operation(phase, workers):
    cluster = start_machines(workers=workers, upload_seconds=0.2, setup_seconds=5.0)
    if phase == "upload":
        cluster.run_until(lambda: 0 < count_prepared_ranks(cluster) < workers)
    elif phase == "recovery":
        find_agent(cluster, 1).kill_worker()
        cluster.run_until(lambda: len(cluster.list_events("assignment")) == 2)
    elif phase == "stop":
        cluster.send_command(Command("stop"))
    else:
        cluster.run_until(lambda: cluster.find_leader().get_status().step >= 59)
    hosts = cluster.hosts[7:]
    reclaim_hosts(cluster, hosts)
    finish_with_new_hosts(cluster, hosts)


def test_output_and_newest_checkpoint_move_first_and_at_full_speed():
    options = {"checkpoint_steps": 10, "keep_checkpoints": 6, "local_snapshots": False}
    cluster = start_machines(workers=6, upload_seconds=0.2, step_count=100, options=options)
    cluster.run_until_step(60)
    record, directives = cluster.checker.newest, []
    cluster.network.filters.append(
        lambda _, __, message: isinstance(message, AgentDirective) and directives.append(message)
    )
    reclaim_hosts(cluster, cluster.hosts[7:])
    directives = sorted((d for d in directives if d.rewrite), key=lambda d: d.rewrite.key)
    assert all(directive.has_deadline for directive in directives)
    keys = list(dict.fromkeys(directive.rewrite.sources[0].key for directive in directives))
    output = list_unreadable_keys(cluster, record.iterate_output_objects())
    newest = list_unreadable_keys(cluster, record.checkpoints[-1].list_objects())
    assert output and set(keys[: len(output)]) == set(output)
    assert newest and set(keys[len(output) :][: len(newest)]) == set(newest)


def test_notice_that_endangers_no_object_leaves_the_transfers_to_the_ranks():
    cluster = start_machines(upload_seconds=0.2)
    leader, rewriters, held_keys = cluster.find_leader(), set(), []

    def observe_directive(_source, target, message) -> None:
        if isinstance(message, AgentDirective) and message.rewrite:
            is_new = message.rewrite != target.machine.directive.rewrite
            rewriters.add(message.assignment is not None)
            reports = leader.machine.leader.group.reports if leader.machine.leader.group else []
            uploads = [report.upload for report in reports if report.upload]
            if is_new and any(u.snapshot.held and not u.prepared for u in uploads):
                held_keys.append(message.rewrite.key)

    cluster.network.filters.append(observe_directive)
    hosts = [find_agent(cluster, 7).host]
    reclaim_hosts(cluster, hosts)
    assert (rewriters, held_keys) == ({False}, [])
    finish_with_new_hosts(cluster, hosts)


@pytest.mark.parametrize("has_common_content", [False, True])
def test_spare_downloads_the_part_before_the_held_checkpoint_commits(has_common_content):
    cluster = start_machines(has_common_content=has_common_content)
    hosts = [find_agent(cluster, 7).host]
    reclaim_hosts(cluster, hosts)
    names = [e.name for e in cluster.events if e.name == "download" or e.fields.get("held")]
    assert (names, cluster.list_events("download")) == (["download", "commit"], [{"rank": 7}])
    finish_with_new_hosts(cluster, hosts)


@pytest.mark.parametrize("spread_seconds", [0.0, 0.2])
def test_sigterm_to_all_machines_stops_the_job_and_moves_nothing(spread_seconds):
    cluster = start_machines(workers=12, segment_bytes=1000)
    for host in cluster.hosts:
        cluster.send_command(Command("drain", machine=host.name, is_forced=True))
        cluster.run_for(spread_seconds / 12)
    cluster.run_until(lambda: cluster.checker.newest.outcome, 1.5 * FAILURE_TIMEOUT)
    assert cluster.checker.newest.outcome.message == ""
    assert len(list_voter_names(cluster)) == 12 and not cluster.list_events("rewrite")


@pytest.mark.parametrize("cause", ["one machine remains", "full disks"])
def test_stop_names_the_machines_whose_data_cannot_move(cause):
    cluster = start_machines(5, 5)
    hosts = cluster.hosts[1:] if cause == "one machine remains" else cluster.hosts[4:]
    cluster.send_command(Command("stop"))
    for host in hosts:
        cluster.send_command(Command("drain", machine=host.name, is_forced=True))
    if cause == "full disks":
        block_rewrites(cluster)
        cluster.run_until(lambda: cluster.find_leader().machine.leader._outcome)
        heal_network(cluster)
        for host in cluster.hosts:
            host.disk.is_full = True
        cluster.send_command(Command("drain", machine="host3", is_forced=True))
    cluster.run_until(lambda: cluster.checker.newest.outcome, 4 * FAILURE_TIMEOUT)
    message = cluster.checker.newest.outcome.message
    assert message.startswith("keep the --dir of") and "host3" in message


def test_notice_that_arrives_after_a_reboot_does_not_drain_the_new_launcher():
    cluster = start_machines(6, 2)
    host, notice = cluster.hosts[5], create_notice(cluster.hosts[5])
    cluster.cut_power(host)
    cluster.run_for(FAILURE_TIMEOUT / 2)
    cluster.launch_id += 1
    cluster.start(host)
    cluster.launch_id -= 1
    cluster.run_for(FAILURE_TIMEOUT / 4)
    cluster.send_command(notice)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert not any(status.drained for status in cluster.list_statuses())
    cluster.run_to_end()
    assert len(list_voter_names(cluster)) == 6


@pytest.mark.parametrize("indexes", [range(7, 12), range(2, 11), (0, 1, 4, 5, 6)])
@pytest.mark.parametrize("phase", ["last copy", "served"])
def test_notice_after_the_outcome_moves_the_data_and_the_votes(phase, indexes):
    options = {"archive_destination": ARCHIVE_URL} if phase == "last copy" else {}
    cluster = start_machines(workers=12, step_count=14, options=options)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    if phase == "served":
        serve_job(cluster)
    hosts = [cluster.hosts[index] for index in indexes]
    reclaim_hosts(cluster, hosts)
    assert has_full_redundancy(cluster)
    assert cluster.checker.newest.archive.is_final == (phase == "last copy")
    serve_job(cluster)
    assert ("finished", True) in {(s.state, s.has_quorum) for s in cluster.list_statuses()}


def test_sigterm_to_all_serving_machines_moves_nothing():
    cluster = start_machines(workers=12, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    version, launchers = cluster.checker.newest.version, set()
    for notice in map(create_notice, cluster.hosts):
        launchers.add((notice.machine, notice.launch_id))
        cluster.send_command(notice)
        cluster.run_for(0.2 / 12)
    leader = cluster.find_leader()
    cluster.run_until(lambda: set(leader.get_status().released_launchers) == launchers, 0.2)
    assert cluster.checker.newest.version == version


def test_serving_machines_are_released_if_their_data_cannot_move():
    cluster = start_machines(workers=12, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    cluster.network.filters.append(lambda _, __, message: isinstance(message, AgentDirective))
    for host in cluster.hosts[6:]:
        cluster.send_command(create_notice(host))
    cluster.run_for(FAILURE_TIMEOUT)
    assert not cluster.find_leader().get_status().released_launchers
    cluster.run_for(10 * LONG_WAIT_SECONDS)
    assert len(cluster.find_leader().get_status().released_launchers) == 6


def test_serving_machines_leave_one_by_one_and_move_nothing_that_the_job_can_lose():
    cluster = start_machines(5, 5, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    version, leader = cluster.checker.newest.version, cluster.find_leader()
    for host in cluster.hosts[:1:-1]:
        cluster.send_command(notice := create_notice(host))
        launcher = (notice.machine, notice.launch_id)
        cluster.run_until(lambda key=launcher: key in leader.get_status().released_launchers)
        cluster.cut_power(host)
    assert cluster.checker.newest.version == version


def test_two_remaining_machines_get_all_data():
    cluster = start_machines(5, 5, segment_bytes=1000)
    reclaim_hosts(cluster, cluster.hosts[2:])
    assert has_full_redundancy(cluster)


@pytest.mark.parametrize("seed", range(3))
def test_successor_of_a_signalled_leader_campaigns_without_delay(seed):
    cluster = start_machines(seed=seed)
    leader = cluster.find_leader()
    proposers = [node.machine.proposer for node in cluster.list_nodes("coordinator")]
    send_notice(cluster, leader.host)
    cluster.run_until(lambda: leader.machine.proposer.phase is ProposerPhase.STANDBY)
    cluster.run_for(FAILURE_TIMEOUT / 10)
    assert sum(proposer.phase is not ProposerPhase.STANDBY for proposer in proposers) == 1
    cluster.run_until(lambda: leader.host not in cluster.hosts)
    finish_with_new_hosts(cluster, [leader.host])


def test_upload_that_was_half_done_at_a_notice_outlasts_the_retry_of_an_object():
    """A retry adds the object's bytes to the planned ones, which halves the sent fraction."""
    cluster = start_machines(step_count=400)
    agent = find_agent(cluster, 7)
    upload_part = agent.transfers.upload_part

    def upload_with_retry(action):
        agent.transfers.upload_part = upload_part
        for percent in (*range(60, 100), *range(40, 100)):
            yield 0.1
            agent.machine.transferred_bytes += 1
            agent.machine.upload_fraction = percent / 100
        return (yield from upload_part(action))

    agent.machine.upload_fraction, agent.transfers.upload_part = 0.0, upload_with_retry
    cluster.run_until(lambda: agent.machine.upload_fraction)
    send_notice(cluster, agent.host)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    assert not cluster.list_events("abort") and not cluster.list_events("failure")


DISCARDED_DELTA = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="notice_discards_delta_upload"
)


@pytest.mark.parametrize("has_deltas", [False, pytest.param(True, marks=DISCARDED_DELTA)])
def test_upload_that_is_almost_done_at_a_notice_commits(has_deltas):
    cluster = start_machines(count=6, workers=3, step_count=400, has_deltas=has_deltas)
    cluster.run_until_step(16)  # The next snapshot has the first block of its delta base.
    agent = find_agent(cluster, 2)
    start_slow_upload(cluster, agent, 10 / FAILURE_TIMEOUT)
    cluster.run_until(lambda: 0.8 < agent.machine.upload_fraction < 1)
    send_notice(cluster, agent.host)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    assert not cluster.list_events("abort")


def test_notice_that_lasts_for_one_upload_suffices_during_another():
    """Each upload of the rank takes 18 of the notice's 30 s."""
    cluster = start_machines(step_count=400)
    agent = find_agent(cluster, 7)
    start_slow_upload(cluster, agent, 18 / FAILURE_TIMEOUT)
    cluster.run_until(lambda: agent.machine.upload_fraction)
    start_slow_upload(cluster, agent, 18 / FAILURE_TIMEOUT)
    send_notice(cluster, agent.host)
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    assert not cluster.list_events("failure")
