"""Entry point of a storage node, coordinator or agent.

Standard input delivers the NodeConfig, which holds the token. Its end tells the node to exit.
Bytes in the other direction report that the node has imported its code, or got SIGTERM.
"""

import asyncio
import errno
import logging
import os
import secrets
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

import msgspec
from msgspec.structs import replace

from stepmark.errors import StepmarkError
from stepmark.protocol.config import NodeConfig, ProcessRole, digest_join_list
from stepmark.protocol.descendants import compute_tag, kill_tagged, tag_descendants
from stepmark.protocol.limits import describe_limit
from stepmark.protocol.packing import is_repair_agent
from stepmark.protocol.process import bind_to_parent, call_at_parent_exit
from stepmark.quorum.envelope import retain_earlier_format
from stepmark.quorum.messages import NodeInfo
from stepmark.transport.sockets import receive_message

PERMANENT_FAILURE_EXIT_CODE = os.EX_CONFIG
IMPORTED_REPORT, SIGTERM_REPORT = b"I", b"T"


class Node(Protocol):
    async def run(self, listener: socket.socket) -> None: ...

    def close(self) -> None: ...


class _Shutdown(Exception):
    """Cancels the node's other tasks."""


def _import_node_class(
    role: ProcessRole, has_worker: bool
) -> Callable[[NodeConfig, NodeInfo, asyncio.TaskGroup], Node]:
    if role == "storage":
        from stepmark.storage.startup import StorageProcess

        return StorageProcess
    if role == "coordinator":
        from stepmark.coordinator.node import CoordinatorNode

        return CoordinatorNode
    if role == "relay":
        from stepmark.relay.node import RelayNode

        return RelayNode
    if not has_worker:
        from stepmark.agent.repair_node import RepairNode

        return RepairNode
    from stepmark.agent.node import AgentNode

    return AgentNode


async def _run_witness(config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup) -> None:
    from stepmark.storage.startup import create_witness

    witness = await create_witness(config, info, tasks)
    await witness.send_heartbeats()


def _create_process_id() -> int:
    return 1 + secrets.randbits(62)


async def _run_node(config: NodeConfig, launcher: socket.socket) -> None:
    info = NodeInfo(
        _create_process_id(),
        config.launch_id,
        config.name,
        config.machine,
        config.failure_domain,
        config.address,
        os.getpid(),
        config.data_dir,
        has_target=config.job.target is not None,
        coordinator_address=config.coordinator_address,
        is_copy=config.is_copy,
        shares_archive=config.shares_archive,
    )
    info = replace(info, job_id=config.job_id, join_digest=digest_join_list(config.coordinators))
    exit_code = 0
    try:
        async with asyncio.TaskGroup() as tasks:
            has_worker = info.has_target and not is_repair_agent(info.name)
            node_class = _import_node_class(config.role, has_worker)
            with suppress(ConnectionError):
                launcher.send(IMPORTED_REPORT)
            node = node_class(config, info, tasks)
            tasks.create_task(node.run(socket.socket(fileno=config.listener_descriptor)))
            for name, directory in config.witnesses:
                witness = replace(
                    info, process_id=_create_process_id(), name=name, data_dir=directory
                )
                tasks.create_task(_run_witness(config, witness, tasks))
            launcher.setblocking(False)
            with suppress(ConnectionResetError):  # The launcher left a report unread.
                await asyncio.get_running_loop().sock_recv(launcher, 1)
            raise _Shutdown
    except* _Shutdown:
        await asyncio.to_thread(node.close)
    except* StepmarkError as errors:
        logging.error("%s", errors.exceptions[0])
        exit_code = PERMANENT_FAILURE_EXIT_CODE
    except* Exception as errors:
        error = errors.exceptions[0]
        if describe_limit(error) or (isinstance(error, OSError) and error.errno == errno.EFBIG):
            logging.error("%s%s", error, describe_limit(error))
            exit_code = PERMANENT_FAILURE_EXIT_CODE
        else:
            logging.exception("the node failed, and will be restarted%s", describe_limit(error))
            exit_code = 1
    os._exit(exit_code)  # Transfer threads may be blocked on a silent peer.


def main() -> None:
    bind_to_parent()
    launcher = socket.socket(fileno=sys.stdin.fileno())

    def report_sigterm(*_: object) -> None:
        with suppress(OSError):
            launcher.send(SIGTERM_REPORT, socket.MSG_DONTWAIT)

    signal.signal(signal.SIGTERM, report_sigterm)
    config = receive_message(launcher, msgspec.msgpack.Decoder(NodeConfig))
    logging.basicConfig(format=f"[{config.name.replace('%', '%%')}] %(message)s")
    if config.retains_format:
        retain_earlier_format()
    if config.role == "agent":  # As long as the launcher lives, it kills them instead.
        tag_descendants(tag := compute_tag(config.launch_id, os.getpid()))
        call_at_parent_exit(lambda: kill_tagged([tag]))
    asyncio.run(_run_node(config, launcher))
