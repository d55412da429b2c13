"""The I/O layer of a storage node, and of a witness, which gets no fragments."""

import asyncio
import logging
import os
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from stepmark.files import is_directory_deleted
from stepmark.protocol.actions import Publish, Reply
from stepmark.protocol.config import NodeConfig
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.messages import (
    RELAY_FAN_OUT,
    ConfirmFragments,
    MessageToStorage,
    NodeInfo,
    ReadManifests,
    StorageDirective,
    WriteRecord,
)
from stepmark.relay.messages import Disconnected, Received
from stepmark.relay.uplink import Uplink
from stepmark.storage import control_files
from stepmark.storage.backups import create_backup
from stepmark.storage.file_system_id import read_file_system_id
from stepmark.storage.fragment_server import FragmentServer
from stepmark.storage.fragment_store import FragmentStore
from stepmark.storage.machine import (
    ApplyCommit,
    CreateBackup,
    PersistState,
    Relay,
    ServeManifests,
    StorageAction,
    StorageMachine,
    VerifyFragments,
)
from stepmark.storage.manifest_client import request_manifests
from stepmark.storage.manifest_directory import ManifestDirectory
from stepmark.storage.manifest_replica import PullManifests
from stepmark.storage.manifest_store import (
    DeleteManifests,
    ManifestStore,
    SyncManifests,
    SyncResult,
)
from stepmark.storage.validation import find_write_problem
from stepmark.storage.warning_log import WarningLog
from stepmark.transport.pool import ConnectionPool
from stepmark.transport.sockets import Address, send_message
from stepmark.transport.streams import call_in_task_group

logger = logging.getLogger(__name__)
CAPACITY_SECONDS = 30.0


class StorageNode:
    def __init__(
        self,
        config: NodeConfig,
        info: NodeInfo,
        tasks: asyncio.TaskGroup,
        state: AcceptorState,
        staging_dir: Path,
        is_witness: bool,
    ) -> None:
        self._config = config
        self._tasks = tasks
        self._warnings = WarningLog(logger)
        self._data_dir = Path(info.data_dir)
        self._staging_dir = staging_dir
        self._store = FragmentStore(self._data_dir)
        timeout, damaged = config.job.failure_timeout, self._store.restore_damaged_files()
        self._machine = StorageMachine(
            info, state, self._store.list_fragments(), timeout, is_witness
        )
        self._machine.unreadable.update(damaged)
        self._lock = threading.Lock()
        self._leader_address: Address | None = None
        self._state_writer = ThreadPoolExecutor(1)
        self._collector = ThreadPoolExecutor(1)
        self._manifests = ManifestStore(ManifestDirectory(self._data_dir, staging_dir))
        self._manifest_writer = ThreadPoolExecutor(1)
        self._relay_senders = ThreadPoolExecutor(RELAY_FAN_OUT)
        self._relay_pool = ConnectionPool(config.credentials)
        self._call_in_loop = partial(call_in_task_group, asyncio.get_running_loop(), tasks)
        self._server = FragmentServer(
            config,
            self._store,
            self._manifests,
            self._machine,
            self._lock,
            lambda write: self._call_in_loop(self._handle_message, write, None),
        )
        self._uplink = Uplink(config, tasks, self._handle_event)

    async def run(self, listener: socket.socket) -> None:
        self._server.start(listener)
        self._tasks.create_task(self._measure_capacity())
        await self.send_heartbeats()

    async def send_heartbeats(self) -> None:
        threading.Thread(target=self._probe_disk_periodically, daemon=True).start()
        while True:
            self._dispatch_event(self._machine.handle_tick)
            await self._uplink.wait_for_heartbeat(self._config.job.retry_seconds)

    def close(self) -> None:
        """Call it after the node's tasks have ended."""
        self._state_writer.shutdown()
        if (state := self._machine.acceptor.get_final_state()) != self._machine.acceptor.durable:
            self._write_state(state)
        self._collector.shutdown()
        self._manifest_writer.shutdown()

    async def _measure_capacity(self) -> None:
        while True:
            with suppress(OSError):
                lookup = self._collector.submit(read_file_system_id, self._store.data_dir)
                self._machine.file_system_id = await asyncio.wrap_future(lookup)
            with suppress(OSError):
                measurement = self._collector.submit(self._store.measure_capacity)
                self._machine.capacity_bytes = await asyncio.wrap_future(measurement)
            await asyncio.sleep(CAPACITY_SECONDS)

    def _probe_disk_periodically(self) -> None:
        """A node that writes no record would otherwise never notice that its disk hangs."""
        job, health, read_time = self._config.job, self._machine.health, time.monotonic()
        while True:
            with self._lock:
                health.begin_operation("read")
            self._exit_if_wiped()
            error = ""
            if time.monotonic() >= read_time:
                try:
                    control_files.probe_state(self._data_dir)
                    self._server.verifier.probe_active_fragments()
                    if self._store.is_full():
                        health.refuse_fragments()
                    read_time = time.monotonic() + job.failure_timeout
                except OSError as failure:
                    error = str(failure)
            with self._lock:
                health.end_operation("read", error)
            time.sleep(job.retry_seconds)

    def _exit_if_wiped(self) -> None:
        """The next process reads what is left, and gets a new identity if the vote is gone."""
        if not self._store.has_directories() or is_directory_deleted(self._staging_dir):
            logger.error("restarting, because %s was wiped or taken over", self._data_dir)
            os._exit(1)

    def _handle_event(self, event: Received | Disconnected) -> None:
        if isinstance(event, Received):
            if isinstance(event.message, MessageToStorage):
                self._handle_message(event.message, event.coordinator)
        elif event.coordinator in (None, self._leader_address):
            self._dispatch_event(self._machine.handle_leader_disconnected)

    def _handle_message(self, message: MessageToStorage, sender: Address | None) -> None:
        write = self._machine.expand_write(message) if isinstance(message, WriteRecord) else None
        if write and (problem := find_write_problem(write)):
            self._warnings.log_warning("refused a record of %s: %s", write.version, problem)
            return
        self._dispatch_event(partial(self._machine.handle_message, message=message), sender)
        if isinstance(message, StorageDirective):
            state = self._machine.acceptor.state
            if message.coordinator_id == state.promised_to:
                self._leader_address = sender

    def _dispatch_event(
        self, handle: Callable[[float], list[StorageAction]], sender: Address | None = None
    ) -> None:
        with self._lock:
            actions = handle(time.monotonic())
        for action in actions:
            match action:
                case Publish():
                    self._uplink.publish_report(action.message)
                case Reply() if sender:
                    self._uplink.send_reply(sender, action.message)
                case PersistState():
                    self._tasks.create_task(self._persist_state(action.state))
                case CreateBackup():
                    self._tasks.create_task(self._create_backup(action))
                case VerifyFragments():
                    self._tasks.create_task(self._verify_fragments(action.request, sender))
                case ApplyCommit():
                    future = self._collector.submit(self._apply_commit, action)
                    future.add_done_callback(Future.result)  # Logs an unexpected exception.
                case SyncManifests():
                    sync = self._manifest_writer.submit(self._manifests.sync_files, action)
                    self._tasks.create_task(self._finish_manifest_sync(action, sync))
                case DeleteManifests():
                    future = self._manifest_writer.submit(self._delete_manifests, action)
                    future.add_done_callback(Future.result)
                case PullManifests():
                    self._start_daemon_thread(self._pull_manifests, action)
                case ServeManifests() if sender:
                    self._start_daemon_thread(self._serve_manifests, action.request, sender)
                case Relay():
                    future = self._relay_senders.submit(
                        self._relay_message, action, time.monotonic()
                    )
                    future.add_done_callback(Future.result)

    async def _persist_state(self, state: AcceptorState) -> None:
        error = await asyncio.wrap_future(self._state_writer.submit(self._write_state, state))
        persisted = None if error else state
        self._dispatch_event(partial(self._machine.handle_persisted, state=persisted, error=error))

    async def _create_backup(self, action: CreateBackup) -> None:
        arguments = (self._data_dir, self._staging_dir, action.version, action.is_late)
        try:
            path = await asyncio.wrap_future(self._state_writer.submit(create_backup, *arguments))
        except OSError as error:
            path = None
            self._warnings.log_warning("cannot back up %s: %s", self._data_dir, error)
        else:
            logger.warning(
                "%s %s, or the job runs on directories from a copy; its contents "
                "are kept in %s, which you can delete if the job's history is the right one",
                self._data_dir,
                "has missed the start of this launch" if action.is_late else "is an old image",
                path,
            )
        handle = partial(self._machine.handle_backup_finished, has_succeeded=path is not None)
        self._dispatch_event(handle)

    async def _verify_fragments(self, request: ConfirmFragments, sender: Address | None) -> None:
        if await self._server.verifier.verify_fragments(request):
            self._dispatch_event(partial(self._machine.handle_verified, request=request), sender)

    async def _finish_manifest_sync(self, action: SyncManifests, sync: Future[SyncResult]) -> None:
        if (result := await asyncio.wrap_future(sync)).error:
            await asyncio.wrap_future(self._collector.submit(self._handle_manifest_error, result))
        handle = partial(self._machine.handle_manifests_synced, action=action, result=result)
        self._dispatch_event(handle)

    def _handle_manifest_error(self, result: SyncResult) -> None:
        self._exit_if_wiped()
        self._warnings.log_warning("cannot store the manifest files: %s", result.error)
        self._store.release_free_files()

    def _delete_manifests(self, action: DeleteManifests) -> None:
        try:
            self._manifests.delete_retired_files(action)
        except OSError as error:
            self._warnings.log_warning("cannot delete a retired manifest file: %s", error)

    def _start_daemon_thread(self, target: Callable[..., None], *arguments: object) -> None:
        """A silent peer or disk must not delay the exit."""
        threading.Thread(target=target, args=arguments, daemon=True).start()

    def _pull_manifests(self, action: PullManifests) -> None:
        contents: tuple[bytes, ...] = ()
        with suppress(OSError):
            timeout = self._config.job.failure_timeout
            contents = request_manifests(self._relay_pool, action.address, timeout, action.request)
        handle = partial(self._machine.handle_manifests_pulled, contents=contents)
        self._call_in_loop(self._dispatch_event, handle)

    def _serve_manifests(self, request: ReadManifests, sender: Address) -> None:
        self._call_in_loop(self._uplink.send_reply, sender, self._manifests.read_files(request))

    def _write_state(self, state: AcceptorState) -> str:
        """Return the error, or an empty string."""
        try:
            control_files.write_state(self._data_dir, state, self._staging_dir)
        except OSError as error:
            self._exit_if_wiped()
            self._warnings.log_warning("cannot write the control record: %s", error)
            self._store.release_free_files()
            return str(error) or repr(error)
        return ""

    def _apply_commit(self, action: ApplyCommit) -> None:
        try:
            try:
                control_files.write_committed_record(
                    self._data_dir, action.encoded_record, self._staging_dir
                )
            finally:
                self._store.delete(action.retired)
            if action.job_has_ended:
                self._store.release_free_files()
        except OSError as error:
            self._warnings.log_warning("cannot apply a commit: %s", error)

    def _relay_message(self, action: Relay, queued_time: float) -> None:
        """Best effort: after retry_seconds the coordinator sends the record itself."""
        job = self._config.job
        if time.monotonic() - queued_time < job.retry_seconds:
            with (
                suppress(OSError),
                self._relay_pool.borrow_connection(
                    action.address, job.failure_timeout
                ) as connection,
            ):
                send_message(connection, action.message)
