"""Keeps one process running for each node of this machine."""

import math
import os
import selectors
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from stepmark.disk_thread import DiskThread
from stepmark.errors import StepmarkError
from stepmark.launch.node_main import IMPORTED_REPORT, PERMANENT_FAILURE_EXIT_CODE, SIGTERM_REPORT
from stepmark.launch.wakeup import Wakeup
from stepmark.protocol.config import DISK_FILE_COUNT, AgentMemory, NodeConfig, ProcessRole
from stepmark.protocol.descendants import compute_tag, kill_tagged
from stepmark.protocol.limits import describe_limit
from stepmark.protocol.packing import is_repair_agent
from stepmark.protocol.process import PYTHON_COMMAND, is_suspended
from stepmark.reader.lease import RENEWAL_SECONDS, DirectoryLease
from stepmark.system_calls import create_memory_file, open_pidfd
from stepmark.transport.sockets import send_message

EXIT_TIMEOUT_SECONDS = 6.0
KILL_TIMEOUT_SECONDS = 30.0
"""SIGKILL does not end a process whose disk hangs. The launcher then leaves it behind."""
IMPORT_CRASH_LIMIT = 5
"""A node that crashes this often in a row before it has imported its code ends the launch."""
SIGTERM_GRACE_SECONDS = 1.0
"""A node that got SIGTERM is restarted, unless the launcher gets SIGTERM within this time too."""
SUSPENSION_LIMIT_SECONDS = 120.0
"""A process that stays stopped this long is killed and restarted, so that its slot is not lost."""


@dataclass(eq=False)
class _Slot:
    config: NodeConfig
    process: subprocess.Popen[bytes] | None = None
    connection: socket.socket | None = None
    exit_descriptor: int = -1
    start_time: float = 0.0
    restart_delay: float = 0.0
    running_time: float = 0.0
    """When the process was last seen not to be suspended."""
    sigterm_time: float | None = None
    crash_count: int = 0
    """Crashes since the node last imported its code."""


def _add_memory(config: NodeConfig) -> NodeConfig:
    if config.role != "agent" or config.job.target is None or is_repair_agent(config.name):
        return config
    # A download decodes in a second buffer, which takes no memory at other times.
    count = max(2, config.job.snapshot_buffers) if config.job.uses_local_snapshots else 2
    buffers = tuple(create_memory_file("stepmark-snapshot") for _ in range(count))
    index, digests = map(create_memory_file, ("stepmark-buffer-index", "stepmark-digests"))
    disk_files = _create_disk_files(config.run_dir)
    return replace(config, memory=AgentMemory(buffers, index, digests, disk_files))


def _bind_node(config: NodeConfig, job_id: int) -> NodeConfig:
    job = replace(config.job, create=False, accept_bare_majority=False)
    return replace(config, job=job, job_id=job_id)


def _create_disk_files(directory: str) -> tuple[int, ...]:
    """They stay empty while the machine has enough memory, and vanish with the launcher."""
    with suppress(OSError), ExitStack() as stack:
        create_file = partial(tempfile.TemporaryFile, dir=directory)
        files = [stack.enter_context(create_file()) for _ in range(DISK_FILE_COUNT)]
        return tuple(os.dup(file.fileno()) for file in files)
    return ()


def _list_memory_descriptors(config: NodeConfig) -> tuple[int, ...]:
    memory = config.memory
    return (*memory.buffers, memory.index, memory.digests, *memory.disk_files) if memory else ()


def _read_reports(slot: _Slot, now: float) -> None:
    assert slot.connection
    with suppress(BlockingIOError, ConnectionError):
        reports = slot.connection.recv(4096, socket.MSG_DONTWAIT)
        if IMPORTED_REPORT in reports:
            slot.crash_count = 0
        if SIGTERM_REPORT in reports:
            slot.sigterm_time = slot.sigterm_time or now


def _kill_processes(slots: Sequence[_Slot]) -> None:
    """A process group's id stays reserved until its leader is waited for."""
    processes = [(slot.config, slot.process.pid) for slot in slots if slot.process]
    # The groups are killed last, because a descendant may have to clean up after the others.
    for _, pid in processes:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    kill_tagged({compute_tag(c.launch_id, pid) for c, pid in processes if c.role == "agent"})
    for _, pid in processes:
        with suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)


def _wait_for_exits(slots: Sequence[_Slot], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    for slot in slots:
        with selectors.DefaultSelector() as selector:
            selector.register(slot.exit_descriptor, selectors.EVENT_READ)
            selector.select(max(0.0, deadline - time.monotonic()))


class Supervisor:
    """Use it from the main thread: the kernel ends a child when the starting thread ends."""

    def __init__(
        self, configs: Sequence[NodeConfig], log_descriptor: int, lease: DirectoryLease
    ) -> None:
        self._slots = [_Slot(_add_memory(config)) for config in configs]
        self._log_descriptor = log_descriptor
        self._selector = selectors.DefaultSelector()
        self._lease = lease
        self._disk_thread = DiskThread()
        self._lease_check: Future[None] | None = None
        self._job_id: int | None = None
        """None until bind_nodes."""
        self._poll_callback: Callable[[], None] | None = None
        self._suspension_check_time = self._lease_check_time = 0.0

    @contextmanager
    def call_in_polls(self, callback: Callable[[], None]) -> Iterator[None]:
        """Within the context, each poll_nodes first calls callback, which may add or stop nodes."""
        self._poll_callback = callback
        try:
            yield
        finally:
            self._poll_callback = None

    def watch_wakeup(self, wakeup: Wakeup) -> None:
        """Its notification ends the wait of poll_nodes."""
        self._selector.register(wakeup, selectors.EVENT_READ, wakeup)

    def poll_nodes(self, timeout_seconds: float, is_terminating: bool = False) -> None:
        """Start the nodes that are due, and wait for one to exit."""
        if self._poll_callback:
            self._poll_callback()
        now = time.monotonic()
        # A start checks the lease too, and needs the result of a check that took too long.
        next_start = min((s.start_time for s in self._slots if not s.process), default=math.inf)
        if now >= self._lease_check_time and next_start > now + RENEWAL_SECONDS:
            self._lease_check_time = now + RENEWAL_SECONDS
            self._check_lease()
        for slot in self._slots:
            if slot.process is None and now >= slot.start_time:
                self._start_node(slot)
            elif not is_terminating:
                self._kill_if_signalled(slot, now)
        if now >= self._suspension_check_time:
            self._suspension_check_time = now + SUSPENSION_LIMIT_SECONDS / 20
            self._kill_suspended(now)
        exited = self._wait_for_events(now, timeout_seconds)
        _kill_processes(exited)
        if exited:
            self._kill_suspended_relay()
        for slot in exited:
            _read_reports(slot, now)
            exit_code = self._reap_node(slot)
            if exit_code == PERMANENT_FAILURE_EXIT_CODE:
                raise StepmarkError(f"{slot.config.name} cannot run; its error is above")
            slot.crash_count += exit_code not in (-signal.SIGKILL, -signal.SIGTERM)
            if slot.crash_count >= IMPORT_CRASH_LIMIT:
                raise StepmarkError(
                    f"{slot.config.name} exits with code {exit_code} while it imports its "
                    f"libraries; its error is above{describe_limit(MemoryError())}"
                )
            is_crash_loop = time.monotonic() - slot.start_time < 1.0
            slot.restart_delay = min(2 * slot.restart_delay + 0.02, 5.0) if is_crash_loop else 0.0
            slot.start_time = time.monotonic() + slot.restart_delay

    def add_node(self, config: NodeConfig) -> None:
        if self._job_id is not None:
            config = _bind_node(config, self._job_id or config.job_id)
        self._slots.append(_Slot(_add_memory(config)))

    def remove_node(self, name: str) -> None:
        self._stop_slots([slot for slot in self._slots if slot.config.name == name], 0.0)

    def bind_nodes(self, job_id: int) -> None:
        """The job has had a leader, so --create and --accept-bare-majority are spent.

        A node that restarts accepts only job_id, unless that is 0.
        """
        self._job_id = job_id
        for slot in self._slots:
            slot.config = _bind_node(slot.config, job_id)

    def stop_nodes(
        self, roles: Collection[ProcessRole], timeout_seconds: float = EXIT_TIMEOUT_SECONDS
    ) -> None:
        """End the nodes with these roles for good, by force after timeout_seconds."""
        self._stop_slots([s for s in self._slots if s.config.role in roles], timeout_seconds)

    def _check_lease(self) -> bool:
        """Return False while the run directory hangs. Raises StepmarkError if the lease is lost."""
        check = self._lease_check or self._disk_thread.run_call(self._lease.check_ownership)
        self._lease_check = None if check.done() else check
        if not self._lease_check:
            check.result()
        return not self._lease_check

    def _wait_for_events(self, now: float, timeout_seconds: float) -> list[_Slot]:
        """Return the slots whose process has exited. The wait ends when a start or kill is due."""
        deadlines = [slot.start_time for slot in self._slots if slot.process is None]
        deadlines += [s.sigterm_time + SIGTERM_GRACE_SECONDS for s in self._slots if s.sigterm_time]
        timeouts = [deadline - now for deadline in deadlines if deadline > now]
        exited = []
        for key, _ in self._selector.select(min([timeout_seconds, *timeouts])):
            if isinstance(key.data, Wakeup):
                key.data.clear()
            else:
                exited.append(key.data)
        return exited

    def _stop_slots(self, slots: Sequence[_Slot], timeout_seconds: float) -> None:
        running = [slot for slot in slots if slot.process]
        for slot in running:
            if slot.connection:
                slot.connection.close()
        responsive = [s for s in running if s.process and not is_suspended(s.process.pid)]
        _wait_for_exits(responsive, timeout_seconds)
        _kill_processes(running)
        _wait_for_exits(running, KILL_TIMEOUT_SECONDS)
        for slot in running:
            self._reap_node(slot)
        for slot in slots:
            for descriptor in _list_memory_descriptors(slot.config):
                os.close(descriptor)
        self._slots = [slot for slot in self._slots if slot not in slots]

    def _start_node(self, slot: _Slot) -> None:
        config = slot.config
        # A new storage node would fence that of the lease's new holder.
        if not self._check_lease() and (config.role == "storage" or config.witnesses):
            slot.start_time = time.monotonic() + RENEWAL_SECONDS
            return
        slot.connection, child_socket = socket.socketpair()
        with child_socket:
            slot.process = subprocess.Popen(
                [*PYTHON_COMMAND, "stepmark.launch.node_main", config.name],
                stdin=child_socket.fileno(),
                stdout=self._log_descriptor,
                stderr=self._log_descriptor,
                pass_fds=(*config.list_shared_descriptors(), *_list_memory_descriptors(config)),
                process_group=0,
            )
        slot.start_time = slot.running_time = time.monotonic()
        slot.exit_descriptor = open_pidfd(slot.process.pid)
        self._selector.register(slot.exit_descriptor, selectors.EVENT_READ, slot)
        with suppress(ConnectionError):
            send_message(slot.connection, config)

    def _reap_node(self, slot: _Slot) -> int | None:
        """Call it after _kill_processes. Return None if the process has yet to exit."""
        assert slot.process and slot.connection
        exit_code = slot.process.poll()
        self._selector.unregister(slot.exit_descriptor)
        os.close(slot.exit_descriptor)
        slot.connection.close()
        slot.process = slot.connection = slot.sigterm_time = None
        return exit_code

    def _kill_if_signalled(self, slot: _Slot, now: float) -> None:
        if slot.process is None or slot.connection is None:
            return
        _read_reports(slot, now)
        if slot.sigterm_time and now - slot.sigterm_time > SIGTERM_GRACE_SECONDS:
            os.kill(slot.process.pid, signal.SIGKILL)

    def _kill_suspended_relay(self) -> None:
        """It cannot report a node's exit, which the end of its connections does at once."""
        for slot in self._slots:
            if slot.config.role == "relay" and slot.process and is_suspended(slot.process.pid):
                os.kill(slot.process.pid, signal.SIGKILL)

    def _kill_suspended(self, now: float) -> None:
        for slot in self._slots:
            if slot.process is None or not is_suspended(slot.process.pid):
                slot.running_time = now
            elif now - slot.running_time > SUSPENSION_LIMIT_SECONDS:
                os.kill(slot.process.pid, signal.SIGKILL)
