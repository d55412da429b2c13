"""An upload that the job waits for replaces its slow holders, and is read back on arrival."""

import asyncio
import math
import random
import socket
import threading
import time
from contextlib import closing
from dataclasses import replace
from functools import partial

import pytest

from stepmark.agent.actions import StartUpload
from stepmark.agent.part_upload import PartUpload
from stepmark.errors import CorruptionError
from stepmark.parts import awaited_sender
from stepmark.parts.blocks import BlockView
from stepmark.parts.coding import ErasureCode
from stepmark.parts.object_check import check_object
from stepmark.parts.streams import ROUND_BYTES, Stream
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.parts.upload import Uploader, _narrow_for_reserve
from stepmark.protocol.agent import Holder, Placement, Seal, Snapshot
from stepmark.protocol.config import JobConfig
from stepmark.quorum.fragment_batches import create_batches, group_by_layout
from stepmark.quorum.messages import ConfirmFragments
from stepmark.quorum.record import ObjectKey
from stepmark.storage import fragment_store
from stepmark.transport.handshake import Credentials
from tests.tls_files import create_tls_files
from tests.unit.storage.fragment_cluster import (
    CREDENTIALS,
    GENERATION,
    JOB_ID,
    FragmentCluster,
    compute_digest,
)

DATA = random.Random(0).randbytes(24_000_001)
PLACEMENT_HOLDERS = (1, 2, 3, 4, 5)


@pytest.fixture
def storage(tmp_path):
    with closing(FragmentCluster(tmp_path, 7)) as cluster:
        yield cluster


@pytest.fixture
def release():
    yield (event := threading.Event())
    event.set()


@pytest.fixture
def no_replacements(monkeypatch):
    monkeypatch.setattr(awaited_sender, "MIN_STALL_SECONDS", 1e6)
    monkeypatch.setattr(awaited_sender, "MIN_ESTIMATE_SECONDS", 1e6)


def upload_data(storage, data=DATA, digest=None, borrowed_count=0, failure_timeout=60.0, **fields):
    """Store 3+2, with the other holders in reserve."""
    view, generation = BlockView(memoryview(data)), fields.get("generation", GENERATION)
    holders = tuple(fields.get("holders", storage.holders))
    return Uploader(storage._credentials, JobConfig(failure_timeout=failure_timeout)).upload_object(
        view,
        ObjectKey(generation, 1, 0, "part"),
        digest or compute_digest(view),
        Placement(holders, 2, max_data_count=3, borrowed_count=borrowed_count),
        fields.get("transfer") or Transfer(JOB_ID, is_awaited=True),
    )


def assert_intact(storage, stored):
    errors, is_intact, inconsistent = check_object(
        storage.create_source(), stored, Transfer(JOB_ID)
    )
    assert is_intact and not errors and not inconsistent
    assert len(set(stored.holders)) == stored.data_count + 2


def intercept_write(server, stage, action):
    """Call action at the stage: "begin", "data" (after 2 MiB) or "sync"."""
    write = server.store.write

    def write_with_action(fragment, size, begin, receive_into, receive_digest):
        buffers = []

        def receive(buffer):
            if stage == "data" and len(buffers) == 2:
                action()
            buffers.append(receive_into(buffer))

        def receive_end():
            digest = receive_digest()
            if stage == "sync":
                action()
            return digest

        if stage == "begin":
            action()
        write(fragment, size, begin, receive, receive_end)

    server.store.write = write_with_action


@pytest.mark.usefixtures("no_replacements")
@pytest.mark.parametrize("node_count", [3, 4, 7])
def test_healthy_holders_receive_each_byte_once(storage, node_count):
    transfer = Transfer(JOB_ID, is_awaited=True)
    stored = upload_data(storage, holders=storage.holders[:node_count], transfer=transfer)
    assert stored.holders == PLACEMENT_HOLDERS[:node_count]
    sizes = [path.stat().st_size for path in storage.list_paths(stored)]
    assert transfer.total_bytes == transfer.planned_bytes == transfer.remote_bytes < sum(sizes)
    assert_intact(storage, stored)


@pytest.mark.parametrize("has_tls", [False, True])
def test_other_transports_resume_a_send_into_a_full_socket(tmp_path, has_tls):
    tls = create_tls_files(tmp_path / "tls") if has_tls else None
    credentials = Credentials(CREDENTIALS.token, tls=tls, is_network_trusted=not has_tls)
    with closing(FragmentCluster(tmp_path, 3, credentials)) as storage:
        intercept_write(storage.servers[1], "data", lambda: time.sleep(0.3))
        assert_intact(storage, upload_data(storage))


@pytest.mark.parametrize("stage", ["begin", "data", "sync"])
@pytest.mark.parametrize("node_id", [1, 5], ids=["data", "parity"])
@pytest.mark.parametrize("lead_bytes", [0, 32 << 20])
def test_stalled_holder_is_replaced(storage, release, monkeypatch, stage, node_id, lead_bytes):
    """Its failure timeout never ends, so only a replacement lets the upload finish."""
    monkeypatch.setattr(awaited_sender, "LEAD_BYTES", lead_bytes)
    intercept_write(storage.servers[node_id], stage, release.wait)
    find_stalled = awaited_sender.AwaitedSender._find_stalled_holder

    def find_only_this_holder(sender, streams):  # A loaded host stalls others too.
        return find_stalled(sender, [s for s in streams if s.holder.node_id == node_id])

    monkeypatch.setattr(awaited_sender.AwaitedSender, "_find_stalled_holder", find_only_this_holder)
    monkeypatch.setattr(awaited_sender, "MIN_ESTIMATE_SECONDS", 1e6)
    stored = upload_data(storage, failure_timeout=1e6)
    assert stored.holders[node_id - 1] in (6, 7)
    assert_intact(storage, stored)


@pytest.mark.parametrize("node_id", [2, 4], ids=["data", "parity"])
def test_holder_whose_own_upload_is_behind_is_replaced(storage, release, monkeypatch, node_id):
    """The other holders have no upload. The sockets' buffers take less than half a fragment."""
    monkeypatch.setattr(awaited_sender, "MIN_STALL_SECONDS", 1e6)
    monkeypatch.setattr(awaited_sender, "MIN_ESTIMATE_SECONDS", 0.0)
    storage.servers[node_id].gate.set_upload_seconds(10.0)
    intercept_write(storage.servers[node_id], "data", release.wait)
    stored = upload_data(storage, DATA * 4, failure_timeout=1e6)
    assert node_id not in stored.holders
    assert_intact(storage, stored)


@pytest.mark.parametrize(
    ("holder_seconds", "report_seconds", "spare_count", "expected_number"),
    [
        ((4.0, 4.0, 8.0, 9.0, 4.0), 1.0, 3, 3),
        ((4.0, 4.0, 8.0, 6.0, 4.0), 1.0, 3, 2),
        ((4.0, 4.0, 8.0, 6.0, 4.0), 1.0, 1, None),
        ((4.0, 4.0, 4.0, math.inf, 4.0), 1.0, 1, 3),
        ((4.0, 4.0, 8.0, 9.0, 4.0), 0.7, 3, None),
        ((9.0, 9.0, 8.0, 9.0, 0.0), 3.0, 3, None),
        ((0.1, 0.1, 0.1, 0.5, 0.1), 1.0, 3, None),
    ],
)
def test_only_a_clear_outlier_counts_as_overloaded(
    holder_seconds, report_seconds, spare_count, expected_number
):
    holder, code = Holder(1, "", None), ErasureCode(BlockView(memoryview(DATA)), 3, 2)
    streams, spares = [Stream(number, holder) for number in range(5)], [holder] * spare_count
    sender = awaited_sender.AwaitedSender(code, streams, spares, {}, print, Transfer(JOB_ID), 1.0)
    for stream, seconds in zip(sender.streams, holder_seconds, strict=True):
        stream.holder_seconds, stream.progress_time = seconds, sender._start_time + report_seconds
    overloaded = sender._find_overloaded_holder(sender.streams)
    assert (overloaded and overloaded.number) == expected_number


def test_borrowed_node_does_not_replace_a_slow_holder(storage, release, monkeypatch):
    monkeypatch.setattr(awaited_sender, "MIN_STALL_SECONDS", 0.0)
    intercept_write(storage.servers[1], "sync", lambda: release.wait(0.5))
    assert upload_data(storage, borrowed_count=2).holders == PLACEMENT_HOLDERS


def test_slow_holder_is_kept_if_its_replacement_stalls(storage, release, monkeypatch):
    monkeypatch.setattr(awaited_sender, "MIN_ESTIMATE_SECONDS", 1e6)
    has_replacement = threading.Event()
    intercept_write(storage.servers[1], "sync", has_replacement.wait)
    intercept_write(storage.servers[6], "begin", lambda: (has_replacement.set(), release.wait()))

    def find_stream(sender, _streams):
        stream = sender.streams[0]
        return stream if stream.delivered_bytes == stream.size else None

    monkeypatch.setattr(awaited_sender.AwaitedSender, "_find_stalled_holder", find_stream)
    stored = upload_data(storage, holders=storage.holders[:6], failure_timeout=1e6)
    assert stored.holders == PLACEMENT_HOLDERS and has_replacement.is_set()
    assert_intact(storage, stored)


@pytest.mark.parametrize("stage", ["begin", "data", "sync"])
@pytest.mark.parametrize(("failed_ids", "data_count"), [((1, 5), 3), ((1, 4, 6), 2)])
def test_failed_holders_are_replaced_or_narrow_the_code(storage, stage, failed_ids, data_count):
    def fail_write():
        raise OSError("the disk failed")

    for node_id in failed_ids:
        intercept_write(storage.servers[node_id], stage, fail_write)
    stored = upload_data(storage)
    assert stored.data_count == data_count and set(failed_ids).isdisjoint(stored.holders)
    assert_intact(storage, stored)


def test_silent_holder_times_out_without_a_spare(storage, release):
    intercept_write(storage.servers[2], "begin", release.wait)
    with pytest.raises(TransferError, match="storage-2: timed out"):
        upload_data(storage, holders=storage.holders[:3], failure_timeout=2.0)


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("delivered_bytes", [ROUND_BYTES, ROUND_BYTES // 8])
def test_blocked_stream_times_out_only_below_one_round_for_each_timeout(
    monkeypatch, is_read, delivered_bytes
):
    """Its send queue holds all bytes, and the holder takes delivered_bytes in each 0.9 timeouts."""
    code = ErasureCode(BlockView(memoryview(DATA)), 3, 2)
    streams = [Stream(0, Holder(1, "", None))]
    sender = awaited_sender.AwaitedSender(code, streams, [], {}, print, Transfer(JOB_ID), 1.0)
    sender._read_offset, (stream,) = is_read * code.share_size, sender.streams
    stream.sent_bytes, stream.is_socket_full, stream.event_time = stream.size, True, 0.0
    with socket.socket() as connection:
        stream.connection = connection
        for count in range(1, 6):
            queued_bytes = stream.size - count * delivered_bytes
            monkeypatch.setattr(
                awaited_sender, "count_unacknowledged_bytes", lambda _, size=queued_bytes: size
            )
            sender._update_delivery(0.9 * count, stream)
    assert (stream.error is None) == (delivered_bytes == ROUND_BYTES)


@pytest.mark.parametrize("is_slow_stream_stored", [False, True])
def test_last_stream_is_dropped_if_it_alone_has_delayed_the_upload(is_slow_stream_stored):
    code = ErasureCode(BlockView(memoryview(DATA)), 3, 2)
    streams = [Stream(number, Holder(number, "", None)) for number in range(5)]
    sender = awaited_sender.AwaitedSender(code, streams, [], {}, print, Transfer(JOB_ID), 1.0)
    with socket.socket() as connection:
        for stream in sender.streams:
            stream.connection, stream.phase = connection, "stored"
        sender.streams[0].blocked_seconds = 2.0
        sender.streams[is_slow_stream_stored].phase = "closing"
        sender.streams.append(replacement := replace(sender.streams[1], phase="sending"))
        replacement.blocked_seconds = 100.0
        assert sender._drop_slow_stream(1.0) != is_slow_stream_stored
        assert replacement.is_active


def test_output_is_stored_while_the_part_is_uploading(storage):
    """No fragment of the part is synced until one of the output has been."""
    part, output, has_output = BlockView(memoryview(DATA)), memoryview(b"output"), threading.Event()

    def wait_for_output(write, fragment, *arguments, **options):
        assert fragment.key.kind == "output" or has_output.wait(60.0)
        write(fragment, *arguments, **options)
        has_output.set()

    for server in storage.servers.values():
        server.store.write = partial(wait_for_output, server.store.write)
    snapshot = Snapshot(GENERATION, 1, 1, len(DATA), 0, 0, len(output), True, False, {})
    seal = Seal(compute_digest(part), compute_digest(BlockView(output)), b"", b"")
    action = StartUpload(snapshot, seal, 0, 0, Placement(tuple(storage.holders[:3]), 2), None, None)
    uploader = Uploader(CREDENTIALS, JobConfig(failure_timeout=60.0))
    digests, transfer = part.compute_block_digests(), Transfer(JOB_ID, is_awaited=True)
    upload = PartUpload(action, memoryview(DATA), digests, uploader, transfer, {})
    prepared = upload.prepare_part(output)
    assert prepared.stored_bytes == prepared.sent_bytes == 3 * (len(DATA) + len(output))
    assert_intact(storage, prepared.base)
    assert_intact(storage, prepared.output.stored)


def test_older_generation_is_fenced(storage):
    with pytest.raises(TransferError, match="fenced"):
        upload_data(storage, generation=GENERATION - 1)


def test_cancellation_ends_the_wait_for_a_holder(storage, release):
    transfer = Transfer(JOB_ID, is_awaited=True)
    intercept_write(storage.servers[1], "sync", lambda: (transfer.cancelled.set(), release.wait()))
    with pytest.raises(TransferError, match="cancelled"):
        upload_data(storage, holders=storage.holders[:5], transfer=transfer, failure_timeout=1e6)


def test_object_with_another_digest_leaves_no_fragment(storage):
    with pytest.raises(CorruptionError, match="changed after it was sealed"):
        upload_data(storage, digest=bytes(16))
    assert not any(server.machine.inventory for server in storage.servers.values())


@pytest.mark.parametrize("node_id", [1, 5], ids=["data", "parity"])
def test_replacement_refuses_a_byte_that_changed_after_its_stripe_was_read(
    storage, release, monkeypatch, node_id
):
    data, has_changed = bytearray(DATA), threading.Event()

    def change_byte():
        data[0] ^= 1
        has_changed.set()
        release.wait()

    def find_stream(sender, _streams):
        streams = (s for s in sender.streams if s.holder.node_id == node_id and not s.is_replaced)
        return next(streams, None) if has_changed.is_set() else None

    monkeypatch.setattr(awaited_sender.AwaitedSender, "_find_overloaded_holder", find_stream)
    monkeypatch.setattr(awaited_sender, "MIN_STALL_SECONDS", 1e6)
    intercept_write(storage.servers[node_id], "sync", change_byte)
    with pytest.raises(CorruptionError, match="changed after it was sealed"):
        upload_data(storage, data)


@pytest.mark.parametrize(
    ("candidate_count", "borrowed_count", "parity_count", "size", "data_count"),
    [(42, 0, 8, 4e8, 31), (42, 2, 8, 4e8, 29), (42, 0, 8, 4e7, 32), (17, 0, 3, 4e8, 32)],
)
def test_only_wide_codes_narrow_for_a_reserve(
    candidate_count, borrowed_count, parity_count, size, data_count
):
    holders = tuple(Holder(index, "", None) for index in range(candidate_count))
    placement = Placement(holders, parity_count, max_data_count=32, borrowed_count=borrowed_count)
    assert _narrow_for_reserve(size, placement) == data_count


@pytest.fixture
def read_early(storage, monkeypatch):
    """Return node 1, its fragment, a function that runs a round there, and a list of its reads."""
    server, reads, read_uncached = storage.servers[1], [], fragment_store.read_uncached

    def record_read(file, *arguments):
        reads.extend([file.name] if "storage-1" in str(file.name) else [])
        return read_uncached(file, *arguments)

    def run_round(generation=GENERATION):
        request = ConfirmFragments(generation, 1, tuple(batches[1]), (), 1)
        assert asyncio.run(server.verifier.verify_fragments(request))

    monkeypatch.setattr(fragment_store, "read_uncached", record_read)
    monkeypatch.setattr(server.verifier, "_config", JobConfig(failure_timeout=1e6))
    stored = upload_data(storage, DATA[:1_000_000])
    batches, fragment = create_batches(group_by_layout([stored])), stored.list_fragments()[0][0]
    assert server.verifier._early_reads[fragment].file_version.result() and len(reads) == 1
    return server, fragment, run_round, reads


def test_early_read_serves_one_round(read_early):
    server, fragment, run_round, reads = read_early
    run_round()
    assert len(reads) == 1
    run_round()
    assert len(reads) == 2 and fragment in server.machine.inventory


def test_early_read_expires(read_early):
    server, _, run_round, reads = read_early
    server.verifier._config = JobConfig(failure_timeout=1e-9)
    run_round()
    assert len(reads) == 2


def test_early_read_does_not_serve_a_later_generation(read_early):
    *_, run_round, reads = read_early
    run_round(GENERATION + 1)
    assert len(reads) == 2


@pytest.mark.parametrize("is_deleted", [False, True])
def test_damage_after_the_early_read_is_found(read_early, is_deleted):
    server, fragment, run_round, _ = read_early
    path = fragment_store.get_fragment_path(server.store.data_dir, fragment)
    version = server.store.get_file_version(fragment)
    while server.store.get_file_version(fragment) == version:  # Its clock may be coarse.
        with path.open("r+b") as file:
            file.write(b"damage")
    if is_deleted:
        path.unlink()
    run_round()
    assert fragment not in server.machine.inventory
