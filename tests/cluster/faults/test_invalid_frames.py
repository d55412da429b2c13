"""Sends invalid input to the ports of the test's own cluster, which must go on undisturbed."""

import random
import socket
from contextlib import suppress

import msgspec
import pytest
import xxhash
from msgspec.structs import replace

from stepmark.exchange.listener import STALE_GENERATION, UNEXPECTED_RANK, PeerHello
from stepmark.parts.messages import CheckFragment, ReadFragment, Refusal, WriteFragment
from stepmark.protocol.control import Command, CoordinatorReport, JobStatus, StatusRequest
from stepmark.protocol.relay import MachineReport, ReportUpdate, WholeReport
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.messages import (
    FragmentsConfirmed,
    NodeInfo,
    RecordContent,
    StorageReport,
    WriteRecord,
)
from stepmark.quorum.record import NO_VERSION, FragmentId, ObjectKey, Version
from stepmark.reader.run_directory import read_launch_info
from stepmark.transport.framing import HEADER, MAX_FRAME_BYTES, encode_frame
from stepmark.transport.handshake import (
    ADDRESS_BYTES,
    MAGIC,
    PLAIN_MODE,
    AuthenticationError,
    Credentials,
)
from stepmark.transport.sockets import connect, receive_exactly, receive_message, send_message
from tests.cluster.harness import TIMEOUT_SECONDS


@pytest.fixture
def nodes(scenario):
    """Yield the nodes of a running job, and then check that none of them was disturbed."""
    scenario.launch_and_commit(storage_nodes=3)
    before = scenario.wait_for_commits(1)
    yield before.nodes
    after = scenario.wait_for_commits(3)
    assert after.generation == before.generation
    assert {node.pid for node in after.nodes} >= {node.pid for node in before.nodes}
    assert not scenario.read_events("abort")
    scenario.stop_and_check(redundancy=1)


def open_connection(scenario, node):
    credentials = read_launch_info(scenario.run_dir).load_credentials()
    return connect(node.address, credentials, TIMEOUT_SECONDS)


def send_until_closed(connection, data):
    """Return what the node sent before it closed the connection."""
    reply = b""
    with connection, suppress(ConnectionError):
        connection.sendall(data)
        while received := connection.recv(4096):
            reply += received
    return reply


def create_raw_frame(body):
    return HEADER.pack(len(body), xxhash.xxh3_64_intdigest(body)) + body


def test_every_port_refuses_unauthenticated_and_malformed_frames(scenario, nodes):
    rng, request = random.Random(1), encode_frame(StatusRequest())
    token = read_launch_info(scenario.run_dir).load_credentials().token
    for node in nodes:
        for data, reply_size in [
            (rng.randbytes(4096), 0),
            (request * 4, 0),
            (MAGIC + PLAIN_MODE + rng.randbytes(80) + request, len(MAGIC) + 1 + ADDRESS_BYTES),
        ]:
            reply = send_until_closed(socket.create_connection(node.address, TIMEOUT_SECONDS), data)
            assert len(reply) <= reply_size
        for identity in (("the token of another job", "default"), (token, "other")):
            credentials = Credentials(*identity, is_network_trusted=True)
            with pytest.raises(AuthenticationError, match="different job token"):
                connect(node.address, credentials, TIMEOUT_SECONDS)
        for data in [
            HEADER.pack(MAX_FRAME_BYTES + 1, 0),
            request[:-1] + bytes([request[-1] ^ 1]),
            create_raw_frame(b""),
            create_raw_frame(rng.randbytes(100)),
            create_raw_frame(b"\x81\xa1x" * 100_000),
            encode_frame({"type": "Unknown"}),
        ]:
            assert send_until_closed(open_connection(scenario, node), data) == b""
        with open_connection(scenario, node) as connection:
            connection.sendall(request[:-1])


def test_storage_nodes_refuse_invalid_messages(scenario, nodes):
    record = scenario.read_record()
    job_id, generation = record.job_id, record.version.generation
    fragment = FragmentId(ObjectKey(generation, 1 << 40, 0, "part"), 1, 0)
    version = Version(generation + 1, 1 << 40)
    newer, other = replace(record, version=version), replace(record, version=version, job_id=1)
    contents = [
        b"",
        b"not a record",
        encode_envelope([1, 2]),
        encode_envelope(record),
        encode_envelope(other),
        encode_envelope(newer.replace_membership(voters=())),
        encode_envelope(newer.replace_membership(node_names={})),
    ]
    writes = [WriteRecord(job_id, 1, version, version, content) for content in contents]
    writes.append(WriteRecord(1, 1, version, version, encode_envelope(other)))
    refusals = [
        (ReadFragment(1, None, fragment), "other_job"),
        (WriteFragment(1, fragment, 10), "other_job"),
        (ReadFragment(job_id, generation - 1, fragment), "fenced"),
        (ReadFragment(job_id, None, fragment), "lost"),
        (WriteFragment(job_id, fragment, 1 << 62), "write_failed"),
        (WriteFragment(job_id, fragment._replace(number=-1), 10), "write_failed"),
        (ReadFragment(job_id, 1 << 62, fragment), None),
    ]
    for node in (node for node in nodes if node.role == "storage"):
        with open_connection(scenario, node) as connection:
            for message in (*writes, CheckFragment(job_id, fragment)):
                send_message(connection, message)
        for request, reason in refusals:
            with open_connection(scenario, node) as connection:
                send_message(connection, request)
                refusal = receive_message(connection, msgspec.msgpack.Decoder(Refusal))
                assert reason in (None, refusal.reason)


def test_coordinator_and_workers_ignore_invalid_messages(scenario, nodes):
    generation = scenario.read_record().version.generation
    info = NodeInfo(7, 7, "other", "other", "other", ("\0", 1))
    report = StorageReport(info, 1, 7, 1, True, 1 << 40, 7, NO_VERSION, 0, True)
    messages = [
        RecordContent(b"not a record"),
        RecordContent(encode_envelope("not a record")),
        FragmentsConfirmed(generation, -1, -1, -1, ()),
        Command("rollback", step=-1),
        Command("pin", step=1 << 62),
        Command("drain", machine="unknown"),
        MachineReport(1, (7,), (WholeReport(report, 0.0),)),
        MachineReport(1, (7,), updates=(ReportUpdate(7, 1, 2, -1.0, None),)),
        CoordinatorReport(replace(info, process_id=8), 1, -1),
    ]
    for message in messages:
        with open_connection(scenario, scenario.find_node(leader=True)) as connection:
            send_message(connection, message)
            send_message(connection, StatusRequest())
            while "kind" not in (reply := receive_message(connection, msgspec.msgpack.Decoder())):
                assert isinstance(message, CoordinatorReport | MachineReport)
            assert msgspec.convert(reply, JobStatus).is_leader
    for hello, expected in [
        (PeerHello(generation - 1, 1, 0), STALE_GENERATION),
        (PeerHello(generation, 1, 0), UNEXPECTED_RANK),
        (PeerHello(generation, -5, 0), UNEXPECTED_RANK),
    ]:
        with open_connection(scenario, scenario.find_node(rank=0)) as connection:
            send_message(connection, replace(hello, job_id=scenario.read_record().job_id))
            assert receive_exactly(connection, 1) == expected
