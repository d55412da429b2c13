"""The coordinator's port of a machine that runs no coordinator."""

from contextlib import closing

import msgspec
import pytest

from stepmark.launch.referral_server import ReferralServer
from stepmark.protocol.control import Command, RecordRequest, Referral, StatusRequest
from stepmark.transport.handshake import AuthenticationError, Credentials
from stepmark.transport.sockets import connect, create_listener, receive_message, send_message

CREDENTIALS = Credentials("the job's secret")
REFERRAL = Referral((("leader", 7450),), job_id=7)
DECODER = msgspec.msgpack.Decoder(Referral)


@pytest.fixture
def listener():
    with create_listener("127.0.0.1", 0) as listener:
        yield listener


def start_server(listener):
    return closing(ReferralServer(listener.fileno(), CREDENTIALS, lambda _: REFERRAL))


def test_caller_without_the_token_gets_no_address(listener):
    with start_server(listener), pytest.raises(AuthenticationError):
        connect(listener.getsockname(), Credentials("another secret"), 30)


def test_only_requests_are_answered_and_the_port_outlasts_the_server(listener):
    for request in (StatusRequest(), RecordRequest()):
        with start_server(listener):
            connection = connect(listener.getsockname(), CREDENTIALS, 30)
            for message in (Command("stop"), [1, 2], request):
                send_message(connection, message)
            assert receive_message(connection, DECODER) == REFERRAL
        with connection, pytest.raises(ConnectionError):  # Its client then reaches the coordinator.
            receive_message(connection, DECODER)
