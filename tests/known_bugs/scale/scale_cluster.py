"""Runs `stepmark node` commands in a private network namespace, and injects faults into them."""

import collections
import contextlib
import fcntl
import json
import os
import secrets
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

STEPMARK = str(Path(sys.executable).parent / "stepmark")
TARGET = f"{Path(__file__).resolve().parent / 'scale_job.py'}:train"
IS_CONTROL = "--control" in sys.argv
PORT = 29000
FIRST_HOSTS = (0, 1, 2)
ENVIRONMENT = os.environ | {"PYTHONDONTWRITEBYTECODE": "1", "OPENBLAS_NUM_THREADS": "1"}


class SetupError(Exception):
    """The set-up failed, or the trigger did not fire."""


def run_script(check_promise):
    """check_promise returns a description of the violation, or None."""
    try:
        enter_network_namespace()
        violation = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"INCONCLUSIVE: {error}")
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "OK: the promise holds")
    sys.exit(1 if violation else 0)


def run_tool(command):
    subprocess.run(command.split(), check=True)


def enter_network_namespace():
    """Execute the script again in its own network namespace. It needs root."""
    if not os.environ.get("SCALE_HAS_NAMESPACE"):
        run_tool("unshare --net true")
        command = ["unshare", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, ENVIRONMENT | {"SCALE_HAS_NAMESPACE": "1"})
    run_tool("ip link set lo up mtu 9000")  # Larger packets make TCP stall under limit_bandwidth.
    run_tool("ip rule add pref 100 lookup local")  # So that the rule of delay_packets precedes it.
    run_tool("ip rule del pref 0")


def limit_bandwidth(megabits_per_second):
    """Limit the sum of all traffic in the namespace. None removes the limit."""
    assert os.environ.get("SCALE_HAS_NAMESPACE")
    limit = f"replace dev lo root tbf rate {megabits_per_second}mbit burst 256kb latency 100ms"
    run_tool(f"tc qdisc {limit if megabits_per_second else 'del dev lo root'}")


@contextlib.contextmanager
def delay_packets(host, port, delay_seconds, peer_port=None):
    """Delay the TCP packets from host:port through a TUN device; with peer_port, only those to it."""
    assert os.environ.get("SCALE_HAS_NAMESPACE")
    descriptor, is_closed = os.open("/dev/net/tun", os.O_RDWR), threading.Event()
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH", b"delay0", 0x1001))  # TUNSETIFF
    for name, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
        for device in ("all", "delay0"):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))

    def forward_packets():
        packets = collections.deque()
        while packets or not is_closed.is_set():
            if select.select([descriptor], [], [], 0.005)[0]:
                packets.append((time.monotonic() + delay_seconds, os.read(descriptor, 70000)))
            while packets and packets[0][0] <= time.monotonic():
                os.write(descriptor, packets.popleft()[1])

    run_tool("ip link set delay0 up mtu 9000")
    thread = threading.Thread(target=forward_packets, daemon=True)
    thread.start()
    run_tool("ip route add default dev delay0 table 7")
    ports = f"sport {port} dport {peer_port}" if peer_port else f"sport {port}"
    run_tool(f"ip rule add pref 20 iif lo from {host} ipproto tcp {ports} lookup 7")
    try:
        yield
    finally:
        run_tool("ip rule del pref 20")
        is_closed.set()
        thread.join()
        os.close(descriptor)


def list_process_tree(process_id):
    process_ids = [process_id]
    with contextlib.suppress(OSError):
        for task in os.listdir(f"/proc/{process_id}/task"):
            with contextlib.suppress(OSError):
                for child in Path(f"/proc/{process_id}/task/{task}/children").read_text().split():
                    process_ids += list_process_tree(int(child))
    return process_ids


def wait_until(condition, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def get_host(index):
    return f"127.7.0.{index + 1}"


def get_index(machine_name):
    return int(machine_name.partition(":")[0].rpartition(".")[2]) - 1


class Cluster:
    def __init__(self, worker_count, options=(), job_arguments=()):
        self.directory = Path(tempfile.mkdtemp(prefix="stepmark-scale-"))
        self.options = [f"--workers={worker_count}", "--no-trial-restore", *options]
        self.job_arguments = [*job_arguments]
        token_path = self.directory / "token"
        token_path.touch(0o600)
        token_path.write_text(secrets.token_hex(32))
        join = ",".join(f"{get_host(index)}:{PORT}" for index in FIRST_HOSTS)
        self.connection = ["--join", join, "--token-file", str(token_path)]
        self.processes, self.event_lines, self.start_time = {}, set(), time.time()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.destroy_machines(list(self.processes))
        if os.environ.get("SCALE_KEEP_LOGS"):
            lines = "\n".join(map(json.dumps, self.read_events()))
            (self.directory / "events.jsonl").write_text(lines)
            print("logs:", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def log_message(self, *values):
        print(f"[{time.time() - self.start_time:6.1f}]", *values, flush=True)

    def start_machine(self, index, *options):
        host = get_host(index)
        command = [STEPMARK, "node", TARGET, *self.connection, f"--host={host}", f"--bind={host}"]
        command += [f"--port={PORT}", f"--dir={self.directory / f'm{index}'}"]
        command += [*self.options, *options, "--", *self.job_arguments]
        with open(self.directory / f"m{index}.log", "a") as log:
            self.processes[index] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env=ENVIRONMENT,
            )

    def create_job(self, agent_counts):
        """agent_counts has the --agents value of each machine."""
        for index, count in enumerate(agent_counts):
            options = ("--create", f"--storage-nodes={len(agent_counts)}", f"--agents={count}")
            self.start_machine(index, *options)

    def has_exited(self, index):
        return self.processes[index].poll() is not None

    def wait_for_exit(self, indexes, timeout):
        return wait_until(lambda: all(map(self.has_exited, indexes)), timeout)

    def send_notices(self, indexes):
        for index in indexes:
            self.processes[index].send_signal(signal.SIGTERM)

    def destroy_machines(self, indexes):
        """Kill all processes of these machines, and delete their directories."""
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            roots = [self.processes[index].pid for index in indexes if not self.has_exited(index)]
            for process_id in [member for root in roots for member in list_process_tree(root)]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)
        self.read_events()
        for index in indexes:
            self.processes[index].wait()
            shutil.rmtree(self.directory / f"m{index}", ignore_errors=True)

    def run_command(self, *arguments, timeout=90):
        command = ["timeout", "-k", "5", str(timeout), STEPMARK, *arguments, *self.connection]
        return subprocess.run(command, capture_output=True, text=True, env=ENVIRONMENT)

    def get_status(self):
        result = self.run_command("status", "--json", timeout=30)
        failure = {"state": "error", "message": result.stderr, "step": 0, "committed_step": 0}
        failure |= {"redundancy": None, "generation": 0, "nodes": []}
        return json.loads(result.stdout) if result.stdout else failure

    def log_status(self, label, status=None):
        status = status or self.get_status()
        names = ("state", "step", "committed_step", "generation", "redundancy")
        self.log_message(f"{label}:", *(f"{n}={status[n]}" for n in names), status["message"][:300])
        return status

    def wait_for_status(self, condition, timeout):
        return wait_until(lambda: condition(status := self.get_status()) and status, timeout, 0.5)

    def require_status(self, condition, timeout, description):
        if not (status := self.wait_for_status(condition, timeout)):
            self.log_status("timeout")
            raise SetupError(f"timeout after {timeout} s: {description}")
        return self.log_status(description, status)

    def find_leader(self):
        """Return the leading coordinator's entry in the status."""
        return next(node for node in self.get_status()["nodes"] if node["leader"])

    def count_stored_bytes(self, indexes):
        byte_count = 0
        for path in (p for index in indexes for p in self.directory.glob(f"m{index}/storage*/**/*")):
            with contextlib.suppress(OSError):
                byte_count += path.stat().st_blocks * 512
        return byte_count

    def read_last_line(self, index):
        return ((self.directory / f"m{index}.log").read_text().splitlines() or [""])[-1][:400]

    def read_events(self, *names, start_time=0.0):
        for path in self.directory.glob("m*/events.jsonl"):
            with contextlib.suppress(OSError):
                self.event_lines.update(x for x in path.read_text().splitlines() if x.endswith("}"))
        events = sorted(map(json.loads, self.event_lines), key=lambda event: event["time"])
        return [e for e in events if e["time"] >= start_time and e["event"] in (names or e["event"])]

    def log_events(self, *names, start_time=0.0):
        for event in self.read_events(*names, start_time=start_time):
            keys = ("event", "generation", "step", "held", "rank", "kind", "message")
            fields = " ".join(f"{key}={event[key]}" for key in keys if key in event)
            print(f"  [{event['time'] - self.start_time:6.1f}]", fields[:250], flush=True)
