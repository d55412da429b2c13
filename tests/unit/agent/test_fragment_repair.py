"""Repairs of single fragments, on real fragment servers."""

import random
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stepmark.agent.actions import StartRewrite
from stepmark.agent.pacing import MINIMUM_BYTES_PER_SECOND
from stepmark.agent.transfers import Transfers
from stepmark.parts import download, fragment_repair, fragment_source
from stepmark.parts.blocks import BlockView
from stepmark.parts.coding import compute_share_size
from stepmark.parts.streams import Stream
from stepmark.parts.transfer import Transfer
from stepmark.protocol.agent import AgentDirective, FragmentReplacement, Placement, Rewrite
from stepmark.protocol.config import JobConfig
from stepmark.protocol.gate import Gate
from stepmark.quorum.record import ObjectKey
from stepmark.storage.io_buffers import IO_BYTES
from tests.cluster.faults.scenario import flip_bit
from tests.unit.agent.test_repair_node import create_config
from tests.unit.storage.fragment_cluster import (
    CREDENTIALS,
    GENERATION,
    JOB_ID,
    TIMEOUT_SECONDS,
    FragmentCluster,
)

WIDTH = 6
SIZE = (5 << 20) + 17


@pytest.fixture
def storage(tmp_path):
    with closing(FragmentCluster(tmp_path, WIDTH + 3)) as cluster:
        yield cluster


def store_object(storage, size=SIZE):
    """Return an object of an earlier generation, and the files of its fragments."""
    stored = storage.upload_object(random.Random(0).randbytes(size), storage.holders[:WIDTH], 2)
    for server in storage.servers.values():
        acceptor = server.machine.acceptor
        acceptor.state = replace(acceptor.state, promised_generation=GENERATION + 1)
    return stored, [path.read_bytes() for path in storage.list_paths(stored)]


def run_repair(storage, stored, numbers, may_copy, generation=GENERATION + 1, rate=None):
    """Return the result, and the bytes that were read and sent."""
    config = replace(
        create_config("agent"),
        credentials=CREDENTIALS,
        data_dir=str(storage.servers[1].store.data_dir.parent / "agent"),
        job=JobConfig(failure_timeout=TIMEOUT_SECONDS),
    )
    absent = () if may_copy else [stored.holders[number] for number in numbers]
    holders = tuple(replace(h, address=None) if h.node_id in absent else h for h in storage.holders)
    replacement = FragmentReplacement(numbers, holders[WIDTH:], may_copy)
    key = ObjectKey(generation, 9, 0, "part")
    rewrite = Rewrite(key, (stored,), (stored.size,), holders, None, 0, replacement, rate)
    transfers, transfer = Transfers(config, []), Transfer(JOB_ID)
    transfers.apply_directive(AgentDirective(GENERATION + 1, job_id=JOB_ID, rewrite=rewrite), [])
    with closing(transfers.source):
        result = transfers.rewrite_object(StartRewrite(rewrite, Placement((), 2)), transfer)
    return result, transfer.total_bytes


def read_fragments(storage, stored):
    return [path.read_bytes() for path in storage.list_paths(stored)]


@pytest.mark.parametrize("may_copy", [False, True])
@pytest.mark.parametrize(
    ("numbers", "rate"), [((0,), None), ((5,), 1e9), ((2, 4), None), ((1, 4), 1e9)]
)
@pytest.mark.parametrize("size", [1000, SIZE, (1 << 20) + 1])
def test_new_fragments_equal_the_old_ones(storage, size, numbers, rate, may_copy):
    """With a rate, the writes are gated."""
    stored, files = store_object(storage, size)
    if numbers[-1] >= len(stored.holders):
        numbers = (1, 2)
    result, total_bytes = run_repair(storage, stored, numbers, may_copy, rate=rate)
    expected = stored.replace_holders({n: WIDTH + 1 + index for index, n in enumerate(numbers)})
    assert result.stored == expected
    assert [len(data) for data in read_fragments(storage, expected)] == list(map(len, files))
    for new, old in zip(read_fragments(storage, expected), files, strict=True):
        assert (new[: size // stored.data_count // 2], new[-4096:]) == (
            old[: size // stored.data_count // 2],
            old[-4096:],
        ), "the trailer has the fragment's name, size and digest"
    read_count = len(numbers) if may_copy else stored.data_count
    assert total_bytes <= (read_count + len(numbers)) * compute_share_size(size, stored.data_count)
    assert read_fragments(storage, stored) == files


def test_corrupt_fragment_is_rebuilt_and_not_copied(storage):
    stored, files = store_object(storage)
    flip_bit(storage.list_paths(stored)[3], 100)
    result, _ = run_repair(storage, stored, (1, 3), may_copy=True)
    assert result.stored.holders == (1, 7, 3, 8, 5, 6)
    assert read_fragments(storage, result.stored)[3][-4096:] == files[3][-4096:]


@pytest.mark.parametrize("may_copy", [False, True])
def test_slow_target_gives_way_to_the_next_one(storage, monkeypatch, may_copy):
    """The fragment is larger than the sockets' buffers, and never stalls for a timeout."""
    monkeypatch.setattr(fragment_repair, "SLOW_READ_FACTOR", 0, raising=False)
    stored, _ = store_object(storage, 64 << 20)
    write = storage.servers[7].store.write

    def write_slowly(fragment, size, begin, receive_into, receive_digest):
        write(fragment, size, begin, lambda b: (time.sleep(0.3), receive_into(b)), receive_digest)

    storage.servers[7].store.write = write_slowly
    assert run_repair(storage, stored, (1,), may_copy)[0].stored.holders[1] in (8, 9)


@pytest.mark.parametrize("may_copy", [False, True])
def test_repair_returns_to_an_earlier_target_from_a_slower_one(storage, monkeypatch, may_copy):
    """The writer's link delays all targets, and the last one is 100 times slower."""
    monkeypatch.setattr(fragment_repair, "SLOW_READ_FACTOR", 0)
    stored, files = store_object(storage, 16 << 20)
    send_ranges, node_ids = Stream.send_ranges, []

    def send_slowly(stream, ranges):
        node_ids.append(stream.holder.node_id)
        stream.blocked_seconds += 100.0 if stream.holder.node_id == 9 else 1.1
        return send_ranges(stream, ranges)

    monkeypatch.setattr(Stream, "send_ranges", send_slowly)
    result, _ = run_repair(storage, stored, (1,), may_copy)
    assert result.stored.holders[1] in (7, 8) and node_ids.count(9) == 1
    assert read_fragments(storage, result.stored)[1] == files[1]


def test_fragment_of_a_slow_holder_is_rebuilt_and_not_copied(storage, monkeypatch):
    stored, files = store_object(storage, 24 << 20)
    iterate_fragment = fragment_repair.iterate_fragment

    def iterate_slowly(*arguments):
        for data in iterate_fragment(*arguments):
            time.sleep(1.1)
            yield data

    monkeypatch.setattr(fragment_repair, "iterate_fragment", iterate_slowly)
    result, total_bytes = run_repair(storage, stored, (1,), may_copy=True)
    assert total_bytes > stored.size
    assert read_fragments(storage, result.stored)[1] == files[1]


def test_download_of_a_copied_object_leaves_a_slow_holder(storage, monkeypatch):
    """With one data fragment, no finished read shows that the holder is slow."""
    stored, finished_numbers = storage.upload_object(bytes(SIZE), storage.holders[:3], 2), []
    iterate_fragment = download.iterate_fragment

    def iterate_slowly(source, stored, number, ranges, transfer, begin_chunk):
        def begin_late():
            time.sleep(0.0 if number else 1.6)
            begin_chunk()

        yield from iterate_fragment(source, stored, number, ranges, transfer, begin_late)
        finished_numbers.append(number)

    monkeypatch.setattr(download, "iterate_fragment", iterate_slowly)
    view = BlockView(memoryview(bytearray(SIZE)))
    download.download_object(storage.create_source(), stored, view, Transfer(JOB_ID))
    assert finished_numbers in ([1], [2])


def test_download_keeps_its_holder_if_all_copies_are_almost_fast_enough(storage, monkeypatch):
    """Each MiB takes 0.7 s on a simulated clock, which exceeds the limit after 9 of 16 MiB."""
    stored, numbers = storage.upload_object(bytes(16 << 20), storage.holders[:3], 2), []
    iterate_fragment, transfer = download.iterate_fragment, Transfer(JOB_ID)

    def record_number(source, stored, number, *arguments):
        numbers.append(number)
        return iterate_fragment(source, stored, number, *arguments)

    clock = SimpleNamespace(monotonic=lambda: 0.7 * transfer.total_bytes / (1 << 20))
    monkeypatch.setattr(download, "iterate_fragment", record_number)
    monkeypatch.setattr(download, "time", clock)
    view = BlockView(memoryview(bytearray(stored.size)))
    download.download_object(storage.create_source(), stored, view, transfer)
    assert numbers == [0]


@pytest.mark.parametrize("may_copy", [False, True])
def test_later_repairs_do_not_ask_a_holder_whose_read_has_timed_out(storage, monkeypatch, may_copy):
    stored, _ = store_object(storage)
    source, requested_numbers = storage.create_source(), []
    source.generation, send_message = GENERATION + 1, fragment_source.send_message

    def send_or_time_out(connection, request):
        requested_numbers.append(request.fragment.number)
        if request.fragment.number == 0:
            raise TimeoutError
        send_message(connection, request)

    monkeypatch.setattr(fragment_source, "send_message", send_or_time_out)
    monkeypatch.setattr("stepmark.agent.transfers.RemoteFragmentSource", lambda *_: source)
    for _ in range(2):
        assert run_repair(storage, stored, (0 if may_copy else 5,), may_copy)[0].stored
    assert requested_numbers.count(0) == 1


def test_slow_holder_of_a_small_fragment_is_left_and_then_asked_last(storage, monkeypatch):
    """Each read from the first holder takes 10 s on a simulated clock."""
    stored, numbers = storage.upload_object(bytes(500_000), storage.holders[:3], 2), []
    iterate_fragment, clock = download.iterate_fragment, SimpleNamespace(seconds=0.0)

    def iterate_slowly(source, stored, number, ranges, transfer, begin_chunk):
        def begin_and_wait():
            begin_chunk()
            clock.seconds += 0.0 if number else 10.0

        numbers.append(number)
        return iterate_fragment(source, stored, number, ranges, transfer, begin_and_wait)

    monkeypatch.setattr(download, "iterate_fragment", iterate_slowly)
    monkeypatch.setattr(download, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    source, view = storage.create_source(), BlockView(memoryview(bytearray(stored.size)))
    for _ in range(2):
        download.download_object(source, stored, view, Transfer(JOB_ID))
    assert numbers == [0, 1, 1]


def test_fragment_goes_to_the_next_target_if_one_is_down(storage):
    stored, _ = store_object(storage)
    storage.servers[7].close()
    assert run_repair(storage, stored, (1, 3), True)[0].stored.holders == (1, 8, 3, 9, 5, 6)
    result, _ = run_repair(storage, stored, (0, 1, 3), True)
    assert result.stored is None
    assert "too few storage nodes accept fragments" in result.error


@pytest.mark.parametrize("may_copy", [False, True])
def test_repair_of_an_older_generation_is_fenced(storage, may_copy):
    stored, _ = store_object(storage)
    result, _ = run_repair(storage, stored, (1,), may_copy, generation=GENERATION)
    assert result.stored is None
    assert "fenced" in result.error
    assert not any(storage.servers[node].store.list_fragments() for node in (7, 8, 9))


@pytest.mark.parametrize("rate", [None, 1e3])
def test_paced_repair_waits_for_the_gates_of_its_sources(storage, monkeypatch, rate):
    stored, _ = store_object(storage)
    timeouts = []
    monkeypatch.setattr(Gate, "wait_until_open", lambda _, seconds: timeouts.append(seconds))
    assert run_repair(storage, stored, (1,), False, rate=rate)[0].stored
    seconds = IO_BYTES * stored.data_count / MINIMUM_BYTES_PER_SECOND
    assert timeouts == pytest.approx([seconds] * (2 * stored.data_count if rate else 0))
