"""What keeps a large job's coordinators and record writes cheap."""

from collections import Counter

from msgspec.structs import replace

from stepmark.coordinator import agent_index, directives
from stepmark.coordinator.agent_index import AgentIndex
from stepmark.coordinator.checkpoint import repair_scope
from stepmark.coordinator.machine import CoordinatorMachine
from stepmark.coordinator.registry import Registry
from stepmark.protocol.agent import AgentDirective
from stepmark.quorum.envelope import MAGIC
from stepmark.quorum.manifests import catalog, spooled
from stepmark.quorum.messages import WriteRecord
from tests.simulation.cluster import FAILURE_TIMEOUT, Cluster, Settings
from tests.simulation.random_faults import ARCHIVE_SEEDS, MANIFEST_SEEDS
from tests.simulation.scenario_steps import (
    commit_checkpoint,
    count_prepared_ranks,
    drop_writes_to,
    find_agent,
    has_full_redundancy,
    heal_network,
    list_holders,
    start_cluster,
)
from tests.simulation.sweep import run_seed


def test_only_an_error_or_the_last_prepared_part_is_urgent():
    cluster = start_cluster(workers=4)
    cluster.run_until(lambda: count_prepared_ranks(cluster) == 4)
    reports, registry = cluster.find_leader().machine.leader.group.reports, Registry(5.0)
    uploading = [replace(r, counter=1, upload=replace(r.upload, prepared=None)) for r in reports]
    for report in uploading:
        registry.add_report(0.0, replace(report, reference=b""))
    prepared = [replace(report, counter=2, reference=b"") for report in reports]
    assert [registry.add_report(0.0, report) for report in prepared] == [False] * 3 + [True]
    failed = replace(prepared[0], counter=3, upload=replace(prepared[0].upload, error="disk full"))
    assert registry.add_report(0.0, failed)


def test_leader_is_not_idle_from_half_of_a_timeout_until_the_failure():
    cluster = start_cluster(options={"checkpoint_steps": 4}, step_count=1000)
    leader, agent = cluster.find_leader(), find_agent(cluster, 0)
    cluster.run_until(lambda: leader.machine.is_idle(leader.read_clock()))
    cluster.network.filters.append(lambda source, *_: source is agent)
    cluster.run_for(0.6 * FAILURE_TIMEOUT)
    assert agent.info.process_id in leader.machine.registry.agents
    while agent.info.process_id in leader.machine.registry.agents:
        assert not leader.machine.is_idle(leader.read_clock())
        cluster.run_for(0.01 * FAILURE_TIMEOUT)


def test_only_a_node_that_missed_writes_gets_the_whole_record():
    cluster, receivers = start_cluster(step_count=100), set()
    behind = cluster.list_hosts("storage")[0]
    drop_writes_to(cluster, [behind])
    cluster.run_until_step(14)
    heal_network(cluster)
    missed_version = cluster.checker.newest.version

    def observe_write(_, target, message):
        if isinstance(message, WriteRecord) and message.encoded_record.startswith(MAGIC):
            receivers.add(target.host.name)

    cluster.network.filters.append(observe_write)
    cluster.run_until_step(24)
    assert receivers & {host.name for host in cluster.list_hosts("storage")} == {behind.name}
    assert behind.disk.state.accepted > missed_version


def test_unchanged_placements_are_not_sent_again():
    cluster, messages = start_cluster(step_count=100), []

    def observe_directive(_source, _target, message):
        if isinstance(message, AgentDirective) and message.assignment:
            messages.append(message)

    cluster.run_until_step(10)
    cluster.network.filters.append(observe_directive)
    cluster.run_until_step(20)
    assert {(message.placement, message.keeps_placements) for message in messages} == {(None, True)}


def test_repair_rewrites_each_object_once_and_its_writes_reach_few_agents(monkeypatch):
    monkeypatch.setattr(directives, "MAX_SEQUENCE_RECEIVERS", 2)
    settings = {"workers": 6, "spares": 1, "storage_nodes": 5, "step_count": 1000}
    settings["has_deltas"] = False
    cluster, receivers, sources = (
        Cluster(Settings(options={"checkpoint_steps": 60, "keep_checkpoints": 4}, **settings)),
        set(),
        {},
    )
    cluster.run_until_step(60)
    for _ in range(3):  # The ranks would hear of damage to the newest checkpoint or its bases.
        commit_checkpoint(cluster)
    cluster.run_for(FAILURE_TIMEOUT)

    def observe_directive(_source, target, message):
        if isinstance(message, AgentDirective):
            receivers.add(target)
            sources.update({r.key: r.sources for r in [message.rewrite] if r})

    cluster.network.filters.append(observe_directive)
    objects = [part.base for part in cluster.checker.newest.checkpoints[0].parts]
    for stored in objects:
        fragment, host = list_holders(cluster, stored)[0]
        cluster.delete_fragments(host.disk, [fragment])
        host.processes["storage"].discard_if_damaged([fragment])
    cluster.run_until(lambda: has_full_redundancy(cluster))
    assert sorted(source.key for (source,) in sources.values()) == [s.key for s in objects]
    assert len(receivers) <= 3


def spool_old_checkpoints(monkeypatch, decoded_count):
    """Return a list that grows with each decoding of a spooled checkpoint."""
    chains, decode_parts = [], spooled._decode_parts
    monkeypatch.setattr(catalog, "MAX_DECODED_PARTS", 0)
    monkeypatch.setattr(catalog, "MIN_DECODED_CHECKPOINTS", decoded_count)
    monkeypatch.setattr(spooled, "_decode_parts", lambda c: chains.append(c) or decode_parts(c))
    return chains


def test_commit_decodes_no_old_milestone(monkeypatch):
    monkeypatch.setattr(repair_scope, "MAX_EXAMINED_PARTS", 1)
    chains = spool_old_checkpoints(monkeypatch, catalog.MIN_DECODED_CHECKPOINTS)
    cluster = start_cluster(options={"milestone_steps": 4}, step_count=100)
    machine = cluster.find_leader().machine

    def handle_tick(now, original=machine.handle_tick):
        chains.clear()  # The simulator's checker reads every checkpoint between the ticks.
        actions = original(now)
        assert not chains
        return actions

    machine.handle_tick = handle_tick
    cluster.run_until_step(40)
    assert sum(map(spooled.is_spooled, machine.leader.record.checkpoints)) >= 7


def test_job_with_spooled_checkpoints_keeps_every_promise_under_random_faults(monkeypatch):
    chains = spool_old_checkpoints(monkeypatch, 0)
    results = [run_seed(seed) for seed in (*ARCHIVE_SEEDS[:8], *MANIFEST_SEEDS[:4])]
    assert {result.seed: result.error for result in results if result.error} == {}
    assert chains


def test_ranks_that_report_their_snapshots_one_by_one_wake_the_leader_only_first_and_last():
    cluster = start_cluster(workers=4)
    cluster.run_until(lambda: count_prepared_ranks(cluster) == 4)
    reports, index = list(cluster.find_leader().machine.leader.group.reports), AgentIndex()
    reports = [replace(r, progress=replace(r.progress, activity="stepping")) for r in reports]
    for report in reports:
        index.add_report(replace(report, upload=None, next_upload=None))
    index.track_ranks(index.reports)
    results = []
    for report in reports:
        uploading = replace(report, upload=replace(report.upload, prepared=None))
        results.append([index.add_report(uploading), index.add_report(report)])
    assert results == [[True, False], [False, False], [False, False], [True, True]]


def test_agent_index_equals_a_scan_of_the_reports_under_random_faults(monkeypatch):
    handle_tick, counts = CoordinatorMachine.handle_tick, Counter()

    def check_index(machine, now):
        registry, group = machine.registry, machine.leader and machine.leader.group
        agents, index = registry.agents, registry.agent_index
        sequences = [r.record_sequence for r in agents.values() if r.job_id == registry.job_id]
        assert index.get_highest_sequence(registry.job_id) == max(sequences, default=0)
        exceptional = {report.info.process_id for report in index.list_exceptional_reports()}
        assert exceptional == {key for key, r in agents.items() if agent_index._is_exceptional(r)}
        if group:
            assert group.has_lost_agent() == (not agents.keys() >= group.assignments.keys())
            for key, report in zip(group.assignments, group.reports, strict=True):
                assert agents.get(key, report) is report
            counts[group.has_lost_agent()] += 1
        return handle_tick(machine, now)

    monkeypatch.setattr(CoordinatorMachine, "handle_tick", check_index)
    assert [run_seed(seed).error for seed in range(2)] == [None] * 2
    cluster = start_cluster()
    cluster.crash_node(find_agent(cluster, 0))
    cluster.run_until(lambda: cluster.list_events("failure"))
    assert counts[True] and counts[False]
