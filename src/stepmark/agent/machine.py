"""Decisions of an agent. No I/O happens here."""

import math
import signal

from stepmark.agent.actions import (
    AgentAction,
    KillWorker,
    StartArchiveTask,
    StartRewrite,
)
from stepmark.agent.buffer_content import BufferContent, BufferIndex
from stepmark.agent.buffer_state import BufferState
from stepmark.agent.prestart import PrestartPolicy
from stepmark.agent.step_window import StepWindow
from stepmark.agent.task_slot import TaskSlot
from stepmark.agent.worker_state import WorkerState, describe_exit
from stepmark.backoff import compute_backoff_seconds
from stepmark.errors import CorruptionError
from stepmark.protocol.actions import Publish
from stepmark.protocol.agent import (
    EXTERNAL_KILL,
    AgentDirective,
    AgentReport,
    Assignment,
    Failure,
    RewriteResult,
    Snapshot,
    StoreOutage,
    Upload,
)
from stepmark.protocol.archive import ArchiveResult, CopyObject
from stepmark.protocol.config import SPEED_SAMPLE_SECONDS, JobConfig
from stepmark.protocol.file_lists import FileListRequest, FirstInput, SpareListing
from stepmark.protocol.fingerprint import LIBRARY_MISMATCH
from stepmark.protocol.packing import MemoryReport, is_extra_agent
from stepmark.protocol.prestart import SetupComplete, SetupRejected
from stepmark.protocol.progress import Progress, StepTimes
from stepmark.protocol.worker import (
    ProgressMessage,
    ReferenceDigests,
    ReshardingWait,
    WorkerDirective,
    WorkerLoaded,
    WorkerMessage,
)
from stepmark.quorum.launch_options import LaunchOptions
from stepmark.quorum.messages import NodeInfo

EXTERNAL_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
"""Another process sends these, so they say nothing about the job's code."""
KILLED_IMPORT_LIMIT = 5
"""This many kills in a row have a cause in the job, such as the memory that its import needs."""
REIMPORT_TIMEOUTS = (6, 12, 30, 120)
"""The failure timeouts before each further import of a job that the launch has refused."""
IMPORT_RETRY_COUNT = 3
"""After an error, a launch waits for this many more imports, 0, 1 and 2 timeouts apart."""
BLOCKED_IMPORT_SECONDS = 300.0
COMPUTING_IMPORT_SECONDS = 1800.0
"""An import is restarted after these times. Each restart multiplies both by 4."""


class AgentMachine:
    def __init__(
        self,
        info: NodeInfo,
        failure_timeout: float,
        index: BufferIndex | None = None,
        sample_seconds: float = SPEED_SAMPLE_SECONDS,
        options: LaunchOptions | None = None,
        prestart: PrestartPolicy | None = None,
    ) -> None:
        self.prestart = prestart or PrestartPolicy(JobConfig())
        self._index = index or BufferIndex()
        self.directive = AgentDirective(generation=0, job_id=info.job_id)
        self._whole_directive = self.directive
        """Unlike `directive`, which is as it was received, it always has the placements."""
        self.buffers = BufferState(self._index)
        self.transferred_bytes = self.archive_progress = self.rewrite_progress = self.part_size = 0
        self.upload_fraction = 0.0
        self.standby_is_ready = False
        self.idle_seconds = math.inf
        self.steal_fraction = 0.0
        self.memory: MemoryReport | None = None
        self.snapshot_disk_error = ""
        self.file_list_requests: tuple[FileListRequest, ...] = ()
        self._info = info
        self._failure_timeout = failure_timeout
        self._options = options or LaunchOptions()
        self._reimport_count = 0
        self._worker = WorkerState()
        self._environment: dict[str, str] | None = None
        self._load_error: str | None = None
        self._load_seconds = math.inf
        self._import_error_count = 0
        self._last_rank = self._index.rank
        self._rewrite = TaskSlot[RewriteResult]("rewrite")
        self._archive = TaskSlot[ArchiveResult]("archive")
        self._killed_import_count = 0
        self._cost_seconds = (0.0, 0.0)
        self._failure: Failure | None = None
        self._library_failure: Failure | None = None
        """It keeps this agent from getting a rank for the rest of the launch."""
        self._first_input: FirstInput | None = None
        self._spare_listing: SpareListing | None = None
        self._progress_text = self._store_error = self.restore_error = ""
        self._progress = Progress()
        self._steps = StepWindow(sample_seconds)
        self._progress_time = self._snapshot_time = self._running_time = 0.0
        self._report_count = 0
        self._published: tuple[object, ...] = ()

    def get_stepping_rank(self, progress: Progress) -> int | None:
        """Return the assigned rank once the worker has completed a step of it."""
        assignment = self.directive.assignment
        is_current = progress.generation == self.directive.generation
        return assignment.rank if assignment and is_current and progress.totals.step_count else None

    def get_resident_index(self) -> int | None:
        """Return the only buffer that may take memory, or None if all are known to fit."""
        has_size = self.part_size or self.directive.spare_buffer_size
        return None if has_size and not self.buffers.is_bounded else self.buffers.resident_index

    def handle_directive(self, now: float, directive: AgentDirective) -> list[AgentAction]:
        current = self.directive
        if (directive.generation, directive.sequence) <= (current.generation, current.sequence):
            return []
        if current.job_id not in (0, directive.job_id):
            return []
        if self._index.job_id not in (0, directive.job_id):
            contents = (BufferContent(),) * len(self._index.contents)
            is_bounded = self.buffers.is_bounded
            self.buffers = BufferState(BufferIndex(contents=contents, is_bounded=is_bounded))
        self.directive = directive
        self._whole_directive = directive.restore_placements(self._whole_directive)
        if directive.restore:
            self.part_size = directive.restore.part.size
        if directive.generation > current.generation:
            self._progress_time = now
            self.buffers.enter_generation()
            self._progress_text = self._store_error = self.restore_error = ""
            if self._failure and self._failure.cause != "replay":
                self._failure = None
        if directive.assignment:
            self._last_rank = directive.assignment.rank
        elif directive.spare_buffer_size is not None:
            self._last_rank = None
        return self._reconcile_state(now)

    def handle_worker_message(self, now: float, message: WorkerMessage) -> list[AgentAction]:
        directive, actions = self.directive, list[AgentAction]()
        match message:
            case WorkerLoaded():
                self._worker.ready, self._worker.load_time = message.error is None, now
                self._environment, self._load_error = message.environment, message.error
                self._load_seconds = message.load_seconds
                self._import_error_count = self._import_error_count + 1 if message.error else 0
            case ProgressMessage():
                self._progress_text = message.text
            case SetupComplete():
                self.prestart.observe_setup(message, self._worker.early)
            case SetupRejected():
                self.prestart.record_failure(directive, message.reason)
                self._worker.killed = True  # So its exit is no failure of the generation.
                actions.append(KillWorker())
            case Failure() if message.cause == "replay":
                self._failure = message  # Kept for the whole launch, so that it is never lost.
            case _ if message.generation != directive.generation:
                pass
            case Failure():
                self._failure = self._failure or message
                if message.error_type == LIBRARY_MISMATCH:
                    self._library_failure = message
            case SpareListing():
                self._spare_listing = message
            case FirstInput():
                self._first_input = message
            case StoreOutage():
                self._store_error = message.error
                if not message.error:  # The wait must not count as a stall afterwards.
                    self._progress_time = now
            case ReshardingWait():
                self.restore_error = message.error
            case ReferenceDigests():
                self.buffers.set_reference(message.attempt, message.encoded)
            case Snapshot() if directive.assignment and directive.is_permitted(message):
                self._snapshot_time = now - message.background_seconds
                self._cost_seconds = (message.cost_seconds, message.local_cost_seconds)
                self.part_size = message.part_size
                actions.append(self.buffers.start_seal(directive.assignment, message))
        return actions + self._reconcile_state(now)

    def handle_worker_death(self, now: float, exit_code: int, step: int) -> list[AgentAction]:
        """Report it before the worker's children are gone, or peers' errors would blame a link."""
        self._record_exit_failure(exit_code, step)
        return self._reconcile_state(now)

    def handle_worker_exit(
        self,
        now: float,
        exit_code: int,
        step: int = 0,
        successor: WorkerLoaded | None = None,
        cause: str = "",
    ) -> list[AgentAction]:
        """successor is what the next process has sent already, as a standby.

        cause is why no process can import the job, if the agent knows that.
        """
        is_importing = self._worker.load_time is None
        self._killed_import_count = self._killed_import_count + 1 if is_importing else 0
        limit = KILLED_IMPORT_LIMIT if -exit_code in EXTERNAL_SIGNALS else 1
        if not self._record_exit_failure(exit_code, step) and self._killed_import_count >= limit:
            message = f"worker process {describe_exit(exit_code)} while importing the job"
            self._load_error = self._load_error or cause or message
        if self._worker.early and not (self._worker.killed or self._worker.assigned_generation):
            self.prestart.record_failure(self.directive, f"it {describe_exit(exit_code)}")
        early, self.prestart.standby = self.prestart.standby if successor else None, None
        self._worker = WorkerState(start_generation=self.directive.read_generation, early=early)
        self._progress, self.standby_is_ready = Progress(), False
        return (
            self.handle_worker_message(now, successor) if successor else self._reconcile_state(now)
        )

    def handle_upload_done(self, now: float, upload: Upload) -> list[AgentAction]:
        self.buffers.finish_upload(upload)
        return self._reconcile_state(now)

    def handle_restore_done(
        self, now: float, verified: bool, damage: str | None = None
    ) -> list[AgentAction]:
        """damage says why the part can never be read. Neither is set after a Cancel."""
        directive, self._progress_text, self.restore_error = self.directive, "", ""
        is_current = self.buffers.finish_restore(directive, verified, damage is not None)
        if is_current and damage and directive.restore and directive.assignment:
            step = directive.restore.step
            message = f"cannot restore the checkpoint of step {step}: {damage}"
            self._failure = Failure(
                directive.generation, "fatal", step, message, error_type=CorruptionError.__name__
            )
        return self._reconcile_state(now)

    def handle_verification_done(self, now: float, verified: bool) -> list[AgentAction]:
        self.buffers.finish_verification(verified)
        return self._reconcile_state(now)

    def handle_eviction_done(self, now: float, has_succeeded: bool) -> list[AgentAction]:
        self.buffers.finish_eviction(has_succeeded)
        return self._reconcile_state(now)

    def handle_rewrite_done(self, now: float, result: RewriteResult) -> list[AgentAction]:
        self._rewrite.finish_task(result)
        return self._reconcile_state(now)

    def handle_archive_done(self, now: float, result: ArchiveResult) -> list[AgentAction]:
        self._archive.finish_task(result)
        return self._reconcile_state(now)

    def get_step_times(self) -> StepTimes | None:
        return self._steps.times

    def handle_tick(self, now: float, progress: Progress) -> list[AgentAction]:
        if progress.differs_from(self._progress) or self.buffers.running_restore:
            self._progress_time = now
        if not progress.suspended:
            self._running_time = now
        self._progress = progress
        self._steps.observe_progress(progress)
        self._published = ()
        return self._reconcile_state(now)

    def _record_exit_failure(self, exit_code: int, step: int) -> bool:
        """Return whether the exit is a failure of the current generation."""
        worker, generation = self._worker, self.directive.generation
        if worker.killed or not worker.assigned_generation == generation > 0:
            return False
        message = f"worker process {describe_exit(exit_code)}"
        error_type = EXTERNAL_KILL if -exit_code in EXTERNAL_SIGNALS else f"exit code {exit_code}"
        failure = Failure(generation, "exit", step, message, error_type=error_type)
        self._failure = self._failure or failure
        return True

    def _reconcile_state(self, now: float) -> list[AgentAction]:
        directive = self.directive
        if self._failure and self._failure.generation < directive.launch_generation:
            self._failure = None
        if self._library_failure and self._library_failure.generation < directive.launch_generation:
            self._library_failure = None
        has_no_writer = not self._worker.is_fenced(directive)
        if self.buffers.running_upload is None:  # The node still reads the previous transfer.
            self.upload_fraction = 0.0
        actions = [
            *self.buffers.reconcile_upload(self._whole_directive, has_no_writer),
            *self.buffers.reconcile_verification(directive, has_no_writer),
            *self.buffers.reconcile_restore(directive, has_no_writer),
            *self.buffers.reconcile_eviction(
                directive,
                has_no_writer,
                has_stepped=self.get_stepping_rank(self._progress) is not None,
                is_waiting=self._progress.activity in ("holding", "throttled"),
            ),
            *self._rewrite.reconcile_task(
                directive.rewrite and directive.rewrite.key, self._create_rewrite_start
            ),
            *self._archive.reconcile_task(
                directive.archive_task and directive.archive_task.task_id,
                self._create_archive_start,
            ),
            *self._reconcile_worker(now),
            *self._publish_report(now),
        ]
        previous, job_id = self._index, directive.job_id or self._index.job_id
        self._index = self.buffers.create_index(job_id, self._last_rank)
        return actions if self._index == previous else [self._index, *actions]

    def _create_rewrite_start(self) -> StartRewrite | None:
        rewrite, placement = self.directive.rewrite, self._whole_directive.placement
        return StartRewrite(rewrite, placement) if rewrite and placement else None

    def _create_archive_start(self) -> StartArchiveTask | None:
        if (task := self.directive.archive_task) is None:
            return None
        indexes = {c.seal.part_digest: i for i, c in enumerate(self.buffers.contents) if c.seal}
        if isinstance(work := task.work, CopyObject) and work.key.kind == "part":
            return StartArchiveTask(task, indexes.get(work.sources[0].digest))
        return StartArchiveTask(task, None)

    def _reconcile_worker(self, now: float) -> list[AgentAction]:
        worker, directive, buffers = self._worker, self.directive, self.buffers
        if worker.killed:
            return []
        is_unresponsive = self._is_worker_unresponsive(now) or self._is_import_overdue(now)
        if (
            worker.needs_replacement(directive, is_unresponsive)
            or self._start_reimport(now)
            or self._reject_early_worker(now)
        ):
            worker.killed = True
            return [KillWorker()]
        part = buffers.get_worker_part(directive)
        if worker.is_withdrawn(directive, part):
            # The failure keeps the next process from getting a rank in this generation.
            self._record_exit_failure(-signal.SIGKILL, self._progress.step)
            worker.killed = True
            return [KillWorker()]
        if not worker.ready:
            return []
        if assignment := self._get_runnable_assignment():
            worker.assigned_generation = directive.generation
            worker.provisional = directive.provisional
        elif not (worker.early or worker.assigned_generation) and self._has_launch_environment():
            worker.early = self.prestart.start_worker(now, directive)
        previous = worker.directive
        worker.directive = WorkerDirective(
            directive.generation,
            assignment,
            part if assignment else None,
            buffers.offer_free_buffer(directive) if assignment else None,
            buffers.free_index,
            directive.committed_attempt,
            None if is_extra_agent(self._info.name) else directive.spare_buffer_size,
            self._cost_seconds,
            directive.local_attempt,
            directive.permit.attempt if directive.permit else 0,
            listing_probes=directive.listing_probes,
            resharding=directive.resharding if assignment else None,
            is_resize_pending=directive.is_resize_pending,
            forecast=worker.early.forecast if worker.early else None,
            resident_index=self.get_resident_index(),
            job_id=directive.job_id,
            is_provisional=worker.provisional is not None,
        )
        return [] if worker.directive == previous else [worker.directive]

    def _reject_early_worker(self, now: float) -> bool:
        early = None if self._worker.assigned_generation else self._worker.early
        return early is not None and self.prestart.reject_worker(now, self.directive, early)

    def _start_reimport(self, now: float) -> bool:
        """Return whether to replace a worker that the launch refuses. Files may be restored."""
        worker, directive = self._worker, self.directive
        if worker.load_time is None or worker.assigned_generation or not directive.requirements:
            return False
        if worker.ready and self._has_launch_environment():
            self._reimport_count = 0
            return False
        if worker.start_generation < directive.generation:
            # The leader then waits for the import, and does not fail the job for an old one.
            self._environment = self._load_error = None
            return True
        if 0 < self._import_error_count <= IMPORT_RETRY_COUNT:
            return now - worker.load_time >= (self._import_error_count - 1) * self._failure_timeout
        timeout_count = REIMPORT_TIMEOUTS[min(self._reimport_count, len(REIMPORT_TIMEOUTS) - 1)]
        is_due = now - worker.load_time > timeout_count * self._failure_timeout
        self._reimport_count += is_due
        return is_due

    def _is_import_overdue(self, now: float) -> bool:
        worker = self._worker
        worker.start_time = now if worker.start_time is None else worker.start_time
        if worker.load_time is not None:
            return False
        blocked_timeout, computing_timeout = (
            compute_backoff_seconds(timeout, self._killed_import_count, factor=4.0)
            for timeout in (BLOCKED_IMPORT_SECONDS, COMPUTING_IMPORT_SECONDS)
        )
        seconds = now - worker.start_time
        return min(seconds, self.idle_seconds) > blocked_timeout or seconds > computing_timeout

    def _retries_import(self) -> bool:
        failure_count = self._import_error_count + self._killed_import_count
        return bool(self.directive.requirements) and 0 < failure_count <= IMPORT_RETRY_COUNT

    def _has_launch_environment(self) -> bool:
        requirements, environment = self.directive.requirements, self._environment or {}
        return not (requirements and requirements.describe_environment_differences(environment))

    def _is_worker_unresponsive(self, now: float) -> bool:
        return self._progress.suspended and self._get_suspended_seconds(now) > self._failure_timeout

    def _get_suspended_seconds(self, now: float) -> float:
        return now - max(self._running_time, self._progress_time)

    def _get_runnable_assignment(self) -> Assignment | None:
        assignment = self.directive.worker_assignment
        if self.directive.is_last or (self._failure and not self._worker.assigned_generation):
            return None
        if self._worker.early and not self._worker.early.is_waiting:
            return None
        return assignment if self._has_launch_environment() else None

    def _publish_report(self, now: float) -> list[AgentAction]:
        """Report at each tick, and at once when something changes that a coordinator acts on."""
        directive, buffers = self.directive, self.buffers
        ready = self.standby_is_ready or (self._worker.ready and not self._worker.killed)
        preload = None if directive.assignment else buffers.running_restore
        upload, reference = buffers.get_upload(directive.permit)
        next_upload, next_reference = buffers.get_upload(directive.next_permit)
        results = (upload, bool(reference), next_upload, bool(next_reference), self._rewrite.result)
        changes = (ready, self._load_error, self._failure, preload, *results, self._archive.result)
        if changes == self._published:
            return []
        self._published = changes
        self._report_count += 1
        is_awaited = directive.permit and directive.permit.hold
        report = AgentReport(
            self._info,
            self._report_count,
            directive.generation,
            directive.sequence,
            directive.job_id,
            directive.record_sequence,
            ready,
            self._environment,
            self._load_error or (self._library_failure.message if self._library_failure else None),
            self._last_rank,
            buffers.list_part_digests(),
            restoring=bool(
                buffers.running_restore or (directive.resharding and self.restore_error)
            ),
            progress=self._progress,
            stalled_seconds=now - self._progress_time,
            load_seconds=self._load_seconds,
            progress_text=self._progress_text,
            failure=self._failure,
            upload=upload,
            transferred_bytes=self.transferred_bytes,
            snapshot_age_seconds=now - self._snapshot_time,
            reference=reference,
            local_snapshots=buffers.list_local_snapshots(),
            rewrite=self._rewrite.result,
            idle_seconds=self.idle_seconds,
            steal_fraction=self.steal_fraction,
            step_times=self._steps.times,
            store_error=self._store_error,
            archive_result=self._archive.result,
            archive_progress=self.archive_progress,
            next_upload=next_upload,
            options=self._options,
            restore_error=self.restore_error,
            first_input=self._first_input,
            spare_listing=self._spare_listing,
            file_list_requests=self.file_list_requests,
            rewrite_progress=self.rewrite_progress,
            retries_import=self._retries_import(),
            suspended_seconds=self._get_suspended_seconds(now),
            memory=self.memory,
            prestart=self.prestart.create_report(directive, self._worker.early),
            has_restored=bool(directive.assignment and buffers.restored),
            is_memory_bounded=buffers.is_bounded,
            snapshot_disk_error=self.snapshot_disk_error if buffers.is_bounded else "",
            upload_fraction=self.upload_fraction if is_awaited else 0.0,
        )
        return [Publish(report)]
