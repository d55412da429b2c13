"""Shows a job's progress: live on a terminal, as plain lines otherwise."""

import datetime
import queue
import re
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import TextIO, cast

from stepmark.cli.archive_advice import ArchiveAdvice
from stepmark.cli.streams import (
    UnfailingStream,
    is_terminating,
    write_line,
    write_line_without_timeout,
)
from stepmark.protocol.control import JobStatus, NodeStatus, PrestartStatus, RankTimes, TimeProfile
from stepmark.protocol.lost_variables import describe_lost_variables
from stepmark.protocol.non_finite import describe_non_finite
from stepmark.protocol.prestart import NOTABLE_SETUP_SECONDS
from stepmark.protocol.text import MAX_LISTED_NAMES, format_count, join_names
from stepmark.quorum.record import LostVariable

PLAIN_LINE_SECONDS = 2.0
LISTED_RANKS = 16
_CONTROL_CHARACTERS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")
_FRACTION = re.compile(r" (\d+)/(\d+)$")
_MAX_SECONDS = datetime.timedelta.max.days * 86400


def escape_controls(text: str) -> str:
    """Keep a job's text from acting as terminal commands."""
    return _CONTROL_CHARACTERS.sub(lambda match: f"\\x{ord(match[0]):02x}", text)


def format_duration(seconds: float) -> str:
    return str(datetime.timedelta(seconds=round(min(max(0.0, seconds), _MAX_SECONDS))))


def format_status_line(status: JobStatus) -> str:
    message = escape_controls(status.message)
    if not status.generation:  # The progress is unknown until a leader is elected.
        return f"{status.state}: {message}" if message else status.state
    total = "" if status.step_count is None else f"/{status.step_count}"
    fields = [
        f"{status.state}: step {status.step}{total}",
        f"committed {status.committed_step}",
        f"generation {status.generation}",
    ]
    if status.seconds_left is not None and status.state == "running":
        fields.append(f"{format_duration(status.seconds_left)} left")
    return ", ".join(fields) + (f"; {message}" if message else "")


def format_launch_warnings(status: JobStatus) -> list[str]:
    lines = [
        f"warning: the spare {name} cannot run the job: {reason.removeprefix(f'{name} ')}"
        for name, reason in list(status.refused_spares.items())[:MAX_LISTED_NAMES]
    ]
    if status.foreign_machines:
        names = join_names(status.foreign_machines)
        lines.append(f"warning: ignoring {names}, whose --dir belongs to another job")
    if status.archive and not status.archive.is_active:
        lines.append(
            f"warning: the job runs without --archive, so {status.archive.url} gets no copy"
        )
    elif status.archive and status.archive.named_code:
        lines.append(format_named_code(status.archive.named_code))
    return list(map(escape_controls, lines))


def format_prestart(status: PrestartStatus) -> list[str]:
    seconds = format_seconds(status.setup_seconds)
    if not status.agent_count:
        line = f"set-up: {seconds}; --prestart would save up to that in each recovery"
        return [line] if status.setup_seconds >= NOTABLE_SETUP_SECONDS else []
    agents = format_count(status.agent_count, "agent")
    errors = list(status.errors.items())[:MAX_LISTED_NAMES]
    return [
        f"set-up: {seconds}; prestarted on {status.ready_count} of {agents}",
        *(f"warning: {name} has no prestarted process: {text}" for name, text in errors),
    ]


def format_snapshot_locations(nodes: Iterable[NodeStatus]) -> list[str]:
    bounded = [node for node in nodes if node.snapshot_location == "disk"]
    if not bounded:
        return []
    machines = join_names({node.machine for node in bounded})
    errors = {n.machine: n.snapshot_disk_error for n in bounded if n.snapshot_disk_error}
    return [
        f"memory: one snapshot buffer on {machines}; other snapshots are on the local disk",
        *(
            f"warning: {machine} has no snapshot on its disk, so recoveries may be slower: {text}"
            for machine, text in list(errors.items())[:MAX_LISTED_NAMES]
        ),
    ]


def format_named_code(names: Iterable[str]) -> str:
    return escape_controls(
        "warning: a resume from the archive needs --trust-archive, because the checkpoint names "
        f"classes or functions that the initial `state` lacks: {join_names(names)}"
    )


def format_unsaved_variables(status: JobStatus) -> str:
    from stepmark.state.variables.declarations import describe_remedy  # Slow to import.

    names = status.unsaved_variables
    return escape_controls(
        f"warning: the loop changes variables that no checkpoint holds: {join_names(names)}. "
        f"The job cannot resume without them. {describe_remedy(names, status.process_local)}"
    )


def format_lost_variables(variables: Iterable[LostVariable]) -> str:
    return escape_controls(f"warning: {describe_lost_variables(variables)}")


def format_non_finite(status: JobStatus) -> list[str]:
    return [escape_controls(f"warning: {describe_non_finite(v)}") for v in status.non_finite]


def warn_of_lost_variables(variables: Collection[LostVariable]) -> None:
    if variables:
        print(format_lost_variables(variables), file=sys.stderr)


def format_failures(status: JobStatus) -> list[str]:
    lines = []
    if status.failure_count:
        machines = _list_largest(status.failures_by_machine, "on", str)
        lines.append(f"failures: {status.failure_count} ({machines})")
    if (lost := status.lost_time) and lost.seconds > 0:
        lines.append(
            f"lost time: {format_seconds(lost.seconds)}, {lost.seconds / lost.active_seconds:.2%} "
            f"({_list_largest(lost.by_cause, 'by', format_seconds)})"
        )
        if machines := _list_largest(lost.by_machine, "on", format_seconds):
            lines.append(f"lost to failures: {machines}")
    if status.dead_machines:
        lines.append(f"dead machines: {join_names(status.dead_machines)}")
    return lines + [
        f"quarantined: {machine} for {format_duration(seconds)}"
        for machine, seconds in status.quarantined.items()
    ]


def _list_largest(
    values: Mapping[str, float], preposition: str, format_value: Callable[[float], str]
) -> str:
    names = sorted(filter(values.get, values), key=values.__getitem__, reverse=True)
    items = [f"{format_value(values[n])} {preposition} {n}" for n in names[:MAX_LISTED_NAMES]]
    excess = len(names) - len(items)
    return ", ".join(items) + (f"; --json lists {excess} more" if excess else "")


def format_profile(profile: TimeProfile) -> list[str]:
    def format_times(times: RankTimes) -> str:
        return (
            f"compute {format_seconds(times.compute_seconds)}, "
            f"input {format_seconds(times.input_seconds)}, "
            f"exchange {format_seconds(times.exchange_seconds)}"
        )

    step = format_seconds(profile.step_seconds)
    lines = [f"step: {step}; median rank: {format_times(profile.median_rank)}"]
    lines += [
        f"slow: {slow.machine} ({'heavy ' * slow.is_heavy_rank}rank {slow.rank}) takes "
        f"{format_seconds(slow.delay_seconds)} longer than the median, "
        f"{slow.delay_fraction:.0%} of each step"
        for slow in profile.slowest_machines
    ]
    ranks = sorted(profile.ranks, key=lambda times: times.work_seconds, reverse=True)
    lines += [f"  rank {t.rank} on {t.machine}: {format_times(t)}" for t in ranks[:LISTED_RANKS]]
    if len(ranks) > LISTED_RANKS:
        lines.append(f"  --json also lists the {len(ranks) - LISTED_RANKS} faster ranks")
    return lines


def format_seconds(seconds: float) -> str:
    if seconds >= 120:
        return format_duration(seconds)
    return f"{seconds * 1000:.1f} ms" if seconds < 1 else f"{seconds:.2f} s"


class ProgressDisplay:
    """Progress goes to standard error, and what the job prints to standard output."""

    def __init__(self, advice: ArchiveAdvice | None = None) -> None:
        from rich.console import Console  # Slow to import.
        from rich.progress import BarColumn, Progress, TextColumn

        self._advice = advice
        stream = cast(TextIO, UnfailingStream(sys.stderr))
        console = Console(file=stream, markup=False, highlight=False, emoji=False)
        self._progress = Progress(
            BarColumn(bar_width=20),
            TextColumn("{task.description}", markup=False),
            console=console,
            transient=True,
            redirect_stdout=False,
            refresh_per_second=4,
            disable=not (console.is_interactive and sys.stderr.isatty()),
        )
        self._task = self._progress.add_task("starting", total=None)
        self._shown: JobStatus | None = None
        self._line_time = 0.0
        self._shown_variables: set[str] = set()
        self._has_shown_losses = False
        self._shown_warnings: set[str] = set()
        self._status_lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        """A thread prints them: a paused reader must not block the supervision of the nodes."""
        self._printer = threading.Thread(target=self._print_status_lines, daemon=True)

    def __enter__(self) -> "ProgressDisplay":
        self._printer.start()
        if not self._progress.disable:
            self._progress.start()
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is KeyboardInterrupt:
            is_terminating.set()
        self._status_lines.put(None)
        self._printer.join()
        if not self._progress.disable:
            self._progress.stop()

    def show_status(self, status: JobStatus) -> None:
        shown, line = self._shown, format_status_line(status)
        is_new = shown is None or (shown.state, shown.generation) != (
            status.state,
            status.generation,
        )
        if self._progress.disable:
            is_due = time.monotonic() - self._line_time >= PLAIN_LINE_SECONDS
            is_new = is_new or (is_due and shown is not None and format_status_line(shown) != line)
        else:
            fraction = _FRACTION.search(status.message)
            done, total = (
                map(int, fraction.groups()) if fraction else (status.step, status.step_count)
            )
            self._progress.update(self._task, description=line, completed=done, total=total)
        if is_new:
            self._shown, self._line_time = status, time.monotonic()
            self._status_lines.put(line)
        if status.state == "running":  # An earlier status may be that of the last launch's code.
            self.show_variables(status)
            self._show_non_finite(status)
        if status.state == "running" or (status.state == "waiting" and status.foreign_machines):
            self.show_launch_warnings(status)
        self.show_archive_advice(status)

    def show_archive_advice(self, status: JobStatus) -> None:
        for line in self._advice.observe_status(time.monotonic(), status) if self._advice else ():
            self._status_lines.put(escape_controls(line))

    def show_launch_warnings(self, status: JobStatus) -> None:
        for line in format_launch_warnings(status):
            if line not in self._shown_warnings:
                self._shown_warnings.add(line)
                self._status_lines.put(line)

    def show_variables(self, status: JobStatus) -> None:
        """Warn once of each variable that no checkpoint holds, or that is recorded as lost."""
        is_finished = status.state == "finished"  # Any other job fails, with the same advice.
        if is_finished and not self._shown_variables.issuperset(status.unsaved_variables):
            self._shown_variables.update(status.unsaved_variables)
            self._status_lines.put(format_unsaved_variables(status))
        if status.lost_variables and not self._has_shown_losses:
            self._has_shown_losses = True
            self._status_lines.put(format_lost_variables(status.lost_variables))

    def _show_non_finite(self, status: JobStatus) -> None:
        for value, line in zip(status.non_finite, format_non_finite(status), strict=True):
            if (
                value.is_pinned
                and (key := f"{value.name} {value.step}") not in self._shown_warnings
            ):
                self._shown_warnings.add(key)
                self._status_lines.put(line)

    def show_log_line(self, line: bytes) -> None:
        text = escape_controls(line.decode(errors="replace").rstrip("\r\n").rpartition("\r")[2])
        self._print_line(sys.stdout, text, write_line_without_timeout)

    def _print_status_lines(self) -> None:
        for line in iter(self._status_lines.get, None):
            self._print_line(sys.stderr, line, write_line)

    def _print_line(self, stream: TextIO, text: str, write: Callable[[TextIO, str], None]) -> None:
        if stream.isatty() and not self._progress.disable:
            self._progress.console.print(text, soft_wrap=True)
        else:
            write(stream, text)
