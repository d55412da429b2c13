from contextlib import closing

import msgspec
import pytest

from stepmark.parts.messages import Accepted, WriteFragment
from stepmark.quorum.messages import StorageDirective
from stepmark.quorum.record import FragmentId, ObjectKey
from stepmark.storage.fragment_store import IO_BYTES
from stepmark.transport.sockets import connect, receive_exactly, receive_message, send_message
from tests.unit.storage.fragment_cluster import (
    CREDENTIALS,
    GENERATION,
    JOB_ID,
    TIMEOUT_SECONDS,
    Server,
)


def test_write_ends_as_soon_as_the_node_promises_a_newer_generation(tmp_path):
    fragment = FragmentId(ObjectKey(GENERATION, 1, 0, "part"), 1, 0)
    with (
        closing(Server(tmp_path, 1)) as server,
        connect(server.holder.address, CREDENTIALS, TIMEOUT_SECONDS) as connection,
    ):
        send_message(connection, WriteFragment(JOB_ID, fragment, 8 * IO_BYTES))
        receive_message(connection, msgspec.msgpack.Decoder(Accepted))
        server.machine.handle_message(0.0, StorageDirective(JOB_ID, GENERATION + 1, 1, 0, True))

        def send_first_chunk_and_wait():
            connection.sendall(bytes(IO_BYTES))
            receive_exactly(connection, 1)

        with pytest.raises(ConnectionError):
            send_first_chunk_and_wait()
        assert server.store.list_fragments() == []
