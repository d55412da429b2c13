"""One connection carries a machine's processes, and standbys get no reports."""

from collections import Counter

import pytest
from msgspec.structs import replace

from stepmark.coordinator.connections import SendToRelay
from stepmark.protocol.agent import AgentDirective, Seal
from stepmark.protocol.control import Command
from stepmark.protocol.relay import Delivery, MachineReport, RelayDirective
from stepmark.relay import machine as relay_machine
from stepmark.relay.messages import LauncherPoll
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import count_prepared_ranks, find_agent, start_cluster
from tests.simulation.sweep import run_seed


@pytest.fixture
def omit_samples(monkeypatch):
    """The relays leave out as many samples as in the largest job."""
    monkeypatch.setattr(relay_machine, "SAMPLE_SECONDS_PER_WORKER", 1.0)


def start_machines(**options):
    """Return a cluster whose standby has muted the machines, and a rank without a coordinator."""
    counts = {"workers": 4, "spares": 1, "storage_nodes": 5}
    cluster = start_cluster(colocated=True, step_count=200, options=options, **counts)
    cluster.run_for(2 * FAILURE_TIMEOUT)
    assert not find_standby(cluster).machine.registry.agents
    agents = (find_agent(cluster, rank) for rank in range(4))
    return cluster, next(agent for agent in agents if "coordinator" not in agent.host.roles)


def find_standby(cluster):
    return next(n for n in cluster.list_nodes("coordinator") if n is not cluster.find_leader())


def record_reports(cluster, monkeypatch):
    """Return a list that gets the target and the content of each MachineReport."""
    reports, transmit = [], cluster.network.transmit

    def record_message(source, target, packet):
        if isinstance(packet, tuple) and isinstance(packet[1], MachineReport):
            reports.append((target, packet[1]))
        transmit(source, target, packet)

    monkeypatch.setattr(cluster.network, "transmit", record_message)
    return reports


def poll_launcher_status(cluster, host):
    poll = LauncherPoll(cluster.checker.newest.job_id)
    return host.relay.machine.handle_poll(host.relay.read_clock(), poll).status


def test_standby_gets_no_message_from_a_machine_while_the_job_commits(monkeypatch):
    cluster, _ = start_machines()
    reports = record_reports(cluster, monkeypatch)
    cluster.run_until_step(cluster.get_committed_step() + 10)
    assert {target for target, _ in reports} == {cluster.find_leader()}
    assert find_standby(cluster).get_status().message == "standing by"


def test_unchanged_processes_send_only_heartbeats_and_the_leader_has_their_whole_reports(
    monkeypatch,
):
    cluster, agent = start_machines()
    cluster.relaunch_job(checkpoint_steps=1000, trial_restore_seconds=None)
    cluster.run_for(4 * FAILURE_TIMEOUT)
    agent, published = agent.host.processes["agent"], {}
    publish = agent.publish
    monkeypatch.setattr(agent, "publish", lambda r: publish(published.setdefault(r.counter, r)))
    reports = record_reports(cluster, monkeypatch)
    for _ in range(10):
        cluster.run_for(FAILURE_TIMEOUT / 2)
        known = cluster.find_leader().machine.registry.agents[agent.info.process_id]
        assert known == published[known.counter]
    assert reports and not any(report.whole_reports for _, report in reports)
    assert all(u.changed_fields is None for _, report in reports for u in report.updates)


def test_leader_rebuilds_only_reports_that_were_sent_despite_loss_and_reordering(monkeypatch):
    cluster, agent = start_machines()
    registry, publish, published = cluster.find_leader().machine.registry, agent.publish, {}
    monkeypatch.setattr(agent, "publish", lambda r: publish(published.setdefault(r.counter, r)))
    reports, network = record_reports(cluster, monkeypatch), cluster.network
    network.loss_probability = network.duplicate_probability = network.delay_probability = 0.2
    network.max_delay_seconds, compared_counters = FAILURE_TIMEOUT / 3, set()

    def compare_reports():
        known = registry.agents.get(agent.info.process_id)
        if known and known.counter in published:
            assert known == published[known.counter]
            compared_counters.add(known.counter)
        return len(compared_counters) >= 100

    cluster.run_until(compare_reports)
    changes = [u.changed_fields for _, r in reports for u in r.updates if u.changed_fields]
    assert any("upload" in fields for fields in changes)
    assert any(fields.keys().isdisjoint(("environment", "upload")) for fields in changes)


def test_stopped_agent_is_replaced_while_its_machine_goes_on_reporting():
    cluster, agent = start_machines()
    registry = cluster.find_leader().machine.registry
    agent.pause()
    cluster.run_until(lambda: cluster.list_events("failure"), 1.3 * FAILURE_TIMEOUT)
    assert cluster.list_events("failure")[0]["machines"] == [agent.host.name]
    assert agent.host.disk.state.node_id in registry.storage
    cluster.run_to_end()


@pytest.mark.usefixtures("omit_samples")
def test_large_job_sends_a_third_of_the_samples_and_still_detects_a_stopped_agent(monkeypatch):
    cluster, _ = start_machines()
    cluster.relaunch_job(checkpoint_steps=1000, checkpoint_seconds=1000.0, snapshot_seconds=1000.0)
    cluster.run_for(4 * FAILURE_TIMEOUT)
    failure_count, agent = len(cluster.list_events("failure")), find_agent(cluster, 3)
    reports, process_id = record_reports(cluster, monkeypatch), agent.info.process_id
    cluster.run_for(4 * FAILURE_TIMEOUT)
    sample_count = sum(u.process_id == process_id for _, r in reports for u in r.updates)
    renewal_count = sum(process_id in report.renewed_ids for _, report in reports)
    assert sample_count >= 7 and renewal_count >= 2 * sample_count - 2
    assert len(cluster.list_events("failure")) == failure_count
    registry = cluster.find_leader().machine.registry
    agent.pause()
    cluster.run_for(FAILURE_TIMEOUT / 2)
    silent_time = cluster.find_leader().read_clock() - FAILURE_TIMEOUT / 3
    assert registry.list_silent_processes(silent_time) == [process_id]


@pytest.mark.usefixtures("omit_samples")
def test_relay_of_a_large_job_sends_an_upload_at_once_only_if_the_leader_must_act_on_it():
    cluster, agent = start_machines()
    cluster.run_until(lambda: count_prepared_ranks(cluster) == 4)
    report = cluster.find_leader().machine.registry.agents[agent.info.process_id]
    upload = replace(report.upload, snapshot=replace(report.upload.snapshot, local=False))
    sealed = replace(upload, prepared=None, seal=Seal(b"digest"))
    for changed, is_sent in [
        (replace(sealed, seal=None), False),
        (sealed, False),
        (replace(sealed, seal=Seal(b"digest", sample=b"sample")), True),
        (replace(sealed, snapshot=replace(sealed.snapshot, local=True)), True),
        (replace(sealed, error="disk full"), True),
        (upload, True),
    ]:
        relay = relay_machine.RelayMachine(cluster.config, ())
        relay.handle_report(0.0, replace(report, counter=1, upload=None))
        relay.handle_deadline(0.0)
        relay.handle_report(0.0, replace(report, counter=2, upload=changed))
        assert (relay.deadline == 0.0) == is_sent


@pytest.mark.usefixtures("omit_samples")
def test_job_with_omitted_samples_keeps_every_promise_under_random_faults():
    results = [run_seed(seed) for seed in range(8)]
    assert {result.seed: result.error for result in results if result.error} == {}


def test_time_in_which_the_leader_has_not_read_its_sockets_is_no_silence():
    cluster, agent = start_machines()
    leader = cluster.find_leader()
    leader.machine.set_read_time(leader.read_clock())
    cluster.network.filters.append(lambda source, *_: source.host is agent.host)
    cluster.run_for(1.5 * FAILURE_TIMEOUT)
    assert not cluster.list_events("failure")
    leader.machine.set_read_time(leader.read_clock())
    cluster.run_until(lambda: cluster.list_events("failure"), FAILURE_TIMEOUT / 3)


def test_stopped_storage_node_times_out_while_its_machine_keeps_its_rank():
    cluster, agent = start_machines()
    storage = cluster.find_leader().machine.registry.storage
    agent.host.processes["storage"].pause()
    cluster.run_until(lambda: agent.host.disk.state.node_id not in storage, 1.1 * FAILURE_TIMEOUT)
    cluster.run_until_step(cluster.get_committed_step() + 4)
    assert not cluster.list_events("failure")


@pytest.mark.parametrize("target", ["agent", "relay"])
def test_exit_is_detected_without_a_timeout(target):
    cluster, agent = start_machines()
    cluster.crash_node(agent if target == "agent" else agent.host.relay)
    cluster.run_until(lambda: cluster.list_events("failure"), FAILURE_TIMEOUT / 10)
    cluster.start(agent.host)
    cluster.run_to_end()


@pytest.mark.parametrize("is_rollback_cheap", [False, True])
def test_stopped_relay_costs_what_a_stopped_agent_does(is_rollback_cheap):
    cluster, agent = start_machines()
    if not is_rollback_cheap:
        cluster.relaunch_job(checkpoint_steps=1000, trial_restore_seconds=None)
        cluster.run_for(10 * FAILURE_TIMEOUT)
        agent = next(
            a for r in range(4) if "coordinator" not in (a := find_agent(cluster, r)).host.roles
        )
    failure_count = len(cluster.list_events("failure"))
    agent.host.relay.pause()
    cluster.run_for((1.3 if is_rollback_cheap else 6) * FAILURE_TIMEOUT)
    assert len(cluster.list_events("failure")) == failure_count + is_rollback_cheap
    agent.host.relay.resume()
    cluster.run_to_end()


def test_successor_waits_for_a_slow_machine_and_leaves_it_its_rank():
    cluster, agent = start_machines()
    agent.host.relay.pause()
    cluster.loop.schedule(FAILURE_TIMEOUT / 8, None, agent.host.relay.resume)
    cluster.crash_node(cluster.find_leader())
    cluster.run_until(lambda: (node := cluster.find_leader()) and node.machine.leader.group)
    assert agent.info.process_id in cluster.find_leader().machine.leader.group.assignments


@pytest.mark.parametrize(("fault", "timeouts"), [("crash", 0.3), ("power_loss", 1.5)])
def test_muted_standby_takes_over(fault, timeouts):
    cluster, _ = start_machines()
    leader, standby = cluster.find_leader(), find_standby(cluster)
    if fault == "crash":
        cluster.crash_node(leader)
    else:
        cluster.cut_power(leader.host)
    cluster.run_until(lambda: standby.machine.leader, timeouts * FAILURE_TIMEOUT)
    cluster.run_to_end()


def test_muted_standby_takes_over_from_a_leader_that_no_storage_node_hears():
    cluster, _ = start_machines()
    leader, standby = cluster.find_leader(), find_standby(cluster)
    cluster.network.filters.append(
        lambda source, target, _: source is leader and target is not standby
    )
    cluster.run_until(lambda: standby.machine.leader, 1.5 * FAILURE_TIMEOUT)


def test_drain_that_only_a_muted_standby_has_received_survives_a_failover():
    cluster, agent = start_machines()
    standby = find_standby(cluster)
    standby.receive(None, Command("drain", machine=agent.host.name))
    cluster.crash_node(cluster.find_leader())
    cluster.run_until(lambda: agent.host.name in standby.get_status().drained)


def test_launchers_get_the_leaders_status_through_a_recovery_and_none_from_a_silent_leader():
    cluster, agent = start_machines()
    for host in cluster.hosts:
        poll_launcher_status(cluster, host)
    cluster.run_for(FAILURE_TIMEOUT)
    generation, states = cluster.find_leader().get_status().generation, Counter()
    agent.kill_worker()
    for _ in range(50):
        cluster.run_for(FAILURE_TIMEOUT / 20)
        states.update(poll_launcher_status(cluster, host).state for host in cluster.hosts)
    assert states.keys() <= {"running", "recovering"}
    assert poll_launcher_status(cluster, agent.host).generation == generation + 1
    for node in cluster.list_nodes("coordinator"):
        node.pause()
    cluster.run_for(1.1 * FAILURE_TIMEOUT)
    assert poll_launcher_status(cluster, agent.host) is None


def test_leader_repeats_few_messages_within_a_long_round_trip(monkeypatch):
    round_trip_seconds = 15.0
    cluster = start_cluster(colocated=True, step_count=1000, options={"failure_timeout": 30.0})
    leader, agent = cluster.find_leader(), find_agent(cluster, 1)
    leader.connections.measure_round_trip(lambda _: round_trip_seconds)
    counts, handle_tick = Counter(), leader.connections.handle_tick

    def drop_directives(now):
        """The agent acknowledges none, so each repeated one is counted by its sequence."""
        actions = handle_tick(now)
        for action in (each for each in actions if isinstance(each, SendToRelay)):
            for message in list(action.messages):
                if isinstance(message, RelayDirective):
                    counts[action.key, "status"] += 1
                elif is_agent_directive(message):
                    counts[action.key, message.message.sequence] += 1
                    action.messages.remove(message)
        return actions

    def is_agent_directive(message: Delivery) -> bool:
        is_directive = isinstance(message.message, AgentDirective)
        return is_directive and message.process_id == agent.info.process_id

    monkeypatch.setattr(leader.connections, "handle_tick", drop_directives)
    for host in cluster.hosts:
        poll_launcher_status(cluster, host)
    cluster.run_for(round_trip_seconds)
    assert any(kind != "status" for _, kind in counts)
    assert max(counts.values()) <= 4
