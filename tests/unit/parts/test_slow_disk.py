"""An upload leaves a disk that accepts bytes, but far more slowly than the others."""

import os
import threading
from contextlib import closing

import pytest

from stepmark.parts.download import allocate_buffer
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import Holder
from stepmark.storage import fragment_store
from tests.unit.parts.test_fragment_transfer import DATA, verify_object
from tests.unit.storage.fragment_cluster import JOB_ID, FragmentCluster

FRAGMENT_BYTES = 100_000_000


@pytest.fixture
def storage(memory_path):
    with closing(FragmentCluster(memory_path, 4)) as cluster:
        yield cluster


@pytest.fixture
def slow_holder(storage, monkeypatch):
    holder, write_fully, has_ended = (
        storage.holders[0],
        fragment_store._write_fully,
        threading.Event(),
    )

    def write_slowly(descriptor, data, offset):
        if f"/{holder.name}/" in os.readlink(f"/proc/self/fd/{descriptor}"):
            has_ended.wait(len(data) / 2**20)
        if bytes(data) != bytes(len(data)):  # Holes keep the real disk's speed out of the test.
            write_fully(descriptor, data, offset)

    monkeypatch.setattr(fragment_store, "_write_fully", write_slowly)
    yield holder
    has_ended.set()


@pytest.mark.parametrize(("node_count", "data_count"), [(4, 2), (3, 1)])
def test_slow_disk_does_not_make_the_others_receive_twice(
    storage, slow_holder, node_count, data_count
):
    transfer, data = Transfer(JOB_ID), allocate_buffer(2 * FRAGMENT_BYTES)
    options = {"transfer": transfer, "data_fragments": 2, "failure_timeout": 8.0}
    stored = storage.upload_object(data, storage.holders[:node_count], 1, **options)
    redundancy = verify_object(storage, stored).redundancy
    assert slow_holder.node_id not in stored.holders
    assert (stored.data_count, redundancy) == (data_count, 1)
    wasted_bytes = transfer.total_bytes - stored.size * (data_count + 1) / data_count
    assert wasted_bytes < 2 * FRAGMENT_BYTES


def test_no_byte_is_sent_for_a_code_that_lacks_a_holder(storage):
    transfer, holders = Transfer(JOB_ID), [Holder(99, "down", None), *storage.holders[:2]]
    stored = storage.upload_object(DATA, holders, 1, transfer=transfer)
    assert (stored.data_count, transfer.total_bytes) == (1, 2 * len(DATA))
