import io
import itertools
import random
import re
import socket
import threading
from contextlib import closing, contextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import ANY

import pytest
import xxhash
from hypothesis import example, given, settings
from hypothesis import strategies as st

from stepmark.errors import CorruptionError
from stepmark.parts import download as download_module
from stepmark.parts.blocks import BLOCK_BYTES, BlockView, encode_bitmap, find_changed_blocks
from stepmark.parts.coding import CHUNK_BYTES
from stepmark.parts.download import allocate_buffer, download_object, download_part, get_buffer_size
from stepmark.parts.extents import ExtentList
from stepmark.parts.object_check import check_object
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.protocol.agent import Holder
from stepmark.quorum.record import NO_VERSION, Checkpoint, Part
from stepmark.reader.verify import verify_job
from stepmark.reader.view import CommittedView
from stepmark.transport.sockets import create_listener
from tests.cluster.faults.scenario import flip_bit, truncate_file
from tests.cluster.harness import wait_until
from tests.records import build_record
from tests.unit.storage.fragment_cluster import GENERATION, JOB_ID, compute_digest

DATA = random.Random(0).randbytes(4 << 20)
BOUNDARY_SIZES = st.builds(
    lambda unit, count, offset: unit * count + offset,
    st.sampled_from([4096, CHUNK_BYTES, 3 * CHUNK_BYTES, BLOCK_BYTES]),
    st.integers(1, 12),
    st.integers(-1, 1),
)
DAMAGES = [lambda path: flip_bit(path, 0), truncate_file, lambda path: path.unlink()]


def download_and_hash(source, stored):
    buffer = allocate_buffer(stored.size)
    download_object(source, stored, BlockView(buffer), Transfer(JOB_ID))
    return xxhash.xxh3_64_hexdigest(buffer)


def hash_prefix(size):
    return xxhash.xxh3_64_hexdigest(DATA[:size])


def verify_object(storage, stored):
    class StoredJob:
        local_dir = None

        def get_view(self, refresh=False):
            checkpoint = Checkpoint(1, 1, 1, 0.0, (Part(stored.size, stored.digest, stored),))
            record = build_record(JOB_ID, NO_VERSION, 1, (), checkpoints=(checkpoint,))
            return CommittedView(record, storage.create_source())

    (health,) = verify_job(StoredJob())
    return health


@settings(derandomize=True, deadline=None, max_examples=50)
@given(BOUNDARY_SIZES, st.integers(1, 10), st.integers(1, 2), st.integers(0, 1000))
@example(1, 3, 2, 0)
@example(10 * BLOCK_BYTES + 1, 10, 2, 1)  # The last data fragment is almost empty.
def test_object_survives_damage_to_any_fragments(storage, size, data_count, parity_count, seed):
    stored = storage.upload_object(
        DATA[:size], storage.holders[: data_count + parity_count], parity_count
    )
    assert len(set(stored.holders)) == stored.data_count + parity_count
    assert verify_object(storage, stored).redundancy == parity_count
    rng, paths = random.Random(seed), storage.list_paths(stored)
    for path in rng.sample(paths, parity_count):
        rng.choice(DAMAGES)(path)
    assert download_and_hash(storage.create_source(), stored) == hash_prefix(size)
    health = verify_object(storage, stored)
    assert (health.redundancy, len(health.problems)) == (0, parity_count)
    for path in paths:
        path.unlink(missing_ok=True)


@pytest.mark.parametrize("data_count", [1, 2, 3, 8])
def test_every_set_of_unreachable_holders(storage, data_count):
    size = data_count * BLOCK_BYTES + 5
    stored = storage.upload_object(DATA[:size], storage.holders[: data_count + 2], 2)
    assert stored.data_count == data_count
    for unreachable in itertools.combinations(stored.holders, 2):
        assert download_and_hash(storage.create_source(unreachable), stored) == hash_prefix(size)


@settings(derandomize=True, deadline=None, max_examples=30)
@given(BOUNDARY_SIZES, BOUNDARY_SIZES, st.sets(st.integers(0, 12), min_size=1), st.integers(0, 4))
def test_delta_restores_a_part_that_grew_or_shrank(storage, base_size, size, blocks, unreachable):
    old, new = BlockView(memoryview(DATA[:base_size])), bytearray(DATA[:size])
    for offset in {min(index * BLOCK_BYTES, size - 1) for index in blocks}:
        new[offset] ^= 1
    view = BlockView(memoryview(new))
    changed = find_changed_blocks(old.compute_block_digests(), view.compute_block_digests())
    base = storage.upload_object(old, storage.holders[:5], 2)
    delta_view = ExtentList([(0, size)]).select_blocks(changed).create_view(memoryview(new))
    delta = storage.upload_object(delta_view, storage.holders[:5], 2)
    part = Part(size, compute_digest(view), base, delta, encode_bitmap(changed))
    buffer = allocate_buffer(get_buffer_size(part))
    source = storage.create_source([unreachable + 1, 1])
    download_part(source, part, buffer, Transfer(JOB_ID))
    assert xxhash.xxh3_64_digest(buffer[:size]) == xxhash.xxh3_64_digest(new)


def read_peak_memory_bytes():
    return int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) << 10


@pytest.mark.parametrize(("size", "data_count"), [(708_000_000, 8), (100_000_000, 1)])
def test_verify_holds_only_stripes_of_a_large_object(storage, size, data_count):
    stored = storage.upload_object(allocate_buffer(size), storage.holders[: data_count + 1], 1)
    Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
    baseline_bytes = read_peak_memory_bytes()
    health = verify_object(storage, stored)
    used_bytes = read_peak_memory_bytes() - baseline_bytes
    for path in storage.list_paths(stored):
        path.unlink()
    assert (health.redundancy, health.problems) == (1, [])
    assert used_bytes < 90_000_000


@pytest.mark.parametrize("data_count", [1, 3])
def test_verify_finds_an_intact_fragment_of_other_content(storage, data_count):
    holders = storage.holders[: data_count + 2]
    stored, other = (storage.upload_object(data, holders, 2) for data in (DATA, DATA[::-1]))
    source = storage.create_source()
    replaced = {}
    open_fragment = source.open
    source.open = lambda *location: open_fragment(*replaced.get(location, location))
    for number, expected in [(data_count + 1, (True, {data_count + 1})), (0, (False, ANY))]:
        replaced[stored.list_fragments()[number]] = other.list_fragments()[number]
        assert check_object(source, stored, Transfer(JOB_ID)) == ({}, *expected)


def test_unreachable_is_not_lost(storage):
    stored = storage.upload_object(DATA, storage.holders[:5], 2)
    for path in storage.list_paths(stored)[:2]:
        path.unlink()
    with pytest.raises(TransferError, match=r"unavailable storage nodes.*storage-3"):
        download_and_hash(storage.create_source([3]), stored)
    flip_bit(storage.list_paths(stored)[2])
    with pytest.raises(CorruptionError, match=r"part of rank 0 .* damaged beyond repair"):
        download_and_hash(storage.create_source(), stored)


@pytest.mark.parametrize("lost_count", [0, 2])
def test_slow_holder_is_read_only_if_no_other_has_a_fragment(storage, monkeypatch, lost_count):
    monkeypatch.setattr(download_module, "SLOW_READ_SECONDS", 0.0)
    monkeypatch.setattr(download_module, "SLOW_READ_FACTOR", 1)
    monkeypatch.setattr(download_module, "READ_BYTES", 4096)
    stored, source = storage.upload_object(DATA, storage.holders[:4], 2), storage.create_source()
    for path in storage.list_paths(stored)[2 : 2 + lost_count]:
        path.unlink()
    open_fragment, opened, clock = source.open, [], threading.local()
    # Each thread's clock advances only in the slow read, so that load makes no other one slow.
    thread_time = SimpleNamespace(monotonic=lambda: getattr(clock, "now", 0.0))
    monkeypatch.setattr(download_module, "time", thread_time)
    is_peer_complete = threading.Event()  # Its duration then sets the slow read's limit.

    @contextmanager
    def open_slowly(fragment, node_id):
        opened.append(fragment.number)
        is_slow = opened.count(0) == 1 and fragment.number == 0
        with open_fragment(fragment, node_id) as (header, read_into):

            def read_slowly(buffer):
                assert not is_slow or is_peer_complete.wait(60)
                clock.now = thread_time.monotonic() + 0.05 * is_slow
                read_into(buffer)

            yield header, read_slowly
        is_peer_complete.set()

    source.open = open_slowly
    assert download_and_hash(source, stored) == hash_prefix(len(DATA))
    assert sorted(opened) == ([0, 0, 1, 2, 3] if lost_count else [0, 1, 2])


def test_reader_reports_a_corrupt_fragment_to_its_holder(storage):
    stored = storage.upload_object(DATA, storage.holders[:4], 2)
    path = storage.list_paths(stored)[0]
    flip_bit(path)
    assert download_and_hash(storage.create_source(), stored) == hash_prefix(len(DATA))
    wait_until(lambda: not path.exists())
    assert stored.list_fragments()[0][0] not in storage.servers[1].machine.inventory


@pytest.mark.parametrize("node_count", [3, 5])
def test_verify_finds_redundancy_that_was_encoded_from_other_data(storage, node_count):
    stored = storage.upload_object(DATA, storage.holders[:node_count], 2)
    fragment, node = stored.list_fragments()[-1]
    other = bytes(len(DATA) if stored.data_count == 1 else 43 * CHUNK_BYTES)
    storage.servers[node].store.write(
        fragment,
        len(other),
        lambda: None,
        io.BytesIO(other).readinto,
        lambda: xxhash.xxh3_64_intdigest(other),
    )
    health = verify_object(storage, stored)
    assert health.redundancy == 1
    assert "does not match the object" in health.problems[0]


@pytest.mark.parametrize("fault", ["dead", "silent"])
@pytest.mark.parametrize(("node_count", "data_count"), [(5, 3), (4, 2)])
def test_fragment_is_redirected_or_the_code_is_narrowed(
    memory_storage, fault, node_count, data_count
):
    storage = memory_storage
    with closing(create_listener("127.0.0.1", 0)) as listener:
        faulty = Holder(99, "faulty", listener.getsockname())
        if fault == "dead":
            listener.shutdown(socket.SHUT_RDWR)
        holders = [faulty, *storage.holders[:node_count]]
        stored = storage.upload_object(DATA, holders, 2, data_fragments=3, failure_timeout=2.0)
    assert (stored.data_count, len(set(stored.holders) - {99})) == (data_count, data_count + 2)
    assert verify_object(storage, stored).redundancy == 2


def test_upload_fails_instead_of_lowering_redundancy(storage):
    with pytest.raises(TransferError, match="fewer than 3 storage nodes"):
        storage.upload_object(DATA, [Holder(99, "down", None), *storage.holders[:2]], 2)


def test_older_generation_can_neither_write_nor_read(storage):
    with pytest.raises(TransferError, match="fenced"):
        storage.upload_object(DATA, storage.holders, 2, generation=GENERATION - 1)
    stored, source = storage.upload_object(DATA, storage.holders, 2), storage.create_source()
    source.generation = GENERATION - 1
    with pytest.raises(TransferError, match="fenced"):
        download_and_hash(source, stored)


def test_cancelled_upload_leaves_no_file(storage):
    transfer = Transfer(JOB_ID)
    transfer.cancelled.set()
    with pytest.raises(TransferError, match="cancelled"):
        storage.upload_object(DATA, storage.holders, 2, transfer=transfer)
    directories = [server.store.data_dir / "incoming" for server in storage.servers.values()]
    wait_until(lambda: not any(any(directory.iterdir()) for directory in directories))
