"""Runs `stepmark node` several times on this host, each time as a machine of its own."""

import json
import os
import secrets

from tests.cluster.acceptance.support import JOB_DIRECTORY, WORKERS, Control
from tests.cluster.harness import (
    kill_launchers,
    read_command_output,
    run_command,
    start_command,
    wait_until,
)


class Machines(Control):
    def __init__(self, directory, host_count=5):
        super().__init__(directory / "control")
        self.root = directory
        self.processes = {}
        self.token_file = directory / "token"
        self.token_file.write_text(secrets.token_hex(16))
        # All of 127.0.0.0/8 is loopback. The pid keeps concurrent test processes apart.
        high, low = divmod(os.getpid(), 256)
        first = high // 256 * 8 % 240 + 2
        self.hosts = [f"127.{high % 256}.{low}.{first + index}" for index in range(host_count)]
        self.connection_options = ["--join", ",".join(self.hosts), "--token-file", self.token_file]

    def start(self, indexes, *options, has_target=True, job="jobs.py:train", workers=WORKERS):
        target = [f"{JOB_DIRECTORY}/{job}", "--workers", workers] if has_target else []
        for index in indexes:
            host = self.hosts[index]
            own = ["--dir", self.root / "{host}", "--host", host, "--bind", host]
            arguments = ["node", *target, *own, *self.connection_options, *options]
            log_path = self.root / f"machine-{index}.log"
            self.processes[index] = start_command(arguments, log_path, self.environment)

    def wait(self, exit_code, indexes=None):
        processes = [self.processes.pop(index) for index in list(indexes or self.processes)]
        try:
            wait_until(lambda: all(p.poll() is not None for p in processes), self.read_logs)
            assert {process.returncode for process in processes} == {exit_code}, self.read_logs()
        finally:
            for process in processes:
                process.kill()

    def terminate(self):
        for process in self.processes.values():
            process.terminate()

    def kill(self):
        kill_launchers(self.processes.values())
        self.processes.clear()

    def read_logs(self):
        paths = sorted(self.root.glob("machine-*.log"))
        return "\n".join(f"{path.name}:\n{path.read_text()}" for path in paths)

    def call(self, command, *arguments, **options):
        return run_command(command, *self.connection_options, *arguments, **options)

    def wait_for_storage_nodes(self, indexes):
        """Neither an election nor a commit implies this, because a quorum needs fewer nodes."""
        names = {f"{self.hosts[index]}:7450/storage" for index in indexes}
        self.wait_for_status(lambda s: s["has_quorum"] and names <= {n["name"] for n in s["nodes"]})

    def wait_for_status(self, condition):
        last_status = None

        def check_condition():
            nonlocal last_status
            output = read_command_output("status", *self.connection_options, "--json", check=False)
            status = output and json.loads(output)
            last_status = status or last_status
            return status and condition(status) and status

        def describe_failure():
            return f"last status: {json.dumps(last_status)}\n{self.read_logs()}"

        return wait_until(check_condition, describe_failure)
