"""The ids that the leader requests and processes for a sharing plan, with thousands of ranks."""

from msgspec.structs import replace

from stepmark.coordinator.checkpoint import common_content, sharing
from stepmark.coordinator.checkpoint.sharing import SharingPlanner
from stepmark.parts.blocks import BLOCK_BYTES
from stepmark.parts.units import encode_unit_id
from stepmark.protocol.agent import Seal, Snapshot, Upload

BLOCK_COUNT = 2000
SNAPSHOT = Snapshot(1, 1, 1, BLOCK_COUNT * BLOCK_BYTES, 0, 0, 0, False, False, {})


def run_planner(monkeypatch, body_digests):
    """The first half of each part is common to all ranks, and the rest to those with its digest.

    Return the planner, and the ids that were reported and that each tick has processed.
    """
    uploads = [Upload(SNAPSHOT, seal=Seal(b"", b"", b"a sample", body)) for body in body_digests]
    planner, reported_counts, tick_counts = SharingPlanner(), [], []
    planner.update_plan(uploads)
    for rank, plan in planner.plans.items():
        count, size = BLOCK_COUNT // plan.stride, plan.stride * BLOCK_BYTES
        names = (b"%d %s" % (i, body_digests[rank] * (2 * i >= count)) for i in range(count))
        unit_ids = b"".join(encode_unit_id(name, size) for name in names)
        uploads[rank] = replace(uploads[rank], unit_ids=unit_ids)
        reported_counts.append(count)

    def split_items(data, item_size, original=common_content._split_items):
        tick_counts[-1] += len(data) // item_size
        return original(data, item_size)

    monkeypatch.setattr(common_content, "_split_items", split_items)
    while not planner.is_complete:
        tick_counts.append(0)
        planner.update_plan(uploads)
    return planner, reported_counts, tick_counts


def test_groups_of_equal_ranks_report_and_cost_the_same_at_any_size(monkeypatch):
    costs = []
    for world_size in (64, 4096):
        digests = [b"%d" % (rank % 2) for rank in range(world_size)]
        with monkeypatch.context() as context:
            planner, reported_counts, tick_counts = run_planner(context, digests)
        costs.append((reported_counts, tick_counts))
        for rank in range(world_size):
            common, own = planner.plans[rank].contents
            assert (common.unit_ranges, own.unit_ranges) == (((0, 1000),), ((1000, 2000),))
            assert own.content_index == planner.plans[rank % 2].contents[1].content_index
            assert own.content_index != planner.plans[1 - rank % 2].contents[1].content_index
    assert costs[0] == costs[1]
    assert len(reported_counts) == 2 * sharing.MAX_LISTED_RANKS


def test_distinct_ranks_report_coarse_units_which_take_several_ticks(monkeypatch):
    monkeypatch.setattr(sharing, "MAX_TOTAL_UNIT_COUNT", 1 << 16)
    monkeypatch.setattr(sharing, "MAX_IDS_PER_TICK", 5000)
    digests = [b"%d" % rank for rank in range(4096)]
    planner, reported_counts, tick_counts = run_planner(monkeypatch, digests)
    assert sum(reported_counts) <= 1 << 16
    assert max(tick_counts) <= 5000 + max(reported_counts)
    assert {plan.contents[0].unit_ranges for plan in planner.plans.values()} == {((0, 8),)}
    share_indexes = [plan.contents[0].share_index for plan in planner.plans.values()]
    assert [index for index in share_indexes if index is not None] == list(range(64))
