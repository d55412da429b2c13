"""The placement of the main job: 512 parts of 400 MB, and disks of 8 GiB."""

from collections import Counter
from types import SimpleNamespace

import pytest

from stepmark.agent.pacing import UploadPacer
from stepmark.coordinator.checkpoint.intervals import Intervals
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.drains import DrainPlan
from stepmark.coordinator.registry import Registry
from stepmark.coordinator.scheduling.spares import plan_spare_storage
from stepmark.coordinator.storage_view import StorageView
from stepmark.protocol.config import JobConfig
from stepmark.quorum.messages import NodeInfo, StorageReport
from stepmark.quorum.record import (
    NO_VERSION,
    Checkpoint,
    ObjectKey,
    Part,
    StoredObject,
)
from tests.records import build_record

RANK_COUNT, PART_BYTES, FRAGMENT_BYTES, DISK_BYTES = 512, 400_000_000, 50_000_000, 8 << 30


def create_job(spare_count, interval_seconds):
    """The last spare machine runs the leader."""
    registry = Registry(5.0)
    for node in range(RANK_COUNT + spare_count):
        info = NodeInfo(node, 1, f"m{node}/storage", f"m{node}", f"m{node}", (f"m{node}", 1))
        registry.storage[node] = StorageReport(
            info, 1, node, 1, True, 1, 1, NO_VERSION, 0, False, capacity_bytes=DISK_BYTES
        )
    keys = (ObjectKey(1, 1, rank, "part") for rank in range(RANK_COUNT))
    objects = (StoredObject(key, PART_BYTES, b"", 8, tuple(range(10))) for key in keys)
    checkpoint = Checkpoint(1, 1, 1, 0.0, tuple(Part(PART_BYTES, b"", o) for o in objects))
    record = build_record(1, NO_VERSION, RANK_COUNT, (), parity_count=2, checkpoints=(checkpoint,))
    group = SimpleNamespace(
        is_running=True,
        reports=[registry.storage[rank] for rank in range(RANK_COUNT)],
        checkpoints=SimpleNamespace(get_intervals=lambda _: Intervals(interval_seconds, None)),
    )
    return CoordinatorContext(info, JobConfig(), registry), record, group


def list_placements(spare_count, interval_seconds):
    context, record, group = create_job(spare_count, interval_seconds)
    plan = plan_spare_storage(context, record, group, 2.0)
    storage = StorageMap(context.registry.storage, (), 2, 8, spare_storage=plan)
    return [storage.get_paced_placement(f"m{r}", r, RANK_COUNT) for r in range(RANK_COUNT)]


@pytest.mark.parametrize(
    ("spare_count", "interval_seconds", "expected_bytes"),
    [
        (88, 120, 0.8 * DISK_BYTES / 3),
        (10, 120, 0.8 * DISK_BYTES / 3),
        (88, 40, 10 * 125e6),
        (201, 120, RANK_COUNT * 9 * FRAGMENT_BYTES / 200),
    ],
)
def test_spares_take_what_disk_and_time_allow(spare_count, interval_seconds, expected_bytes):
    placements = list_placements(spare_count, interval_seconds)
    assert {len(set(placement.candidates)) for placement in placements} == {12}
    counts = Counter(holder.node_id for p in placements for holder in p.candidates[:10])
    *spare_counts, leader_count = (counts[RANK_COUNT + index] for index in range(spare_count))
    for count in spare_counts:
        assert count * FRAGMENT_BYTES == pytest.approx(expected_bytes, abs=FRAGMENT_BYTES)
    assert leader_count <= 10
    snapshot = SimpleNamespace(
        cost_seconds=0.1,
        held=False,
        part_size=PART_BYTES,
        output_start=0,
        output_size=0,
        output_offset=0,
    )
    rate = UploadPacer(JobConfig()).choose_rate(0.0, snapshot, placements[0].bytes_per_second)
    assert max(spare_counts) * rate / 10 == pytest.approx(125e6, rel=0.05)


def test_frequent_checkpoints_stay_spread_over_all_machines():
    assert set(list_placements(88, interval_seconds=5)) == {None}


def test_spare_takes_as_much_of_a_gated_upload_as_the_fastest_rank():
    context, record, group = create_job(10, 120)
    times = SimpleNamespace(step_seconds=2.0)
    group.reports = [SimpleNamespace(info=r.info, step_times=times) for r in group.reports]
    context.measurements.receiver_weights = {f"m{rank}": 1 + rank % 2 for rank in range(RANK_COUNT)}
    storage = StorageView(context).get_map(record, group, DrainPlan())
    assert storage.get_paced_placement("m0", 0, RANK_COUNT) is None
    placements = [storage.get_placement(f"m{rank}", 0.0) for rank in range(RANK_COUNT)]
    counts = Counter(holder.node_id for p in placements for holder in p.candidates[:10])
    assert counts[RANK_COUNT] == pytest.approx(counts[1], abs=2)
    assert RANK_COUNT + 9 not in counts
