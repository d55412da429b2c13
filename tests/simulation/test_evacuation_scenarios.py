"""A notice is never worse than a kill, and the status counts no signalled machine."""

import pytest

from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.control import Command
from stepmark.quorum.record import has_majority
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.domain_faults import assign_domains, check_redundancy
from tests.simulation.notice_faults import create_notice, send_notice
from tests.simulation.scenario_steps import (
    LONG_WAIT_SECONDS,
    block_rewrites,
    commit_checkpoint,
    count_prepared_ranks,
    find_agent,
    get_leader_status,
    has_full_redundancy,
    list_rewrites,
    list_voter_names,
    serve_job,
    slow_down_rewrites,
    start_cluster,
    start_without_checkpoints,
    stop_and_shut_down,
)
from tests.simulation.test_local_snapshot_scenarios import get_set_step, start_slow_upload
from tests.simulation.test_notice_scenarios import (
    list_unreadable_keys,
    reclaim_hosts,
    start_machines,
)

SERVED_JOB_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def signal_hosts(cluster, hosts):
    for host in hosts:
        cluster.send_command(create_notice(host))


def start_with_agents_on_three_of_five_machines():
    """Also return those three. A notice to them stops the job."""
    settings = {"workers": 3, "storage_nodes": 5, "colocated": True, "step_count": 60}
    cluster = start_cluster(coordinators=5, **settings)
    return cluster, cluster.hosts[:3]


def list_needed_objects(record):
    return [*record.checkpoints[-1].list_objects(), *record.iterate_output_objects()]


def can_resume_without(cluster, hosts):
    node_ids = {host.disk.state.node_id for host in cluster.hosts if host not in hosts}
    objects = list_needed_objects(cluster.checker.newest)
    return all(len(node_ids.intersection(s.holders)) >= s.data_count for s in objects)


@pytest.mark.parametrize("phase", ["upload", "read-back"])
def test_upload_onto_signalled_machines_does_not_replace_a_safe_checkpoint(phase):
    cluster = start_without_checkpoints(storage_nodes=5, upload_seconds=1.0)
    added = cluster.add_hosts([("storage",)] * 3)
    cluster.run_until(lambda: len(list_voter_names(cluster)) == 8)
    step, hosts = cluster.get_committed_step(), [*added[:2], cluster.list_hosts("storage")[0]]
    cluster.send_command(Command("checkpoint", step + 1))
    if phase == "upload":
        cluster.run_until(lambda: find_agent(cluster, 0).machine.buffers.running_upload)
    else:
        cluster.run_until(lambda: count_prepared_ranks(cluster) == 2)
    signal_hosts(cluster, hosts)
    assert not cluster.loop.run_until(
        lambda: not can_resume_without(cluster, hosts), LONG_WAIT_SECONDS
    )
    assert cluster.get_committed_step() > step


def test_rewrites_store_nothing_on_machines_whose_notice_follows_their_start():
    cluster = start_without_checkpoints(storage_nodes=10, spares=2, upload_seconds=1.0)
    hosts = cluster.list_hosts("storage")[5:]
    signal_hosts(cluster, hosts[:1])
    cluster.run_until(lambda: list_rewrites(cluster))
    cluster.run_for(0.3)
    known_keys = set(cluster.checker.live_objects)
    signal_hosts(cluster, hosts[1:])
    node_ids = {host.disk.state.node_id for host in hosts}

    def has_new_fragment():
        objects = cluster.checker.live_objects
        return any(node_ids.intersection(objects[k].holders) for k in objects.keys() - known_keys)

    assert not cluster.loop.run_until(has_new_fragment, 2 * LONG_WAIT_SECONDS)
    assert len(get_leader_status(cluster).drained) == 5


def test_status_counts_no_signalled_machine_and_tells_the_newest_checkpoint_apart():
    cluster = start_without_checkpoints(storage_nodes=8)
    cluster.send_command(Command("pin", cluster.get_committed_step(), edit_id=1))
    cluster.run_until(lambda: cluster.checker.newest.index.edit_ids)
    pinned_keys = {s.key for s in cluster.checker.newest.checkpoints[-1].list_objects()}
    commit_checkpoint(cluster)
    cluster.network.filters.append(
        lambda _, __, message: (
            isinstance(message, AgentDirective)
            and message.rewrite is not None
            and message.rewrite.sources[0].key in pinned_keys
        )
    )
    hosts = cluster.list_hosts("storage")[5:]
    signal_hosts(cluster, hosts)
    cluster.run_until(lambda: get_leader_status(cluster).draining)
    status = get_leader_status(cluster)
    assert (status.redundancy, status.newest_redundancy, status.loss) == (-1, -1, None)
    assert status.needed_data_machines == tuple(host.name for host in hosts)
    cluster.run_until(lambda: get_leader_status(cluster).newest_redundancy == 2)
    assert get_leader_status(cluster).redundancy == -1


def test_status_shows_no_redundancy_if_the_signalled_machines_leave_no_room_for_the_data():
    cluster = start_without_checkpoints(storage_nodes=5, step_seconds=3.0)
    signal_hosts(cluster, cluster.list_hosts("storage")[1:])
    cluster.run_for(FAILURE_TIMEOUT / 2)
    assert get_leader_status(cluster).redundancy < 0


@pytest.mark.parametrize("reclaim", ["after the drain", "during the read"])
def test_notice_during_the_setup_of_a_resized_job_moves_the_newest_checkpoint(reclaim):
    cluster = start_cluster(workers=3, storage_nodes=8, step_count=60, setup_seconds=40.0)
    stop_and_shut_down(cluster)
    cluster.checker.permitted_counts = {2}
    cluster.relaunch_job(workers=2, allowed_changes=("workers",))
    cluster.run_until(lambda: cluster.list_events("assignment")[-1]["workers"] == 2)
    if reclaim == "during the read":
        for rank in range(2):
            transfers = find_agent(cluster, rank).transfers

            def download_late(*arguments, download=transfers.download_part, transfers=transfers):
                transfers.download_part = download
                cluster.log_event("test", "read")
                yield 10.0
                return (yield from download(*arguments))

            transfers.download_part = download_late
        cluster.run_until(lambda: cluster.list_events("read"))
    reclaim_hosts(cluster, cluster.list_hosts("storage")[5:])
    assert has_full_redundancy(cluster) and len(cluster.list_events("running")) == 1
    cluster.run_to_end(200)


def test_failed_rewrite_does_not_end_an_evacuation_that_advances():
    cluster = start_without_checkpoints(storage_nodes=8, spares=2)
    slow_down_rewrites(cluster, 6 * FAILURE_TIMEOUT)
    hosts = cluster.list_hosts("storage")[5:]
    signal_hosts(cluster, hosts)
    cluster.run_until(lambda: len(list_rewrites(cluster)) == 4)
    ranked = {find_agent(cluster, rank) for rank in range(2)}
    cluster.crash_node(next(n for n in cluster.list_nodes("agent") if n not in ranked))
    cluster.run_until(lambda: cluster.list_events("rewrite_failed"))
    for _ in range(20):
        cluster.run_for(FAILURE_TIMEOUT / 5)
        status = get_leader_status(cluster)
        assert status.is_evacuating and not status.drain_error


def test_rewrites_that_move_bytes_and_always_fail_are_no_progress():
    cluster = start_without_checkpoints(storage_nodes=5, spares=2)
    slow_down_rewrites(cluster, FAILURE_TIMEOUT)
    block_rewrites(cluster)
    signal_hosts(cluster, cluster.list_hosts("storage")[4:])
    cluster.run_for(10 * LONG_WAIT_SECONDS)
    assert not cluster.loop.run_until(
        lambda: get_leader_status(cluster).is_evacuating, LONG_WAIT_SECONDS
    )
    assert get_leader_status(cluster).drain_error


def test_rank_moves_before_data_that_the_parity_covers():
    cluster = start_machines(9, 6, upload_seconds=0.5, options={"checkpoint_steps": 10})
    rank_hosts = [find_agent(cluster, rank).host for rank in range(6)]
    cluster.run_until(lambda: not cluster.find_leader().machine.leader.rewrites.tasks)
    count = len(cluster.list_events("rewrite"))
    signal_hosts(
        cluster, [rank_hosts[-1], next(h for h in cluster.hosts[::-1] if h not in rank_hosts)]
    )
    cluster.run_until(lambda: cluster.list_events("drain"))
    assert len(cluster.list_events("rewrite")) == count


def test_sigterm_to_the_last_machines_cancels_the_rewrites_of_the_first_notices():
    cluster = start_machines(8, 4)
    slow_down_rewrites(cluster, 10 * FAILURE_TIMEOUT)
    signal_hosts(cluster, cluster.hosts[5:])
    cluster.run_until(lambda: list_rewrites(cluster))
    signal_hosts(cluster, cluster.hosts[:5])
    cluster.run_for(FAILURE_TIMEOUT / 4)
    assert not list_rewrites(cluster) and not cluster.checker.newest.outcome
    cluster.run_until(lambda: cluster.checker.newest.outcome, 2 * FAILURE_TIMEOUT)


def test_sigterm_to_all_machines_takes_one_upload_if_another_has_just_begun():
    cluster = start_machines(8, 4)
    agent = find_agent(cluster, 3)
    start_slow_upload(cluster, agent, 10)
    cluster.run_until(lambda: agent.machine.upload_fraction)
    start_slow_upload(cluster, agent, 10)
    signal_hosts(cluster, cluster.hosts)
    cluster.run_until(lambda: cluster.checker.newest.outcome, 13 * FAILURE_TIMEOUT)
    assert cluster.list_events("commit")[-1]["held"]


def test_last_checkpoint_is_not_confined_to_the_machines_whose_sigterm_comes_last():
    cluster = start_machines(8, 4, has_deltas=False, options={"checkpoint_steps": 10})
    agent = find_agent(cluster, 3)
    start_slow_upload(cluster, agent, 10)
    slow_down_rewrites(cluster, LONG_WAIT_SECONDS)
    signal_hosts(cluster, cluster.hosts[4:])
    cluster.run_for(FAILURE_TIMEOUT / 2)
    cluster.send_command(Command("stop"))
    cluster.run_until(lambda: agent.machine.upload_fraction)
    signal_hosts(cluster, cluster.hosts[:4])
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert len(cluster.checker.newest.checkpoints[-1].parts[3].base.holders) == 8


@pytest.mark.parametrize("is_silent", [False, True])
def test_sigterm_to_all_machines_commits_at_once_after_a_loss(is_silent):
    cluster = start_machines(12, 3, options={"checkpoint_steps": 10})
    rank_hosts = [find_agent(cluster, rank).host for rank in range(3)]
    for host in [host for host in cluster.hosts[3:] if host not in rank_hosts][:3]:
        for node in () if is_silent else list(host.processes.values()):
            cluster.crash_node(node)
        cluster.destroy_host(host)
    cluster.run_for(FAILURE_TIMEOUT / 5)
    step = cluster.get_committed_step()
    signal_hosts(cluster, cluster.hosts)
    cluster.run_until(lambda: cluster.checker.newest.outcome, (1.5 + is_silent) * FAILURE_TIMEOUT)
    assert cluster.get_committed_step() > step


def test_stop_after_the_loss_of_a_zone_leaves_voters_that_can_restart():
    cluster = start_cluster(storage_nodes=9, step_count=100, has_witnesses=False)
    assign_domains(cluster, (3, 3, 3))
    cluster.run_until_step(12)
    storage = cluster.list_hosts("storage")
    for host in storage[6:]:
        cluster.destroy_host(host)
    cluster.run_for(FAILURE_TIMEOUT / 2)
    cluster.send_command(Command("stop"))
    reclaim_hosts(cluster, storage[:2])
    assert cluster.checker.newest.outcome.message == ""
    cluster.relaunch_job()
    cluster.run_to_end()


@pytest.mark.parametrize(
    ("sizes", "options"),
    [((3, 3, 3, 1, 1, 1, 1), {}), ((2, 2, 2, 1, 1, 1, 1), {"parity_fragments": 4})],
)
def test_data_moves_to_domains_that_cannot_hold_the_former_parity(sizes, options):
    cluster = start_cluster(storage_nodes=sum(sizes), step_count=100, options=options)
    assign_domains(cluster, sizes)
    cluster.run_until_step(20)
    assert cluster.checker.newest.membership.parity_count >= 3
    reclaim_hosts(cluster, cluster.list_hosts("storage")[-4:])
    assert has_full_redundancy(cluster)
    cluster.relaunch_job()
    cluster.run_to_end()


def test_two_remaining_machines_are_told_which_vote_a_restart_needs():
    cluster, hosts = start_with_agents_on_three_of_five_machines()
    reclaim_hosts(cluster, hosts)
    assert not list_unreadable_keys(cluster, cluster.checker.live_objects.values())
    assert cluster.checker.newest.outcome.message.endswith("whose vote a restart needs")
    cluster.add_hosts([("storage", "agent")] * 3)
    cluster.relaunch_job(accept_bare_majority=True)
    cluster.run_to_end()
    assert cluster.checker.newest.membership.parity_count == 2


@pytest.mark.parametrize(
    ("waves", "is_served"),
    [
        (((3, 4), (2,)), False),
        pytest.param(((3, 4), (2,)), True, marks=SERVED_JOB_ISSUE),
        (((4,), (2, 3)), False),
        (((4,), (2, 3)), True),
    ],
)
def test_second_wave_of_notices_leaves_two_machines_with_a_majority(waves, is_served):
    cluster = start_machines(5, 2, step_count=14 if is_served else 300)
    if is_served:
        cluster.run_to_end()
        serve_job(cluster)
    first, second = ([cluster.hosts[index] for index in wave] for wave in waves)
    reclaim_hosts(cluster, first)
    cluster.run_for(LONG_WAIT_SECONDS if is_served else FAILURE_TIMEOUT / 2)
    reclaim_hosts(cluster, second)
    assert not list_unreadable_keys(cluster, cluster.checker.live_objects.values())
    assert has_majority(cluster.checker.newest, {h.disk.state.node_id for h in cluster.hosts})
    assert "data" not in getattr(cluster.checker.newest.outcome, "message", "")


def test_sigterm_that_reaches_the_machines_with_agents_first_removes_no_vote():
    cluster = start_machines(5, 2, step_count=300)
    for host in cluster.hosts[2:]:
        host.runs_workers = False
        cluster.crash_node(host.processes["agent"])
    cluster.run_for(LONG_WAIT_SECONDS)
    for hosts in (cluster.hosts[:2], cluster.hosts[2:]):
        for host in hosts:
            cluster.send_command(Command("drain", machine=host.name, is_forced=True))
        cluster.run_for(2.5 * FAILURE_TIMEOUT)
        assert len(cluster.checker.newest.voters) == 5
    assert cluster.checker.newest.outcome


def test_sigterm_to_the_last_two_machines_within_three_timeouts_costs_no_redundancy():
    cluster = start_machines(5, 2, step_count=300)
    for hosts in (cluster.hosts[2:], cluster.hosts[:2]):
        for host in hosts:
            cluster.send_command(Command("drain", machine=host.name, is_forced=True))
        cluster.run_for(2.5 * FAILURE_TIMEOUT)
    record = cluster.checker.newest
    assert record.outcome and (len(record.voters), record.membership.parity_count) == (5, 2)


@pytest.mark.parametrize("lost_count", [1, 2])
def test_evacuation_to_two_machines_does_not_wait_for_one_that_has_crashed(lost_count):
    cluster = start_machines(5, 2, step_count=300)
    lost, signalled = cluster.hosts[-lost_count:], cluster.hosts[2:-lost_count]
    for host in lost:
        for node in list(host.processes.values()):
            cluster.crash_node(node)
        cluster.destroy_host(host)
    signal_hosts(cluster, signalled)
    node_ids = {host.disk.state.node_id for host in cluster.hosts[:2]}
    cluster.run_until(
        lambda: (
            has_majority(cluster.checker.newest, node_ids)
            and can_resume_without(cluster, signalled)
        ),
        2 * FAILURE_TIMEOUT,
    )


def test_sigterm_to_three_and_soon_to_all_five_machines_keeps_the_voters_and_the_parity():
    cluster = start_machines(5, 2, step_count=300)
    signal_hosts(cluster, cluster.hosts[2:])
    cluster.run_for(0.8 * FAILURE_TIMEOUT)
    signal_hosts(cluster, cluster.hosts[:2])
    cluster.run_until(lambda: cluster.checker.newest.outcome, 2 * FAILURE_TIMEOUT)
    check_redundancy(cluster, cluster.checker.newest, 2)


def test_served_job_regains_its_parity_when_the_signalled_machines_return():
    cluster, hosts = start_with_agents_on_three_of_five_machines()
    signal_hosts(cluster, hosts)
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    assert cluster.checker.newest.membership.parity_count == 1
    serve_job(cluster)
    check_redundancy(cluster, cluster.checker.newest, 2)


@pytest.mark.parametrize("late_count", [1, 2])
def test_no_serving_machine_is_released_as_needed_just_before_the_last_notices(late_count):
    cluster = start_machines(7, 2, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    signal_hosts(cluster, cluster.hosts[late_count:])
    cluster.run_for(FAILURE_TIMEOUT / 2)
    assert not get_leader_status(cluster).released_launchers
    signal_hosts(cluster, cluster.hosts[:late_count])
    cluster.run_for(FAILURE_TIMEOUT / 4)
    status = get_leader_status(cluster)
    assert (len(status.released_launchers), status.needed_data_machines) == (7, ())


@pytest.mark.parametrize("machine_count", [pytest.param(6, marks=SERVED_JOB_ISSUE), 7, 9])
def test_ending_serving_machines_in_pairs_keeps_five_voters(machine_count):
    cluster = start_machines(machine_count, 2, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    for end_index in range(machine_count, 3, -2):
        hosts = cluster.hosts[end_index - 2 : end_index]
        for host in hosts:
            send_notice(cluster, host, reclaim_host=cluster.cut_power)
        cluster.run_until(lambda hosts=hosts: not any(host.processes for host in hosts))
    assert len(cluster.checker.newest.voters) >= 5


@pytest.mark.parametrize(("machine_count", "gap_seconds"), [(7, 0.0), (7, 1.0), (6, 0.0), (6, 1.0)])
def test_ending_seven_serving_machines_one_by_one_keeps_five_voters(machine_count, gap_seconds):
    cluster = start_machines(machine_count, 2, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    for host in cluster.hosts[:2:-1]:
        send_notice(cluster, host, reclaim_host=cluster.cut_power)
        cluster.run_until(lambda host=host: not host.processes)
        cluster.run_for(gap_seconds)
    check_redundancy(cluster, cluster.checker.newest, 2)


@pytest.mark.parametrize("leader_index", [0, 1, 2, 3])
@pytest.mark.parametrize("gap_seconds", [0.0, LONG_WAIT_SECONDS])
def test_ending_three_of_five_serving_machines_keeps_the_voters_and_the_parity(
    gap_seconds, leader_index
):
    """Each signal follows the previous command's exit, by gap_seconds."""
    cluster = start_machines(5, 2, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    hosts = [host for host in cluster.hosts[::-1] if host is not cluster.find_leader().host]
    hosts.insert(leader_index, cluster.find_leader().host)
    for host in hosts[:3]:
        send_notice(cluster, host, reclaim_host=cluster.cut_power)
        cluster.run_until(lambda host=host: not host.processes)
        cluster.run_for(gap_seconds)
    cluster.run_for(LONG_WAIT_SECONDS)
    check_redundancy(cluster, cluster.checker.newest, 2)


def test_ending_three_of_five_serving_machines_together_lowers_the_parity_until_they_return():
    cluster = start_machines(5, 2, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    for host in cluster.hosts[:1:-1]:
        send_notice(cluster, host, reclaim_host=cluster.cut_power)
    cluster.run_for(LONG_WAIT_SECONDS)
    cluster.run_until(lambda: not any(host.processes for host in cluster.hosts[2:]))
    check_redundancy(cluster, cluster.checker.newest, 1)
    serve_job(cluster)
    check_redundancy(cluster, cluster.checker.newest, 2)


def test_sigterm_to_the_last_two_serving_machines_within_three_timeouts_costs_no_redundancy():
    cluster = start_machines(5, 2, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    for hosts in (cluster.hosts[2:], cluster.hosts[:2]):
        signal_hosts(cluster, hosts)
        cluster.run_for(2.5 * FAILURE_TIMEOUT)
    assert len(get_leader_status(cluster).released_launchers) == 5
    check_redundancy(cluster, cluster.checker.newest, 2)


@pytest.mark.parametrize("is_moving", [False, True])
def test_evacuation_outlasts_a_short_silence_of_a_remaining_machine(is_moving):
    """That machine has a rank, so its silence begins a generation."""
    cluster = start_machines(5, 5)
    slow_down_rewrites(cluster, FAILURE_TIMEOUT / 2)
    signal_hosts(cluster, hosts := cluster.hosts[2:])
    cluster.run_for(FAILURE_TIMEOUT / 10)
    if is_moving:
        cluster.run_until(lambda: cluster.checker.newest.membership.parity_count == 1)
    silent = next(host for host in cluster.hosts[:2] if host is not cluster.find_leader().host)
    partition = cluster.partition_network([silent])
    cluster.run_for(1.3 * FAILURE_TIMEOUT)
    cluster.network.partitions.remove(partition)
    cluster.run_until(lambda: cluster.checker.newest.outcome or can_resume_without(cluster, hosts))
    assert can_resume_without(cluster, hosts)


def test_serving_machines_are_told_that_a_restart_needs_their_votes():
    cluster = start_machines(5, 5, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    signal_hosts(cluster, cluster.hosts[3:])
    cluster.run_until(lambda: len(get_leader_status(cluster).released_launchers) == 2)
    status = get_leader_status(cluster)
    assert (status.needed_machines, status.needed_data_machines) == (("host3", "host4"), ())


def test_serving_machine_that_leaves_three_of_six_is_told_that_a_restart_needs_its_vote():
    cluster = start_machines(6, 2, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    reclaim_hosts(cluster, cluster.hosts[4:])
    signal_hosts(cluster, [last := cluster.hosts[3]])
    cluster.run_until(lambda: len(get_leader_status(cluster).released_launchers) == 3)
    assert get_leader_status(cluster).needed_machines == (last.name,)
    assert len(cluster.checker.newest.voters) == 5


def test_next_leader_gives_no_vote_back_to_the_machines_that_a_served_job_has_released():
    cluster = start_machines(9, 5, step_count=14)
    cluster.run_to_end()
    serve_job(cluster)
    hosts = cluster.hosts[5:]
    signal_hosts(cluster, hosts)
    cluster.run_until(lambda: len(get_leader_status(cluster).released_launchers) == 4)
    cluster.crash_node(cluster.find_leader())
    cluster.run_for(LONG_WAIT_SECONDS)
    assert list_voter_names(cluster).isdisjoint(host.name for host in hosts)


def test_drain_waits_for_the_commit_of_the_local_snapshot_of_its_machine():
    options = {"checkpoint_steps": 1000, "snapshot_seconds": 1.0}
    cluster = Cluster(Settings(spares=1, has_witnesses=False, step_count=200, options=options))
    cluster.run_until(lambda: len(cluster.list_events("snapshot")) > 8)
    step, agent = get_set_step(cluster), find_agent(cluster, 1)
    start_slow_upload(cluster, agent, 1)
    send_notice(cluster, agent.host)
    agent.kill_worker()
    cluster.run_until(lambda: len(cluster.list_events("running")) == 2)
    assert cluster.list_events("running")[-1]["step"] >= step
    cluster.run_until(lambda: agent.host not in cluster.hosts, FAILURE_TIMEOUT)


def test_status_names_an_unreadable_pin_that_blocks_a_drain():
    cluster = start_without_checkpoints(storage_nodes=9, segment_bytes=1000, has_deltas=False)
    pinned_step = cluster.get_committed_step()
    cluster.send_command(Command("pin", pinned_step, edit_id=1))
    cluster.run_until(lambda: cluster.checker.newest.index.edit_ids)
    cluster.checker.accepts_lost_output = True
    *lost, host = cluster.list_hosts("storage")[5:]
    for each in lost:
        cluster.destroy_host(each)
    cluster.run_for(LONG_WAIT_SECONDS)
    commit_checkpoint(cluster)
    signal_hosts(cluster, [host])
    cluster.run_until(lambda: "pin --remove" in get_leader_status(cluster).drain_error)
    assert not get_leader_status(cluster).is_evacuating


@pytest.mark.parametrize("notice_count", [1, 2])
def test_exits_after_the_outcome_cost_no_votes_if_a_signalled_machine_exits_last(notice_count):
    cluster = start_machines(4 + notice_count, 2, step_count=1000)
    cluster.send_command(Command("stop"))
    signal_hosts(cluster, cluster.hosts[4:])
    cluster.run_until(lambda: cluster.checker.newest.outcome)
    cluster.run_for(0.1)
    expected = cluster.checker.newest
    leader_host = cluster.find_leader().host
    for host in [host for host in cluster.hosts[:4] if host is not leader_host][:2]:
        for node in list(host.processes.values()):
            cluster.crash_node(node)
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.checker.newest.voters == expected.voters
    assert cluster.checker.newest.membership.parity_count == 2
