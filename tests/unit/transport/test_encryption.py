"""The default mode is standard Noise, and delivers exactly the bytes sent or fails."""

import asyncio
import hashlib
import hmac
import itertools
import multiprocessing
import random
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stepmark.errors import ForkError
from stepmark.transport import cpace, noise
from stepmark.transport.handshake import AuthenticationError, Credentials, ProtocolError
from stepmark.transport.records import (
    BATCH_PLAINTEXT_BYTES,
    MAX_PLAINTEXT_BYTES,
    EncryptedSocket,
    decrypt_records,
    encrypt_records,
)
from stepmark.transport.sockets import (
    authenticate_client,
    connect,
    create_listener,
    receive_exactly,
    receive_message,
    send_message,
)
from stepmark.transport.streams import open_channel, serve_channels
from tests.tls_files import create_tls_files
from tests.unit.transport.test_connections import receive_first_message

CREDENTIALS = Credentials("a token of the unit tests")
KEY = bytes(range(32))
SIZES = st.builds(
    int.__add__,
    st.sampled_from([3, 5000, MAX_PLAINTEXT_BYTES, BATCH_PLAINTEXT_BYTES]),
    st.integers(-2, 2),
)


def run_key_agreement(client_credentials, server_credentials):
    return run_handshakes(
        noise.agree_as_client(client_credentials), noise.agree_as_server(server_credentials)
    )


def run_handshakes(*ends):
    """Return what each end sent, and its session or error."""
    sent, sizes = map(list, zip(*map(next, ends), strict=True))
    offsets, results = [0, 0], [None, None]
    for index in (0, 1) * 20:
        data = sent[1 - index][offsets[index] :][: sizes[index]]
        if results[index] is None and len(data) == sizes[index]:
            offsets[index] += len(data)
            try:
                message, sizes[index] = ends[index].send(data)
                sent[index] += message
            except StopIteration as end:
                results[index] = end.value
            except ProtocolError as error:
                results[index] = error
    return sent, results


@pytest.fixture
def use_fixed_keys(monkeypatch):
    key_class = noise.X25519PrivateKey
    keys = itertools.cycle(key_class.from_private_bytes(bytes([n]) * 32) for n in range(1, 7))
    monkeypatch.setattr(key_class, "generate", lambda: next(keys))


def wrap_socket(connection):
    return EncryptedSocket(connection, noise.SessionCiphers(noise.Cipher(KEY), noise.Cipher(KEY)))


def decrypt_with_socket(records, size):
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(records)
    with wrap_socket(receiver) as connection:
        return receive_exactly(connection, size)


def decrypt_with_stream(records, size):
    plaintext = decrypt_records(noise.Cipher(KEY), bytearray(records))
    if len(plaintext) < size:
        raise asyncio.IncompleteReadError(bytes(plaintext), size)
    return plaintext


def test_job_key_is_the_hmac_of_the_prologue_and_the_job_name():
    expected = hmac.digest(b"the token", noise.PROLOGUE + b"night", "sha256")
    assert noise._derive_job_key(Credentials("the token", "night")) == expected


def test_messages_equal_those_of_another_noise_implementation(use_fixed_keys, monkeypatch):
    """The expected values were computed with the noiseprotocol package, version 0.3.1."""
    monkeypatch.setattr(noise, "PROLOGUE", b"STEPMRK\x03N")
    sent, (client, _) = run_key_agreement(CREDENTIALS, CREDENTIALS)
    assert [hashlib.sha256(data).hexdigest() for data in sent] == [
        "353ea1ce68bceb64a782e2f16d2b11bf43a51138e9fbfcddd6870b5a005f9b81",
        "fe176f3a9f543b5e2d77ea509db36b907a797fa9c2f29ac172a8c706d44220a3",
    ]
    monkeypatch.setattr(noise, "REKEY_MESSAGE_COUNT", 2)
    records = [encrypt_records(client.sending, memoryview(b"state")).hex() for _ in range(3)]
    assert records[0] == "00152eeccb3b0e2aa5b9ed35e7ecd741c41a5667e88176"
    assert records[2] == "0015176dd383e3da4f75e0b8f5757b84567e2f18de4b33"


def test_each_connection_and_direction_has_its_own_key():
    sessions = [s for _ in range(2) for s in run_key_agreement(CREDENTIALS, CREDENTIALS)[1]]
    assert len({bytes(encrypt_records(s.sending, memoryview(b"state"))) for s in sessions}) == 4


def test_password_exchange_matches_the_test_vector_of_its_specification(monkeypatch):
    """Appendix B.1 of draft-irtf-cfrg-cpace."""
    scalars = [
        "21b4f4bd9e64ed355c3eb676a28ebedaf6d8f17bdc365995b319097153044080",
        "848b0779ff415f0af4ea14df9dd1d3c29ac41d836c7808896c4eba19c51ac40a",
    ]
    keys = map(cpace.X25519PrivateKey.from_private_bytes, map(bytes.fromhex, scalars))
    monkeypatch.setattr(cpace.X25519PrivateKey, "generate", lambda: next(keys))
    ids = b"oc\x0bB_responder\x0bA_initiator", bytes.fromhex("7e4b4791d6a8ef019b936c79fb7f2c57")
    client, server = (cpace.PasswordExchange(b"Password", *ids) for _ in scalars)
    assert client.share.hex() == "1b02dad6dbd29a07b6d28c9e04cb2f184f0734350e32bb7e62ff9dbcfdb63d15"
    key = client.derive_key(server.share, True, (b"ADa", b"ADb"))
    assert key == server.derive_key(client.share, False, (b"ADa", b"ADb"))
    assert key.hex().startswith("a051ee5ee2499d16da3f69f430218b8ea94a18a45b67f9e86495b382c33d14a5")


def test_generator_is_on_the_curve_for_any_password():
    """The order of a point on the twist would let a share reveal a bit about the password."""
    prime = 2**255 - 19
    for index in range(50):
        x = int.from_bytes(cpace.PasswordExchange(b"%d" % index).share, "little")
        assert pow(x**3 + 486662 * x**2 + x, (prime - 1) // 2, prime) == 1


@pytest.mark.parametrize("point", [0, 1, 2**255 - 20])
def test_share_of_low_order_is_refused(point):
    with pytest.raises(ProtocolError, match="is invalid"):
        cpace.PasswordExchange(KEY).derive_key(point.to_bytes(32, "little"), True)


@pytest.mark.parametrize("passwords", [[None, KEY], [KEY, None]], ids=["server", "client"])
def test_peer_cannot_confirm_a_token_that_it_did_not_use_for_its_share(monkeypatch, passwords):
    """That end has the right token for everything else, as when it tests guesses afterwards."""
    remaining = iter(passwords)
    monkeypatch.setattr(
        noise,
        "PasswordExchange",
        lambda key: cpace.PasswordExchange(next(remaining) or key),
        raising=False,
    )
    _, results = run_key_agreement(CREDENTIALS, CREDENTIALS)
    assert list(map(type, results)) == [AuthenticationError] * 2


def test_server_sends_nothing_but_its_share_that_depends_on_its_token(use_fixed_keys, monkeypatch):
    monkeypatch.setattr(noise, "PasswordExchange", lambda _: cpace.PasswordExchange(KEY))
    replies = set()
    for credentials in (Credentials("another token"), replace(CREDENTIALS, job_name="other")):
        sent, errors = run_key_agreement(CREDENTIALS, credentials)
        assert [type(error) for error in errors] == [AuthenticationError] * 2
        replies.add(sent[1])
    assert len(replies) == 1


@settings(max_examples=40, derandomize=True, deadline=None)
@given(st.lists(SIZES, min_size=1, max_size=4), st.lists(SIZES, max_size=3))
def test_nonblocking_sockets_deliver_the_stream_for_any_call_sizes(send_sizes, receive_sizes):
    unsent = [memoryview(random.Random(size).randbytes(size)) for size in send_sizes]
    expected, received = b"".join(unsent), bytearray()
    sizes = itertools.cycle([*receive_sizes, 20_000])
    sender, receiver = map(wrap_socket, socket.socketpair())
    with sender, receiver:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 20_000)
        sender.setblocking(False)
        receiver.setblocking(False)
        while len(received) < len(expected):
            with suppress(BlockingIOError):
                if unsent:
                    remainder = unsent[0][sender.send(unsent[0]) :]
                    unsent[:1] = [remainder] if remainder else []
            with suppress(BlockingIOError):
                received += receiver.recv(next(sizes))
    assert received == expected


@pytest.mark.parametrize("decrypt", [decrypt_with_socket, decrypt_with_stream])
def test_changed_repeated_reordered_or_truncated_records_are_refused(decrypt):
    cipher = noise.Cipher(KEY)
    first, second = (bytes(encrypt_records(cipher, memoryview(text))) for text in (b"one", b"two"))
    stream = first + second
    assert decrypt(stream, 6) == b"onetwo"
    changed = [stream[:i] + bytes([byte ^ 16]) + stream[i + 1 :] for i, byte in enumerate(stream)]
    for records in (*changed, first + first, second + first, first, stream[:-1]):
        with pytest.raises((ConnectionError, asyncio.IncompleteReadError)):
            decrypt(records, 6)


@pytest.mark.parametrize("count", [None, 1, BATCH_PLAINTEXT_BYTES + 1, 1 << 30])
def test_sendfile_is_encrypted_and_stops_at_the_end_of_the_file(tmp_path, count):
    content = random.Random(0).randbytes(BATCH_PLAINTEXT_BYTES + 100)
    (tmp_path / "fragment").write_bytes(content)
    expected = content[7:][:count]
    sender, receiver = map(wrap_socket, socket.socketpair())
    with open(tmp_path / "fragment", "rb") as file, ThreadPoolExecutor(1) as executor, receiver:
        with sender:
            received = executor.submit(receive_exactly, receiver, len(expected))
            assert sender.sendfile(file, 7, count) == len(expected)
            with pytest.raises(NotImplementedError, match="bypass"):
                sender.sendmsg([content])
        assert received.result() == expected
        assert receiver.recv(1) == b""


@pytest.fixture(scope="module")
def modes(tmp_path_factory):
    return {
        "the default encryption": CREDENTIALS,
        "the --tls": replace(CREDENTIALS, tls=create_tls_files(tmp_path_factory.mktemp("tls"))),
        "--trusted-network": replace(CREDENTIALS, is_network_trusted=True),
    }


async def echo_from_channel(listener, client, server, message):
    async def echo_messages(channel):
        await channel.dispatch_messages(msgspec.msgpack.Decoder(), channel.send)

    def run_client():
        with connect(listener.getsockname(), client, 60) as connection:
            send_message(connection, message)
            return receive_message(connection, msgspec.msgpack.Decoder())

    async with (
        asyncio.TaskGroup() as tasks,
        await serve_channels(listener, server, echo_messages, tasks),
    ):
        await asyncio.wait([reply := asyncio.create_task(asyncio.to_thread(run_client))])
    return reply.result()


async def echo_from_socket(listener, client, server, message):
    def run_server():
        with (
            suppress(AuthenticationError),
            authenticate_client(listener.accept()[0], server) as connection,
        ):
            send_message(connection, receive_message(connection, msgspec.msgpack.Decoder()))

    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_server)
        with closing(await open_channel(listener.getsockname(), client, 60)) as channel:
            channel.send(message)
            return await receive_first_message(channel)


@pytest.mark.parametrize("echo", [echo_from_channel, echo_from_socket])
def test_equal_modes_connect_and_different_modes_are_both_named(modes, echo):
    message = random.Random(0).randbytes(3 * MAX_PLAINTEXT_BYTES)
    for client, server in itertools.product(modes, repeat=2):
        with create_listener("127.0.0.1", 0) as listener:
            exchange = echo(listener, modes[client], modes[server], message)
            if client == server:
                assert asyncio.run(exchange) == message
            else:
                pattern = f"the peer uses {server}.*, but this command uses {client}"
                with pytest.raises(AuthenticationError, match=pattern):
                    asyncio.run(exchange)


@pytest.mark.parametrize("echo", [echo_from_channel, echo_from_socket])
def test_node_of_a_local_cluster_also_serves_a_client_with_default_options(echo):
    local = replace(CREDENTIALS, is_network_trusted=True, accepts_encryption=True)
    for client in (local, CREDENTIALS):
        with create_listener("127.0.0.1", 0) as listener:
            assert asyncio.run(echo(listener, client, local, "status")) == "status"


def test_forked_process_cannot_repeat_a_nonce():
    def send_from_child():
        with pytest.raises(ForkError, match="forked"):
            connection.sendall(b"child")

    sender, receiver = socket.socketpair()
    with wrap_socket(sender) as connection, wrap_socket(receiver) as peer:
        child = multiprocessing.get_context("fork").Process(target=send_from_child)
        child.start()
        child.join()
        connection.sendall(b"parent")
        assert (receive_exactly(peer, 6), child.exitcode) == (b"parent", 0)


def test_changed_record_leaves_no_plaintext_in_the_buffer():
    record = bytearray(encrypt_records(noise.Cipher(KEY), memoryview(b"state")))
    record[2] ^= 1
    (sender, receiver), buffer = socket.socketpair(), bytearray(5)
    with sender, wrap_socket(receiver) as connection, pytest.raises(ProtocolError):
        sender.sendall(record)
        connection.recv_into(buffer)
    assert buffer == bytes(5)
