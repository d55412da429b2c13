"""An operator who resizes a job, rolls it back and repeats stale commands, among other faults."""

import random
from dataclasses import replace

from stepmark.protocol.control import Command, JobStatus
from tests.simulation.archive_model import ARCHIVE_URL
from tests.simulation.checker import get_step, require
from tests.simulation.cluster import Cluster, Settings

MAX_WORKERS = 5
REFUSALS = ("cannot resume with --workers", "the state cannot be resharded")
RESIZE_FAULT_KINDS = ("crash_process", "crash_leader", "cut_power", "fail_worker", "partition")


def draw_resize_settings(settings: Settings, rng: random.Random) -> Settings:
    settings.options.update(
        archive_destination=rng.choice((ARCHIVE_URL, None)),
        archive_seconds=rng.choice((0.1, 3.0)),
        checkpoint_steps=rng.choice((1, 2, 5, None)),
        milestone_steps=rng.choice((None, 3, 7)),
    )
    return replace(
        settings,
        spares=MAX_WORKERS - settings.workers + rng.randint(0, 1),
        step_count=rng.randint(30, 50),
        has_common_content=rng.random() < 0.3,
    )


class ResizingOperator:
    """It chooses each launch after a stop, and accepts only the refusals that it has provoked."""

    def __init__(self, cluster: Cluster, rng: random.Random, faults) -> None:
        self._cluster = cluster
        self._rng = rng
        self._faults = faults
        self._remaining_count = rng.randint(2, 6)
        self._commands: list[dict[str, object]] = []
        self._rollback: Command | None = None
        self._may_be_refused = False
        cluster.loop.schedule(rng.uniform(1, 5), None, faults.stop_job)

    def is_handling(self, status: JobStatus) -> bool:
        is_refused = status.state == "failed" and any(text in status.message for text in REFUSALS)
        return status.state == "stopped" or is_refused

    def choose_next_launch(self, status: JobStatus) -> dict[str, object]:
        """Return its options, or none while the job is being rolled back."""
        cluster, rng, record = self._cluster, self._rng, self._cluster.checker.newest
        if status.state == "failed":
            require(self._may_be_refused, "liveness", f"the launch was refused: {status.message}")
            cluster.log_event("operator", "refusal", message=status.message)
        if self._advance_rollback():
            return {}
        cluster.refusing_ranks, self._may_be_refused = set(), False
        current = len(cluster.checker.get_reference(record).start_states[get_step(record)])
        if not record.checkpoints or not self._remaining_count:
            self._schedule_stop()
            return {"workers": current, "allowed_changes": ()}
        self._remaining_count -= 1
        self._schedule_stop()
        self._schedule_faults()
        used_counts = {resize.new_count for resize in record.index.resizes}
        stale = [c for c in self._commands if c["workers"] in used_counts - {current}]
        if stale and rng.random() < 0.3:
            self._may_be_refused, cluster.checker.permitted_counts = True, {current}
            cluster.log_event("operator", "stale_command")
            return rng.choice(stale)
        count = rng.randint(1, MAX_WORKERS)
        permission = f"workers@{get_step(record)}" if count in used_counts else "workers"
        command = {"workers": count, "allowed_changes": (permission,)}
        cluster.checker.permitted_counts = {count}
        if permission == "workers":
            self._commands.append(command)
        if count != current and rng.random() < 0.15:
            cluster.refusing_ranks, self._may_be_refused = {rng.randrange(count)}, True
        return command

    def _advance_rollback(self) -> bool:
        """Return whether one is in progress."""
        cluster, record = self._cluster, self._cluster.checker.newest
        if self._rollback is None:
            if not (self._remaining_count and record.checkpoints and self._rng.random() < 0.3):
                return False
            step = self._rng.choice(record.checkpoints).step
            cluster.checker.requested_rollbacks.add(step)
            self._rollback = Command(
                "rollback",
                step,
                newest_step=get_step(record),
                edit_id=1 + self._rng.getrandbits(60),
                previous_edit_id=record.get_last_edit_id(),
            )
        if self._rollback.edit_id in record.index.edit_ids:
            cluster.log_event("operator", "rollback", step=self._rollback.step)
            self._rollback = None
            return False
        cluster.send_command(self._rollback)
        return True

    def _schedule_stop(self) -> None:
        if self._remaining_count:
            self._cluster.loop.schedule(self._rng.uniform(0.5, 5), None, self._faults.stop_job)

    def _schedule_faults(self) -> None:
        """They strike between the assignment of the new ranks and the next checkpoint."""
        cluster, rng = self._cluster, self._rng

        def observe_message(_source, _target, message) -> None:
            if getattr(message, "resharding", None):
                cluster.network.filters.remove(observe_message)
                kind = rng.choice(RESIZE_FAULT_KINDS)
                cluster.loop.schedule(
                    rng.random() * rng.choice((0.2, 1.0)), None, inject_fault, kind
                )

        def inject_fault(kind: str) -> None:
            cluster.log_event("faults", kind)
            getattr(self._faults, kind)()

        if rng.random() < 0.7:
            cluster.network.filters.append(observe_message)
