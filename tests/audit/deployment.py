"""The launchers of one audited job, and the processes below them."""

import os
import secrets
import signal
import subprocess
import time
from contextlib import closing, suppress

import psutil

from stepmark.reader.job import Job
from stepmark.transport.handshake import Credentials
from tests.audit.clients import COMMAND
from tests.audit.probes import create_probe_environment
from tests.audit.scenario import STORAGE_NODE_COUNT
from tests.tls_files import create_tls_files

FIRST_PORT = 21340
PORTS_PER_MACHINE = 4
COORDINATOR_COUNT = 3


def send_signal(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def get_exit_code(launcher):
    """Like launcher.poll(), but the process is not reaped and its pid stays reserved."""
    result = os.waitid(os.P_PID, launcher.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    if result is None:
        return None
    return result.si_status if result.si_code == os.CLD_EXITED else -result.si_status


def list_children(process):
    """Oldest first, so an agent's worker precedes its standby."""
    try:
        return sorted(process.children(), key=psutil.Process.create_time)
    except psutil.NoSuchProcess:
        return []


class Deployment:
    """A local job has one launcher. Otherwise each of five machines has its own."""

    def __init__(self, scenario, directory, log):
        self.is_local = scenario.is_local
        self.keeps_serving = "--keep-serving" in scenario.options
        self.machines = range(1 if self.is_local else STORAGE_NODE_COUNT)
        self.launchers = {}
        self.archive_options = []
        self.archive_url = None
        self.job_arguments = ["--", "argument"]
        self._scenario = scenario
        self._directory = directory
        self._log = log
        self._unreaped = []
        # A loopback address of this process alone keeps the fixed ports free across restarts.
        pid = os.getpid()
        self._host = f"127.{64 + (pid >> 16)}.{pid >> 8 & 255}.{pid & 255}"
        self._token = secrets.token_hex(16)
        (directory / "token").touch(0o600)
        (directory / "token").write_text(self._token)
        self._tls = create_tls_files(directory / "tls") if scenario.uses_tls else None
        self._is_network_trusted = scenario.is_network_trusted

    def get_machine_name(self, machine):
        return "{}:{}".format(*self.get_address(machine))

    def get_run_directory(self, machine=0):
        return self._directory / f"machine-{machine}"

    def get_storage_directory(self, index):
        if self.is_local:
            return self.get_run_directory() / f"storage-{index}"
        return self.get_run_directory(index) / "storage"

    def get_storage_name(self, index):
        return f"storage-{index}" if self.is_local else f"{self.get_machine_name(index)}/storage"

    def get_client_options(self):
        if self.is_local:
            return ["--dir", str(self.get_run_directory())]
        join = ",".join(map(self.get_machine_name, range(COORDINATOR_COUNT)))
        options = ["--join", join, "--token-file", str(self._directory / "token")]
        for name in ("certificate", "key", "authority") if self._tls else ():
            options += [f"--tls-{name}", getattr(self._tls, name)]
        return [*options, "--trusted-network"] if self._is_network_trusted else options

    def open_job(self, addresses=None):
        if self.is_local:
            return closing(Job.open_directory(self.get_run_directory()))
        addresses = addresses or [self.get_address(machine) for machine in range(COORDINATOR_COUNT)]
        credentials = Credentials(self._token, "default", self._tls, self._is_network_trusted)
        return closing(Job(addresses, credentials, None))

    def create_environment(self):
        return os.environ | create_probe_environment(self._directory)

    def start(self, machines, serve_only=False, extra_arguments=()):
        for machine in machines:
            with (self._directory / f"launcher-{machine}.log").open("ab") as output:
                output.write(f"--- started at {time.monotonic():.3f}\n".encode())
                output.flush()
                self.launchers[machine] = launcher = psutil.Popen(
                    [*self._create_command(machine, serve_only), *extra_arguments],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=self.create_environment(),
                    start_new_session=True,
                )
            self._unreaped.append(launcher)
            self._log.append("launch", machine=machine)

    def kill(self, machines):
        """Suspend every process first, so that none reacts to the death of another."""
        self._kill_sessions({self.launchers.pop(machine).pid for machine in machines})

    def close(self):
        """Launchers are reaped only here, so that no other process can get their session ids."""
        self._kill_sessions({launcher.pid for launcher in self._unreaped})
        while self._unreaped:
            self._unreaped.pop().wait()

    def _kill_sessions(self, session_ids):
        send_signal(self.list_processes(session_ids), signal.SIGSTOP)
        while processes := self.list_processes(session_ids):
            send_signal(processes, signal.SIGKILL)
            time.sleep(0.01)

    def list_processes(self, session_ids):
        """Return the live processes of the launchers whose pids are session_ids."""
        processes = []
        for pid in psutil.pids():
            with suppress(ProcessLookupError, psutil.NoSuchProcess):
                if os.getsid(pid) in session_ids:
                    process = psutil.Process(pid)
                    # The main thread is a zombie before the other threads release the files.
                    if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                        processes.append(process)
        return processes

    def find_nodes(self, role):
        """Return the processes of role by node name."""
        nodes = {}
        launcher_pids = {launcher.pid for launcher in list(self.launchers.values())}
        for process in self.list_processes(launcher_pids):
            with suppress(psutil.NoSuchProcess):
                arguments = process.cmdline()
                is_node = process.ppid() in launcher_pids and len(arguments) > 1
                if is_node and arguments[-1].rpartition("/")[2].startswith(role):
                    nodes[arguments[-1]] = process
        return dict(sorted(nodes.items()))

    def are_all_started(self):
        """A launcher handles SIGTERM from before it starts its nodes."""
        return all(list_children(launcher) for launcher in self.launchers.values())

    def get_address(self, machine):
        return self._host, FIRST_PORT + PORTS_PER_MACHINE * machine

    def _create_command(self, machine, serve_only):
        workers = str(self._scenario.workload.world_size)
        module = "job" if self._scenario.workload.framework == "numpy" else "torch_job"
        job = [f"tests.audit.{module}:train", "--workers", workers, *self.archive_options]
        if url := self.archive_url:
            job += ["--archive", url, "--archive-seconds", str(self._scenario.archive_seconds)]
        job = [] if serve_only else [*job, *self.job_arguments]
        options = [*self.get_client_options(), *self._scenario.options]
        if self.is_local:
            return [*COMMAND, "run", *options, *job]
        host, port = self.get_address(machine)
        options += ["--dir", str(self.get_run_directory(machine)), "--create"]
        options += ["--host", host, "--bind", host, "--port", str(port)]
        options += ["--failure-domain", f"machine-{machine}"]
        return [*COMMAND, "node", *options, "--storage-nodes", str(STORAGE_NODE_COUNT), *job]
