"""Real FragmentServers on loopback ports, without a coordinator."""

import itertools
import os
import socket
import threading
import weakref
from contextlib import suppress

from stepmark.parts.blocks import BlockView, combine_digests
from stepmark.parts.fragment_source import RemoteFragmentSource
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.agent import Holder, Placement
from stepmark.protocol.config import JobConfig, NodeConfig
from stepmark.protocol.gate import Gate, create_gate
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ObjectKey
from stepmark.storage.fragment_server import FragmentServer
from stepmark.storage.fragment_store import FragmentStore, get_fragment_path
from stepmark.storage.machine import StorageMachine
from stepmark.storage.manifest_directory import ManifestDirectory
from stepmark.storage.manifest_store import ManifestStore
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import create_listener

CREDENTIALS = Credentials("a token of the unit tests")
JOB_ID = 77
GENERATION = 5
TIMEOUT_SECONDS = 60.0


def compute_digest(view):
    return combine_digests(view.compute_block_digests())


class Server:
    def __init__(self, directory, node_id, credentials=CREDENTIALS):
        name = f"storage-{node_id}"
        self.listener = create_listener("127.0.0.1", 0)
        self.holder = Holder(node_id, name, self.listener.getsockname())
        self.store = FragmentStore(directory / name)
        info = NodeInfo(node_id, 1, name, name, name, self.holder.address)
        state = AcceptorState(node_id, JOB_ID, GENERATION)
        self.machine = StorageMachine(info, state, [], TIMEOUT_SECONDS)
        self.machine.acceptor.confirmed = True
        self.gate = Gate(create_gate(1))
        config = NodeConfig(
            role="storage",
            name=name,
            machine=name,
            failure_domain=name,
            launch_id=1,
            address=self.holder.address,
            listener_descriptor=-1,
            data_dir=str(self.store.data_dir),
            run_dir=str(directory),
            coordinators=(),
            credentials=credentials,
            job=JobConfig(),
            gate=self.gate.descriptors,
        )
        manifests = ManifestStore(ManifestDirectory(self.store.data_dir, self.store.data_dir))
        server = FragmentServer(
            config, self.store, manifests, self.machine, threading.Lock(), print
        )
        self.verifier = verifier = server.verifier
        # These threads end only with their process, and would keep the server and its descriptors.
        verifier.scrub_periodically = verifier.retry_unreadable_periodically = lambda: None
        for descriptor in (config.gate.memory, config.gate.event):
            weakref.finalize(verifier, os.close, descriptor)
        server.start(self.listener)

    def close(self):
        with self.listener, suppress(OSError):
            self.listener.shutdown(socket.SHUT_RDWR)


class FragmentCluster:
    def __init__(self, directory, node_count, credentials=CREDENTIALS):
        self._credentials = credentials
        self.servers = {n: Server(directory, n, credentials) for n in range(1, node_count + 1)}
        self.holders = [server.holder for server in self.servers.values()]
        self._attempts = itertools.count(1)
        self._sources = []

    def upload_object(
        self, view, holders, parity_count, generation=GENERATION, transfer=None, **settings
    ):
        settings = {"failure_timeout": TIMEOUT_SECONDS, "data_fragments": 24} | settings
        view = view if isinstance(view, BlockView) else BlockView(memoryview(view))
        return Uploader(self._credentials, JobConfig(**settings)).upload_object(
            view,
            ObjectKey(generation, next(self._attempts), 0, "part"),
            compute_digest(view),
            Placement(tuple(holders), parity_count, max_data_count=settings["data_fragments"]),
            transfer or Transfer(JOB_ID),
        )

    def create_source(self, unreachable=()):
        source = RemoteFragmentSource(self._credentials, TIMEOUT_SECONDS)
        source.job_id = JOB_ID
        source.update_holders(
            Holder(h.node_id, h.name, None if h.node_id in unreachable else h.address)
            for h in self.holders
        )
        self._sources.append(source)
        if len(self._sources) > 4:
            self._sources.pop(0).close()
        return source

    def list_paths(self, stored):
        return [
            get_fragment_path(self.servers[node].store.data_dir, fragment)
            for fragment, node in stored.list_fragments()
        ]

    def close(self):
        for resource in (*self._sources, *self.servers.values()):
            resource.close()
