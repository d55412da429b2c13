"""The prepare phase of one checkpoint, and the manifest that results from it."""

import statistics
from collections.abc import Iterable, Set
from functools import cached_property

from stepmark.coordinator.checkpoint.confirmation import HolderConfirmation
from stepmark.coordinator.checkpoint.measurements import estimate_snapshot_costs
from stepmark.coordinator.checkpoint.non_finite import keep_finite_checkpoints
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.retention import append_checkpoint
from stepmark.coordinator.checkpoint.sharing import SharingPlanner, collect_shares, matches_shares
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import may_accept_lost_output
from stepmark.errors import CorruptionError, MismatchError
from stepmark.protocol.agent import AgentReport, PreparedPart, Snapshot, Upload
from stepmark.protocol.fingerprint import describe_differences
from stepmark.protocol.text import join_names
from stepmark.quorum.record import (
    Checkpoint,
    ControlRecord,
    ObjectKey,
    Part,
    StoredObject,
    truncate_output,
)


class AttemptFailed(Exception):
    """The attempt is aborted. The job goes on."""


class CheckpointAttempt:
    def __init__(
        self, context: CoordinatorContext, generation: int, number: int, timeout: float
    ) -> None:
        """The attempt fails if it makes no progress for timeout seconds after a snapshot."""
        self.number = number
        self.snapshot_time: float | None = None
        """When the first rank took its snapshot."""
        self.first_snapshot: Snapshot | None = None
        self.uploads: list[Upload] = []
        """By rank, once every rank is prepared."""
        self.confirmation: HolderConfirmation | None = None
        self.needs_references = context.config.replay_check
        """Without it, the manifest may be committed as unverified."""
        self.is_local = False
        """Unless the job requested the snapshot, the attempt ends once every rank has sealed it."""
        self.sharing = SharingPlanner()
        self.gated_seconds = 0.0
        """An upload that is ahead of its schedule may pause until this time has passed."""
        self.was_hurried = False
        """Whether its gating has ended after the snapshot."""
        self.rewritten_keys: Set[ObjectKey] = frozenset()
        """Of the objects that an adoption has stored again for this attempt."""
        self.storage: StorageMap | None = None
        """The last one before the snapshot, from which the agents have their placements."""
        self.notice_time: float | None = None
        """Since when a rank's machine has a notice during the upload."""
        self.half_sent_agents: set[int] = set()
        """Of those ranks, by process id. The retry of an object lowers a sent fraction again."""
        self._durable_times: dict[int, float] = {}
        """By rank: from when the loss of its machine would not have discarded the snapshot."""
        self._context = context
        self._generation = generation
        self._timeout = timeout
        self._progress: tuple[int, ...] = ()
        self._progress_time = 0.0

    def end_gating(self) -> None:
        """The timeout starts again, because the upload may have paused for longer."""
        self.gated_seconds, self._progress = 0.0, ()
        self.was_hurried = self.snapshot_time is not None

    def prepare_commit(
        self, now: float, record: ControlRecord, reports: list[AgentReport], may_commit: bool = True
    ) -> bool:
        """Return whether the manifest may be committed now. reports is indexed by rank."""
        if self.confirmation is None:
            self._collect_uploads(now, reports)
            if not self.uploads or self.is_local:
                return False
            self.confirmation = self._create_confirmation()
        is_confirmed = self.confirmation.confirm_objects(now, record, may_commit)
        if self.confirmation.error:
            raise AttemptFailed(self.confirmation.error)
        return is_confirmed

    def advance_during_upload(self, now: float, reports: list[AgentReport]) -> None:
        """Call it while an earlier attempt is open. A requested snapshot waits with no timeout."""
        snapshots = (upload.snapshot for upload in map(self._find_upload, reports) if upload)
        self.is_local &= all(snapshot.local for snapshot in snapshots)
        if self.is_local:
            self._collect_uploads(now, reports)
        else:
            self._progress = ()

    def find_complete_snapshot(self, reports: list[AgentReport]) -> Snapshot | None:
        """Return one rank's snapshot if a recovery could commit those of all ranks."""
        upload = None
        for report in reports:
            upload = self._find_upload(report)
            if upload is None or not report.has_local_snapshot(upload.snapshot):
                return None
        return upload.snapshot if upload else None

    def find_durable_upload(self, report: AgentReport) -> Upload | None:
        """Return the rank's upload if a manifest needs nothing more from its machine."""
        upload = report.upload
        if not (upload and upload.prepared and self._is_own(upload)):
            return None
        return upload if report.reference or not upload.snapshot.has_reference_step else None

    def add_checkpoint(
        self,
        record: ControlRecord,
        reports: list[AgentReport],
        storage: StorageMap,
        unix_time: float,
    ) -> ControlRecord:
        snapshot = self.uploads[0].snapshot
        parts, outputs = [], dict(record.outputs)
        shared = collect_shares([upload.prepared for upload in self.uploads if upload.prepared])
        for rank, (upload, report) in enumerate(zip(self.uploads, reports, strict=True)):
            prepared, output_size = upload.prepared, upload.snapshot.output_size
            assert prepared
            _check_same_boundary(rank, upload.snapshot, snapshot)
            if not matches_shares(prepared, shared):
                raise AttemptFailed(f"the shared objects differ from the snapshot of rank {rank}")
            if segment := prepared.output:
                outputs[rank] = (*truncate_output(outputs.get(rank, ()), segment.offset), segment)
            if sum([segment.size for segment in outputs.get(rank, ())]) != output_size:
                raise AttemptFailed(f"the output of rank {rank} has a gap before {output_size}")
            reference = report.reference if self._is_own(report.upload) else b""
            parts.append(create_part(upload.snapshot, prepared, reference))
        self._check_reused_objects(record, storage)
        accepted_lost_keys = self._check_output(record.replace_index(outputs=outputs))
        previous = record.get_newest_checkpoint()
        record, non_finite = keep_finite_checkpoints(
            record,
            [upload.snapshot for upload in self.uploads],
            has_archive=bool(self._context.config.archive_destination),
        )
        added = Checkpoint(
            snapshot.step,
            self._generation,
            self.number,
            unix_time,
            tuple(parts),
            shared=shared,
            named_code=_merge_names(u.snapshot.named_code for u in self.uploads),
            unsaved_variables=_merge_names(u.snapshot.unsaved_variables for u in self.uploads),
            process_local=_merge_names(u.snapshot.process_local for u in self.uploads),
            environment=snapshot.environment or record.launch.environment or {},
            input_fingerprint=snapshot.input_fingerprint,
            retired_output_sizes=previous.output_sizes[len(parts) :] if previous else (),
            non_finite=non_finite,
        )
        return (
            append_checkpoint(self._context, record, added)
            .adopt_fingerprints(added)
            .replace_index(outputs=outputs, accepted_lost_keys=accepted_lost_keys)
        )

    def compute_snapshot_metrics(self) -> dict[str, float]:
        snapshots = [upload.snapshot for upload in self.uploads]
        costs = estimate_snapshot_costs(self.uploads)
        return {
            "pause_seconds": statistics.median(s.pause_seconds for s in snapshots),
            "max_pause_seconds": max(s.pause_seconds for s in snapshots),
            "digest_pause_seconds": statistics.median(s.digest_pause_seconds for s in snapshots),
            "max_digest_pause_seconds": max(s.digest_pause_seconds for s in snapshots),
            "checkpoint_cost_seconds": costs.checkpoint_seconds,
            "snapshot_cost_seconds": costs.snapshot_seconds,
        }

    def measure_latencies(self, now: float) -> tuple[float, float]:
        """Return the seconds from the snapshot until now, and until the mean part was durable."""
        assert self.snapshot_time is not None
        durable_times = (self._durable_times.get(rank, now) for rank in range(len(self.uploads)))
        return now - self.snapshot_time, statistics.fmean(durable_times) - self.snapshot_time

    def describe_commit(self, now: float) -> dict[str, float]:
        first = self.uploads[0].snapshot
        latency_seconds, durable_seconds = self.measure_latencies(now)
        return {
            "step": first.step,
            "attempt": self.number,
            "held": first.held,
            "commit_latency_seconds": latency_seconds,
            "mean_part_durable_seconds": durable_seconds,
            **self._upload_metrics,
            "gated_seconds": 0.0 if first.held else self.gated_seconds,
        }

    @cached_property
    def _upload_metrics(self) -> dict[str, float]:
        prepared = [upload.prepared for upload in self.uploads if upload.prepared]
        return {
            **self.compute_snapshot_metrics(),
            "part_bytes": sum(upload.snapshot.part_size for upload in self.uploads),
            "sent_bytes": sum(part.sent_bytes for part in prepared),
            "stored_bytes": sum(part.stored_bytes for part in prepared),
            "gated_bytes": sum(part.gated_bytes for part in prepared),
        }

    def log_commit(self, now: float, **fields: float) -> dict[str, float]:
        """Return the figures of the event."""
        metrics = self.describe_commit(now) | fields
        self._context.log_event("commit", **metrics)
        del metrics["step"], metrics["attempt"], metrics["held"]
        return metrics

    def is_held(self, report: AgentReport) -> bool:
        """Whether the rank has taken a snapshot after which it runs only the reference step."""
        upload = report.upload if self._is_own(report.upload) else None
        return upload is not None and upload.snapshot.held and not upload.snapshot.final

    def is_uploading(self, report: AgentReport) -> bool:
        upload = report.upload
        return upload is not None and self._is_own(upload) and not upload.prepared

    def list_objects(self) -> list[StoredObject]:
        return [o for u in self.uploads if u.prepared for o in u.prepared.list_objects()]

    def _create_confirmation(self) -> HolderConfirmation:
        """Only the final checkpoint reads all output: in each one it would take quadratic time."""
        confirmation = HolderConfirmation(
            self._context, self._generation, self.number, self.list_objects()
        )
        confirmation.checks_output = True
        confirmation.reads_output = self.uploads[0].snapshot.final
        return confirmation

    def _check_reused_objects(self, record: ControlRecord, storage: StorageMap) -> None:
        """Check what this attempt did not upload. A rewrite may have replaced it meanwhile."""
        own_prefix = (self._generation, self.number)
        reused = [stored for stored in self.list_objects() if stored.key[:2] != own_prefix]
        reusable = record.find_reusable_objects() if reused else set()
        for stored in reused:
            is_retained = stored in reusable or stored.key[:2] == record.index.adopted_attempt
            if stored.key not in self.rewritten_keys and not (
                is_retained and storage.may_reuse(stored)
            ):
                raise AttemptFailed(
                    f"rank {stored.key.rank % record.world_size} "
                    "reused an object that was replaced or lost a fragment"
                )

    def _check_output(self, record: ControlRecord) -> tuple[ObjectKey, ...]:
        """Return the keys of the segments whose loss is accepted. All others must be readable."""
        assert self.confirmation
        segments = [segment for segments in record.outputs.values() for segment in segments]
        accepted_keys = set(record.index.accepted_lost_keys)
        accepted_keys &= {s.stored.key for s in segments} if accepted_keys else set()
        if self.confirmation.is_output_found:
            segments = [segment for segment in segments if segment.is_gap]
        for segment in segments:
            if segment.stored.key in accepted_keys:
                continue
            try:
                if problem := self.confirmation.find_output_problem(
                    segment, record.membership.node_names
                ):
                    raise AttemptFailed(problem)
            except (AttemptFailed, CorruptionError):
                if not may_accept_lost_output(self._context, record):
                    raise
                accepted_keys.add(segment.stored.key)
        return tuple(sorted(accepted_keys))

    def _is_own(self, upload: Upload | None) -> bool:
        return (
            upload is not None
            and upload.snapshot.attempt == self.number
            and upload.snapshot.generation == self._generation
        )

    def _find_upload(self, report: AgentReport) -> Upload | None:
        if report.upload and self._is_own(report.upload):
            return report.upload
        return (
            report.next_upload if report.next_upload and self._is_own(report.next_upload) else None
        )

    def _is_before_snapshot(self, report: AgentReport) -> bool:
        """A rank may work long after its last collective. The failure detector limits that."""
        progress, first = report.progress, self.first_snapshot
        is_stepping = (progress.generation, progress.activity) == (self._generation, "stepping")
        has_not_passed = first is not None and progress.step <= first.step
        return is_stepping and has_not_passed and self._find_upload(report) is None

    def _has_references(self, reports: list[AgentReport]) -> bool:
        if self.is_local:
            return self.find_complete_snapshot(reports) is not None
        return all(report.reference for report in reports)

    def _collect_uploads(self, now: float, reports: list[AgentReport]) -> None:
        prepared: dict[int, Upload] = {}
        sealed: dict[int, Upload] = {}
        started_count = transferred_bytes = 0
        for rank, report in enumerate(reports):
            upload = (report.upload or report.next_upload) and self._find_upload(report)
            if upload is None:
                continue
            self.is_local &= upload.snapshot.local
            self.first_snapshot = self.first_snapshot or upload.snapshot
            if upload.error:
                raise AttemptFailed(f"rank {rank}: {upload.error}")
            if self.snapshot_time is None:
                self.snapshot_time = now - report.snapshot_age_seconds
            started_count += 1
            transferred_bytes += report.transferred_bytes
            if upload.seal:
                sealed[rank] = upload
            if upload.seal if self.is_local else upload.prepared:
                prepared[rank] = upload
            if (
                upload.prepared
                and rank not in self._durable_times
                and self.find_durable_upload(report)
            ):
                self._durable_times[rank] = now
        if len(sealed) == len(reports) and not self.is_local and not self.sharing.is_complete:
            self.sharing.update_plan(list(sealed.values()))
        timeout = self._timeout + self.gated_seconds * (not self.is_local)
        missing_ranks = [rank for rank in range(len(reports)) if rank not in prepared]
        progress = (started_count, len(prepared), transferred_bytes, self.sharing.round_count)
        if not missing_ranks:
            has_next_step = self.needs_references and not prepared[0].snapshot.final
            if has_next_step and not self._has_references(reports):
                return  # A step that never ends is the failure detector's to find.
            self.uploads = list(prepared.values())
        elif progress != self._progress or (
            started_count and any(map(self._is_before_snapshot, reports))
        ):
            self._progress, self._progress_time = progress, now
        elif started_count and now - self._progress_time > timeout:
            waiting = {r for r, upload in sealed.items() if self.sharing.is_waiting(r, upload)}
            missing_ranks = [rank for rank in missing_ranks if rank not in waiting]
            raise AttemptFailed(
                f"no progress for {timeout:g} s; missing ranks: {join_names(missing_ranks)}"
            )


def create_part(snapshot: Snapshot, prepared: PreparedPart, reference: bytes) -> Part:
    return Part(
        snapshot.part_size,
        prepared.digest,
        prepared.base,
        prepared.delta,
        prepared.changed_blocks,
        snapshot.output_size,
        reference=reference,
        shared=prepared.shared,
        is_compressed=prepared.is_compressed,
    )


def _merge_names(names_by_rank: Iterable[tuple[str, ...]]) -> tuple[str, ...]:
    return tuple(sorted(set[str]().union(*names_by_rank)))


def _check_same_boundary(rank: int, snapshot: Snapshot, first: Snapshot) -> None:
    if (snapshot.step, snapshot.final) != (first.step, first.final):
        raise AttemptFailed(f"rank {rank} is at step {snapshot.step}, rank 0 at {first.step}")
    if snapshot.input_fingerprint != first.input_fingerprint:
        differences = describe_differences(first.input_fingerprint, snapshot.input_fingerprint)
        raise MismatchError(f"the loader of rank {rank} differs from rank 0's: {differences}")
