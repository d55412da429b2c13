"""Finishes the previous generation's open attempt, although some ranks' memory is lost.

Invariants, beside those of local_sets.py:
- An object of that attempt is used only if its agent reported it as acknowledged, together with
  the rank's output and reference digests, and only while the committed record names the attempt.
- Each object of the new manifest has full redundancy, and is read back under the new generation.
  One that has lost a holder is uploaded again from memory, or else rewritten from its fragments.

See journal/adopted-attempts.md.
"""

from collections.abc import Callable

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.attempt import AttemptFailed, CheckpointAttempt
from stepmark.coordinator.checkpoint.open_attempt import LocalSet, OpenAttempt
from stepmark.coordinator.checkpoint.placement import StorageMap
from stepmark.coordinator.checkpoint.uncommitted_parts import build_restores, resolve_holders
from stepmark.coordinator.context import CoordinatorContext
from stepmark.protocol.agent import AgentReport, PreparedPart, Restore, Rewrite
from stepmark.quorum.record import ControlRecord, ObjectKey, StoredObject

COMMIT_BYTES_PER_SECOND = 50e6
"""Of each rank, in a commit at full speed, until the leader has measured one."""
VERIFICATION_SHARE = 0.25
"""Of such a commit's time, for the read-back and the write of the record."""
MAX_REWRITE_FAILURES = 2


class Adoption:
    """One try. It gives the new attempt a report for each rank, as if all had uploaded for it."""

    def __init__(
        self,
        context: CoordinatorContext,
        source: OpenAttempt,
        allocate_attempt: Callable[[], int],
        may_reuse: bool,
    ) -> None:
        """Without may_reuse, every object is stored again: an earlier try may have found damage."""
        self.source = source
        self.snapshots: LocalSet = {}
        self.stored_ranks: frozenset[int] = frozenset(source.reports)
        """They upload nothing."""
        self.lost_ranks: list[int] = []
        """They stay here if their agent returns, because it could upload under the same keys."""
        self.rewrites: dict[int, Rewrite] = {}
        """By the process id of the agent."""
        self.restores: dict[int, Restore] = {}
        """By rank, for those whose memory is lost. These attributes are replaced, never changed."""
        self._context = context
        self._allocate_attempt = allocate_attempt
        self._may_reuse = may_reuse
        self._inputs: tuple[object, ...] = ()
        self._weak_objects: dict[ObjectKey, StoredObject] = {}
        """Of the lost ranks, those without full redundancy."""
        self._replacements: dict[ObjectKey, StoredObject] = {}
        self._stored_reports: dict[int, AgentReport] = {}
        self._failed_agents: list[int] = []
        self._attempt_numbers: list[int] = []

    def list_open_attempts(self) -> list[int]:
        return self._attempt_numbers

    def plan_sources(self, record: ControlRecord, storage: StorageMap) -> None:
        """Choose where each rank's part comes from. Raises AttemptFailed if one has no source."""
        source = self.source
        snapshots = source.find_snapshots(self._context.registry.agents.values())
        if self._inputs and self._inputs[0] is record and self._inputs[1:] == (storage, snapshots):
            return
        self._inputs, self.snapshots = (record, storage, snapshots), snapshots
        if record.index.adopted_attempt != source.key:
            raise AttemptFailed("the record has retired its fragments")
        reusable = record.find_reusable_objects()

        def list_weak_objects(rank: int) -> list[StoredObject]:
            part = source.get_part(rank)
            return [
                stored
                for stored in (part.list_objects() if part else ())
                if not (stored.key[:2] == source.key or stored in reusable)
                or not (self._may_reuse and storage.may_reuse(stored))
            ]

        survivors = {local.rank for local in snapshots.values()}.difference(self.lost_ranks)
        self.lost_ranks = [rank for rank in range(source.world_size) if rank not in survivors]
        for rank in self.lost_ranks:
            if rank not in source.reports:
                raise AttemptFailed(f"the part of rank {rank} was not stored in time")
            for stored in list_weak_objects(rank):
                if stored.key in self._replacements:
                    continue
                if not storage.is_readable(stored):
                    raise AttemptFailed(f"the part of rank {rank} is on unavailable storage nodes")
                self._weak_objects[stored.key] = stored
        intact_ranks = (r for r in self.stored_ranks & survivors if not list_weak_objects(r))
        self.stored_ranks = frozenset((*self.lost_ranks, *intact_ranks))
        self._stored_reports = {}

    def estimate_seconds(self) -> float:
        """Return what the commit adds to the recovery. Call plan_sources first."""
        seconds = self._context.measurements.held_commit_seconds
        seconds = seconds or self.source.part_bytes / COMMIT_BYTES_PER_SECOND
        is_stored = len(self.stored_ranks) == self.source.world_size and not self._weak_objects
        return seconds * VERIFICATION_SHARE if is_stored else seconds

    def collect_reports(
        self, record: ControlRecord, storage: StorageMap, attempt: CheckpointAttempt
    ) -> list[AgentReport]:
        """Return the reports by rank, until attempt has all uploads. Raises AttemptFailed."""
        self.plan_sources(record, storage)
        self._finish_rewrites()
        self._start_rewrites(record.version.generation)
        attempt.rewritten_keys = {stored.key for stored in self._replacements.values()}
        agents = self._context.registry.agents
        reports = {local.rank: agents[key] for key, local in self.snapshots.items()}
        for rank in self.stored_ranks:
            if rank not in self._stored_reports:
                self._stored_reports[rank] = self._create_report(rank, record, attempt.number)
            reports[rank] = self._stored_reports[rank]
        for process_id in self.rewrites:  # The attempt's timeout follows the sum of these bytes.
            size = reports[0].transferred_bytes + agents[process_id].rewrite_progress
            reports[0] = replace(reports[0], transferred_bytes=size)
        ordered = [reports[rank] for rank in range(self.source.world_size)]
        parts = {rank: self._get_part(rank) for rank in self.lost_ranks}
        self.restores = build_restores(self._context, ordered, parts)
        return ordered

    def _finish_rewrites(self) -> None:
        running = {}
        for process_id, rewrite in self.rewrites.items():
            report = self._context.registry.agents.get(process_id)
            result = report.rewrite if report else None
            if report and not (result and result.key == rewrite.key):
                running[process_id] = rewrite
            elif result and result.stored:
                key = rewrite.sources[0].key
                self._replacements[key] = result.stored
                del self._weak_objects[key]
                self._stored_reports = {}
            elif len(self._failed_agents) < MAX_REWRITE_FAILURES:
                self._failed_agents.append(process_id)
            else:
                error = result.error if result else "its agent failed"
                raise AttemptFailed(f"cannot repair {rewrite.sources[0].key}: {error}")
        self.rewrites = running

    def _start_rewrites(self, generation: int) -> None:
        running = {rewrite.sources[0].key for rewrite in self.rewrites.values()}
        pending = [stored for key, stored in self._weak_objects.items() if key not in running]
        if not pending:
            return
        uploaders = {
            key for key, local in self.snapshots.items() if local.rank not in self.stored_ranks
        }
        agents = [key for key in self._context.registry.agents if key not in self.rewrites]
        agents.sort(key=lambda key: (key in self._failed_agents, key in uploaders))
        pending.sort(key=lambda stored: -stored.size)
        for process_id, stored in zip(agents, pending, strict=False):
            self._attempt_numbers.append(number := self._allocate_attempt())
            key = stored.key._replace(generation=generation, attempt=number)
            holders = resolve_holders(self._context, [stored])
            rewrite = Rewrite(key, (stored,), (stored.size,), holders, None)
            self.rewrites = self.rewrites | {process_id: rewrite}

    def _create_report(self, rank: int, record: ControlRecord, number: int) -> AgentReport:
        report, part = self.source.reports[rank], self._get_part(rank)
        assert report.upload
        generation = record.version.generation
        snapshot = replace(
            report.upload.snapshot, generation=generation, attempt=number, held=True, local=False
        )
        is_ready = all(stored.key not in self._weak_objects for stored in part.list_objects())
        upload = replace(report.upload, snapshot=snapshot, prepared=part if is_ready else None)
        return replace(report, upload=upload, next_upload=None, snapshot_age_seconds=0.0)

    def _get_part(self, rank: int) -> PreparedPart:
        """Return the rank's durable part, with the objects that have been rewritten so far."""
        part = self.source.get_part(rank)
        assert part

        def convert(stored: StoredObject) -> StoredObject:
            return self._replacements.get(stored.key, stored)

        return replace(
            part,
            base=convert(part.base),
            delta=part.delta and convert(part.delta),
            output=part.output and replace(part.output, stored=convert(part.output.stored)),
            shares=tuple((*indexes, share.map_objects(convert)) for *indexes, share in part.shares),
            sent_bytes=0,
            stored_bytes=0,
            gated_bytes=0,
        )
