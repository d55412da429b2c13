"""`stepmark bench`: plans a run of the synthetic job, runs it and reports on it."""

import math
import statistics
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stepmark.bench.bare_loop import run_bare_loop
from stepmark.bench.cost import WARM_UP_CHECKPOINTS
from stepmark.bench.faults import FaultInjector
from stepmark.bench.local_run import LocalRun
from stepmark.bench.lost_time import WARM_UP_STEPS, Report
from stepmark.bench.pinning import plan_cores
from stepmark.bench.report import create_report
from stepmark.bench.run_log import read_run_log
from stepmark.bench.settings import BenchSettings, FaultKind
from stepmark.bench.spec import JobSpec
from stepmark.bench.workload import calibrate_hash_rounds
from stepmark.errors import UsageError
from stepmark.protocol.config import JobConfig

DEFAULT_CHECKPOINT_STEPS = 6
DEFAULT_BARE_LOOP_STEPS = 15


def run_benchmark(
    directory: Path, spec: JobSpec, job: JobConfig, settings: BenchSettings
) -> Report:
    """The step count and the work of spec are replaced according to settings."""
    _check_settings(job, settings)
    cores = plan_cores(
        job.workers, settings.cores_per_worker, settings.storage_cores, settings.first_core
    )
    interval_steps = job.checkpoint_steps or DEFAULT_CHECKPOINT_STEPS
    if job.checkpoint_seconds:
        interval_steps = math.ceil(job.checkpoint_seconds / settings.step_seconds)
    # Exponentially timed faults follow the warm-up; the others follow the measured checkpoints.
    measured_count = 0 if settings.mean_fault_seconds else settings.checkpoint_count
    first_fault_step = (1 + WARM_UP_CHECKPOINTS + measured_count) * interval_steps
    fault_count = len(settings.faults) * settings.fault_count
    steps = settings.steps or first_fault_step + 2 * fault_count * interval_steps
    if settings.bare_loop:
        steps = interval_steps = settings.steps or DEFAULT_BARE_LOOP_STEPS
    if not job.checkpoint_seconds and not settings.automatic_interval:
        job = replace(job, checkpoint_steps=interval_steps)
    job = replace(job, trial_restore_seconds=None)  # It happens once, however long a job runs.
    spec = replace(_set_work(spec, settings), steps=steps)

    bare_steps = run_bare_loop(spec, cores)[WARM_UP_STEPS - 1 :] if settings.bare_loop else []
    run = LocalRun(directory, spec, job)
    injector = FaultInjector(run, settings, first_fault_step, interval_steps)
    start_time = time.time()
    run.run_job(injector.inject_faults, settings.spares, settings.coordinators, cores)
    log = read_run_log(directory)
    report = create_report(log, run.read_output(), job.seconds_between_failures, start_time)
    report["coordinator_cpu_cores"] = run.compute_coordinator_cores()
    if settings.bare_loop:
        bare_steps += run_bare_loop(spec, cores)[WARM_UP_STEPS - 1 :]
        periods = [period for period in log.compute_periods() if period.step >= WARM_UP_STEPS]
        job_steps = [(period.seconds, period.work_cpu_seconds) for period in periods]
        report["step_overhead"] = _summarize_overhead(job_steps, bare_steps)
    return report | {"settings": msgspec.to_builtins(settings), "config": msgspec.to_builtins(job)}


def _check_settings(job: JobConfig, settings: BenchSettings) -> None:
    has_interval = bool(job.checkpoint_steps or job.checkpoint_seconds)
    has_fault = bool(settings.faults)
    if settings.bare_loop and (has_fault or has_interval or settings.automatic_interval):
        raise UsageError("--bare-loop excludes --fault and every checkpoint interval")
    if settings.bare_loop and settings.steps and settings.steps <= WARM_UP_STEPS:
        raise UsageError(f"--bare-loop needs --steps above {WARM_UP_STEPS}, got {settings.steps}")
    if settings.automatic_interval and (has_interval or not settings.steps):
        raise UsageError("--automatic-interval needs --steps, and excludes a fixed interval")
    if settings.mean_fault_seconds and not (has_fault and settings.steps):
        raise UsageError("--mean-fault-seconds needs --fault and --steps")
    if settings.fault_ranks > job.workers:
        raise UsageError(f"--fault-ranks {settings.fault_ranks} exceeds --workers {job.workers}")
    notice_count = settings.faults.count(FaultKind.NOTICE) * settings.fault_count
    if (spare_count := notice_count * settings.fault_ranks) > settings.spares:
        raise UsageError(
            f"each notice uses up a spare, so these faults need --spares {spare_count}, "
            f"got {settings.spares}"
        )
    if settings.control_plane_sleep and settings.hash_rounds is not None:
        raise UsageError("--control-plane-sleep and --hash-rounds exclude each other")


def _set_work(spec: JobSpec, settings: BenchSettings) -> JobSpec:
    if settings.setup_seconds:
        spec = replace(spec, setup_hash_rounds=calibrate_hash_rounds(settings.setup_seconds))
    if settings.control_plane_sleep:
        return replace(spec, hash_rounds=0, control_plane_sleep_seconds=settings.step_seconds)
    round_count = settings.hash_rounds or calibrate_hash_rounds(settings.step_seconds)
    return replace(spec, hash_rounds=round_count)


def _summarize_overhead(
    job_steps: list[tuple[float, float]], bare_steps: list[tuple[float, float]]
) -> Report:
    """Each step is its duration and its slowest rank's work CPU time."""
    job_seconds, job_cpu_seconds = map(statistics.fmean, zip(*job_steps, strict=True))
    bare_seconds, bare_cpu_seconds = map(statistics.fmean, zip(*bare_steps, strict=True))
    drift_seconds = job_cpu_seconds - bare_cpu_seconds
    return {
        "step_seconds": job_seconds,
        "bare_step_seconds": bare_seconds,
        "raw_fraction": job_seconds / bare_seconds - 1,
        "drift_corrected_fraction": (job_seconds - drift_seconds) / bare_seconds - 1,
    }
