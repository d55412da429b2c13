"""Uploads to nodes whose connections time out. The timeouts are simulated."""

import math

import pytest

from stepmark.parts import upload
from stepmark.parts.blocks import BlockView
from stepmark.parts.transfer import Transfer, TransferError
from stepmark.protocol.agent import Placement
from stepmark.protocol.config import JobConfig
from stepmark.quorum.record import ObjectKey
from stepmark.transport.pool import ConnectionPool
from tests.unit.storage.fragment_cluster import CREDENTIALS, GENERATION, JOB_ID, compute_digest

FAILURE_TIMEOUT = 60.0


def create_upload_function(storage, monkeypatch, connect_seconds, expired_timeouts):
    """Node 1 is one domain. Nodes 2 to 4 are the other, and need connect_seconds to connect."""
    local, *remote = storage.holders[:4]
    delays = {h.address: seconds for h, seconds in zip(remote, connect_seconds, strict=True)}
    acquire_connection = ConnectionPool.acquire_connection

    def acquire_delayed_connection(pool, address, timeout_seconds):
        if delays.get(address, 0) > timeout_seconds:
            expired_timeouts.append(timeout_seconds)
            raise TimeoutError("timed out")
        return acquire_connection(pool, address, timeout_seconds)

    monkeypatch.setattr(ConnectionPool, "acquire_connection", acquire_delayed_connection)
    monkeypatch.setattr(upload, "AVOID_SECONDS", 0.0)
    uploader = upload.Uploader(CREDENTIALS, JobConfig(failure_timeout=FAILURE_TIMEOUT))
    placement = Placement((local, remote[0]), 1, alternates={2: tuple(remote[1:])})
    view = BlockView(memoryview(bytes(1000)))

    def upload_object(attempt):
        key = ObjectKey(GENERATION, attempt, 0, "part")
        return uploader.upload_object(view, key, compute_digest(view), placement, Transfer(JOB_ID))

    return upload_object


def test_unreachable_nodes_do_not_lengthen_later_uploads(storage, monkeypatch):
    timeouts = []
    upload_object = create_upload_function(storage, monkeypatch, [math.inf, math.inf, 0], timeouts)
    for attempt in range(1, 4):
        assert set(upload_object(attempt).holders) == {1, 4}
    assert timeouts == [FAILURE_TIMEOUT] * 6


def test_connect_timeout_grows_if_every_node_is_slow(storage, monkeypatch):
    upload_object = create_upload_function(storage, monkeypatch, [1.5 * FAILURE_TIMEOUT] * 3, [])
    with pytest.raises(TransferError, match="timed out"):
        upload_object(1)
    assert set(upload_object(2).holders) == {1, 2}
