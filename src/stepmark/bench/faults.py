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
from stepmark.protocol.control import NodeStatus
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
        if not self.settings.faults:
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
        for index, kind in enumerate(self.settings.faults * self.settings.fault_count):
            phase = 2 * index + 0.5 + self._random.random()
            step, fraction = divmod(self.first_step + phase * self.interval_steps, 1)
            self.run.wait_for_step(min(int(step), last_step))
            self.run.sleep(fraction * self.settings.step_seconds)
            self._inject_fault(kind)
        self.run.open_gate(last_step)

    def _inject_exponentially(self, mean_seconds: float) -> None:
        """Each fault has a random kind. Notices end when the spares are used up."""
        self.run.wait_for_step(self.first_step)
        kinds, spare_count = list(self.settings.faults), self.settings.spares
        while kinds:
            self.run.sleep(self._random.expovariate(1 / mean_seconds))
            if self.run.status.step >= self.run.spec.steps - END_MARGIN_STEPS:
                return
            self._inject_fault(kind := self._random.choice(kinds))
            spare_count -= self.settings.fault_ranks * (kind is FaultKind.NOTICE)
            if spare_count < self.settings.fault_ranks:
                kinds = [other for other in kinds if other is not FaultKind.NOTICE]

    def _inject_fault(self, kind: FaultKind) -> None:
        """Return once a new generation runs, or a stall has ended without one."""
        run, generation = self.run, self.run.wait_for_step(0).generation
        if kind is FaultKind.COORDINATOR:
            nodes = [run.find_node(lambda node: node.leader)]
        else:
            ranks = self._random.sample(range(run.job.workers), self.settings.fault_ranks)
            nodes = list(map(self._find_agent, ranks))
        if kind is FaultKind.HANG:
            self._hang_ranks(ranks)
        else:
            for node in nodes:
                fault = Fault(kind.value, time.time(), node.rank)
                self._signal_node(kind, node.pid)
                append_entry(run.timing_directory, fault)
        if kind is FaultKind.NOTICE:
            run.drain_nodes(nodes)
        if kind in (FaultKind.STOP, FaultKind.HANG):
            deadline = time.monotonic() + self.settings.stall_seconds
            run.wait_until(
                lambda: run.status.generation > generation or time.monotonic() > deadline
            )
            run.wait_for_step(0)
        else:
            run.wait_for_step(0, generation + 1)

    def _find_agent(self, rank: int) -> NodeStatus:
        return self.run.find_node(lambda node: node.rank == rank)

    def _hang_ranks(self, ranks: list[int]) -> None:
        """Each rank records its own fault."""
        triggers = [get_hang_trigger(self.run.timing_directory, rank) for rank in ranks]
        for trigger in triggers:
            trigger.write_text(str(self.settings.stall_seconds))
        self.run.wait_until(lambda: not sum(map(_renew_trigger, triggers)))

    def _signal_node(self, kind: FaultKind, pid: int) -> None:
        if kind is FaultKind.KILL_WORKER:
            with suppress(ProcessLookupError):  # Another rank's fault may have ended it.
                os.kill(self.run.wait_until(lambda: list_children(pid))[0], signal.SIGKILL)
        elif kind is FaultKind.STOP:
            os.killpg(pid, signal.SIGSTOP)
            self._wake_threads.append(threading.Thread(target=self._resume_process, args=(pid,)))
            self._wake_threads[-1].start()
        elif kind is not FaultKind.NOTICE:
            if kind is FaultKind.LOSE_MEMORY:
                _erase_buffer_index(pid)
            os.killpg(pid, signal.SIGKILL)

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
