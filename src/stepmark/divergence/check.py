"""Decides whether a job gives the same bits with and without faults, and if not, why."""

from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from stepmark.divergence.compare import (
    find_output_size_difference,
    find_result_difference,
    find_state_difference,
)
from stepmark.divergence.faults import choose_faults
from stepmark.divergence.runs import CheckedRun
from stepmark.divergence.traces import count_common_steps, count_steps
from stepmark.errors import StepmarkError
from stepmark.launch.launcher import Observer
from stepmark.monitoring.events import read_events
from stepmark.protocol.config import EVENT_LOG_NAME, MINIMUM_VOTERS, JobConfig
from stepmark.protocol.control import JobStatus
from stepmark.protocol.lost_variables import REFUSAL_REASON
from stepmark.protocol.text import join_names
from stepmark.state.variables.declarations import describe_remedy

STEP_TIMEOUT_SECONDS = 3600.0
"""A rank that waits for a commit before its fault must not be evicted."""
_NOT_DETERMINISTIC = (
    "NOT DETERMINISTIC: two runs without faults differ. Look for an unseeded random generator, "
    "the clock, the order of a set, or threads."
)
_DIVERGED = (
    "DIVERGED: the run with faults differs, while two runs without faults agree. Something that "
    "changes between steps is missing from `state`."
)
_PRESTART_ADVICE = (
    "If the check passes without --prestart, the set-up changes something that the running job "
    "reads, or reads something that changes."
)
_NOT_PRESTARTED = "NOT PRESTARTED: the bits agree, but a prestarted process was discarded."
_REFUSED = "REFUSED: a resume would lose variables that are neither in `state` nor declared."


def _find_refusal(status: JobStatus) -> str | None:
    """A job finishes if only its final snapshot finds a variable changed."""
    if status.state == "failed" and REFUSAL_REASON in status.message:
        return status.message
    if names := status.unsaved_variables:
        return (
            f"{REFUSAL_REASON} {join_names(names)}. {describe_remedy(names, status.process_local)}"
        )
    return None


@dataclass(frozen=True)
class CheckResult:
    has_passed: bool
    lines: list[str]


@dataclass
class JobCheck:
    directory: Path
    job: JobConfig
    step_limit: int | None
    seed: int
    observer: Observer

    def __post_init__(self) -> None:
        self.job = replace(
            self.job,
            storage_nodes=MINIMUM_VOTERS,
            step_timeout=STEP_TIMEOUT_SECONDS,
            replay_check=False,
            trace_state=True,
        )
        self._reference_dir = self.directory / "reference"

    def run_check(self) -> CheckResult:
        """The job runs twice, and a third time only to explain a difference."""
        self.observer.show_log_line(b"check: running the job without faults")
        reference = self._run_without_faults(self._reference_dir)
        if refusal := _find_refusal(reference):
            return CheckResult(False, [_REFUSED, refusal])
        step_count = min(count_steps(self._reference_dir), self.step_limit or reference.step)
        faults = choose_faults(step_count, self.job.workers, self.seed)
        self.observer.show_log_line(b"check: running the job with faults")
        run_dir = self.directory / "faulty"
        run = CheckedRun(run_dir, self.job, self.step_limit, self.observer, faults)
        status = run.run_job()
        restored = {f: run.plan.read_restored_step(f) for f in run.plan.list_fired_faults()}
        lines = [fault.describe_recovery(step) for fault, step in restored.items()]
        if refusal := _find_refusal(status):
            return CheckResult(False, [*lines, _REFUSED, refusal])
        if difference := self._compare_runs(reference, run_dir, status):
            self.observer.show_log_line(
                b"check: the runs differ; running the job without faults again"
            )
            run_dir = self.directory / "repeat"
            if variation := self._compare_runs(
                reference, run_dir, self._run_without_faults(run_dir)
            ):
                return CheckResult(False, [_NOT_DETERMINISTIC, variation])
            advice = [_PRESTART_ADVICE] if self.job.prestart else []
            return CheckResult(False, [*lines, _DIVERGED, *advice, difference])
        if run.prestart.errors:
            return CheckResult(False, [*lines, _NOT_PRESTARTED, *sorted(run.prestart.errors)])
        restore_count = sum(step > 0 for step in restored.values())
        run_dirs = [self._reference_dir, run_dir]
        compared_count = count_common_steps(run_dirs, self.job.workers, step_count)
        if restore_count < len(faults) or compared_count < step_count:
            summary = (
                f"INCONCLUSIVE: {restore_count} of {len(faults)} faults led to a restore, and "
                f"{compared_count} of {step_count} steps were compared on every rank"
            )
            return CheckResult(False, [*lines, summary])
        summary = (
            f"IDENTICAL: state and output of {self.job.workers} ranks over {step_count} steps, "
            f"with and without {len(faults)} faults"
        )
        return CheckResult(True, [*lines, summary])

    def _run_without_faults(self, run_dir: Path) -> JobStatus:
        job = replace(self.job, restart_limit=1, prestart=False)
        status = CheckedRun(run_dir, job, self.step_limit, self.observer).run_job()
        if status.state == "failed" and not _find_refusal(status):
            raise StepmarkError(f"the job fails without faults: {status.message}")
        for event in read_events([run_dir / EVENT_LOG_NAME])[0]:
            if event.event == "failure":
                raise StepmarkError(f"the run without faults had a failure: {event.message}")
        return status

    def _compare_runs(self, reference: JobStatus, run_dir: Path, status: JobStatus) -> str | None:
        if difference := find_state_difference(self._reference_dir, run_dir, self.job.workers):
            return difference
        if status.state == "failed":
            return f"the run failed: {status.message}"
        is_stopped = "stopped" in (reference.state, status.state)
        if difference := find_result_difference(self._reference_dir, run_dir, is_stopped):
            return difference
        return find_output_size_difference(self._reference_dir, run_dir, self.job.workers)
