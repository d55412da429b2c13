"""Decisions of an agent. No I/O happens here.

Invariants of the two snapshot buffers:
- The buffer of the last committed part is never offered to the worker.
- A buffer has one writer, and no writer while it is being uploaded.
- A part is checked against the manifest's digest before the worker may restore from it.
"""

import signal
from dataclasses import dataclass, field
from typing import Literal

from stepmark.protocol.actions import Publish
from stepmark.protocol.agent import (
    AgentDirective,
    AgentReport,
    Assignment,
    Failure,
    Permit,
    Placement,
    Progress,
    Restore,
    Rewrite,
    RewriteResult,
    Snapshot,
    Upload,
)
from stepmark.protocol.fingerprint import describe_differences
from stepmark.protocol.worker import (
    GenerationEntered,
    Notice,
    RestoredPart,
    StepDigest,
    WorkerDirective,
    WorkerLoaded,
    WorkerMessage,
)
from stepmark.quorum.messages import NodeInfo


@dataclass(frozen=True)
class StartUpload:
    """Answered by handle_upload_done, also after a Cancel, once its I/O has ended."""

    snapshot: Snapshot
    rank: int
    buffer_index: int
    placement: Placement
    delta_base: bytes | None


@dataclass(frozen=True)
class StartRestore:
    """Verify the buffer, after filling it if `download`. Answered by handle_restore_done."""

    restore: Restore
    buffer_index: int
    download: bool


@dataclass(frozen=True)
class StartRewrite:
    """Answered by handle_rewrite_done."""

    rewrite: Rewrite
    placement: Placement


@dataclass(frozen=True)
class Cancel:
    task: Literal["upload", "restore", "rewrite"]


@dataclass(frozen=True)
class KillWorker:
    """Answered by handle_worker_exit. The I/O layer starts a new worker after every exit."""


AgentAction = (
    Publish | WorkerDirective | StartUpload | StartRestore | StartRewrite | Cancel | KillWorker
)


@dataclass
class _Worker:
    """What is known of the current worker process."""

    start_generation: int = 0
    ready: bool = False
    killed: bool = False
    entered_generation: int = 0
    assigned_generation: int = 0
    rank: int | None = None
    directive: WorkerDirective = field(default_factory=WorkerDirective)


class AgentMachine:
    def __init__(self, info: NodeInfo, failure_timeout: float) -> None:
        self.directive = AgentDirective(generation=0)
        self.transferred_bytes = 0
        self._info = info
        self._failure_timeout = failure_timeout
        self._worker = _Worker()
        self._environment: dict[str, str] | None = None
        self._load_error: str | None = None
        self._last_rank: int | None = None
        self._buffer_digests: list[bytes | None] = [None, None]
        self._committed_index = 0
        self._restored: tuple[bytes, RestoredPart] | None = None
        self._damaged: Restore | None = None
        self._upload: Upload | None = None
        self._rewrite_result: RewriteResult | None = None
        self._running_upload: StartUpload | None = None
        self._running_restore: StartRestore | None = None
        self._running_rewrite: StartRewrite | None = None
        self._step_digests: tuple[tuple[int, int], ...] = ()
        self._failure: Failure | None = None
        self._notice = ""
        self._progress = Progress()
        self._progress_time = self._generation_time = self._snapshot_time = 0.0
        self._report_count = 0
        self._published: tuple[object, ...] = ()

    def handle_directive(self, now: float, directive: AgentDirective) -> list[AgentAction]:
        current = self.directive
        if (directive.generation, directive.sequence) <= (current.generation, current.sequence):
            return []
        if current.job_id not in (0, directive.job_id):
            return []
        self.directive = directive
        if directive.generation > current.generation:
            self._generation_time = self._progress_time = now
            self._restored = self._damaged = None
            self._notice = ""
            if self._failure and self._failure.cause != "replay":
                self._failure = None
        if directive.assignment:
            self._last_rank = directive.assignment.rank
        elif directive.spare_buffer_size is not None:
            self._last_rank = None
        return self._reconcile(now)

    def handle_worker_message(self, now: float, message: WorkerMessage) -> list[AgentAction]:
        directive, actions = self.directive, list[AgentAction]()
        match message:
            case WorkerLoaded():
                self._worker.ready = message.error is None
                self._environment, self._load_error = message.environment, message.error
            case GenerationEntered():
                self._worker.entered_generation = message.generation
            case Notice():
                self._notice = message.text
            case Failure() if message.cause == "replay":
                self._failure = message  # Kept in later generations, so that it is never lost.
            case _ if message.generation != directive.generation:
                pass
            case Failure():
                self._failure = self._failure or message
            case StepDigest() if self._upload and self._upload.snapshot.attempt == message.attempt:
                self._step_digests += (message.digests,)
            case Snapshot() if self._is_current(message):
                assert directive.assignment and directive.placement
                self._upload, self._step_digests, self._snapshot_time = Upload(message), (), now
                self._running_upload = StartUpload(
                    message,
                    directive.assignment.rank,
                    1 - self._committed_index,
                    directive.placement,
                    directive.delta_base,
                )
                actions.append(self._running_upload)
        return actions + self._reconcile(now)

    def handle_worker_exit(self, now: float, exit_code: int) -> list[AgentAction]:
        worker, generation = self._worker, self.directive.generation
        message = f"worker process {describe_exit(exit_code)}"
        if worker.assigned_generation == generation > 0:
            failure = Failure(generation, "exit", self._progress.step, message)
            self._failure = self._failure or failure
        elif not worker.ready and exit_code != -signal.SIGKILL:
            self._load_error = self._load_error or f"{message} while importing the job"
        self._worker = _Worker(start_generation=generation)
        self._progress = Progress()
        return self._reconcile(now)

    def handle_upload_done(self, now: float, upload: Upload) -> list[AgentAction]:
        started, self._running_upload = self._running_upload, None
        if started and upload.prepared:
            self._buffer_digests[started.buffer_index] = upload.prepared.digest
        if self._upload and self._upload.snapshot == upload.snapshot:
            self._upload = upload
        return self._reconcile(now)

    def handle_restore_done(
        self, now: float, verified: bool, damage: str | None = None
    ) -> list[AgentAction]:
        """damage says why the part can never be read. Neither is set after a Cancel."""
        started, self._running_restore = self._running_restore, None
        assert started
        part, directive = started.restore.part, self.directive
        self._buffer_digests[started.buffer_index] = part.digest if verified else None
        self._notice = ""
        if directive.restore and directive.restore.part == part:
            if verified:
                self._committed_index = started.buffer_index
                restored = RestoredPart(started.buffer_index, part.size, part.step_digests)
                self._restored = (part.digest, restored)
            elif damage:
                self._damaged = directive.restore
                if directive.assignment:
                    step = directive.restore.step
                    message = f"cannot restore the checkpoint of step {step}: {damage}"
                    self._failure = Failure(directive.generation, "fatal", step, message)
        return self._reconcile(now)

    def handle_rewrite_done(self, now: float, result: RewriteResult) -> list[AgentAction]:
        self._running_rewrite, self._rewrite_result = None, result
        return self._reconcile(now)

    def tick(self, now: float, progress: Progress) -> list[AgentAction]:
        if progress.change_count != self._progress.change_count or self._running_restore:
            self._progress_time = now
        self._progress = progress
        self._published = ()
        return self._reconcile(now)

    def _is_current(self, snapshot: Snapshot) -> bool:
        permit = self.directive.permit
        return (
            permit is not None
            and permit.attempt == snapshot.attempt
            and self.directive.generation == snapshot.generation
        )

    def _reconcile(self, now: float) -> list[AgentAction]:
        return [
            *self._reconcile_upload(),
            *self._reconcile_restore(),
            *self._reconcile_rewrite(),
            *self._reconcile_worker(now),
            *self._publish_report(now),
        ]

    def _reconcile_upload(self) -> list[AgentAction]:
        if self._upload is None or self._is_current(self._upload.snapshot):
            return []
        snapshot, self._upload = self._upload.snapshot, None
        directive = self.directive
        if (snapshot.generation, snapshot.attempt) == (
            directive.generation,
            directive.committed_attempt,
        ):
            self._committed_index = 1 - self._committed_index
        return [Cancel("upload")] if self._running_upload else []

    def _reconcile_restore(self) -> list[AgentAction]:
        restore, running = self.directive.restore, self._running_restore
        if running:
            is_current = restore and restore.part == running.restore.part
            return [] if is_current else [Cancel("restore")]
        if restore is None or self._is_restored(restore) or restore == self._damaged:
            return []
        if restore.part.digest in self._buffer_digests:
            index = self._buffer_digests.index(restore.part.digest)
            self._running_restore = StartRestore(restore, index, download=False)
        elif not self._running_upload and not self._is_worker_unwinding():
            index = 1 - self._committed_index
            self._buffer_digests[index] = None
            self._running_restore = StartRestore(restore, index, download=True)
        return [self._running_restore] if self._running_restore else []

    def _reconcile_rewrite(self) -> list[AgentAction]:
        rewrite, placement = self.directive.rewrite, self.directive.placement
        if running := self._running_rewrite:
            return [] if rewrite and rewrite.key == running.rewrite.key else [Cancel("rewrite")]
        if self._rewrite_result and (rewrite is None or rewrite.key != self._rewrite_result.key):
            self._rewrite_result = None
        if rewrite is None or placement is None or self._rewrite_result:
            return []
        self._running_rewrite = StartRewrite(rewrite, placement)
        return [self._running_rewrite]

    def _reconcile_worker(self, now: float) -> list[AgentAction]:
        worker, directive = self._worker, self.directive
        if worker.killed:
            return []
        if self._needs_new_worker(now):
            worker.killed = True
            return [KillWorker()]
        if not worker.ready:
            return []
        assignment = self._get_runnable_assignment()
        if assignment:
            worker.assigned_generation, worker.rank = directive.generation, assignment.rank
        restored = self._restored[1] if self._restored and assignment else None
        permit = self._get_usable_permit() if assignment else None
        if permit:
            self._buffer_digests[1 - self._committed_index] = None
        previous, worker.directive = (
            worker.directive,
            WorkerDirective(
                directive.generation,
                assignment,
                restored,
                permit,
                1 - self._committed_index,
                directive.committed_attempt,
                directive.spare_buffer_size,
            ),
        )
        return [] if worker.directive == previous else [worker.directive]

    def _needs_new_worker(self, now: float) -> bool:
        worker, directive = self._worker, self.directive
        assignment = directive.assignment
        if worker.assigned_generation == directive.generation:
            return False
        if assignment and assignment.restart_worker:
            return worker.start_generation < directive.generation
        if worker.rank is None:
            return self._progress.suspended and self._is_overdue(now, self._progress_time)
        if self._is_worker_unwinding() and (
            self._progress.suspended or self._is_overdue(now, self._generation_time)
        ):
            return True
        # Module-level objects of the last run survive in the process. Only a restore of the
        # same rank overwrites them.
        if assignment:
            return assignment.start_step is None or assignment.rank != worker.rank
        return directive.spare_buffer_size is not None

    def _is_overdue(self, now: float, start_time: float) -> bool:
        return now - start_time > self._failure_timeout

    def _is_worker_unwinding(self) -> bool:
        worker, generation = self._worker, self.directive.generation
        return (
            0 < worker.assigned_generation < generation and worker.entered_generation < generation
        )

    def _is_restored(self, restore: Restore) -> bool:
        return self._restored is not None and self._restored[0] == restore.part.digest

    def _get_runnable_assignment(self) -> Assignment | None:
        assignment, restore = self.directive.assignment, self.directive.restore
        if restore and not self._is_restored(restore):
            self._restored = None  # A preloaded part of another rank or checkpoint.
        if self._failure and self._worker.assigned_generation != self.directive.generation:
            return None
        if self._is_worker_unwinding():  # If it never unwinds, its successor gets the assignment.
            return None
        if assignment and describe_differences(assignment.environment, self._environment or {}):
            return None
        return assignment

    def _get_usable_permit(self) -> Permit | None:
        assignment = self.directive.assignment
        if assignment is None or (assignment.start_step is not None and self._restored is None):
            return None
        if self._upload or self._running_upload or self._running_restore:
            return None
        return self.directive.permit

    def _publish_report(self, now: float) -> list[AgentAction]:
        """Report at each tick, and at once when something changes that a coordinator acts on."""
        directive, ready = self.directive, self._worker.ready and not self._worker.killed
        digests = [digest for digest in self._buffer_digests if digest]
        if self._running_restore:
            digests.append(self._running_restore.restore.part.digest)
        changes = (ready, self._load_error, self._failure, self._upload, self._rewrite_result)
        if changes == self._published:
            return []
        self._published = changes
        self._report_count += 1
        report = AgentReport(
            self._info,
            self._report_count,
            directive.generation,
            directive.sequence,
            directive.job_id,
            directive.record_sequence,
            ready,
            self._environment,
            self._load_error,
            self._last_rank,
            tuple(digests),
            restoring=self._running_restore is not None,
            progress=self._progress,
            stalled_seconds=now - self._progress_time,
            notice=self._notice,
            failure=self._failure,
            upload=self._upload,
            transferred_bytes=self.transferred_bytes,
            snapshot_age_seconds=now - self._snapshot_time,
            step_digests=self._step_digests if self._upload else (),
            rewrite=self._rewrite_result,
        )
        return [Publish(report)]


def describe_exit(exit_code: int) -> str:
    if exit_code < 0:
        return f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    return f"exited with code {exit_code}"
