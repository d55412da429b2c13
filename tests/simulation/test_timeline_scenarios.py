"""The stored timeline against the ranks' own times. No test reads an event log."""

import statistics

import pytest

from stepmark.protocol.control import Command
from stepmark.protocol.timeline_builder import load_timeline
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings, StepError
from tests.simulation.scenario_steps import find_agent, start_cluster
from tests.simulation.worker_model import Session

STEP_COUNT = 150
STEP_SECONDS = 0.3


class MeasuredCluster(Cluster):
    """Records when rank 0 starts and completes each step."""

    def __init__(self, monkeypatch, seed=0, options=None, **settings):
        self.step_times, self.end_steps = [], {}
        run_step = Session._run_step

        def run_measured_step(session):
            step, start_time = session._machine.step, self.loop.now
            yield from run_step(session)
            if session._rank == 0:
                self.step_times.append((step, start_time, self.loop.now))
                self.end_steps[session] = step + 1

        monkeypatch.setattr(Session, "_run_step", run_measured_step)
        options = {"checkpoint_steps": 25, "trial_restore_seconds": None, **(options or {})}
        settings |= {"step_count": STEP_COUNT, "step_seconds": STEP_SECONDS, "step_noise": 0.02}
        sizes = {"workers": 3, "spares": 3, "storage_nodes": 6, "coordinators": 4}
        super().__init__(Settings(**sizes, **settings, options=options), seed)

    def run_until_completed(self, step):
        self.run_until(lambda: self.step_times and self.step_times[-1][0] >= step)

    def measure_lost_seconds(self):
        """Only the last execution of a step is useful."""
        useful = {step: end - start for step, start, end in self.step_times}
        return self.step_times[-1][2] - self.step_times[0][1] - sum(useful.values())


def get_status(cluster):
    return cluster.find_leader().get_status(include_nodes=True)


@pytest.mark.parametrize("colocated", [False, True])
@pytest.mark.parametrize("snapshot_seconds", [None, 2.0])
def test_lost_time_is_right_after_the_loss_of_two_leaders(colocated, snapshot_seconds):
    errors = []
    for seed in range(4):
        with pytest.MonkeyPatch.context() as monkeypatch:
            errors.append(measure_lost_time_errors(monkeypatch, seed, colocated, snapshot_seconds))
    for values in zip(*errors, strict=True):
        assert statistics.mean(values) == pytest.approx(0, abs=STEP_SECONDS)


def measure_lost_time_errors(monkeypatch, seed, colocated, snapshot_seconds):
    """Return the errors of the lost time in total and by machine, after two leaders' loss."""
    options = {"snapshot_seconds": snapshot_seconds}
    cluster, names = MeasuredCluster(monkeypatch, seed, options, colocated=colocated), []
    cluster.run_until_completed(35)
    (agent := find_agent(cluster, 2)).kill_worker(-9)
    for step in (45, 115):
        cluster.run_until_completed(step)
        cluster.destroy_host(host := cluster.find_leader().host)
        names.append(host.name)
    cluster.run_to_end()
    status, expected = get_status(cluster), cluster.measure_lost_seconds()
    assert bool(snapshot_seconds) == any("on_demand" in e for e in cluster.list_events("commit"))
    assert expected > 2 * FAILURE_TIMEOUT
    lost = status.lost_time
    assert status.failure_count == sum(status.failures_by_machine.values()) == 3
    assert status.failures_by_machine.keys() == {agent.host.name, *names}
    assert status.dead_machines == tuple(names)
    failures = [(event["cause"], event["machines"]) for event in cluster.list_events("failure")]
    assert failures[1:] == [("coordinator", [name]) for name in names]
    stored = load_timeline(cluster.checker.newest.diagnostics.timeline)
    assert (stored.state, stored.commits[-1].step) == ("finished", STEP_COUNT)
    assert stored.count_events("commit") == len(cluster.list_events("commit"))
    totals = (lost.seconds - lost.by_cause["checkpoints"], sum(lost.by_machine.values()))
    errors = [seconds - expected for seconds in totals]
    # A failover's step comes from a heartbeat. Only if both missed one may two steps be missing.
    steps = [event["step"] for event in cluster.list_events("failure")]
    missed_count = sum([*cluster.end_steps.values()][1:3]) - sum(steps[1:])
    assert 0 <= missed_count <= 2
    assert all(-max(1, missed_count) * STEP_SECONDS <= error <= STEP_SECONDS for error in errors)
    return errors


def test_failover_that_stalls_the_ranks_has_a_detection_time(monkeypatch):
    cluster = MeasuredCluster(monkeypatch, colocated=True)
    cluster.run_until_completed(35)
    host = cluster.find_leader().host
    assert any(find_agent(cluster, rank).host is host for rank in range(3))
    cluster.destroy_host(host)
    cluster.run_until(lambda: cluster.list_events("failure"))
    expected = pytest.approx(cluster.loop.now - cluster.step_times[-1][2], abs=1.5 * STEP_SECONDS)
    assert cluster.list_events("failure")[0]["detection_seconds"] == expected


def test_store_outage_that_one_rank_meets_first_is_no_failure(monkeypatch):
    cluster = MeasuredCluster(monkeypatch)
    cluster.run_until_completed(51)
    cluster.store_outages.append([find_agent(cluster, 1).host])
    cluster.run_for(3 * STEP_SECONDS)
    cluster.store_outages.append(list(cluster.hosts))
    cluster.run_for(40)
    assert not cluster.list_events("failure")


@pytest.mark.parametrize("loses_leader", [False, True])
@pytest.mark.parametrize("delay_steps", [0, 0.5])
def test_store_outage_is_lost_time_and_no_failure(monkeypatch, loses_leader, delay_steps):
    cluster = MeasuredCluster(monkeypatch, upload_seconds=2.0)
    cluster.run_until_completed(51)
    if delay_steps:
        cluster.run_for(delay_steps * STEP_SECONDS)
    cluster.store_outages.append(list(cluster.hosts))
    cluster.run_for(20)
    if loses_leader:
        cluster.destroy_host(cluster.find_leader().host)
    cluster.run_for(20)
    assert get_status(cluster).lost_time.by_cause["outage"] > 36
    cluster.store_outages.clear()
    cluster.run_to_end()
    status, times = get_status(cluster), cluster.step_times
    step_seconds = (times[19][2] - times[0][1]) / 20
    expected = times[-1][2] - times[0][1] - STEP_COUNT * step_seconds
    assert status.lost_time.by_cause["outage"] == pytest.approx(expected, rel=0.03)
    assert status.failure_count == loses_leader


def test_outage_of_one_machine_is_charged_to_it(monkeypatch):
    cluster = MeasuredCluster(monkeypatch)
    cluster.run_until_completed(30)
    cluster.store_outages.append([host := find_agent(cluster, 1).host])
    cluster.run_to_end()
    expected = pytest.approx(cluster.measure_lost_seconds(), abs=STEP_SECONDS)
    assert get_status(cluster).lost_time.by_machine == {host.name: expected}


def test_quarantine_and_its_cost_outlast_the_leader(monkeypatch):
    cluster = MeasuredCluster(monkeypatch)
    cluster.run_until_completed(30)
    host = find_agent(cluster, 1).host
    cluster.step_errors.append(
        StepError("exit", lambda other, _, step: other is host and step > 32)
    )
    cluster.run_until_completed(34)
    before = get_status(cluster)
    cluster.destroy_host(cluster.find_leader().host)
    cluster.run_until(cluster.find_leader)
    after = get_status(cluster)
    assert list(after.quarantined) == list(before.quarantined) == [host.name]
    assert after.lost_time.by_machine[host.name] == before.lost_time.by_machine[host.name] > 4
    history = load_timeline(cluster.checker.newest.diagnostics.timeline).machines[host.name]
    assert (history.failure_counts, history.quarantine_count) == ({"exit": 2}, 1)


def test_dead_spare_is_listed_until_it_returns_and_a_drained_one_is_not():
    cluster = start_cluster(spares=2, coordinators=1, step_count=1000)
    busy = {find_agent(cluster, rank).host for rank in range(2)}
    dead, drained = (host for host in cluster.list_hosts("agent") if host not in busy)
    cluster.send_command(Command("drain", machine=drained.name))
    cluster.run_until(lambda: drained.name in get_status(cluster).drained)
    cluster.cut_power(dead, drained)
    cluster.crash_node(leader := cluster.find_leader())
    cluster.start(leader.host)  # Its successor has never heard from either.
    cluster.run_until_step(cluster.get_committed_step() + 4)
    assert get_status(cluster).dead_machines == (dead.name,)
    cluster.start(dead)
    cluster.run_until(lambda: not get_status(cluster).dead_machines)


def test_killed_launch_is_no_failure_of_the_leaders_machine():
    cluster = start_cluster()
    cluster.cut_power(*cluster.hosts)
    cluster.run_for(100)
    cluster.relaunch_job()
    cluster.run_to_end()
    timeline = load_timeline(cluster.checker.newest.diagnostics.timeline)
    assert (timeline.launch_count, timeline.machines) == (2, {})
    assert timeline.downtime_seconds == pytest.approx(100, abs=1)
    assert timeline.get_lost_seconds() < 3


def test_failure_is_attributed_to_a_machine_that_is_lost_together_with_the_leader():
    cluster = start_cluster(spares=1, step_count=60)
    host = find_agent(cluster, 1).host
    cluster.cut_power(host, cluster.find_leader().host)
    cluster.run_until_step(30)
    assert cluster.find_leader().get_status(True).failures_by_machine[host.name] == 1


@pytest.mark.parametrize("spare_count", [0, 2])
@pytest.mark.parametrize("crash_count", [1, 2])
def test_restarted_leader_charges_only_the_lost_machine_with_a_rank(spare_count, crash_count):
    cluster = start_cluster(spares=spare_count, coordinators=1, step_count=1000)
    rank_hosts = [find_agent(cluster, rank).host for rank in range(2)]
    spare_hosts = [host for host in cluster.list_hosts("agent") if host not in rank_hosts]
    cluster.cut_power(rank_hosts[1], *spare_hosts[:1])
    for _ in range(crash_count):
        cluster.crash_node(leader := cluster.find_leader())
        cluster.start(leader.host)
        cluster.run_until(cluster.find_leader)
        cluster.run_for(FAILURE_TIMEOUT / 4)
    cluster.run_for(3 * FAILURE_TIMEOUT)
    status = get_status(cluster)
    assert status.failures_by_machine == {leader.host.name: crash_count, rank_hosts[1].name: 1}
    assert status.failure_count == crash_count


@pytest.mark.parametrize("delay_timeouts", [0.0, 0.5, 0.9, 1.1, 1.5, 3.0])
@pytest.mark.parametrize("is_leader_first", [False, True])
def test_machine_lost_near_a_failover_is_charged_once(delay_timeouts, is_leader_first):
    cluster = start_cluster(spares=1, step_count=1000)
    hosts = [find_agent(cluster, 1).host, cluster.find_leader().host]
    for host in reversed(hosts) if is_leader_first else hosts:
        cluster.cut_power(host)
        cluster.run_for(delay_timeouts * FAILURE_TIMEOUT)
    cluster.run_for(5 * FAILURE_TIMEOUT)
    assert get_status(cluster).failures_by_machine == {host.name: 1 for host in hosts}


@pytest.mark.parametrize("is_running", [False, True])
def test_agent_that_outlives_its_leader_counts_again_only_after_the_recovery(is_running):
    sizes = {"workers": 3, "spares": 2, "storage_nodes": 5, "coordinators": 3}
    cluster = start_cluster(**sizes, colocated=True, step_count=1000)
    leader, event = cluster.find_leader(), "running" if is_running else "assignment"
    cluster.crash_node(leader)
    cluster.run_until(lambda: len(cluster.list_events(event)) == 2)
    agent_id = leader.host.processes["agent"].info.process_id
    assert agent_id in cluster.find_leader().machine.leader.group.assignments
    cluster.cut_power(leader.host)
    cluster.run_until_step(cluster.get_committed_step() + 10)
    status = get_status(cluster)
    assert status.failures_by_machine == {leader.host.name: 1 + is_running}
    assert status.failure_count == 1 + is_running
    by_cause = status.lost_time.by_cause
    expected = by_cause["coordinator"] + by_cause.get("lost", 0.0)
    assert status.lost_time.by_machine[leader.host.name] == pytest.approx(expected)


@pytest.mark.parametrize("returns", [True, False])
def test_step_of_the_leaders_wall_clock_is_no_active_time(returns):
    cluster = start_cluster(step_count=1000)
    leader = cluster.find_leader()
    context, set_offset = leader.machine.context, leader.machine.context.clock.set_offset
    for step_seconds in (86400.0, -86400.0)[: 1 + returns]:
        now = leader.read_clock()
        context.clock.set_offset = set_offset
        context.observe_wall_clock(now, now + context.clock.unix_time_offset + step_seconds)
        context.clock.set_offset = lambda _: None
        cluster.run_for(2.0)
    cluster.crash_node(leader)
    cluster.run_for(10.0)
    active_seconds = load_timeline(cluster.checker.newest.diagnostics.timeline).active_seconds
    assert active_seconds == pytest.approx(cluster.loop.now, abs=3.0)
