"""Gated uploads to real fragment servers. Only the gates or the schedule let bytes move."""

import asyncio
import math
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from types import SimpleNamespace

import pytest

from stepmark.errors import CorruptionError
from stepmark.parts import gated_sender, streams
from stepmark.parts.blocks import BlockView
from stepmark.parts.coding import ErasureCode
from stepmark.parts.download import allocate_buffer, download_object
from stepmark.parts.messages import CREDIT_BYTES, MIN_WINDOW_SIZE
from stepmark.parts.transfer import Gating, Transfer, TransferError
from stepmark.protocol.agent import Holder
from stepmark.protocol.gate import Gate, GatePoller, create_gate
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.fragment_batches import FragmentBatch, encode_keys
from stepmark.quorum.messages import ConfirmFragments
from stepmark.storage import credits
from tests.cluster.harness import wait_until
from tests.tls_files import create_tls_files
from tests.unit.storage.fragment_cluster import CREDENTIALS, GENERATION, JOB_ID, FragmentCluster

FRAGMENT_BYTES = 3 << 20
DATA = random.Random(0).randbytes(3 * FRAGMENT_BYTES)


class GatedUpload:
    """3 data and 2 parity fragments, on nodes 1 to 5 in that order."""

    def __init__(self, directory, credentials=CREDENTIALS):
        self.storage, self.gate = FragmentCluster(directory, 5, credentials), Gate(create_gate(1))
        self.gates = [self.gate, *(server.gate for server in self.storage.servers.values())]
        self.transfer = Transfer(JOB_ID, 1e9, Gating(self.gate, time.monotonic() + 1e6))
        self.buffer = bytearray(DATA)
        self._executor = ThreadPoolExecutor(1)

    def start(self, closed_indexes=(), **settings):
        for index in closed_indexes:
            self.gates[index].close_between(0, math.inf)
        arguments = self.buffer, self.storage.holders, 2
        self.future = self._executor.submit(
            self.storage.upload_object, *arguments, transfer=self.transfer, **settings
        )

    def wait_for_fragments(self, count):
        wait_until(lambda: self.transfer.total_bytes == count * FRAGMENT_BYTES)

    def check_result(self):
        stored = self.future.result()
        assert stored.holders == (1, 2, 3, 4, 5)
        for unreachable in ((), (1, 2)):
            restored = allocate_buffer(len(self.buffer))
            source = self.storage.create_source(unreachable)
            download_object(source, stored, BlockView(restored), Transfer(JOB_ID))
            assert bytes(restored) == self.buffer

    def close(self):
        self.transfer.cancelled.set()
        self._executor.shutdown()
        self.storage.close()


@pytest.fixture
def upload(tmp_path):
    with closing(GatedUpload(tmp_path)) as upload:
        yield upload


@pytest.mark.parametrize("closed_index", [1, 5], ids=["data", "parity"])
def test_closed_receiver_stops_only_its_own_stream(upload, closed_index):
    upload.start([closed_index])
    upload.wait_for_fragments(4)
    upload.gates[closed_index].open()
    upload.check_result()
    assert upload.transfer.gated_bytes > 0


@pytest.mark.parametrize("has_tls", [True, False], ids=["tls", "trusted_network"])
def test_credits_pause_and_resume_a_stream_in_other_transports(tmp_path, has_tls):
    tls = create_tls_files(tmp_path / "tls") if has_tls else None
    credentials = replace(CREDENTIALS, tls=tls, is_network_trusted=not has_tls)
    with closing(GatedUpload(tmp_path, credentials)) as upload:
        upload.start([1])
        upload.wait_for_fragments(4)
        upload.gates[1].open()
        upload.check_result()
        assert upload.transfer.gated_bytes > 0


def test_pause_beyond_the_failure_timeout_is_no_slow_disk(memory_path):
    with closing(GatedUpload(memory_path)) as upload:
        upload.start([0], failure_timeout=3.0)
        time.sleep(3.5)
        assert upload.transfer.total_bytes == 0
        upload.gate.open()
        upload.check_result()


def test_gates_of_ranks_that_hang_open_by_themselves(upload):
    for gate in upload.gates:
        gate.close_between(0, time.monotonic() + 0.3)
    upload.start()
    upload.check_result()


def test_ranks_that_never_wait_upload_at_the_minimum_rate(upload):
    upload.transfer.gating.due_time = 0.0
    upload.start(range(6))
    upload.check_result()
    assert upload.transfer.gated_bytes == 0


def test_sender_gets_credits_from_holders_in_their_guards(upload):
    upload.transfer = Transfer(JOB_ID, 1.0, Gating(upload.gate, 0.0, waiting_bytes=1e12))
    for gate in upload.gates:
        gate.close_between(time.monotonic(), math.inf)
    upload.start()
    upload.check_result()
    assert upload.transfer.gated_bytes == 5 * FRAGMENT_BYTES


def test_rank_that_begins_to_wait_within_its_guard_wakes_the_pollers():
    gate = Gate(create_gate(1))
    with GatePoller(gate) as poller:
        gate.close_between(0, math.inf)
        assert not poller.wait_for_event(0)
        gate.close_between(time.monotonic(), math.inf)
        assert poller.wait_for_event(0)


@pytest.mark.parametrize("may_lag", [False, True])
@pytest.mark.parametrize("bytes_per_second", [1e5, 1e6, 1e7])
@pytest.mark.parametrize("has_duration", [False, True])
def test_upload_behind_closed_gates_keeps_its_schedule(
    upload, monkeypatch, bytes_per_second, may_lag, has_duration
):
    clock = SimpleNamespace(now=0.0, start_time=0.0, monotonic=lambda: clock.now)
    gating, total_bytes = upload.transfer.gating, 5 * FRAGMENT_BYTES
    gating.object_share, gating.waiting_bytes = 0.5, (2.1 if may_lag else 1.9) * total_bytes
    gating.seconds = has_duration * 2 * total_bytes / bytes_per_second

    class SimulatedPoller(GatePoller):
        def wait_for_event(self, timeout_seconds):
            clock.now += max(1e-6, timeout_seconds)
            if not upload.transfer.total_bytes:
                clock.start_time = clock.now
            return []

    monkeypatch.setattr(streams, "time", clock)
    monkeypatch.setattr(gated_sender, "time", clock)
    monkeypatch.setattr(gated_sender, "GatePoller", SimulatedPoller)
    gating.due_time = 0.0
    upload.transfer.bytes_per_second = 1.0 if has_duration else bytes_per_second
    upload.start(range(6))
    upload.check_result()
    assert 0.8 < clock.now * bytes_per_second / upload.transfer.total_bytes <= 1
    assert clock.start_time / clock.now == pytest.approx(0.5 * may_lag, abs=0.05)


def test_read_back_ignores_a_closed_gate_but_not_a_fence(upload):
    upload.start()
    fragment, node_id = upload.future.result().list_fragments()[0]
    server = upload.storage.servers[node_id]
    server.gate.close_between(0, math.inf)
    batch = FragmentBatch(encode_keys([fragment.key]), *fragment[1:])
    request = ConfirmFragments(GENERATION, 1, (batch,))
    assert asyncio.run(server.verifier.verify_fragments(request))
    server.machine.acceptor.state = AcceptorState(node_id, JOB_ID, GENERATION + 1)
    assert not asyncio.run(server.verifier.verify_fragments(request))


def test_hold_ends_the_gating_of_a_running_upload(upload):
    upload.start([1])
    upload.wait_for_fragments(4)
    upload.gate.close_between(0, math.inf)
    upload.transfer.bytes_per_second = None
    upload.check_result()


def test_paused_upload_is_cancelled(upload):
    upload.start([1])
    upload.wait_for_fragments(4)
    upload.transfer.cancelled.set()
    with pytest.raises(TransferError, match="cancelled"):
        upload.future.result()


def test_paused_upload_is_fenced(upload):
    upload.start([1])
    upload.wait_for_fragments(4)
    for node_id, server in upload.storage.servers.items():
        server.machine.acceptor.state = AcceptorState(node_id, JOB_ID, GENERATION + 1)
    with pytest.raises(TransferError, match="fenced"):
        upload.future.result()


def test_byte_that_changes_while_its_stream_is_paused_fails_the_upload(upload):
    upload.start([1])
    upload.wait_for_fragments(4)
    upload.buffer[7] ^= 1
    upload.gates[1].open()
    with pytest.raises(CorruptionError, match="changed after it was sealed"):
        upload.future.result()


@pytest.mark.parametrize("seed", range(4))
def test_object_is_intact_whatever_the_gates_do(upload, seed):
    generator = random.Random(seed)
    del upload.buffer[generator.randrange(2 << 20, len(DATA)) :]
    upload.start(range(6), data_fragments=generator.choice([3, 8]))
    while not upload.future.done():
        now = time.monotonic()
        start_time, end_time = sorted(now + generator.uniform(-0.02, 0.02) for _ in range(2))
        generator.choice(upload.gates).close_between(start_time, end_time)
        time.sleep(0.001)
    upload.check_result()


def test_sender_in_its_guard_keeps_few_chunks_in_transit(upload, monkeypatch):
    monkeypatch.setattr(gated_sender, "ACKNOWLEDGEMENT_SECONDS", math.inf)
    receive_batches = credits.receive_batches
    monkeypatch.setattr(
        credits, "receive_batches", lambda *a: (receive_batches(*a), time.sleep(0.02))
    )
    send_chunk, counts = gated_sender.GatedSender._send_chunk, []

    def send_counted_chunk(sender, stream, is_free):
        streams = [s for s in sender._sizes if s.sent_bytes]  # Others may lack their first credit.
        counts.append(1 + sum(s.sent_bytes > s.granted_bytes - CREDIT_BYTES for s in streams))
        send_chunk(sender, stream, is_free)

    monkeypatch.setattr(gated_sender.GatedSender, "_send_chunk", send_counted_chunk)
    upload.transfer = Transfer(JOB_ID, 1.0, Gating(upload.gate, 0.0, waiting_bytes=1e12))
    upload.gate.close_between(time.monotonic(), math.inf)
    upload.start()
    upload.check_result()
    assert max(counts) <= MIN_WINDOW_SIZE


def test_parity_is_encoded_only_a_little_ahead_of_its_slowest_stream(upload, monkeypatch):
    monkeypatch.setattr(gated_sender, "MAX_PARITY_BYTES", 2 << 20)
    upload.start([5])
    wait_until(lambda: upload.transfer.total_bytes == 3 * FRAGMENT_BYTES + (1 << 20))
    upload.gates[5].open()
    upload.check_result()


def test_last_stream_fails_after_all_stripes_were_read_ahead():
    """The holder grants no credit. A notice then lifts the rate, and the stream is dropped."""
    view = BlockView(memoryview(DATA)[: CREDIT_BYTES + 1])
    transfer = Transfer(JOB_ID, 1e9, Gating(Gate(create_gate(1)), time.monotonic() + 1e6))
    connection, holder_connection = socket.socketpair()
    stream = streams.Stream(0, Holder(1, "storage-1", None), connection)
    sender = gated_sender.GatedSender(ErasureCode(view, 1, 2), [stream], transfer)

    def drop_stream_after_last_stripe():
        if sender._read_offset >= view.size:
            transfer.bytes_per_second = None
            stream.close_with_error(streams.SlowStreamError())

    transfer.check_cancelled = drop_stream_after_last_stripe
    with connection, holder_connection:
        sender.send_fragments(limit=None, spare_count=1)
    assert isinstance(stream.error, streams.SlowStreamError)
