"""Runs the worker process, starts it again whenever it exits, and records what it prints."""

import asyncio
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import IO

import msgspec

from stepmark.protocol.agent import Progress
from stepmark.protocol.config import NodeConfig
from stepmark.protocol.process import PYTHON_COMMAND, is_suspended
from stepmark.protocol.progress_page import ProgressPage
from stepmark.protocol.worker import WorkerDirective, WorkerMessage, WorkerSetup
from stepmark.transport.streams import Channel

EXIT_TIMEOUT_SECONDS = 5.0
DEFAULT_ENVIRONMENT = {
    # The default thread count depends on the machine, and changes floating-point sums.
    "OMP_NUM_THREADS": "1",
    # A random seed changes hash() of strings, and the order of sets, with each process.
    "PYTHONHASHSEED": "0",
}
MAX_LINE_BYTES = 64 << 10
_DECODER: msgspec.msgpack.Decoder[WorkerMessage] = msgspec.msgpack.Decoder(WorkerMessage)


class WorkerProcess:
    def __init__(self, config: NodeConfig, buffer_descriptors: tuple[int, ...]) -> None:
        self._config = config
        self._page = ProgressPage(os.memfd_create("stepmark-progress"))
        self._setup = WorkerSetup(config, buffer_descriptors, self._page.descriptor)
        self._process: subprocess.Popen[bytes] | None = None
        self._channel: Channel | None = None
        self._log_thread: threading.Thread | None = None
        self._log_name = config.name

    async def run(
        self, handle_message: Callable[[WorkerMessage], None], handle_exit: Callable[[int], None]
    ) -> None:
        delay = 0.0
        while True:
            start_time = asyncio.get_running_loop().time()
            handle_exit(await self._run_once(handle_message))
            is_crash_loop = asyncio.get_running_loop().time() - start_time < 1.0
            delay = min(2 * delay + 0.02, 2.0) if is_crash_loop else 0.0
            await asyncio.sleep(delay)

    def send(self, directive: WorkerDirective) -> None:
        if directive.assignment:
            self._log_name = f"rank-{directive.assignment.rank}"
        if self._channel:
            self._channel.send(directive)

    def kill(self) -> None:
        if self._process:
            self._process.kill()

    def read_progress(self) -> Progress:
        return self._page.read(self._process is not None and is_suspended(self._process.pid))

    def read_private_bytes(self) -> int:
        """Return the worker's resident memory, without files and shared buffers."""
        if self._process is None or self._process.returncode is not None:
            return 0
        try:
            fields = Path(f"/proc/{self._process.pid}/statm").read_bytes().split()
        except (FileNotFoundError, ProcessLookupError):
            return 0
        return (int(fields[1]) - int(fields[2])) * os.sysconf("SC_PAGE_SIZE")

    def wait_for_exit(self) -> None:
        """After run() is cancelled, let the worker flush its files and run its exit handlers."""
        if self._log_thread:
            self._log_thread.join(EXIT_TIMEOUT_SECONDS)

    async def _run_once(self, handle_message: Callable[[WorkerMessage], None]) -> int:
        ours, theirs = socket.socketpair()
        self._page.set_activity(0, "idle")
        setup = self._setup
        with theirs:
            self._process = process = subprocess.Popen(
                [*PYTHON_COMMAND, "stepmark.worker.main", str(theirs.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                env=DEFAULT_ENVIRONMENT | os.environ,
                pass_fds=(
                    theirs.fileno(),
                    setup.progress_descriptor,
                    setup.config.listener_descriptor,
                    *setup.buffer_descriptors,
                ),
            )
        self._log_thread = threading.Thread(
            target=self._copy_log, args=(process.stdout,), daemon=True
        )
        self._log_thread.start()
        # Children of the worker may keep its socket open, so the exit is watched separately.
        exit_descriptor, loop = os.pidfd_open(process.pid), asyncio.get_running_loop()

        def stop_reading() -> None:
            loop.remove_reader(exit_descriptor)
            if ours.fileno() >= 0:
                ours.shutdown(socket.SHUT_RD)

        self._channel = channel = Channel(*await asyncio.open_connection(sock=ours))
        loop.add_reader(exit_descriptor, stop_reading)
        try:
            channel.send(setup)
            async for message in channel.iterate(_DECODER):
                handle_message(message)
        finally:
            loop.remove_reader(exit_descriptor)
            os.close(exit_descriptor)
            channel.close()
        try:
            return await asyncio.to_thread(process.wait, 1.0)
        except subprocess.TimeoutExpired:
            process.kill()
            return await asyncio.to_thread(process.wait)

    def _copy_log(self, pipe: IO[bytes]) -> None:
        log_directory = Path(self._config.run_dir) / "logs"
        with pipe:
            while line := pipe.readline(MAX_LINE_BYTES):
                name = self._log_name
                os.write(sys.stdout.fileno(), b"[%s] %s\n" % (name.encode(), line.rstrip(b"\n")))
                try:
                    with (log_directory / f"{name}.log").open("ab") as log:
                        log.write(line)
                except OSError as error:  # A full disk must not block the worker's prints.
                    print(f"cannot write the log of {name}: {error}", file=sys.stderr)
