"""Injects the faults of a benchmark into a local run."""

import os
import random
import signal
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from stepmark.bench.local_run import JobEnded, LocalRun
from stepmark.bench.settings import BenchSettings, FaultKind
from stepmark.bench.timing import Fault, append_entry, get_hang_trigger
from stepmark.protocol.process import list_children

END_MARGIN_STEPS = 2
"""No exponentially timed fault strikes in the last steps, because no step may follow it."""


@dataclass
class FaultInjector:
    run: LocalRun
    settings: BenchSettings
    first_step: int
    """Where the failure-free part of the run ends."""
    interval_steps: int

    def __post_init__(self) -> None:
        self._random = random.Random(self.run.spec.seed)
        self._wake_threads: list[threading.Thread] = []

    def inject_faults(self) -> None:
        if self.settings.fault is FaultKind.NONE:
            return
        if self.settings.mean_fault_seconds:
            with suppress(JobEnded):
                self._inject_exponentially(self.settings.mean_fault_seconds)
        else:
            self._inject_at_random_phases()
        for thread in self._wake_threads:
            thread.join()

    def _inject_at_random_phases(self) -> None:
        """Fault i strikes at a uniformly random point of a checkpoint interval of its own."""
        last_step = self.run.spec.steps - 1
        self.run.close_gate(last_step)
        for index in range(self.settings.fault_count):
            phase = 2 * index + 0.5 + self._random.random()
            step, fraction = divmod(self.first_step + phase * self.interval_steps, 1)
            self.run.wait_for_step(min(int(step), last_step))
            self.run.sleep(fraction * self.settings.step_seconds)
            self._inject_fault()
        self.run.open_gate(last_step)

    def _inject_exponentially(self, mean_seconds: float) -> None:
        self.run.wait_for_step(self.first_step)
        while True:
            self.run.sleep(self._random.expovariate(1 / mean_seconds))
            if self.run.status.step >= self.run.spec.steps - END_MARGIN_STEPS:
                return
            self._inject_fault()

    def _inject_fault(self) -> None:
        """Return once a new generation runs, or a stall has ended without one."""
        run, kind, stall_seconds = self.run, self.settings.fault, self.settings.stall_seconds
        generation = run.wait_for_step(0).generation
        rank = None if kind is FaultKind.COORDINATOR else self._random.randrange(run.job.workers)
        node = run.find_node(lambda node: node.leader if rank is None else node.rank == rank)
        if rank is not None and kind is FaultKind.HANG:
            trigger = get_hang_trigger(run.timing_directory, rank)
            trigger.write_text(str(stall_seconds))
            run.wait_until(lambda: not _renew_trigger(trigger))  # The rank records the fault.
        else:
            fault = Fault(kind.value, time.time(), rank)
            if kind is FaultKind.KILL_WORKER:
                os.kill(run.wait_until(lambda: list_children(node.pid))[0], signal.SIGKILL)
            elif kind is FaultKind.STOP:
                os.killpg(node.pid, signal.SIGSTOP)
                self._wake_threads.append(
                    threading.Thread(target=self._resume_process, args=(node.pid,))
                )
                self._wake_threads[-1].start()
            else:
                if kind is FaultKind.LOSE_MEMORY:
                    _erase_buffer_index(node.pid)
                os.killpg(node.pid, signal.SIGKILL)
            append_entry(run.timing_directory, fault)
        if kind in (FaultKind.STOP, FaultKind.HANG):
            deadline = time.monotonic() + stall_seconds
            run.wait_until(
                lambda: run.status.generation > generation or time.monotonic() > deadline
            )
            run.wait_for_step(0)
        else:
            run.wait_for_step(0, generation + 1)

    def _resume_process(self, pid: int) -> None:
        if not self.run.ended.wait(self.settings.stall_seconds):
            with suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGCONT)


def _erase_buffer_index(agent_pid: int) -> None:
    """Stop the agent, and leave its successor with empty buffers, as after a reboot."""
    os.killpg(agent_pid, signal.SIGSTOP)
    for path in Path(f"/proc/{agent_pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "stepmark-buffer-index" in str(path.readlink()):
                os.truncate(path, 0)


def _renew_trigger(trigger: Path) -> bool:
    """Return whether trigger still exists. A rank ignores one that predates its generation."""
    try:
        os.utime(trigger)
    except FileNotFoundError:
        return False
    return True
