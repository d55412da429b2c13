"""Uploads from a machine that cannot reach the first node of each other failure domain."""

import random
from types import SimpleNamespace

import pytest

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.drains import DrainPlan
from stepmark.coordinator.storage_view import StorageView
from stepmark.parts.blocks import BlockView
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.parts.upload import Uploader
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import NO_VERSION, ObjectKey
from tests.records import build_record
from tests.unit.storage.fragment_cluster import CREDENTIALS, GENERATION, JOB_ID, compute_digest


def upload_across_cut_links(storage, size, unreachable_ids, domains="abcabc", abort_count=0):
    """domains names those of nodes 1 to 6. The upload starts on the machine of node 1."""
    reports = {
        holder.node_id: SimpleNamespace(
            node_id=holder.node_id,
            info=SimpleNamespace(
                name=holder.name,
                machine=holder.name,
                failure_domain=domains[holder.node_id - 1],
                process_id=holder.node_id,
                address=None if holder.node_id in unreachable_ids else holder.address,
            ),
            missing_keys=(),
            unreadable_keys=(),
            wiped_fragments=(),
            refuses_fragments=False,
            disk_is_healthy=True,
            can_read_disk=True,
            confirmed=True,
            is_catching_up=False,
        )
        for holder in storage.holders[:6]
    }
    registry = SimpleNamespace(storage=reports, storage_revision=1, unreliable_nodes=())
    context = CoordinatorContext(None, JobConfig(), registry)
    storage_view, record = StorageView(context), build_record(JOB_ID, NO_VERSION, 1, ())
    storage_view.get_map(record, None, DrainPlan())
    context.events.counts["abort"] += abort_count
    placement = storage_view.get_map(record, None, DrainPlan()).get_placement("storage-1", 0.0)
    view = BlockView(memoryview(random.Random(0).randbytes(size)))
    key = ObjectKey(GENERATION, size, 0, "part")
    uploader = Uploader(CREDENTIALS, JobConfig(failure_timeout=60.0))
    return uploader.upload_object(view, key, compute_digest(view), placement, Transfer(JOB_ID))


@pytest.mark.parametrize("size", [1000, 8 << 20])
def test_upload_uses_other_nodes_of_the_same_domains(storage, size):
    stored = upload_across_cut_links(storage, size, {2, 3})
    assert len({node_id % 3 for node_id in stored.holders}) == stored.data_count + 1
    assert all(path.exists() for path in storage.list_paths(stored))


def test_upload_never_stores_two_fragments_in_one_domain(storage):
    with pytest.raises(TransferError, match="fewer than 2 storage nodes"):
        upload_across_cut_links(storage, 2000, {2, 3, 5, 6})


def test_upload_uses_the_third_node_of_a_domain(storage):
    assert set(upload_across_cut_links(storage, 3000, {2, 3, 4, 6}, "abcccc").holders) == {1, 5}


def test_upload_uses_the_fourth_node_of_a_domain_after_an_abort(storage):
    stored = upload_across_cut_links(storage, 4000, {2, 3, 4, 5}, "abcccc", abort_count=1)
    assert set(stored.holders) == {1, 6}
