"""Tells the operator how to resume from the archive, once a loss has exceeded the tolerance.

The job never does that by itself: a partition looks like a loss, and the archive lacks commits.
"""

import os
import shlex
from collections.abc import Sequence

from stepmark.protocol.config import ABSENCE_TIMEOUTS, JobConfig
from stepmark.protocol.control import ArchiveStatus, JobStatus

DEADLINE_VARIABLE = "STEPMARK_CREATE_DEADLINE"
DIRECTORY_SUFFIX = "-from-archive"
_REPLACED_OPTIONS = ("--dir", "--from-archive", "--from-step", "--create-deadline")


class ArchiveAdvice:
    def __init__(self, job: JobConfig, arguments: Sequence[str]) -> None:
        """arguments are those of this command, without the program's name."""
        self._job = job
        self._arguments = arguments
        url = job.archive_destination
        self._archive = ArchiveStatus(url, None, None, "", False) if url else None
        self._loss_time: float | None = None
        self._is_shown = False

    def observe_status(self, now: float, status: JobStatus) -> list[str]:
        """Return the lines to print, once for each loss that outlasts a restart of the nodes."""
        # A coordinator without a quorum names no archive, so the known step may be too old.
        self._archive = status.archive or self._archive
        if status.loss is None:
            self._loss_time = None
            self._is_shown &= status.state != "running"
            return []
        self._loss_time = now if self._loss_time is None else self._loss_time
        is_lasting = now - self._loss_time >= ABSENCE_TIMEOUTS * self._job.failure_timeout
        if self._is_shown or self._archive is None or not (is_lasting or status.state == "failed"):
            return []
        self._is_shown = True
        return [self._describe_command(self._archive), f"  {self._format_command(self._archive)}"]

    def _describe_command(self, archive: ArchiveStatus) -> str:
        step = "if it has a copy yet" if archive.step is None else f"step {archive.step} or later"
        text = (
            "the job lacks storage nodes or files that it needs, and has deleted nothing. If they "
            "are gone for good, end the job on every machine, and resume from the archive "
            f"({step}), which repeats all later steps and their output."
        )
        if self._job.args:
            text += " Replace ARGUMENTS with the job's arguments, which may hold secrets."
        if archive.named_code and not self._job.trust_archive:
            text += " --trust-archive runs code that the archive names, so trust its store first."
        return f"{text} Run:"

    def _format_command(self, archive: ArchiveStatus) -> str:
        arguments = list(reversed(self._arguments))
        for argument in (*reversed(self._job.args), "--", "--create"):
            if argument in arguments:
                arguments.remove(argument)
        words = ["env", "-u", DEADLINE_VARIABLE] if DEADLINE_VARIABLE in os.environ else []
        words.append("stepmark")
        values = {}
        while arguments:
            name, separator, value = (argument := arguments.pop()).partition("=")
            if name in _REPLACED_OPTIONS and (separator or arguments):
                values[name] = value if separator else arguments.pop()
            else:
                words.append(argument)
        directory = os.path.abspath(values.get("--dir", ""))
        words += ["--dir", directory + DIRECTORY_SUFFIX, "--from-archive", archive.url]
        if archive.named_code and not self._job.trust_archive:
            words.append("--trust-archive")
        return shlex.join([*words, "--", "ARGUMENTS"] if self._job.args else words)
