"""Storage nodes with different host names, in containers that share a machine's kernel."""

import pytest
from msgspec.structs import replace

from stepmark.quorum.messages import KernelId, NodeInfo
from tests.simulation import network
from tests.simulation.scenario_steps import LONG_WAIT_SECONDS, start_cluster


@pytest.fixture
def set_kernels(monkeypatch):
    """The function's arguments are the boot id and clock offset of each storage host's kernel."""

    def set_kernel_ids(boot_ids, clock_offsets=None):
        def create_info(**fields):
            info, index = NodeInfo(**fields), int(fields["machine"].removeprefix("host"))
            if not info.name.endswith("-storage"):
                return info
            offset = clock_offsets[index] if clock_offsets else 0
            return replace(info, kernel_id=KernelId(boot_ids[index], offset))

        monkeypatch.setattr(network, "NodeInfo", create_info)

    return set_kernel_ids


def list_domains(cluster):
    nodes = cluster.find_leader().get_status(include_nodes=True).nodes
    return {node.failure_domain for node in nodes if node.role == "storage"}


@pytest.mark.parametrize("is_stored_job", [False, True])
@pytest.mark.parametrize(("boot_ids", "redundancy"), [("aaabcde", 2), ("aabbc", 1)])
def test_job_survives_the_machines_that_it_reports(
    set_kernels, boot_ids, redundancy, is_stored_job
):
    if not is_stored_job:
        set_kernels(boot_ids)
    cluster = start_cluster(storage_nodes=len(boot_ids), step_count=80)
    if is_stored_job:
        set_kernels(boot_ids)
        cluster.relaunch_job()
    cluster.run_for(LONG_WAIT_SECONDS)
    assert cluster.find_leader().get_status().redundancy == redundancy
    assert len(list_domains(cluster)) == len(set(boot_ids))
    for host, boot_id in zip(cluster.list_hosts("storage"), boot_ids, strict=True):
        if boot_id in "ab"[:redundancy]:
            cluster.destroy_host(host)
    cluster.add_hosts([("agent",)])
    cluster.crash_node(cluster.find_leader())
    generation = cluster.checker.newest.version.generation
    cluster.run_until(lambda: cluster.list_events("running")[-1]["generation"] > generation)


@pytest.mark.parametrize(
    ("boot_ids", "clock_offsets"),
    [
        pytest.param("aaaaa", [0, 0, 0, 0, 1], id="one machine whose clock has stepped"),
        pytest.param("aaabb", None, id="two machines"),
        pytest.param("aaabc", [1, 2, 3, 4, 5], id="clones of a virtual machine"),
        pytest.param("aaabc", [None] * 5, id="explicit domains"),
    ],
)
def test_hosts_stay_separate_domains(set_kernels, boot_ids, clock_offsets):
    set_kernels(boot_ids, clock_offsets)
    cluster = start_cluster(storage_nodes=5)
    assert len(list_domains(cluster)) == 5
    assert cluster.find_leader().get_status().redundancy == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize(
    ("boot_ids", "clock_offsets", "redundancy"), [("aaabb", None, 0), ("aabcd", range(5), 1)]
)
def test_redundancy_counts_machines(set_kernels, boot_ids, clock_offsets, redundancy):
    set_kernels(boot_ids, clock_offsets)
    assert start_cluster(storage_nodes=5).find_leader().get_status().redundancy == redundancy


def test_stored_job_with_too_few_machines_for_its_parity_still_commits(set_kernels):
    cluster = start_cluster(storage_nodes=5)
    set_kernels("aaabb")
    cluster.relaunch_job()
    cluster.run_to_end()
