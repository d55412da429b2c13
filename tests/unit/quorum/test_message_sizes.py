"""The leader's work and bytes for confirmations and relayed writes."""

import random
from types import SimpleNamespace

import msgspec
import pytest

from stepmark.quorum.fragment_batches import create_batches, expand_batches, group_by_layout
from stepmark.quorum.messages import CatalogOffer, WriteManifests, send_through_tree
from stepmark.quorum.record import NO_VERSION
from stepmark.storage.machine import _list_relays
from tests.unit.quorum.synthetic_records import add_checkpoint, create_record


def test_batches_name_every_fragment_once_in_a_few_bytes():
    rng = random.Random(0)
    objects = list(add_checkpoint(create_record(2000), rng).iterate_objects())
    batches = create_batches(group_by_layout(objects))
    expected = sorted(pair for stored in objects for pair in stored.list_fragments())
    assert sorted((f, node) for node in batches for f in expand_batches(batches[node])) == expected
    assert sum(map(len, batches.values())) <= len(expected) / 20
    assert len(msgspec.msgpack.encode(batches)) < 5 * len(expected)


@pytest.mark.parametrize(("size", "copy_count"), [(1000, 16), (1 << 20, 4)])
def test_write_reaches_each_node_once_and_no_sender_makes_many_copies(size, copy_count):
    addresses = [(f"host{index}", 1) for index in range(2048)]
    infos = (SimpleNamespace(name=a[0], address=a, process_id=a) for a in addresses)
    reports = [SimpleNamespace(info=info, is_witness=False) for info in infos]
    write, deliveries = WriteManifests(1, CatalogOffer(NO_VERSION, b""), (bytes(size),)), []
    send_through_tree(lambda *delivery: deliveries.append(delivery), write, reports)
    assert len(deliveries) == copy_count
    for _, message in deliveries:
        relays = _list_relays(message)
        assert len(relays) <= copy_count
        deliveries += ((relay.address, relay.message) for relay in relays)
    assert sorted(address for address, _ in deliveries) == sorted(addresses)
