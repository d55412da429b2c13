"""Starts the ranks while a recovery commits their snapshots. See journal/recovery-overlap.md.

A worker with a provisional assignment runs its set-up, connects to its peers and restores the
uncommitted snapshot. It then waits inside `worker.steps`, where the job's code has no control.

Invariants:
- No provisional worker continues until the committed record gives it the same assignment and part.
- A generation has one set of workers. Once it has withdrawn its provisional assignments, it assigns
  no rank, and the next generation restores the newest commit in new processes.
- The commit does not depend on these workers. Their failures are diagnosed after it.
"""

import math
from collections.abc import Collection

from msgspec.structs import replace

from stepmark.coordinator.checkpoint.commit_timeout import MINIMUM_TIMEOUTS
from stepmark.coordinator.checkpoint.local_sets import SetCommit, SetPhase
from stepmark.coordinator.checkpoint.uncommitted_parts import build_restores
from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.formation import GroupFormation
from stepmark.protocol.agent import AgentReport, Assignment, ProvisionalAssignment, Restore
from stepmark.quorum.record import ControlRecord


class ProvisionalGroup:
    def __init__(
        self, context: CoordinatorContext, formation: GroupFormation, set_commit: SetCommit
    ) -> None:
        self.assignments: dict[int, ProvisionalAssignment] = {}
        """By process id, in rank order. It is replaced, never changed."""
        self.has_started = False
        """It stays set after a withdrawal."""
        self._context = context
        self._formation = formation
        self._set_commit = set_commit
        self._retry_time = -math.inf
        self._restores: dict[int, Restore] = {}
        """By rank. It is replaced, never changed."""
        self._restored_attempt = 0

    def update_assignments(
        self, now: float, record: ControlRecord, draining: Collection[int], must_stop: bool
    ) -> None:
        """Call it in each tick until the commit has ended."""
        if must_stop or self._set_commit.phase is SetPhase.ABANDONED or self._lacks_agent(draining):
            self.assignments = {}
        elif not self.has_started and now >= self._retry_time:
            reports = self._set_commit.list_sealed_reports()
            # A launch with another worker count reshards the checkpoint after its commit.
            if len(reports) == record.world_size and self._are_workers_ready():
                self._retry_time = now + self._context.config.heartbeat_seconds
                predicted = self._formation.predict_assignments(now, record, draining)
                self.assignments = {
                    key: _resume_from_upload(assignment, reports[assignment.rank])
                    for key, assignment in predicted.items()
                }
                self.has_started = bool(self.assignments)

    def plan_downloads(self) -> tuple[dict[int, int], dict[int, Restore]]:
        """Return the rank of each agent that lacks a snapshot, and the parts that are stored.

        A download overwrites buffers, so no agent whose snapshot is being committed gets one.
        """
        set_commit, attempt = self._set_commit, self._set_commit.attempt
        assert attempt
        keys = self.assignments.keys() - set_commit.snapshots.keys()
        ranks = {key: self.assignments[key].assignment.rank for key in keys}
        if set_commit.adoption:
            return ranks, set_commit.adoption.restores
        if self._restored_attempt != attempt.number:
            self._restored_attempt, self._restores = attempt.number, {}
        missing_ranks = set(ranks.values()).difference(self._restores)
        if missing_ranks and (reports := set_commit.list_sealed_reports()):
            uploads = {rank: reports[rank].upload for rank in missing_ranks}
            parts = {rank: u.prepared for rank, u in uploads.items() if u and u.prepared}
            if restores := parts and build_restores(self._context, reports, parts):
                self._restores = self._restores | restores
        return ranks, self._restores

    def confirm_assignments(
        self, record: ControlRecord, draining: Collection[int]
    ) -> dict[int, Assignment]:
        """Call it after the commit has ended. Return none if the workers must be discarded."""
        checkpoint, provisional = record.get_newest_checkpoint(), self.assignments
        is_complete = checkpoint and len(checkpoint.parts) == len(provisional) == record.world_size
        if not (checkpoint and is_complete) or self._lacks_agent(draining):
            return {}
        assignments = self._formation.repeat_assignments(record, list(provisional))
        expected = {
            key: ProvisionalAssignment(assignment, checkpoint.parts[assignment.rank].digest)
            for key, assignment in assignments.items()
        }
        return assignments if expected == provisional else {}

    def _lacks_agent(self, draining: Collection[int]) -> bool:
        keys = self.assignments.keys()
        return not (keys <= self._context.registry.agents.keys() and keys.isdisjoint(draining))

    def _are_workers_ready(self) -> bool:
        """A rank would move from a worker that is importing, and a withdrawal repeats a set-up."""
        agents = self._context.registry.agents
        reports = [agents.get(process_id) for process_id in self._set_commit.snapshots]
        if not all(report and report.worker_is_ready for report in reports):
            return False
        setup_seconds = max((r.prestart.setup_seconds for r in agents.values()), default=0.0)
        return setup_seconds <= MINIMUM_TIMEOUTS * self._context.config.failure_timeout


def _resume_from_upload(assignment: Assignment, report: AgentReport) -> ProvisionalAssignment:
    """Return what assignment becomes once the snapshot of report is the newest checkpoint."""
    assert report.upload
    snapshot, seal = report.upload.snapshot, report.upload.seal
    assert seal
    assignment = replace(
        assignment,
        start_step=snapshot.step,
        input_fingerprint=snapshot.input_fingerprint or assignment.input_fingerprint,
        checkpoint_generation=snapshot.generation,
        reference=report.reference,
        is_recovery=True,
        accepted_changes=(),
        may_precede_input=False,
        saved_world_size=0,
        output_size=snapshot.output_size,
    )
    return ProvisionalAssignment(assignment, seal.part_digest)
