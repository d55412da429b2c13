"""The timing entries and coordinator events of one run, gathered from a directory tree."""

import statistics
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from stepmark.bench.timing import TIMING_PATTERN, CopyTiming, Entry, Fault, StartTiming, Step
from stepmark.errors import UsageError
from stepmark.protocol.config import EVENT_LOG_NAME

Event = dict[str, Any]


@dataclass(frozen=True)
class Period:
    """From the end of the previous step's exchange to the end of this step's.

    All ranks leave an exchange together, so consecutive periods add up to the job's wall time.
    """

    generation: int
    step: int
    seconds: float
    """The mean over ranks, each on its own clock."""
    end_time: float
    work_cpu_seconds: float
    """Of the slowest rank."""
    ranks: list[Step]

    @property
    def begin_time(self) -> float:
        return self.end_time - self.seconds


@dataclass(frozen=True)
class RunLog:
    starts: list[StartTiming]
    steps: list[Step]
    copies: list[CopyTiming]
    faults: list[Fault]
    events: list[Event]

    def select_events(self, name: str) -> list[Event]:
        return [event for event in self.events if event["event"] == name]

    def compute_periods(self) -> list[Period]:
        exchange_ends = {(s.generation, s.step, s.rank): s.exchange_end_time for s in self.steps}
        groups: dict[tuple[int, int], list[tuple[Step, float]]] = defaultdict(list)
        for step in self.steps:
            previous = exchange_ends.get((step.generation, step.step - 1, step.rank))
            if previous is not None:
                groups[step.generation, step.step].append((step, step.exchange_end_time - previous))
        return [
            Period(
                *key,
                statistics.fmean(seconds for _, seconds in group),
                statistics.median(step.exchange_end_time for step, _ in group),
                max(step.work_cpu_seconds for step, _ in group),
                [step for step, _ in group],
            )
            for key, group in sorted(groups.items())
        ]


def _read_lines(directory: Path, pattern: str, line_type: Any) -> Iterator[Any]:
    """Omit repeated lines, as in two copies of a file, and a last line that is incomplete."""
    decoder = msgspec.json.Decoder(line_type)
    seen: set[bytes] = set()
    for path in sorted(directory.rglob(pattern)):
        for number, line in enumerate(path.read_bytes().split(b"\n")[:-1], 1):
            if line not in seen:
                seen.add(line)
                try:
                    yield decoder.decode(line)
                except msgspec.DecodeError as error:
                    raise UsageError(f"cannot parse line {number} of {path}: {error}") from error


def read_run_log(directory: Path, faults: Sequence[Fault] = ()) -> RunLog:
    entries = [*_read_lines(directory, TIMING_PATTERN, Entry), *faults]
    starts = [entry for entry in entries if isinstance(entry, StartTiming)]
    if len(jobs := {(start.spec, start.world_size) for start in starts}) != 1:
        raise UsageError(
            f"the {TIMING_PATTERN} files under {directory} describe {len(jobs)} jobs, expected 1"
        )
    steps = [entry for entry in entries if isinstance(entry, Step)]
    if len({(step.generation, step.step, step.rank) for step in steps}) < len(steps):
        raise UsageError(f"the {TIMING_PATTERN} files under {directory} are of more than one run")
    return RunLog(
        starts,
        steps,
        [entry for entry in entries if isinstance(entry, CopyTiming)],
        sorted((entry for entry in entries if isinstance(entry, Fault)), key=lambda f: f.time),
        sorted(_read_lines(directory, EVENT_LOG_NAME, Event), key=lambda event: event["time"]),
    )
