"""One scenario in progress: its episodes, and what a fault may wait for. It checks nothing."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress

from tests.audit.clients import Clients
from tests.audit.deployment import Deployment, get_exit_code, send_signal
from tests.audit.faults import FAULTS, LIFECYCLE_WEIGHTS
from tests.audit.history import EventLog, parse_events, select_events
from tests.audit.scenario import (
    PARITY_COUNT,
    PLANNED_STOPS,
    SETTLING_SECONDS,
    STORAGE_NODE_COUNT,
)

PROGRESS_TIMEOUT_SECONDS = 90
STORAGE_WRITE_TIMEOUT_SECONDS = 1.5
TAIL_BYTES = 16384


class RunAborted(Exception):
    """The history holds the reason."""


class Run:
    """The interface that fault functions use."""

    def __init__(self, scenario, directory):
        self.scenario = scenario
        self.directory = directory
        self.log = EventLog(directory / "recorder.jsonl")
        self.deployment = Deployment(scenario, directory, self.log)
        self.clients = Clients(self.deployment, self.log, scenario.workload.world_size)
        self.launcher_lock = threading.RLock()
        self.may_finish = False
        self.s3_url = self.s3_proxy = None
        self.lost_vote_count = 0
        """Storage nodes that have lost their vote since the last full repair."""
        self._step_count = scenario.workload.step_count
        self._is_damaged = self._is_aborted = False
        self._other_faults = []

    def execute(self):
        self.choose_archive_url()
        self.deployment.start(self.deployment.machines)
        self.wait_until(lambda: self.clients.get_status()["error"] is None, "the first status")
        with self.clients.poll_in_background(self.scenario.seed):
            for index, episode in enumerate(self.scenario.episodes):
                self._advance_job(episode.progress_fraction)
                if episode.damage:
                    self._wait_for_repair()
                    self._is_damaged = True
                    self._inject_fault(episode.damage, f"{index} damage", 0)
                time.sleep(SETTLING_SECONDS * set(episode.faults).issubset(PLANNED_STOPS))
                self._inject_faults(episode.faults, index, 0.6)
            if self._is_damaged:
                self._wait_for_repair()
            self._finish_job()
        self._read_final_results()
        if self.deployment.keeps_serving:
            self.collect_exits(self.deployment.machines, 0)
        self.log.append("end")

    def choose_archive_url(self):
        if self.scenario.has_archive:
            offset = (self.directory / "generation_offset").read_text()
            self.deployment.archive_url = f"{self.s3_url or self.directory}/scheduled-{offset}"

    def wait_until(self, condition, description, interval=0.02, timeout=PROGRESS_TIMEOUT_SECONDS):
        deadline = time.monotonic() + timeout
        while not self._is_aborted and not condition():
            if time.monotonic() > deadline:
                status = repr(self.clients.last_status)
                self.log.append("timeout", waiting_for=description, status=status)
                self._is_aborted = True
            self._check_launchers()
            time.sleep(interval)
        if self._is_aborted:
            raise RunAborted

    def write_control_file(self, name, text):
        path = self.directory / f"new-{threading.get_ident()}"
        path.write_text(text)
        path.rename(self.directory / name)

    def read_step(self):
        """Return the count of steps that the last worker to log has completed."""
        with (self.directory / "workers.jsonl").open("rb") as file:
            file.seek(max(0, file.seek(0, 2) - TAIL_BYTES))
            events = select_events(parse_events(file.read().decode()), "apply", "restore", "return")
        return events[-1]["step"] + (events[-1]["kind"] == "apply") if events else 0

    def allow_last_step(self):
        self.may_finish = True
        self.write_control_file("step_limit", str(self._step_count))

    def is_at_last_step(self):
        """There the job waits for the schedule to end, and reaches no further boundary."""
        return self.read_step() >= self._step_count - 3

    def wait_until_running(self):
        def is_running():
            reply = self.clients.get_status()["reply"]
            return reply and reply["state"] == "running"

        self.wait_until(is_running, "the running state", 0.1)

    def wait_until_served(self, state):
        def is_served():
            reply = self.clients.get_status()["reply"]
            if not reply or reply["state"] != state:
                return False
            nodes = self.clients.last_status.nodes
            return sum(node.role == "storage" for node in nodes) == STORAGE_NODE_COUNT

        self.wait_until(is_served, "the stored job to be served", 0.1)

    def wait_for_other_faults(self):
        wait(self._other_faults)
        self._wait_for_all_nodes()

    def wait_until_restart_is_tolerated(self):
        if self.lost_vote_count > 1 and not self.deployment.is_local:
            self._wait_for_repair()

    @contextmanager
    def restart_launchers(self, machines):
        """Afterwards, run the same command again on those machines whose launcher has ended."""
        with self.launcher_lock:
            yield
            self.deployment.start([m for m in machines if m not in self.deployment.launchers])

    def collect_exits(self, machines, expected_code, is_terminating=False, **options):
        """A launcher with --keep-serving gets SIGTERM once it has ended its agent."""
        deployment = self.deployment
        with self.launcher_lock:
            launchers = {machine: deployment.launchers[machine] for machine in machines}
            if deployment.keeps_serving and expected_code >= 0 and not is_terminating:
                for _ in range(2):  # An agent that restarts is absent for a moment too.
                    self.wait_until(lambda: self._are_only_serving(machines), "agents to end", 0.1)
                    time.sleep(0.3)
                send_signal(launchers.values(), signal.SIGTERM)
            for machine in machines:
                del deployment.launchers[machine]
            for machine, launcher in launchers.items():
                self._collect_exit(machine, launcher, expected_code, **options)

    def _are_only_serving(self, machines):
        agents, storage = map(self.deployment.find_nodes, ("agent", "storage"))
        names = map(self.deployment.get_machine_name, machines)
        return all(f"{n}/storage" in storage and f"{n}/agent-0" not in agents for n in names)

    def _collect_exit(self, machine, launcher, expected_code, **options):
        self.wait_until(
            lambda: get_exit_code(launcher) is not None,
            f"the exit of launcher {machine}",
            **options,
        )
        self.log.append(
            "exit", machine=machine, code=get_exit_code(launcher), expected=expected_code
        )
        self.wait_until(
            lambda: not self.deployment.list_processes({launcher.pid}),
            f"the end of every process of launcher {machine}",
        )

    def _check_launchers(self):
        if self.may_finish or not self.launcher_lock.acquire(blocking=False):
            return
        for machine, launcher in self.deployment.launchers.items():
            if get_exit_code(launcher) is not None and not self._is_aborted:
                self.log.append(
                    "exit", machine=machine, code=get_exit_code(launcher), expected=None
                )
                self._is_aborted = True
        self.launcher_lock.release()

    def _advance_job(self, fraction):
        step = self.read_step()
        limit = step + int(fraction * (self._step_count - 1 - step))
        self.write_control_file("step_limit", str(min(limit + 3, self._step_count - 1)))
        if limit > step:
            self.wait_until(lambda: self.read_step() >= limit, f"step {limit}", 0.005)

    def _inject_faults(self, names, label, spread_seconds):
        self._other_faults = []
        with ThreadPoolExecutor(max(1, len(names))) as executor:
            futures = []
            for index, name in enumerate(names):
                key = f"{label} {index}"
                futures.append(executor.submit(self._inject_fault, name, key, spread_seconds))
                if name not in LIFECYCLE_WEIGHTS:
                    self._other_faults.append(futures[-1])
        for future in futures:
            future.result()

    def _inject_fault(self, name, label, spread_seconds):
        rng = random.Random(f"fault {self.scenario.seed} {label}")
        time.sleep(rng.choice([0, rng.uniform(0, spread_seconds)]))
        if random.Random(f"timing {self.scenario.seed} {label}").random() < 0.4:
            self._wait_for_storage_write()
        start_time = self.log.append("fault_start", name=name)["time"]
        self.log.append("fault", name=name, target=FAULTS[name](self, rng), start=start_time)

    def _wait_for_storage_write(self):
        """Aim a fault at an upload or a commit, if one begins soon."""
        path = self.deployment.get_storage_directory(0) / "fragments"
        deadline = time.monotonic() + STORAGE_WRITE_TIMEOUT_SECONDS
        with suppress(FileNotFoundError):
            change_time = path.stat().st_mtime_ns
            while path.stat().st_mtime_ns == change_time and time.monotonic() < deadline:
                time.sleep(0.002)

    def _wait_for_all_nodes(self):
        def is_complete():
            reply, status = self.clients.get_status()["reply"], self.clients.last_status
            if not reply or status.state != "running":
                return False
            live_names = {node.name for node in status.nodes}
            voter_count = sum(node.voter for node in status.nodes)
            coordinators = self.deployment.find_nodes("coordinator")
            return voter_count == STORAGE_NODE_COUNT and live_names >= coordinators.keys()

        self.wait_until(is_complete, "every storage node to be a voter", 0.1)

    def _wait_for_repair(self):
        def is_repaired():
            self._wait_for_all_nodes()
            reply = self.clients.run_command("verify", "--json").get("reply")
            return reply and not reply["problems"] and reply["redundancy"] in (None, PARITY_COUNT)

        self.wait_until(is_repaired, "full redundancy", 0.5)
        self._is_damaged, self.lost_vote_count = False, 0

    def _finish_job(self):
        deployment = self.deployment
        self._advance_job(1.0)
        if not deployment.is_local:
            self._wait_for_all_nodes()
        is_paused = self.scenario.final_faults == ("pause_machine_until_end",)
        if not is_paused:
            self.allow_last_step()
        # Without --keep-serving, a machine that restarts has nobody left to learn the end from.
        if deployment.is_local or deployment.keeps_serving or is_paused:
            self._inject_faults(self.scenario.final_faults, "final", 0.3)
        if not deployment.keeps_serving:
            self.collect_exits(list(deployment.launchers), 0)

    def _read_final_results(self):
        if not self.deployment.is_local:
            if not self.deployment.keeps_serving:
                self.deployment.start(self.deployment.machines, serve_only=True)
            self.wait_until_served("finished")
        self.clients.read_final_results()
