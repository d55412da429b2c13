"""What keeps a large job's coordinators and record writes cheap."""

from msgspec.structs import replace

from stepmark.coordinator.registry import Registry
from stepmark.quorum.envelope import MAGIC
from stepmark.quorum.messages import WriteRecord
from tests.simulation.cluster import FAILURE_TIMEOUT
from tests.simulation.scenario_steps import (
    count_prepared_ranks,
    drop_writes_to,
    find_agent,
    heal_network,
    start_cluster,
)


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
