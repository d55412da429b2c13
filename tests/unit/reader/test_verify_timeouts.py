"""`verify` with a storage node that accepts connections and never answers."""

import socket
from contextlib import closing
from types import SimpleNamespace

from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.protocol.agent import Holder
from stepmark.quorum.record import NO_VERSION, ObjectKey, OutputSegment, StoredObject
from stepmark.reader.verify import PARALLEL_OBJECTS, verify_job
from stepmark.reader.view import CommittedView
from stepmark.transport.handshake import Credentials
from tests.records import build_record


def test_silent_node_costs_each_thread_at_most_one_timeout():
    segments = tuple(
        OutputSegment(index, 1, StoredObject(ObjectKey(1, index, 0, "output"), 1, b"", 1, (7,)))
        for index in range(5 * PARALLEL_OBJECTS)
    )
    record = build_record(1, NO_VERSION, world_size=1, voters=(), outputs={0: segments})
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        closing(RemoteFragmentSource(Credentials("0123456789abcdef" * 4), 0.05)) as source,
    ):
        source.update_holders([Holder(7, "silent", server.getsockname())])
        view = CommittedView(record, source)
        results = verify_job(SimpleNamespace(local_dir=None, get_view=lambda refresh=False: view))
    assert [health.unreachable_count for health in results] == [1] * len(segments)
    timeout_count = sum("node is unreachable" not in health.problems[0] for health in results)
    assert 1 <= timeout_count <= PARALLEL_OBJECTS
