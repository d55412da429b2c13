"""Runs the user's job on a local cluster, with or without faults."""

import os
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stepmark.divergence.faults import PLAN_VARIABLE, FaultPlan, PlannedFault
from stepmark.divergence.prestart import PrestartObserver
from stepmark.divergence.traces import count_steps, terminate_torn_lines
from stepmark.errors import StepmarkError
from stepmark.launch.launcher import Observer, run_launch
from stepmark.launch.plan import plan_local_cluster
from stepmark.protocol.config import JobConfig
from stepmark.protocol.control import Command, JobStatus
from stepmark.reader.job import Job

FAULTY_TARGET = "stepmark.divergence.entry:run"


class _JobKilled(Exception):
    """Leaves run_launch, which then sends SIGKILL to every node."""


class CheckedRun:
    """The run is stopped once it has completed step_limit steps and every fault has fired."""

    def __init__(
        self,
        run_dir: Path,
        job: JobConfig,
        step_limit: int | None,
        observer: Observer,
        faults: tuple[PlannedFault, ...] = (),
    ) -> None:
        assert job.target
        self.run_dir = run_dir
        self.plan = FaultPlan(job.target, str(run_dir.resolve()), faults)
        self._job = replace(job, target=FAULTY_TARGET) if faults else job
        self._step_limit = step_limit
        self._observer = observer
        self.prestart = PrestartObserver(self.plan, job)
        self._has_requested_stop = False
        self._pending_job_faults = [fault for fault in faults if fault.kind == "job"]

    def run_job(self) -> JobStatus:
        while True:
            with suppress(_JobKilled), ExitStack() as resources:
                os.environ[PLAN_VARIABLE] = msgspec.json.encode(self.plan).decode()
                resources.callback(os.environ.pop, PLAN_VARIABLE)
                spare_count = 1 if self.plan.faults else 0
                launch = plan_local_cluster(resources, self.run_dir, self._job, spare_count, 1)
                status = run_launch(launch, self)
                if status.state == "stopped" and not self._has_requested_stop:
                    raise StepmarkError("the check was stopped before its end")
                return status
            terminate_torn_lines(self.run_dir)

    def show_status(self, status: JobStatus) -> None:
        self._observer.show_status(status)
        self.prestart.observe_status(status)
        fired = self.plan.list_fired_faults()
        if self._pending_job_faults and self._pending_job_faults[0] in fired:
            del self._pending_job_faults[0]
            raise _JobKilled
        if self._step_limit is None or status.step < self._step_limit:
            return
        # The rank of the last fault traces its kill_step only after the restore.
        rank = self.plan.faults[-1].rank if self.plan.faults else 0
        if count_steps(self.run_dir, rank) >= self._step_limit:
            self._has_requested_stop = True
            with closing(Job.open_directory(self.run_dir)) as job:
                job.get_status([Command("stop")])

    def show_log_line(self, line: bytes) -> None:
        self._observer.show_log_line(line)
