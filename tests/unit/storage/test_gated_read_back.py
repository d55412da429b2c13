"""A read-back waits for the holder's gate, and checks as much as without one."""

import asyncio
import math
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest

from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.messages import ConfirmFragments
from tests.unit.storage.fragment_cluster import GENERATION, JOB_ID, FragmentCluster


class ReadBack:
    """Of one fragment, on a node whose gate is closed."""

    def __init__(self, directory):
        self._storage, self._executor = FragmentCluster(directory, 1), ThreadPoolExecutor(1)
        stored = self._storage.upload(bytes(3 << 20), self._storage.holders, 0)
        [(self.fragment, _)], [self.path] = (
            stored.list_fragments(),
            self._storage.list_paths(stored),
        )
        self.server = self._storage.servers[1]
        self.server.gate.close_between(0, math.inf)

    def start(self, wait_seconds):
        request = ConfirmFragments(GENERATION, 1, (self.fragment,), wait_seconds=wait_seconds)
        return self._executor.submit(asyncio.run, self.server.verifier.verify(request))

    def start_paused(self):
        future = self.start(1e5)
        assert not wait([future], 0.2).done and self.server.machine.read_count == 0
        return future

    def is_listed(self):
        return self.fragment in self.server.machine.inventory

    def close(self):
        self.server.gate.open()
        self._executor.shutdown()
        self._storage.close()


@pytest.fixture
def read_back(tmp_path):
    with closing(ReadBack(tmp_path)) as read_back:
        yield read_back


def test_read_back_starts_when_the_gate_opens(read_back):
    future = read_back.start_paused()
    read_back.server.gate.open()
    assert future.result() and read_back.is_listed()


@pytest.mark.parametrize("wait_seconds", [0.0, 0.1])
def test_closed_gate_is_ignored_after_wait_seconds(read_back, wait_seconds):
    assert read_back.start(wait_seconds).result() and read_back.is_listed()


def test_damage_during_the_pause_is_found(read_back):
    future = read_back.start_paused()
    with read_back.path.open("r+b") as file:
        file.seek(2 << 20)
        file.write(b"\1")
    read_back.server.gate.open()
    assert future.result() and not read_back.is_listed()


def test_read_back_fenced_during_the_pause_confirms_nothing(read_back):
    future = read_back.start_paused()
    read_back.server.machine.acceptor.state = AcceptorState(1, JOB_ID, GENERATION + 1)
    read_back.server.gate.open()
    assert not future.result()
