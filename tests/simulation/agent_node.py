"""The simulated counterpart of stepmark.agent.node."""

import signal
from collections.abc import Callable, Iterator

from stepmark.agent.actions import (
    CancelTransfer,
    KillWorker,
    StartArchiveTask,
    StartRelease,
    StartRestore,
    StartRewrite,
    StartSave,
    StartSeal,
    StartUnitListing,
    StartUpload,
    StartVerification,
)
from stepmark.agent.buffer_content import BufferContent, BufferIndex
from stepmark.agent.machine import AgentMachine
from stepmark.agent.prestart import MEMORY_ERROR, PrestartPolicy
from stepmark.protocol.actions import Publish
from stepmark.protocol.launch import extract_options
from stepmark.protocol.prestart import SetupComplete
from stepmark.protocol.worker import ProgressMessage, WorkerDirective
from tests.simulation.archive_model import run_archive_task
from tests.simulation.disk_snapshot_model import get_snapshot_files
from tests.simulation.network import Node
from tests.simulation.transfer_model import Transfers
from tests.simulation.worker_model import LOADED, WorkerProcess


class AgentNode(Node):
    def __init__(self, cluster, host) -> None:
        super().__init__(cluster, host, "agent")
        config = cluster.config
        if host.buffer_index is None:
            count = max(2, config.snapshot_buffers) if config.uses_local_snapshots else 2
            host.buffers = [(b"", b"")] * count
        index = host.buffer_index or BufferIndex(contents=(BufferContent(),) * len(host.buffers))
        self.machine = AgentMachine(
            self.info,
            config.failure_timeout,
            index,
            config.speed_sample_seconds,
            extract_options(config),
            PrestartPolicy(config, new_job_versions={}),
        )
        self.buffers = host.buffers
        """Each holds a part and the output that is sealed with it."""
        self.files = get_snapshot_files(host)
        self.files.update_machine(self)
        self.transfers = Transfers(self)
        self.worker = WorkerProcess(self)
        self.standby = None
        """Only a prestarted one has a process."""
        # A constant delay keeps the order of the socket pair.
        self._pipe_seconds = cluster.rng.choice((0.0001, 0.002, 0.05))
        self.call_periodically(cluster.config.heartbeat_seconds, self._handle_tick)

    def handle_message(self, source, directive) -> None:
        actions = self.machine.handle_directive(self.read_clock(), directive)
        if self.machine.directive is directive:
            for task in (directive.archive_task, directive.restore, directive.rewrite):
                self.transfers.update_holders(task.holders if task else ())
            self._execute_actions(actions)

    def send_from_worker(self, message) -> None:
        self.call_later(self._pipe_seconds, self._handle_worker_message, message)

    def send_from_setup(self, sender, message) -> None:
        """The sender may be promoted or discarded before the message arrives."""

        def handle_message() -> None:
            policy = self.machine.prestart
            if sender is self.worker:
                self._handle_worker_message(message)
            elif sender is self.standby and isinstance(message, SetupComplete):
                policy.observe_setup(message, policy.standby)
            elif sender is self.standby:
                self.drop_standby(message.reason)

        self.call_later(self._pipe_seconds, handle_message)

    def drop_standby(self, reason: str) -> None:
        self.standby.kill()
        self.standby, self.machine.standby_is_ready = None, False
        self.machine.prestart.drop_standby(self.machine.directive, reason)

    def kill_worker(self, exit_code: int = -signal.SIGKILL) -> None:
        if self.worker.is_alive:
            self.worker.kill()
            self.call_later(self._pipe_seconds + 0.001, self._handle_exit, exit_code)

    def kill(self) -> None:
        super().kill()
        self.worker.kill()
        if self.standby:
            self.standby.kill()

    def _prestart_standby(self) -> None:
        machine, policy = self.machine, self.machine.prestart
        policy.is_memory_short = self.host in self.cluster.prestart_model.hosts_without_memory
        if self.standby and policy.is_memory_short:
            self.drop_standby(MEMORY_ERROR)
        elif machine.standby_is_ready and (
            forecast := policy.start_standby(self.read_clock(), machine.directive)
        ):
            self.standby = WorkerProcess(self, is_standby=True)
            self.standby.call_later(0.0, self.standby.receive, WorkerDirective(forecast=forecast))

    def _handle_tick(self) -> None:
        progress = self.worker.read_progress()
        self.machine.standby_is_ready |= progress.activity == "stepping" and progress.step % 4 == 3
        self._prestart_standby()
        self.files.update_machine(self)
        self.machine.steal_fraction = self.host.steal_fraction
        self._execute_actions(self.machine.handle_tick(self.read_clock(), progress))
        if self.worker.waiting_for >= 0:  # A partition may have ended, or a peer died.
            self.worker.call_later(0.0, self.worker.wake)

    def _handle_worker_message(self, message) -> None:
        self._execute_actions(self.machine.handle_worker_message(self.read_clock(), message))
        if isinstance(message, ProgressMessage):
            self._handle_tick()

    def _handle_exit(self, exit_code: int) -> None:
        step, has_standby = self.worker.read_progress().step, self.machine.standby_is_ready
        self.worker, self.standby = self.standby or WorkerProcess(self, has_standby), None
        now, successor = self.read_clock(), LOADED if has_standby else None
        self._execute_actions(self.machine.handle_worker_exit(now, exit_code, step, successor))

    def _execute_actions(self, actions) -> None:
        machine, transfers = self.machine, self.transfers
        for action in actions:
            match action:
                case Publish():
                    self.publish(action.message)
                case WorkerDirective():
                    self.worker.call_later(self._pipe_seconds, self.worker.receive, action)
                case KillWorker():
                    self.kill_worker()
                case CancelTransfer():
                    if machine.directive.is_last and action.task not in transfers.cancelled:
                        self._log_event("early_cancel", task=action.task)
                    transfers.cancelled.add(action.task)
                case BufferIndex() if self.cluster.config.uses_local_snapshots:
                    self.host.buffer_index = action
                case StartSeal():
                    self._start_task(
                        "seal", transfers.seal_snapshot(action), machine.handle_upload_done
                    )
                case StartUnitListing():
                    work = transfers.list_unit_ids(action)
                    self._start_task("upload", work, machine.handle_upload_done)
                case StartUpload():
                    if local := machine.directive.local_snapshot:
                        self.cluster.checker.observe_set_upload(
                            local.generation, action.snapshot.generation
                        )
                    self._start_task(
                        "upload", transfers.upload_part(action), machine.handle_upload_done
                    )
                case StartVerification():
                    work = transfers.verify_buffer(action)
                    self._start_task("verification", work, machine.handle_verification_done)
                case StartSave() | StartRelease():
                    work = self.files.evict_buffer(self, action)
                    self._start_task("eviction", work, machine.handle_eviction_done)
                case StartRewrite():
                    self._start_task(
                        "rewrite", transfers.rewrite_object(action), machine.handle_rewrite_done
                    )
                case StartArchiveTask():
                    work = run_archive_task(self, action.task)
                    self._start_task("archive", work, machine.handle_archive_done)
                case StartRestore():
                    if action.download and action.disk_index is None:
                        self._log_event("download", rank=action.restore.rank)
                    if action.download and machine.directive.is_last:
                        self._log_event("early_download", rank=action.restore.rank)
                    self._start_task(
                        "restore",
                        transfers.restore_part(action),
                        lambda now, result: machine.handle_restore_done(now, *result),
                    )

    def _log_event(self, name: str, **fields: object) -> None:
        self.cluster.log_event(self.info.name, name, **fields)

    def _start_task(self, task: str, work: Iterator[float], finish: Callable[..., list]) -> None:
        def run() -> Iterator[float]:
            result = yield from work
            self._execute_actions(finish(self.read_clock(), result))

        self.transfers.start_task(task)
        self.call_later(0.0, self.run_task, run())
