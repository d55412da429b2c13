"""The faults of a check, and the files through which workers and the command coordinate them."""

import random
from pathlib import Path
from typing import Literal

import msgspec

from stepmark.errors import UsageError

PLAN_VARIABLE = "STEPMARK_CHECK_PLAN"
MAX_REPEATED_STEPS = 3
FaultKind = Literal["rank", "job"]
_KINDS: tuple[FaultKind, ...] = ("rank", "job", "rank")


class PlannedFault(msgspec.Struct, frozen=True):
    """After the commit of checkpoint_step, rank dies, or every process, as step kill_step ends."""

    kind: FaultKind
    rank: int
    checkpoint_step: int
    kill_step: int

    def describe_recovery(self, restored_step: int) -> str:
        fault_target = f"rank {self.rank}" if self.kind == "rank" else "the whole job"
        return f"killed {fault_target} in step {self.kill_step}; resumed from step {restored_step}"


class FaultPlan(msgspec.Struct, frozen=True):
    target: str
    directory: str
    faults: tuple[PlannedFault, ...]

    def get_prestart_path(self, generation: int) -> Path:
        """The command creates it once the generation's early processes have ended their set-up."""
        return Path(self.directory) / f"prestarted-{generation}"

    def get_marker_path(self, fault: PlannedFault) -> Path:
        """The file is created when the fault fires. It then gets the step of the restore."""
        return Path(self.directory) / f"fault-{fault.kill_step}"

    def read_restored_step(self, fault: PlannedFault) -> int:
        return int(self.get_marker_path(fault).read_text() or 0)

    def list_fired_faults(self) -> list[PlannedFault]:
        return [fault for fault in self.faults if self.get_marker_path(fault).exists()]


def choose_faults(step_count: int, worker_count: int, seed: int) -> tuple[PlannedFault, ...]:
    """Each fault has its own range of steps, and repeats at least one step."""
    if step_count <= len(_KINDS):
        raise UsageError(f"a check needs at least {len(_KINDS) + 1} steps, got {step_count}")
    rng = random.Random(seed)
    first_rank = rng.randrange(worker_count)
    faults = []
    for index, kind in enumerate(_KINDS):
        start, end = (1 + (step_count - 1) * i // len(_KINDS) for i in (index, index + 1))
        checkpoint_step = rng.randrange(start, end)
        kill_step = rng.randrange(checkpoint_step, min(end, checkpoint_step + MAX_REPEATED_STEPS))
        # The two dead ranks differ, so every rank also rolls back in its own process.
        rank = (first_rank + index // 2) % worker_count
        faults.append(PlannedFault(kind, rank, checkpoint_step, kill_step))
    return tuple(faults)
