"""The synthetic job: `stepmark run stepmark.bench.job:train ... -- FLAGS`."""

import os
import socket
import time
from pathlib import Path
from typing import Any

from stepmark import Loader, Worker
from stepmark.bench import timing, workload
from stepmark.bench.arrays import StateArrays
from stepmark.bench.spec import JobSpec, parse_spec
from stepmark.data.layout import divide_up
from stepmark.data.prefetch import DEFAULT_DEPTH

GATE_POLL_SECONDS = 0.01
PROCESS_LOCAL = ("end_time", "generation", "pattern", "restore_time")


def train(worker: Worker) -> None:
    call_time = time.time()
    spec = parse_spec(worker.args)
    workload.run_hash_rounds(spec.setup_hash_rounds)
    setup_end_time = time.time()
    rank = worker.rank  # A prestarted spare waits here, and a rank's standby in worker.steps.
    directory = timing.get_timing_directory()
    directory.mkdir(parents=True, exist_ok=True)
    pattern = workload.create_exchange_pattern(spec)
    arrays = StateArrays(spec, rank, worker.world_size)
    state: dict[str, Any] = {
        "frozen": arrays.frozen,
        "dense": arrays.dense,
        "chain": None,
        "total_key": 0,
    }
    loader = create_loader(spec, worker.world_size)
    batches = worker.steps(state, loader, process_local=PROCESS_LOCAL)
    generation, restore_time = worker.generation, time.time()
    arrays.frozen, arrays.dense = state["frozen"], state["dense"]
    if state["chain"] is None:  # No checkpoint was restored.
        state["chain"] = workload.create_chain(rank)
        arrays.fill_arrays()

    end_time = None
    for batch in batches:
        begin_time, begin_cpu_seconds = time.time(), time.thread_time()
        if end_time is None:
            end_time = begin_time
            host, cores = socket.gethostname(), sorted(os.sched_getaffinity(0))
            fields = (begin_time, call_time, worker.world_size, host, cores, spec, setup_end_time)
            timing.append_entry(
                directory, timing.StartTiming(rank, generation, batch.step, *fields)
            )
            # A spare's agent has freed its memory reserve before the worker allocated the state.
            timing.reset_peak_memory(os.getppid())
        between_seconds = begin_time - end_time

        work_digest = workload.run_work(spec)
        work_seconds = time.time() - begin_time
        work_cpu_seconds = time.thread_time() - begin_cpu_seconds
        _apply_control_files(directory, worker, batch.step, restore_time)

        chain = workload.extend_chain_with_batch(state["chain"], batch.records, work_digest)
        vector = workload.create_exchange_vector(pattern, *workload.derive_coefficients(chain))
        exchange_begin_time = time.time()
        total = worker.all_reduce(vector)
        exchange_end_time = time.time()

        chain = workload.extend_chain_with_exchange(chain, workload.compute_vector_digest(total))
        key = workload.derive_key(chain)
        arrays.apply_key(key)
        state["chain"] = chain
        state["total_key"] ^= key
        worker.emit(workload.format_step_line(spec, rank, batch.step, batch.ids, chain))

        end_time = time.time()
        agent_peak_bytes, agent_shared_bytes = timing.read_memory_bytes(os.getppid())
        entry = timing.Step(
            rank,
            generation,
            batch.step,
            begin_time,
            exchange_end_time,
            end_time,
            work_seconds,
            work_cpu_seconds,
            exchange_end_time - exchange_begin_time,
            between_seconds,
            timing.read_memory_bytes(os.getpid())[0],
            agent_peak_bytes - agent_shared_bytes,
        )
        timing.append_entry(directory, entry)
        if batch.step == spec.steps - 1:
            counts = arrays.compare_words(state["total_key"])
            worker.emit(workload.format_state_line(rank, state["total_key"], *counts))

    copy_seconds = arrays.measure_copy_seconds(lambda: worker.all_reduce(0))
    timing.append_entry(directory, timing.CopyTiming(rank, copy_seconds))


def create_loader(spec: JobSpec, world_size: int) -> Loader:
    skip_steps = workload.count_skipped_steps(spec, world_size)
    return Loader(
        workload.create_dataset(spec),
        spec.batch_size,
        spec.seed,
        epochs=divide_up(skip_steps + spec.steps, workload.count_epoch_steps(spec, world_size)),
        prefetch=DEFAULT_DEPTH,
        skip_steps=skip_steps,
        skip_world_size=world_size,
        max_steps=spec.steps,
    )


def _apply_control_files(directory: Path, worker: Worker, step: int, start_time: float) -> None:
    """Hang if this rank's trigger exists, and wait while the step's gate does.

    A trigger from before start_time is ignored, so that a replacement does not hang too. During a
    hang the other ranks pass the gate, because a step that is slow on all ranks has no straggler.
    """
    trigger = timing.get_hang_trigger(directory, worker.rank)
    hang_marker = directory / f"hanging-{worker.generation}"
    while True:
        if trigger.exists() and trigger.stat().st_mtime > start_time and trigger.stat().st_size:
            seconds = float(trigger.read_text())
            trigger.rename(hang_marker)
            timing.append_entry(directory, timing.Fault("hang", time.time(), worker.rank))
            time.sleep(seconds)
            hang_marker.unlink(missing_ok=True)
        if not timing.get_gate_path(directory, step).exists() or hang_marker.exists():
            return
        time.sleep(GATE_POLL_SECONDS)
