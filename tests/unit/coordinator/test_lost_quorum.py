from functools import partial
from types import SimpleNamespace

from stepmark.coordinator.campaign import Campaign
from stepmark.quorum.record import Version
from tests.records import build_record

NAMES = {1: "storage-0", 2: "storage-1", 3: "storage-2", 4: "witness-0"}
RECORD = build_record(7, Version(1, 1), 1, (1, 2, 3), node_names=NAMES, witnesses=(4,))


def create_reports(names):
    return {node: SimpleNamespace(info=SimpleNamespace(name=name)) for node, name in names.items()}


def test_majority_is_lost_only_once_each_witness_has_reported():
    """After a rollback of a voter's disk, only the witness may hold the record with new voters."""
    find_lost_quorum = partial(Campaign._find_lost_quorum, None, RECORD)
    names = {11: NAMES[1], 12: NAMES[2], 3: NAMES[3]}
    assert find_lost_quorum(create_reports(names)) is None
    assert "a majority" in find_lost_quorum(create_reports(names | {4: NAMES[4]}))
