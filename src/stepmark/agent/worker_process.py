"""One worker process: its connection, its log and its exit."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stepmark.agent.log_writer import get_log_writer
from stepmark.protocol.file_lists import FileListReply, FileListRequest
from stepmark.protocol.logs import (
    LOG_DIRECTORY_NAME,
    MAX_FILE_BYTES,
    LogEntry,
    append_entry,
    append_to_log,
)
from stepmark.protocol.process import PYTHON_COMMAND, list_children, read_private_bytes
from stepmark.protocol.progress_page import ProgressPage
from stepmark.protocol.worker import WorkerDirective, WorkerLoaded, WorkerMessage, WorkerSetup
from stepmark.system_calls import open_pidfd
from stepmark.transport.streams import Channel

DEFAULT_ENVIRONMENT = {
    # The default thread count depends on the machine, and changes floating-point sums.
    "OMP_NUM_THREADS": "1",
    # A random seed changes hash() of strings, and the order of sets, with each process.
    "PYTHONHASHSEED": "0",
}
MAX_LINE_BYTES = 64 << 10
_Message = WorkerMessage | FileListRequest
_DECODER: msgspec.msgpack.Decoder[_Message] = msgspec.msgpack.Decoder(_Message)


class WorkerProcess:
    def __init__(
        self,
        setup: WorkerSetup,
        delay_seconds: float,
        handle_message: Callable[["WorkerProcess", _Message], None],
        tasks: asyncio.TaskGroup,
        page: ProgressPage,
    ) -> None:
        """Start the process now, so that it can be killed. It loads the job after the delay."""
        self.loaded: WorkerLoaded | None = None
        self._setup = setup
        self._log_name = setup.config.name
        self._rank = self._generation = 0
        self._page = page
        self._channel: Channel | None = None
        parent_socket, child_socket = socket.socketpair()
        with child_socket:
            self.process = subprocess.Popen(
                [*PYTHON_COMMAND, "stepmark.worker.main", str(child_socket.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                env=DEFAULT_ENVIRONMENT | os.environ,
                pass_fds=(child_socket.fileno(), *setup.list_descriptors()),
            )
        # Children of the worker may keep its socket open, so the exit is watched separately.
        self._exit_descriptor = open_pidfd(self.process.pid)
        self.log_thread = threading.Thread(target=self._copy_log, daemon=True)
        self.log_thread.start()
        self.exit_code = tasks.create_task(
            self._run_process(parent_socket, delay_seconds, handle_message)
        )

    def send(self, message: WorkerDirective | FileListReply) -> None:
        if isinstance(message, WorkerDirective) and message.assignment:
            if self._log_name == self._setup.config.name and self._setup.config.job.prestart:
                self._continue_traced_process()
            self._rank, self._generation = message.assignment.rank, message.generation
            self._log_name = f"rank-{self._rank}"
        if self._channel:
            self._channel.send(message)

    def log_message(self, text: str) -> None:
        """Add a line to the process's log, in a thread because the log's disk may be slow."""
        threading.Thread(
            target=self._write_lines, args=(f"{text}\n".encode(),), daemon=True
        ).start()

    def kill_tree(self) -> None:
        """Its descendants would otherwise run until the agent's next worker exits."""
        pids = [self.process.pid] if self.process.poll() is None else []
        for pid in pids:
            with suppress(OSError):
                os.kill(pid, signal.SIGSTOP)
                pids += list_children(pid)
        for pid in pids:
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)

    def _continue_traced_process(self) -> None:
        """is_suspended misses one that is stopped, or whose tracer is. That is its child."""
        if self.process.poll() is None:
            for pid in (self.process.pid, *list_children(self.process.pid)):
                with suppress(OSError):
                    os.kill(pid, signal.SIGCONT)

    def read_private_bytes(self) -> int:
        return read_private_bytes(self.process.pid)

    async def _run_process(
        self,
        connection: socket.socket,
        delay_seconds: float,
        handle_message: Callable[["WorkerProcess", _Message], None],
    ) -> int:
        loop = asyncio.get_running_loop()

        def stop_reading() -> None:
            loop.remove_reader(self._exit_descriptor)
            if connection.fileno() >= 0:
                connection.shutdown(socket.SHUT_RD)

        def forward_message(message: _Message) -> None:
            if isinstance(message, WorkerLoaded):
                self.loaded = message
            handle_message(self, message)

        self._channel = channel = Channel(*await asyncio.open_connection(sock=connection))
        loop.add_reader(self._exit_descriptor, stop_reading)
        timer = loop.call_later(delay_seconds, channel.send, self._setup)
        try:
            await channel.dispatch_messages(_DECODER, forward_message)
        finally:
            timer.cancel()
            loop.remove_reader(self._exit_descriptor)
            os.close(self._exit_descriptor)
            channel.close()
        timer = loop.call_later(1.0, self.process.kill)  # It may only have closed its socket.
        exit_code = await asyncio.to_thread(self.process.wait)
        timer.cancel()
        return exit_code

    def _copy_log(self) -> None:
        """Open the log once for all lines that are waiting, because its disk may be slow."""
        assert self.process.stdout
        with self.process.stdout as pipe:
            rest = b""
            while chunk := os.read(pipe.fileno(), MAX_LINE_BYTES):
                data = rest + chunk
                end = data.rfind(b"\n") + 1 or len(data) * (len(data) >= MAX_LINE_BYTES)
                self._write_lines(data[:end])
                rest = data[end:]
            self._write_lines(rest)
        get_log_writer().wait_for_writes()

    def _create_entry(self, data: bytes) -> LogEntry:
        progress = self._page.read()
        is_stepping = progress.generation == self._generation and progress.activity != "starting"
        step, text = progress.step if is_stepping else None, data.decode(errors="replace")
        machine = self._setup.config.machine
        return LogEntry(time.time(), machine, self._rank, self._generation, step, text)

    def _append_to_files(self, name: str, data: bytes, entry: LogEntry | None = None) -> None:
        run_dir = self._setup.config.run_dir
        (directory := Path(run_dir, LOG_DIRECTORY_NAME)).mkdir(mode=0o700, exist_ok=True)
        file_name = f"{name.rpartition('/')[2]}.log"  # An agent's name may begin with its machine.
        has_rotated = append_to_log(directory / file_name, data, MAX_FILE_BYTES)
        if name.startswith("rank-"):
            append_entry(run_dir, entry or self._create_entry(data), has_rotated)

    def _write_lines(self, data: bytes) -> None:
        """No error may end the copy, or the worker's next print would fail."""
        if not data:
            return
        name, entry = self._log_name, self._create_entry(data)

        def append_lines(notice: str) -> None:
            try:
                if self._setup.config.owns_run_directory():
                    full_entry = replace(entry, text=notice + entry.text) if notice else entry
                    self._append_to_files(name, notice.encode() + data, full_entry)
            except OSError as error:
                _print_lines(name, os.fsencode(f"cannot write the log of {name}: {error}"))

        get_log_writer().write_lines(name, len(data), append_lines)
        _print_lines(name, data)


def _print_lines(name: str, data: bytes) -> None:
    with suppress(OSError):
        # Other nodes share the pipe, and only a short write is atomic.
        for line in data.removesuffix(b"\n").split(b"\n"):
            os.write(sys.stdout.fileno(), b"[%s] %s\n" % (os.fsencode(name), line))
