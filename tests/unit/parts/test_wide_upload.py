"""An object of 32+8 on real fragment servers."""

import random
import time
from contextlib import closing

import pytest

from stepmark.parts.blocks import BlockView
from stepmark.parts.download import allocate_buffer, download_object
from stepmark.parts.object_check import check_object
from stepmark.parts.transfer import Gating, Transfer, TransferError
from stepmark.protocol.gate import Gate, create_gate
from tests.unit.storage.fragment_cluster import JOB_ID, FragmentCluster


@pytest.mark.parametrize(
    ("is_gated", "failed_count", "data_count"), [(True, 0, 32), (False, 2, 32), (False, 5, 29)]
)
def test_object_survives_eight_losses_after_its_upload(
    tmp_path, is_gated, failed_count, data_count
):
    """Two failed holders are replaced. More narrow the code, and leave its parity."""
    rng = random.Random(failed_count)
    data = rng.randbytes(40_000_001)
    gating = Gating(Gate(create_gate(1)), time.monotonic() + 1e6) if is_gated else None
    transfer = Transfer(JOB_ID, 1e9, gating)
    with closing(FragmentCluster(tmp_path, 42)) as storage:
        for node_id in rng.sample(range(1, 41), failed_count):
            storage.servers[node_id].close()
        stored = storage.upload_object(
            data, storage.holders, 8, transfer=transfer, data_fragments=32
        )
        assert (stored.data_count, len(set(stored.holders))) == (data_count, data_count + 8)
        assert transfer.gated_bytes == transfer.total_bytes * is_gated
        errors, is_intact, inconsistent = check_object(
            storage.create_source(), stored, Transfer(JOB_ID)
        )
        assert is_intact and not errors and not inconsistent
        for lost in (stored.holders[:8], rng.sample(stored.holders, 8)):
            buffer, source = allocate_buffer(len(data)), storage.create_source(lost)
            download_object(source, stored, BlockView(buffer), Transfer(JOB_ID))
            is_identical = bytes(buffer) == data
            assert is_identical
        with pytest.raises(TransferError, match="is on unavailable storage nodes"):
            source = storage.create_source(stored.holders[:9])
            download_object(source, stored, BlockView(buffer), Transfer(JOB_ID))
