"""Connections and comparisons of hosts while the name server is slow or has no record."""

import asyncio
import socket
import threading
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from stepmark.coordinator import node
from stepmark.protocol.control import JobStatus
from stepmark.reader.client import ControlClient
from stepmark.transport import resolver
from stepmark.transport.handshake import Credentials
from stepmark.transport.name_groups import is_same_host
from stepmark.transport.streams import open_channel, serve_channels

CREDENTIALS = Credentials("a token of the unit tests")


@pytest.fixture
def name_server(monkeypatch):
    server = SimpleNamespace(records={"a.test": "127.0.0.1"}, delay_reply=lambda: None)
    original = socket.getaddrinfo

    def look_up(host, *arguments):
        if host.endswith(".test"):
            server.delay_reply()
            if isinstance(host := server.records.get(host, socket.EAI_NONAME), int):
                raise socket.gaierror(host, "no record")
        return original(host, *arguments)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr(resolver, "_entries", {})
    return server


def test_lookup_does_not_count_towards_the_timeout_of_a_connection(name_server):
    name_server.delay_reply = lambda: time.sleep(2.1)

    async def connect_by_name():
        listener = socket.create_server(("127.0.0.1", 0))
        async with (
            asyncio.TaskGroup() as tasks,
            await serve_channels(listener, CREDENTIALS, lambda _: asyncio.sleep(0), tasks),
        ):
            (await open_channel(("a.test", listener.getsockname()[1]), CREDENTIALS, 2)).close()

    asyncio.run(connect_by_name())


def test_previous_address_serves_until_the_name_server_has_answered(name_server, monkeypatch):
    assert resolver.resolve_addresses("a.test") == ["127.0.0.1"]
    name_server.delay_reply, name_server.records = (may_reply := threading.Event()).wait, {}
    name_server.records["a.test"] = "127.0.0.2"
    assert resolver.resolve_addresses("a.test") == ["127.0.0.1"]
    may_reply.set()
    monkeypatch.setattr(resolver, "REFRESH_WAIT_SECONDS", 60)
    assert resolver.resolve_addresses("a.test") == ["127.0.0.2"]
    name_server.records["a.test"] = socket.EAI_AGAIN
    assert resolver.resolve_addresses("a.test") == ["127.0.0.2"]
    del name_server.records["a.test"]
    with pytest.raises(OSError, match=r"cannot resolve the name 'a\.test'"):
        resolver.resolve_addresses("a.test")


def test_client_names_a_failed_lookup(name_server):
    with closing(ControlClient([("b.test", 1)], CREDENTIALS)) as client:
        assert client.get_status() is None
        assert "cannot resolve the name 'b.test'" in client.describe_local_errors()


@pytest.mark.parametrize(
    ("entry_address", "bind_host", "expected"),
    [
        ("127.0.0.2", "0.0.0.0", True),
        ("127.0.0.2", "127.0.0.2", True),
        ("127.0.0.2", "127.0.0.3", False),
        ("192.0.2.1", "0.0.0.0", False),
    ],
)
def test_entry_names_the_machine_that_listens_there(
    name_server, entry_address, bind_host, expected
):
    name_server.records = {"entry.test": entry_address, "own.test": "127.0.1.1"}
    assert is_same_host(("entry.test", 1), ("own.test", 1), bind_host) == expected


@pytest.mark.parametrize(
    ("record", "is_named"),
    [(socket.EAI_AGAIN, True), (socket.EAI_NONAME, False), ("127.0.0.1", False)],
)
def test_status_names_a_dead_name_server(name_server, monkeypatch, record, is_named):
    resolver.resolve_addresses("a.test")
    name_server.records["a.test"] = record
    coordinator = node.CoordinatorNode.__new__(node.CoordinatorNode)
    coordinator._machine, coordinator._config = Mock(), Mock()
    coordinator._machine.get_status.return_value = JobStatus(state="recovering")
    monkeypatch.setattr(node, "time", Mock(sleep=Mock(side_effect=InterruptedError)))
    with pytest.raises(InterruptedError):
        coordinator._check_name_server(["a.test"])
    message = coordinator._create_status(0.0, False).message
    assert ("'a.test', because no name server answers" in message) == is_named


@pytest.mark.xfail(strict=True, raises=socket.gaierror, reason="dead_name_server_is_not_named")
def test_restarted_process_knows_an_address_while_no_name_server_answers(name_server):
    assert resolver.resolve_addresses("a.test") == ["127.0.0.1"]
    name_server.records["a.test"] = socket.EAI_AGAIN
    resolver._entries.clear()
    assert resolver.resolve_addresses("a.test") == ["127.0.0.1"]
