"""Starts a storage node or a witness once it knows its identity.

A node that cannot read its control file reports nothing, because a new identity would tell the
coordinators that its disk was wiped.
"""

import asyncio
import logging
import os
import socket
import time
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from stepmark.files import create_directory, lock_directory
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.control import JobStatus, StatusRequest
from stepmark.protocol.limits import describe_limit
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.messages import NodeInfo
from stepmark.storage import control_files
from stepmark.storage.kernel_id import read_kernel_id
from stepmark.storage.node import StorageNode
from stepmark.storage.warning_log import WarningLog
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, receive_message, send_message

REPLACEMENT_TIMEOUTS = 3
"""The node gives up an unreadable identity once a quorum has existed without it for this long."""
_STATUS_DECODER = msgspec.msgpack.Decoder(JobStatus)
logger = logging.getLogger(__name__)


class StorageProcess:
    def __init__(self, config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup) -> None:
        if not info.is_in_local_cluster:
            kernel_id = read_kernel_id(info.failure_domain == info.address[0])
            info = msgspec.structs.replace(info, kernel_id=kernel_id)
        self._arguments = (config, info, tasks)
        self._node: StorageNode | None = None

    async def run(self, listener: socket.socket) -> None:
        self._node = await create_node(*self._arguments)
        await self._node.run(listener)

    def close(self) -> None:
        if self._node:
            self._node.close()


async def create_node(
    config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup, is_witness: bool = False
) -> StorageNode:
    data_dir = Path(info.data_dir)
    create_directory(data_dir)
    lock_descriptor = lock_directory(data_dir, wait=True)
    try:
        staging_dir = control_files.fence_earlier_writers(data_dir)
        state = await wait_for_state(config, data_dir)
        return StorageNode(config, info, tasks, state, staging_dir, is_witness)
    except OSError:
        os.close(lock_descriptor)
        raise


async def create_witness(
    config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup
) -> StorageNode:
    """Retry after an error of the disk, which must not end the node that hosts the witness."""
    warnings = WarningLog(logger)
    while True:
        try:
            return await create_node(config, info, tasks, is_witness=True)
        except OSError as error:
            warnings.log_warning("running without %s: %s", info.name, error)
        await asyncio.sleep(config.job.failure_timeout)


async def wait_for_state(config: NodeConfig, data_dir: Path) -> AcceptorState:
    warnings, addresses = WarningLog(logger), set[Address]()
    quorum_time: float | None = None
    while True:
        try:
            return control_files.load_or_create_state(data_dir)
        except control_files.UnreadableStateError as error:
            if describe_limit(error):
                raise
            warnings.log_warning("waiting for the disk: %s", error)
        has_quorum = await asyncio.to_thread(_poll_quorum, config, addresses)
        now = time.monotonic()
        quorum_time = (quorum_time or now) if has_quorum else None
        if now - (quorum_time or now) > REPLACEMENT_TIMEOUTS * config.job.failure_timeout:
            path = control_files.set_state_aside(data_dir)
            logger.warning("joining as a new node; the unreadable file is now %s", path)
        else:
            await asyncio.sleep(config.job.retry_seconds)


def _poll_quorum(config: NodeConfig, addresses: set[Address]) -> bool:
    """Return whether the job has a leader with a quorum. Add the coordinators of the replies."""
    with closing(ConnectionPool(config.credentials)) as pool:
        for address in sorted(addresses.union(config.read_coordinators())):
            with (
                suppress(OSError),
                pool.borrow_connection(address, config.job.failure_timeout) as connection,
            ):
                send_message(connection, StatusRequest(include_nodes=False))
                status = receive_message(connection, _STATUS_DECODER)
                addresses.update(status.coordinators)
                if status.has_quorum and config.job_id in (0, status.job_id):
                    return True
    return False
