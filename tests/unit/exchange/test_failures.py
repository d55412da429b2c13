import contextlib
import queue
import socket
import time
from concurrent.futures import as_completed

import numpy as np
import pytest

from stepmark.errors import UsageError
from stepmark.exchange import link
from stepmark.exchange.group import ExchangeError
from stepmark.exchange.listener import ExchangeListener, PeerHello
from stepmark.transport import sockets
from stepmark.transport.handshake import Credentials
from tests.tls_files import create_tls_files
from tests.unit.exchange.harness import CREDENTIALS, TIMEOUT_SECONDS, LocalRanks

SMALL = np.ones((2, 3), np.float32)
LARGE = np.ones(2_000_000, np.float32)
# For each case: two calls, as a method name and its arguments, and the text that names each.
MISMATCHES = {
    "kind": [("all_reduce", (LARGE, 0), "all_reduce("), ("barrier", (0,), "barrier(")],
    "gather": [("all_gather", (1, 0), "all_gather("), ("broadcast", (1, 0, 0), "broadcast(")],
    "step": [("barrier", (3,), "step 3"), ("barrier", (4,), "step 4")],
    "root": [("broadcast", (1, 0, 0), "root=0"), ("broadcast", (1, 1, 0), "root=1")],
    "size": [("all_reduce", (SMALL, 0), "(2, 3)"), ("all_reduce", (LARGE, 0), "(2000000,)")],
    "shape": [("all_reduce", (SMALL, 0), "(2, 3)"), ("all_reduce", (SMALL.T, 0), "(3, 2)")],
    "dtype": [
        ("all_reduce", (SMALL, 0), "float32"),
        ("all_reduce", (SMALL.view("i4"), 0), "int32"),
    ],
    "scalar": [("all_reduce", (1, 0), "dtype=int"), ("all_reduce", (0.0, 0), "dtype=float64")],
    "zero": [("all_reduce", (0, 0), "shape=()"), ("all_reduce", (SMALL, 0), "(2, 3)")],
}


def expect_exchange_error(future, peer_rank, message=""):
    error = future.exception(TIMEOUT_SECONDS)
    assert isinstance(error, ExchangeError)
    assert error.peer_rank == peer_rank
    assert message in str(error)


@pytest.mark.parametrize("case", MISMATCHES)
@pytest.mark.parametrize("deviating_ranks", [{0}, {3}, {5}, {2, 3}, {0, 1, 4, 5}], ids=str)
def test_mismatched_calls_are_named_and_no_rank_gets_a_result(case, deviating_ranks):
    def run_rank(group):
        method, arguments, _ = MISMATCHES[case][group.rank in deviating_ranks]
        return getattr(group, method)(*arguments, 0)

    with LocalRanks(6) as ranks:
        futures = ranks.connect_all().start_all(run_rank)
        first_future = next(as_completed(futures, TIMEOUT_SECONDS))
        error, rank = first_future.exception(), futures.index(first_future)
        assert isinstance(error, UsageError)
        assert all(text in str(error) for _, _, text in MISMATCHES[case])
        assert f"rank {rank} called" in str(error)
        assert str(error).count("rank ") == 2
        with pytest.raises(UsageError, match="same collective calls"):
            ranks.groups[rank].barrier(0, 0)
    assert all(future.exception() is not None for future in futures)


@pytest.mark.parametrize("closes_listener", [False, True])
def test_blocked_collective_sleeps_until_it_is_aborted(closes_listener):
    waits = queue.SimpleQueue()
    with LocalRanks(2) as ranks:
        group = ranks.connect_all(report_wait=waits.put).groups[0]
        while not waits.empty():
            waits.get()
        future = ranks.submit(group.barrier, 0, 0)
        assert waits.get(timeout=TIMEOUT_SECONDS) == 1
        time.sleep(0.05)
        assert waits.empty()
        if closes_listener:
            ranks.listeners[0].close()
        else:
            group.abort()
        expect_exchange_error(future, None)
        expect_exchange_error(ranks.submit(group.all_reduce, 1.0, 1, 0), None)
        group.close()
        group.abort()


@pytest.mark.parametrize(("rank", "peer_rank"), [(0, 1), (1, 0)])
def test_abort_interrupts_connect(rank, peer_rank):
    waits = queue.SimpleQueue()
    with LocalRanks(2) as ranks, sockets.create_listener("127.0.0.1", 0) as silent_server:
        addresses = {peer_rank: silent_server.getsockname()}
        group = ranks.create_group(rank, peer_addresses=addresses, report_wait=waits.put)
        future = ranks.submit(group.connect)
        assert waits.get(timeout=TIMEOUT_SECONDS) == peer_rank
        group.abort()
        expect_exchange_error(future, None)


def test_closed_peer_is_named_and_the_next_generation_works():
    with LocalRanks(2) as ranks:
        ranks.connect_all()
        future = ranks.submit(ranks.groups[0].all_reduce, LARGE, 0, 0)
        ranks.groups[1].close()
        expect_exchange_error(future, 1)
        for rank in range(2):
            ranks.restart_rank(rank, generation=2)
        ranks.connect_all()
        assert ranks.run_all(lambda group: group.all_reduce(1.0, 0, 0)) == [(2.0, 0)] * 2


def test_corrupted_payload_is_not_summed(monkeypatch):
    receive_into = link.Link._receive_into

    def receive_corrupted(self, buffer):
        yield from receive_into(self, buffer)
        if len(buffer) == 4000:
            buffer[7] ^= 1

    monkeypatch.setattr(link.Link, "_receive_into", receive_corrupted)
    with LocalRanks(2) as ranks:
        futures = ranks.connect_all().start_all(lambda group: group.all_reduce(LARGE[:1000], 0, 0))
        expect_exchange_error(futures[0], 1, "checksum")


def test_old_generation_is_refused():
    with LocalRanks(2) as ranks:
        ranks.restart_rank(0, generation=5)
        ranks.restart_rank(1, generation=4)
        future = ranks.submit(ranks.create_group(1).connect)
        expect_exchange_error(future, 0, "generation 4 has ended")


def test_newer_generation_waits_for_the_restart_and_a_skipped_one_is_refused():
    with LocalRanks(2) as ranks, LocalRanks(2) as skipped:
        ranks.connect_all()
        skipped.restart_rank(1, generation=2)
        refused = skipped.submit(skipped.create_group(1, peer_addresses=ranks.addresses).connect)
        ranks.restart_rank(1, generation=3)
        future = ranks.submit(ranks.create_group(1).connect)
        time.sleep(0.05)
        assert not future.done() and not refused.done()
        ranks.restart_rank(0, generation=3)
        ranks.create_group(0).connect()
        future.result(TIMEOUT_SECONDS)
        expect_exchange_error(refused, 0, "generation 2 has ended")


def test_connection_for_another_rank_is_refused():
    with LocalRanks(4) as ranks:
        group = ranks.create_group(2, peer_addresses=ranks.addresses | {0: ranks.addresses[1]})
        ranks.submit(ranks.create_group(1).connect)
        expect_exchange_error(ranks.submit(group.connect), 0, "expects no connection from rank 2")


def test_connect_retries_until_the_peer_listens():
    with LocalRanks(2) as ranks, socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        group = ranks.create_group(1, peer_addresses={0: server.getsockname()})
        future = ranks.submit(group.connect)
        time.sleep(0.05)
        assert not future.done()
        server.listen()
        with contextlib.closing(ExchangeListener(server, CREDENTIALS, 1)) as listener:
            ranks.create_group(0, listener=listener).connect()
            future.result(TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_address_request", [False, True])
@pytest.mark.parametrize("generation", [1, 2])
def test_rank_of_another_job_gets_no_answer(generation, is_address_request):
    hello = PeerHello(generation, 1, 0, is_address_request=is_address_request, job_id=7)
    with LocalRanks(2) as ranks:
        ranks.listeners[0].resolve_address = ranks.addresses.get
        group = ranks.create_group(0)
        future = ranks.submit(group.connect)
        with sockets.connect(ranks.addresses[0], CREDENTIALS, TIMEOUT_SECONDS) as connection:
            sockets.send_message(connection, hello)
            assert connection.recv(1) == b""
        ranks.create_group(1).connect()
        future.result(TIMEOUT_SECONDS)


def test_stalled_and_malformed_connections_do_not_block_peers():
    with LocalRanks(2) as ranks, contextlib.ExitStack() as stack:
        address = ranks.addresses[0]
        for data in (b"", b"STEP", b"GET / HTTP/1.1\r\n" * 8):
            stack.enter_context(socket.create_connection(address)).sendall(data)
        stack.enter_context(sockets.connect(address, CREDENTIALS, TIMEOUT_SECONDS))
        for data in (b"\xff" * 12, sockets.encode_frame(["not", "a", "hello"])):
            with sockets.connect(address, CREDENTIALS, TIMEOUT_SECONDS) as connection:
                connection.sendall(data)
                assert connection.recv(1) == b""
        assert ranks.connect_all().run_all(lambda group: group.barrier(0, 2)) == [2, 2]


def test_wrong_token_and_untrusted_certificate_are_refused(tmp_path):
    tls_files = create_tls_files(tmp_path / "job")
    with LocalRanks(2, Credentials("token", tls=tls_files)) as ranks:
        for credentials, message in (
            (Credentials("other", tls=tls_files), "different job token"),
            (Credentials("token", tls=create_tls_files(tmp_path / "other")), "CERTIFICATE"),
        ):
            ranks.restart_rank(1, generation=1, credentials=credentials)
            group = ranks.create_group(1)
            expect_exchange_error(ranks.submit(group.connect), 0, message)
