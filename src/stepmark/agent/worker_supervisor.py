"""Keeps one worker process, and a standby that has imported the job and replaces it.

Under --prestart, the standby also runs the job's set-up.
"""

import asyncio
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from stepmark.agent.file_lists import FileListRelay
from stepmark.agent.prestart import MEMORY_ERROR, PrestartPolicy
from stepmark.agent.worker_process import WorkerProcess
from stepmark.agent.worker_state import describe_exit
from stepmark.backoff import compute_backoff_seconds
from stepmark.protocol.agent import AgentDirective
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.descendants import kill_processes
from stepmark.protocol.file_lists import FileListRequest
from stepmark.protocol.prestart import SetupComplete, SetupRejected
from stepmark.protocol.process import adopt_orphans, is_suspended, list_children
from stepmark.protocol.progress import Progress
from stepmark.protocol.progress_page import ProgressPage
from stepmark.protocol.worker import WorkerDirective, WorkerMessage, WorkerSetup
from stepmark.system_calls import create_memory_file

EXIT_TIMEOUT_SECONDS = 5.0
REAP_INTERVAL_SECONDS = 1.0
STANDBY_DELAY_SECONDS = 1.0
"""The standby starts this long after the first step, so that its import delays no recovery."""


class WorkerSupervisor:
    def __init__(
        self,
        config: NodeConfig,
        tasks: asyncio.TaskGroup,
        handle_message: Callable[[WorkerMessage], None],
        handle_request: Callable[[], None],
        prestart: PrestartPolicy,
    ) -> None:
        """handle_request must call answer_requests."""
        adopt_orphans()
        self._tasks = tasks
        self._handle_message = handle_message
        self._handle_request = handle_request
        self._prestart = prestart
        self._standby_error = ""
        self._imported_bytes = 0
        """Of the standby, when it was prestarted."""
        self._relay = FileListRelay[WorkerProcess]()
        self._page = ProgressPage(create_memory_file("stepmark-progress"))
        self._page.set_activity(0, "idle")
        self._setup = WorkerSetup(config, self._page.descriptor)
        self._standby: WorkerProcess | None = None
        self._standby_time: float | None = None
        self._standby_buffer_size = 0
        self.worker = self._start_process()

    async def run(
        self,
        handle_death: Callable[[int, Progress], None],
        handle_exit: Callable[[int, Progress], None],
    ) -> None:
        """Both get the exit code and the last progress. handle_exit waits for the process tree."""
        delay, crash_count = 0.0, 0
        while True:
            start_time = time.monotonic() + delay
            while not self.worker.exit_code.done():
                self._reap_orphans()
                await asyncio.wait([self.worker.exit_code], timeout=REAP_INTERVAL_SECONDS)
            exit_code = self.worker.exit_code.result()
            progress = self._page.read()
            handle_death(exit_code, progress)
            self._page.set_activity(0, "idle")
            await self._kill_orphans()
            is_crash_loop = time.monotonic() - start_time < 1.0 and exit_code != -signal.SIGKILL
            crash_count = crash_count + 1 if is_crash_loop else 0
            delay = crash_count and compute_backoff_seconds(0.02, crash_count, max_seconds=0.5)
            self.worker = self._promote_standby() or self._start_process(delay)
            handle_exit(exit_code, progress)

    def prepare_standby(self, buffer_size: int, resident_index: int | None) -> bool:
        """Start a standby when it is due, and have it map the buffers. Return if it is ready."""
        standby, now = self._standby, time.monotonic()
        if standby and standby.exit_code.done() and standby.loaded and not self._prestart.standby:
            self._standby = standby = self._standby_time = None
        if standby is None and self._page.read().activity == "stepping":
            self._standby_time = self._standby_time or now + STANDBY_DELAY_SECONDS
            if now >= self._standby_time:
                self._standby, self._standby_buffer_size = self._start_process(), 0
        if not (standby and standby.loaded) or self._is_unusable(standby):
            return False
        capacity = sum(os.fstat(descriptor).st_size for descriptor in self._setup.memory.buffers)
        if buffer_size + capacity > self._standby_buffer_size:
            self._standby_buffer_size = buffer_size + capacity
            forecast = self._prestart.standby.forecast if self._prestart.standby else None
            standby.send(
                WorkerDirective(
                    spare_buffer_size=buffer_size, forecast=forecast, resident_index=resident_index
                )
            )
        return True

    def prestart_standby(self, directive: AgentDirective, is_ready: bool) -> None:
        """Start or end the standby's set-up. is_ready is the last result of prepare_standby."""
        standby, policy = self._standby, self._prestart
        if standby is None:
            return
        if policy.standby is None:
            if is_ready and (forecast := policy.start_standby(time.monotonic(), directive)):
                self._imported_bytes = standby.read_private_bytes()
                standby.send(WorkerDirective(forecast=forecast))
            return
        reason = self._standby_error or (MEMORY_ERROR if policy.must_drop_standby else "")
        if standby.exit_code.done():
            reason = reason or f"it {describe_exit(standby.exit_code.result())}"
        if reason:
            policy.drop_standby(directive, reason)
            standby.kill_tree()
            self._standby, self._standby_time, self._standby_error = None, None, ""

    def read_prestarted_bytes(self) -> int:
        """Return the memory that ending the standby's set-up would free."""
        if not (self._standby and self._prestart.standby):
            return 0
        return max(0, self._standby.read_private_bytes() - self._imported_bytes)

    def answer_requests(self, directive: AgentDirective) -> tuple[FileListRequest, ...]:
        """Return the requests for file lists that wait for a later directive."""
        relay = self._relay
        relay.requests = {s: r for s, r in relay.requests.items() if not s.exit_code.done()}
        for sender, reply in relay.collect_replies(directive).items():
            sender.send(reply)
        return tuple(relay.requests.values())

    def read_progress(self) -> Progress:
        return self._page.read(is_suspended(self.worker.process.pid))

    def wait_for_exit(self) -> None:
        """After run() is cancelled, let the worker flush its files and run its exit handlers."""
        self.worker.log_thread.join(EXIT_TIMEOUT_SECONDS)

    def _start_process(self, delay_seconds: float = 0.0) -> WorkerProcess:
        return WorkerProcess(
            self._setup, delay_seconds, self._forward_message, self._tasks, self._page
        )

    def _forward_message(
        self, sender: WorkerProcess, message: WorkerMessage | FileListRequest
    ) -> None:
        if isinstance(message, FileListRequest):
            self._relay.requests[sender] = message
            self._handle_request()
        elif sender is self.worker:
            self._handle_message(message)
        elif sender is self._standby and isinstance(message, SetupComplete):
            self._prestart.observe_setup(message, self._prestart.standby)
        elif sender is self._standby and isinstance(message, SetupRejected):
            self._standby_error = message.reason

    def _is_unusable(self, standby: WorkerProcess) -> bool:
        """Whether its import failed or differs from the worker's, which a new import need not.

        The worker may have held a port, or a file may have been edited and restored.
        """
        loaded, expected = standby.loaded, self.worker.loaded
        return bool(
            loaded and (loaded.error or (expected and loaded.environment != expected.environment))
        )

    def _promote_standby(self) -> WorkerProcess | None:
        standby, self._standby, self._standby_time = self._standby, None, None
        error, self._standby_error = self._standby_error, ""
        if standby is None or standby.process.poll() is not None:
            return None
        if error or self._is_unusable(standby):
            standby.kill_tree()
            return None
        standby.process.send_signal(signal.SIGCONT)
        return standby

    def _list_orphans(self) -> list[int]:
        """The children of a process that has exited become children of the agent."""
        processes = [worker.process for worker in (self.worker, self._standby) if worker]
        own_pids = {process.pid for process in processes if process.returncode is None}
        return [pid for pid in list_children(os.getpid()) if pid not in own_pids]

    def _reap_orphans(self) -> None:
        """Each background command of the job would otherwise hold a pid until the worker exits."""
        for pid in self._list_orphans():
            with suppress(ChildProcessError):
                os.waitpid(pid, os.WNOHANG)

    async def _kill_orphans(self) -> None:
        """A discarded standby is among them, and its own task may reap it first."""
        while orphans := self._list_orphans():
            await asyncio.to_thread(kill_processes, self._list_orphans)
            with suppress(ChildProcessError):
                for pid in orphans:
                    await asyncio.to_thread(os.waitpid, pid, 0)
