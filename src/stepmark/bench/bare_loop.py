"""The synthetic job's work in lockstep without Stepmark: no loader, exchange, output or agent."""

import multiprocessing
import os
import time

import numpy as np

from stepmark.bench import workload
from stepmark.bench.arrays import StateArrays
from stepmark.bench.pinning import CorePlan
from stepmark.bench.spec import JobSpec
from stepmark.errors import StepmarkError
from stepmark.protocol.process import bind_to_parent

BARRIER_TIMEOUT_SECONDS = 600.0


def run_bare_loop(spec: JobSpec, cores: CorePlan) -> list[tuple[float, float]]:
    """Return the duration of each step from step 1 on, and its slowest rank's work CPU time."""
    context, world_size = multiprocessing.get_context("fork"), len(cores.rank_cores)
    barrier = context.Barrier(world_size, timeout=BARRIER_TIMEOUT_SECONDS)
    shared = context.RawArray("d", 2 * world_size * spec.steps)
    end_times, cpu_seconds = np.ctypeslib.as_array(shared).reshape(2, world_size, spec.steps)

    def run_rank(rank: int) -> None:
        bind_to_parent()
        os.setpgid(0, 0)  # Ctrl-C goes to the parent alone.
        os.sched_setaffinity(0, cores.rank_cores[rank])
        arrays = StateArrays(spec, rank, world_size)
        arrays.fill_arrays()
        for step in range(spec.steps):
            begin_cpu_seconds = time.thread_time()
            work_digest = workload.run_work(spec)
            cpu_seconds[rank, step] = time.thread_time() - begin_cpu_seconds
            barrier.wait()
            end_times[rank, step] = time.monotonic()
            arrays.apply_key(workload.derive_key(work_digest))

    processes = [context.Process(target=run_rank, args=(rank,)) for rank in range(world_size)]
    try:
        for process in processes:
            process.start()
        for rank, process in enumerate(processes):
            process.join()
            if process.exitcode:
                raise StepmarkError(f"rank {rank} of the bare loop exited with {process.exitcode}")
    finally:
        for process in filter(lambda process: process.is_alive(), processes):
            process.kill()
            process.join()
    durations = np.diff(end_times).mean(axis=0).tolist()
    return list(zip(durations, cpu_seconds.max(axis=0)[1:].tolist(), strict=True))
