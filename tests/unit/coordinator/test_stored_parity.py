"""The parity of a job whose record is older than format 4."""

import pytest

from stepmark.coordinator.drains import DrainPlan
from stepmark.coordinator.membership import Membership
from stepmark.quorum.messages import NodeInfo, StorageReport
from stepmark.quorum.record import Version
from tests.records import build_record

VERSION = Version(1, 9)


@pytest.mark.parametrize(("voter_count", "next_voter_count"), [(6, 0), (3, 6), (6, 3)])
@pytest.mark.parametrize(
    ("host_count", "live_count", "has_domain_option", "expected"),
    [(2, 6, False, 1), (3, 6, False, 1), (2, 4, True, 2), (5, 4, False, 2), (6, 4, False, 2)],
)
def test_parity_falls_only_if_commands_on_one_host_had_raised_it(
    host_count, live_count, has_domain_option, expected, voter_count, next_voter_count
):
    names, nodes = {}, {}
    for node in range(6):
        host = f"host{node % host_count}"
        machine, domain = f"{host}:{7450 + 10 * node}", f"rack{node}" if has_domain_option else host
        names[node] = f"{machine}/storage"
        info = NodeInfo(node, 1, names[node], machine, domain, (host, 1))
        if node < live_count:
            nodes[node] = StorageReport(info, 1, node, 1, True, 1, 1, VERSION, 0, False)
    voters, next_voters = tuple(range(voter_count)), tuple(range(next_voter_count))
    record = build_record(1, VERSION, 1, voters, next_voters, node_names=names, parity_count=2)
    updated = Membership(5.0).update_record(record, nodes, DrainPlan(), is_ending=False)
    assert updated.membership.parity_count == expected
