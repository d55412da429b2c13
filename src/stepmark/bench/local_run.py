"""Runs the synthetic job on a local cluster, while a script injects faults from a thread."""

import os
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from stepmark.bench.pinning import CorePlan
from stepmark.bench.spec import TARGET, JobSpec, format_spec
from stepmark.bench.timing import DIRECTORY_VARIABLE, get_gate_path
from stepmark.errors import StepmarkError, UsageError
from stepmark.launch.launcher import run_launch
from stepmark.launch.plan import LaunchPlan, plan_local_cluster
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command, JobStatus, NodeStatus
from stepmark.protocol.process import read_stat_fields
from stepmark.reader.client import ControlClient
from stepmark.reader.job import Job

POLL_SECONDS = 0.02
PIN_SECONDS = 0.1
ValueT = TypeVar("ValueT")


class JobEnded(StepmarkError):
    def __init__(self) -> None:
        super().__init__("the job ended before all faults were injected")


class LocalRun:
    """One launch. The nodes' data and the timing files are under `directory`."""

    def __init__(self, directory: Path, spec: JobSpec, job: JobConfig) -> None:
        self.spec = spec
        self.job = replace(job, target=TARGET, args=tuple(format_spec(spec)))
        self.run_dir = directory / "run"
        self.timing_directory = directory.resolve() / "timings"
        self.timing_directory.mkdir(parents=True)
        self.status = JobStatus(state="starting")
        """The launcher's last status, which lists no nodes."""
        self.ended = threading.Event()
        self._plan: LaunchPlan | None = None
        self._tasks: list[Future[None]] = []
        self._cpu_samples: dict[int, list[tuple[float, float]]] = {}

    def run_job(
        self,
        script: Callable[[], None],
        spare_count: int,
        coordinator_count: int = 1,
        cores: CorePlan | None = None,
    ) -> None:
        """Return once the job has finished and script has returned. No process survives."""
        with ExitStack() as resources:
            os.environ[DIRECTORY_VARIABLE] = str(self.timing_directory)
            resources.callback(os.environ.pop, DIRECTORY_VARIABLE)
            if cores:
                resources.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
                os.sched_setaffinity(0, cores.shared_cores)
            self._plan = plan = plan_local_cluster(
                resources, self.run_dir, self.job, spare_count, coordinator_count
            )
            threads = resources.enter_context(ThreadPoolExecutor(2))
            try:
                self._tasks = [threads.submit(script), threads.submit(self._watch_nodes, cores)]
                status = run_launch(plan, self)
            finally:
                self.ended.set()
        if status.state != "finished":
            raise StepmarkError(f"the synthetic job {status.state}: {status.message}")
        self._raise_task_error()

    def show_status(self, status: JobStatus) -> None:
        self.status = status
        self._raise_task_error()

    def show_log_line(self, line: bytes) -> None:
        sys.stderr.write(line.decode(errors="replace"))

    def wait_until(self, condition: Callable[[], ValueT | None]) -> ValueT:
        """Return the first true value of condition()."""
        while not (value := condition()):
            self.sleep(POLL_SECONDS)
        return value

    def sleep(self, seconds: float) -> None:
        if self.ended.wait(seconds):
            raise JobEnded

    def wait_for_step(self, step: int, generation: int = 1) -> JobStatus:
        """Wait until the job runs at step or later, in generation or later."""

        def get_status() -> JobStatus | None:
            status = self.status
            is_running = status.state == "running" and status.generation >= generation
            return status if is_running and status.step >= step else None

        return self.wait_until(get_status)

    def find_node(self, condition: Callable[[NodeStatus], bool]) -> NodeStatus:
        with closing(self._create_client()) as client:

            def find() -> NodeStatus | None:
                status = client.get_status()
                return next(filter(condition, status.nodes), None) if status else None

            return self.wait_until(find)

    def drain_nodes(self, nodes: list[NodeStatus]) -> None:
        """Give notice to nodes, and return once the job needs nothing of them."""
        commands = [Command("drain", machine=node.machine, is_forced=True) for node in nodes]
        with closing(self._create_client()) as client:

            def are_drained() -> bool:
                if get_gate_path(self.timing_directory, self.status.step).exists():
                    raise UsageError(
                        f"a notice needs steps after it, but the job has reached the last of its "
                        f"{self.spec.steps}: raise --steps or --checkpoint-steps"
                    )
                status = client.get_status(include_nodes=False, commands=commands)
                return bool(status and all(node.machine in status.drained for node in nodes))

            self.wait_until(are_drained)

    def close_gate(self, step: int) -> None:
        """Make every rank wait in step, so that the job cannot outrun a fault."""
        get_gate_path(self.timing_directory, step).touch()

    def open_gate(self, step: int) -> None:
        get_gate_path(self.timing_directory, step).unlink()

    def read_output(self) -> bytes:
        with closing(Job.open_directory(self.run_dir)) as job:
            parts = job.get_view().find_checkpoint().parts
            return b"".join(
                data
                for rank, part in enumerate(parts)
                for data in job.iterate_output(rank, part.output_size)
            )

    def compute_coordinator_cores(self) -> float | None:
        """Return the leader's CPU time per second, while the job was running."""
        spans = [(samples[0], samples[-1]) for samples in self._cpu_samples.values()]
        wall_seconds = sum(last[0] - first[0] for first, last in spans)
        cpu_seconds = sum(last[1] - first[1] for first, last in spans)
        return cpu_seconds / wall_seconds if wall_seconds else None

    def _create_client(self) -> ControlClient:
        assert self._plan
        return ControlClient(self._plan.coordinators, self._plan.credentials)

    def _raise_task_error(self) -> None:
        for task in self._tasks:
            if task.done():
                task.result()

    def _watch_nodes(self, cores: CorePlan | None) -> None:
        """List the nodes only while ranks may move, because each request costs the coordinator."""
        settled_generation, leader_pids = None, []
        with closing(self._create_client()) as client:
            while not self.ended.wait(PIN_SECONDS):
                is_settled = self.status.generation == settled_generation
                if not is_settled and (status := client.get_status()):
                    if cores:
                        cores.pin_nodes(status.nodes)
                    leader_pids = [node.pid for node in status.nodes if node.leader]
                    settled_generation = status.generation if status.state == "running" else None
                for pid in leader_pids if is_settled else ():
                    with suppress(FileNotFoundError, ProcessLookupError):
                        sample = (time.monotonic(), _read_cpu_seconds(pid))
                        self._cpu_samples[pid] = [self._cpu_samples.get(pid, [sample])[0], sample]


def _read_cpu_seconds(pid: int) -> float:
    fields = read_stat_fields(pid)
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
