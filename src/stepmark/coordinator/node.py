"""The I/O layer of a coordinator."""

import asyncio
import gc
import logging
import math
import random
import socket
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from stepmark.coordinator.archive.heartbeat_writer import HeartbeatWriter
from stepmark.coordinator.connections import MachineConnections
from stepmark.coordinator.events import LogEvent
from stepmark.coordinator.machine import CoordinatorMachine
from stepmark.coordinator.spool import DiskSpool
from stepmark.protocol.actions import Publish
from stepmark.protocol.config import EVENT_LOG_NAME, JobConfig, NodeConfig
from stepmark.protocol.control import (
    FINAL_STATES,
    Command,
    CoordinatorList,
    CoordinatorReport,
    JobStatus,
    RecordReply,
    RecordRequest,
    StatusRequest,
)
from stepmark.protocol.logs import MAX_EVENT_LOG_BYTES, append_line
from stepmark.protocol.relay import MachineReport, StorageReply
from stepmark.quorum.messages import NodeInfo
from stepmark.quorum.record import ControlRecord
from stepmark.transport.resolver import describe_server_failure, is_ip_address
from stepmark.transport.streams import Channel, CoordinatorLinks, serve_channels

ADVANCE_GAP_FACTOR = 3
"""The wait after each advance(), as a multiple of its duration, so that reports are batched."""
MIN_GAP_SECONDS = 1e-6
"""A sleep of 0 would start no timer."""
TICK_SECONDS = 0.1
TICK_INTERVAL_FACTOR = 4
"""The wait for a tick that no message has called for, as a multiple of the last one's duration."""
READ_BATCH_SECONDS = 0.02
READ_BATCH_MINIMUM_WORKERS = 64
GC_THRESHOLDS = (500_000, 2, 2)
"""The first is above the object count of a burst of reports, so that none starts a collection."""
ACCEPT_ERROR_SECONDS = 10.0
"""For this long, the status names a failure to accept a connection."""
NAME_CHECK_SECONDS = 5.0
OWNER_TIMEOUT_SECONDS = 60.0
"""A later answer of the archive's store is ignored, because it could stop a job in mid-run."""
Request = MachineReport | StorageReply | CoordinatorReport | Command | StatusRequest | RecordRequest
_DECODER: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
ReplyT = TypeVar("ReplyT", JobStatus, RecordReply)
logger = logging.getLogger(__name__)


def choose_tick_delays(
    duration_seconds: float, heartbeat_seconds: float, is_idle: bool
) -> tuple[float, float]:
    """Return the wait after a tick, and the further wait unless a message is urgent."""
    timeout = max(TICK_SECONDS, is_idle * heartbeat_seconds / 2)
    timeout = min(max(timeout, TICK_INTERVAL_FACTOR * duration_seconds), heartbeat_seconds)
    return min(0.05, ADVANCE_GAP_FACTOR * duration_seconds), timeout


def _read_import_source(
    job: JobConfig, checks_destination: bool = False
) -> tuple[ControlRecord | None, str]:
    """Return the record that a new job starts from, or why its archive cannot be read."""
    if not (job.create and job.archive_url):
        return None, ""
    from stepmark.parts.archive import read_import_record  # Slow to import.
    from stepmark.parts.archive_heartbeat import check_import_destination

    try:
        if checks_destination:
            check_import_destination(job.archive_destination)
        return read_import_record(job.archive_url, job.archive_step), ""
    except Exception as error:  # Backends share no base class.
        return None, str(error) or repr(error)


class CoordinatorNode:
    _accept_error: tuple[float, str] = (-math.inf, "")
    """The time and the cause of the last failure to accept a connection."""
    _name_server_error = ""

    def __init__(self, config: NodeConfig, info: NodeInfo, tasks: asyncio.TaskGroup) -> None:
        self._config = config
        self._tasks = tasks
        Path(config.data_dir).mkdir(parents=True, exist_ok=True)
        archived, archive_error = _read_import_source(config.job)
        if archive_error:
            logger.warning("this machine can only join a job that exists: %s", archive_error)
        self._is_reading_archive = False
        self._archive_heartbeat = HeartbeatWriter(config.job.failure_timeout)
        self._machine = CoordinatorMachine(
            info,
            config.job,
            config.join_index,
            random.Random(),
            archived,
            len(config.coordinators),
            archive_error,
            config.coordinators,
        )
        self._machine.proposer.set_spool(DiskSpool(config.data_dir).store_content)
        self._connections: MachineConnections[Channel] = MachineConnections(self._machine)
        self._peer_channels: dict[int, Channel] = {}
        """Of the other coordinators, by process id."""
        self._wake = asyncio.Event()
        self._tick_ended = asyncio.Event()
        self._is_idle = False
        self._polled_status: JobStatus | None = None
        self._status_deadline = 0.0
        self._event_writer = ThreadPoolExecutor(1)
        self._links: CoordinatorLinks[CoordinatorList] = CoordinatorLinks(
            tasks,
            config.coordinators,
            config.credentials,
            config.job.failure_timeout,
            msgspec.msgpack.Decoder(CoordinatorList),
            self._handle_coordinator_list,
            lambda channel, _: channel.send(self._machine.create_report()),
        )

    async def run(self, listener: socket.socket) -> None:
        gc.set_threshold(*GC_THRESHOLDS)
        if self._config.job.target and (url := self._config.job.archive_destination):
            loop = asyncio.get_running_loop()
            threading.Thread(target=self._read_archive_owner, args=(url, loop), daemon=True).start()
        if hosts := [host for host, _ in self._config.coordinators if not is_ip_address(host)]:
            threading.Thread(target=self._check_name_server, args=(hosts,), daemon=True).start()
        credentials, timeout = self._config.credentials, self._config.job.failure_timeout
        await serve_channels(
            listener,
            credentials,
            self._serve_channel,
            self._tasks,
            timeout,
            self._observe_accept_error,
        )
        self._tasks.create_task(self._send_heartbeats())
        if self._config.job.workers >= READ_BATCH_MINIMUM_WORKERS:
            self._tasks.create_task(self._batch_reads())
        heartbeat_seconds = self._config.job.heartbeat_seconds
        while True:
            self._wake.clear()
            start_time, start_cpu_time = time.monotonic(), time.thread_time()
            self._handle_tick(start_time)
            self._tick_ended.set()
            self._tick_ended.clear()
            self._is_idle = self._machine.is_idle(start_time)
            seconds = time.thread_time() - start_cpu_time
            gap_seconds, timeout = choose_tick_delays(seconds, heartbeat_seconds, self._is_idle)
            self._machine.set_read_time(await self._wait_for_tick(gap_seconds, timeout))

    async def _wait_for_tick(self, gap_seconds: float, timeout: float) -> float:
        """Return the time of the last timer. The event loop reads every socket before a timer.

        That may take seconds if this process is short of CPU time.
        """
        read_time = time.monotonic() + gap_seconds
        await asyncio.sleep(max(gap_seconds, MIN_GAP_SECONDS))
        deadline = time.monotonic() + timeout
        try:
            async with asyncio.timeout(timeout):
                await self._wake.wait()
        except TimeoutError:
            return deadline
        return read_time

    def close(self) -> None:
        self._event_writer.shutdown()

    def _handle_coordinator_list(self, message: CoordinatorList, _: Channel) -> None:
        self._machine.other_jobs.joined_job_ids.add(message.job_id)
        self._links.add_addresses(message.coordinators)

    def _read_archive_owner(self, url: str, loop: asyncio.AbstractEventLoop) -> None:
        """Nothing waits for this thread, so an unreachable store delays no step and no exit."""
        from stepmark.parts.archive_update import read_archive_owner  # Slow to import.
        from stepmark.parts.external_directory import open_external_directory

        deadline = time.monotonic() + OWNER_TIMEOUT_SECONDS
        with suppress(Exception):  # The first copy reports it. Backends share no base class.
            owner = read_archive_owner(open_external_directory(url, max_retries=2))
            if time.monotonic() < deadline:
                loop.call_soon_threadsafe(self._machine.context.launch.set_archive_owner, owner)

    def _refresh_archive(self, loop: asyncio.AbstractEventLoop) -> None:
        """Its owner must be as new as its record, or the job would not match it."""

        def apply_result(archived: ControlRecord | None, error: str) -> None:
            self._machine.set_archive(time.monotonic(), archived, error)
            self._is_reading_archive = False
            self._wake.set()

        is_local = self._config.relay is None  # Its launcher has checked the destination.
        result = _read_import_source(self._config.job, checks_destination=not is_local)
        loop.call_soon_threadsafe(self._machine.context.launch.set_archive_owner, None)
        loop.call_soon_threadsafe(apply_result, *result)
        if url := self._config.job.archive_destination:
            self._read_archive_owner(url, loop)

    def _handle_tick(self, now: float) -> None:
        if self._machine.needs_archive_read() and not self._is_reading_archive:
            self._is_reading_archive, loop = True, asyncio.get_running_loop()
            threading.Thread(target=self._refresh_archive, args=(loop,), daemon=True).start()
        self._machine.context.observe_wall_clock(now, time.time())
        self._polled_status = None
        for action in self._connections.handle_tick(now):
            if isinstance(action, LogEvent):
                entry = {"time": action.unix_time, "event": action.name}
                future = self._event_writer.submit(self._append_event, entry | action.fields)
                future.add_done_callback(Future.result)  # Logs an unexpected exception.
            elif isinstance(action, Publish):
                self._links.publish(action.message)
            else:
                action.key.send(*action.messages)
        if self._archive_heartbeat.is_due(now) and (
            record := self._machine.get_archiving_record(now)
        ):
            self._archive_heartbeat.start_renewal(now, record)

    def _append_event(self, entry: dict[str, object]) -> None:
        if not self._config.owns_run_directory():
            return
        try:
            path, data = Path(self._config.run_dir, EVENT_LOG_NAME), msgspec.json.encode(entry)
            append_line(path, data, MAX_EVENT_LOG_BYTES, must_sync=True)
        except OSError as error:
            logger.warning("cannot write the event log: %s", error)

    async def _batch_reads(self) -> None:
        """Block the idle event loop, because waking for a heartbeat costs more than handling it."""
        read_time = 0.0
        while True:
            if self._is_idle and not self._wake.is_set():
                time.sleep(max(0.0, read_time + READ_BATCH_SECONDS - time.monotonic()))
                read_time = time.monotonic()
                await asyncio.sleep(READ_BATCH_SECONDS / 50)
            else:
                await asyncio.sleep(TICK_SECONDS)

    async def _send_heartbeats(self) -> None:
        while True:
            await asyncio.sleep(self._config.job.retry_seconds)
            addresses = (*self._machine.list_report_addresses(), *self._config.read_coordinators())
            self._links.update_addresses(addresses)
            self._links.publish(self._machine.create_report())
            self._connections.measure_round_trip(Channel.read_round_trip_seconds)
            now = time.monotonic()
            for channel in self._connections.check_silent_agents(now):
                acknowledgement_time = now - channel.read_acknowledgement_age()
                self._connections.handle_acknowledgement(channel, acknowledgement_time)
                channel.send(CoordinatorList(()))

    def _get_polled_status(self, now: float) -> JobStatus:
        """A status takes linear time, and every launcher polls. A pause expires the cached one."""
        if self._polled_status is None or now > self._status_deadline:
            self._polled_status = self._create_status(now, include_nodes=False)
            self._status_deadline = now + self._config.job.heartbeat_seconds / 2
        return self._polled_status

    async def _answer_command(
        self, channel: Channel, request: StatusRequest | RecordRequest
    ) -> None:
        """The reply claims a quorum only if one has answered since the request."""
        is_confirmed, now = await self._confirm_quorum(), time.monotonic()
        reply = (
            self._create_status(now, include_nodes=True)
            if isinstance(request, StatusRequest)
            else self._add_wait_advice(now, self._machine.get_record(now))
        )
        channel.send(msgspec.structs.replace(reply, has_quorum=reply.has_quorum and is_confirmed))

    async def _confirm_quorum(self) -> bool:
        if (probe := self._machine.start_probe(time.monotonic())) is None:
            return False
        self._wake.set()
        with suppress(TimeoutError):
            async with asyncio.timeout(self._config.job.failure_timeout):
                while not self._machine.is_probe_confirmed(probe):
                    if not self._machine.may_confirm_probe(time.monotonic()):
                        return False
                    await self._tick_ended.wait()
                return True
        return False

    def _observe_accept_error(self, cause: str) -> None:
        self._accept_error = time.monotonic(), cause

    def _check_name_server(self, hosts: list[str]) -> None:
        """Processes with cached addresses do not notice its failure, which blocks each new one."""
        while True:
            self._name_server_error = describe_server_failure(hosts)
            time.sleep(NAME_CHECK_SECONDS)

    def _create_status(self, now: float, include_nodes: bool) -> JobStatus:
        status = self._add_wait_advice(now, self._machine.get_status(now, include_nodes))
        error_time, cause = self._accept_error
        is_recent = now - error_time <= ACCEPT_ERROR_SECONDS
        error = f"cannot accept a connection: {cause}" if is_recent else self._name_server_error
        if status.state in FINAL_STATES or not error:
            return status
        message = "; ".join(filter(None, (status.message, f"{self._config.name} {error}")))
        return msgspec.structs.replace(status, message=message)

    def _add_wait_advice(self, now: float, reply: ReplyT) -> ReplyT:
        """A command has no --failure-timeout, and cannot tell a slow leader from a lost one."""
        return msgspec.structs.replace(
            reply,
            hears_leader=self._machine.hears_leader(now),
            failure_timeout=self._config.job.failure_timeout,
        )

    async def _serve_channel(self, channel: Channel) -> None:
        machine = self._machine
        process_id: int | None = None

        def handle_request(message: Request) -> None:
            nonlocal process_id
            now = time.monotonic()
            if isinstance(message, MachineReport):
                if self._connections.handle_report(now, channel, message):
                    self._wake.set()
            elif isinstance(message, StatusRequest) and not message.include_nodes:
                channel.send(self._get_polled_status(now))
            elif isinstance(message, StatusRequest | RecordRequest):
                self._tasks.create_task(self._answer_command(channel, message))
            else:
                if process_id is None and isinstance(message, CoordinatorReport):
                    process_id = message.info.process_id
                    self._peer_channels[process_id] = channel
                # A signalled launcher repeats its notice, and only a tick applies it.
                if isinstance(message, Command) and not message.is_forced:
                    self._polled_status = None
                if machine.handle_message(now, message):
                    self._wake.set()
                if (
                    isinstance(message, CoordinatorReport)
                    and message.info.process_id not in machine.other_jobs
                ):
                    self._links.add_addresses([message.info.address])
                    channel.send(machine.get_coordinator_list())

        await channel.dispatch_messages(_DECODER, handle_request)
        self._connections.handle_disconnect(time.monotonic(), channel)
        if process_id is not None and self._peer_channels.get(process_id) is channel:
            del self._peer_channels[process_id]
            machine.handle_disconnect(process_id)
        self._wake.set()
