"""Decides from the ranks' reports whether a generation has failed, and which ranks caused it."""

import math
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field

from stepmark.backoff import compute_backoff_seconds
from stepmark.coordinator.scheduling.assignment import Link
from stepmark.protocol.agent import AgentReport, Failure
from stepmark.protocol.config import JobConfig
from stepmark.protocol.fingerprint import LIBRARY_MISMATCH
from stepmark.protocol.progress import NOT_WAITING
from stepmark.protocol.text import join_names

ATTRIBUTION_SECONDS = 0.3
"""An error may be the effect of a peer's death, which is reported a moment later."""
LIVENESS_REPORT_COUNT = 2
"""Reports that show an agent to be alive after an error. The first may have been in flight."""
MINORITY_WAIT_FACTOR = 10
TRANSIENT_STALL_TIMEOUTS = 8
"""A stall that ends by itself is assumed to last up to this many failure timeouts."""
STORE_OUTAGE_TIMEOUTS = 12
"""If others wait this long for a rank that cannot reach its store, its machine may be at fault."""
BACKOFF_FACTOR = 4.0
STARTUP_TIMEOUT_SECONDS = 300.0
COMPUTE_TIMEOUT_SECONDS = 600.0
"""The wait for a rank that uses a CPU, which may be an evaluation or an endless loop."""
CPU_SAMPLE_SECONDS = 1.5
"""A sample this soon after a stall's start may show only the work that preceded the stall."""
ALL_RANKS_TIMEOUT_SECONDS = 1800.0
BROKEN_LINK_SECONDS = 600.0
MIN_STALL_SECONDS = 1.0
_HOLDING = ("holding", "throttled")


@dataclass(frozen=True)
class FailureDiagnosis:
    cause: str
    ranks: tuple[int, ...]
    message: str
    stops_job: bool = False
    failures: dict[int, Failure] = field(default_factory=dict)
    """By rank, if the job or a machine may be at fault. attribution.py decides which."""
    is_evidence: bool = True
    error_type: str = ""
    """Of ranks that have reported no failure, if it is not the cause."""


@dataclass
class FailureHistory:
    """What adapts a coordinator's timeouts. Unlike the failure log, it is not stored."""

    evicted: set[int] = field(default_factory=set)
    tried_spares: set[int] = field(default_factory=set)
    """The agents for which packed ranks have last been restarted."""
    broken_links: dict[Link, float] = field(default_factory=dict)
    counts: Counter[tuple[str, int]] = field(default_factory=Counter)
    """Failures by cause and step."""
    recovery_seconds: float = 2.0
    longest_tolerated_wait: float = 0.0
    trial_end_step: int = -1
    """No checkpoint becomes due until the trial restore has repeated this step."""

    def extend_timeout(self, timeout: float, cause: str, step: int) -> float:
        return compute_backoff_seconds(timeout, self.counts[cause, step], factor=BACKOFF_FACTOR)

    def take_evicted_agents(self) -> set[int]:
        evicted, self.evicted = self.evicted, set()
        return evicted

    def record_recovery(self, seconds: float) -> None:
        self.recovery_seconds = seconds

    def record_tolerated_wait(self, seconds: float) -> None:
        self.longest_tolerated_wait = max(self.longest_tolerated_wait, seconds)

    def record_trial_end(self, step: int) -> None:
        self.trial_end_step = step

    def record_tried_spares(self, spares: Collection[int]) -> None:
        self.tried_spares = set(spares)

    def list_broken_links(self, now: float) -> set[Link]:
        self.broken_links = {link: end for link, end in self.broken_links.items() if end > now}
        return set(self.broken_links)


def choose_stall_timeout(config: JobConfig, shortest: float, rollback_seconds: float) -> float:
    """Return shortest if a replacement beats a transient stall, else a wait that outlasts one.

    journal/stragglers.md compares this rule with a timeout that equals rollback_seconds.
    """
    transient_seconds = TRANSIENT_STALL_TIMEOUTS * config.failure_timeout
    if shortest + rollback_seconds < transient_seconds:
        return shortest
    return max(rollback_seconds, transient_seconds + config.failure_timeout)


class FailureDetector:
    def __init__(
        self,
        config: JobConfig,
        history: FailureHistory,
        generation: int,
        failed_steps: Collection[int] = (),
        launch_generation: int = 0,
    ) -> None:
        """A failure at one of failed_steps is diagnosed once every rank has failed or waits."""
        self.lagging_ranks: tuple[int, ...] = ()
        """The ranks that others have been waiting for."""
        self.suspected_ranks: tuple[int, ...] = ()
        """Lagging ranks that have used half of their timeout."""
        self.is_blocked_by_upload = False
        """Some ranks wait for a commit that needs no further step, and the others for those."""
        self._config = config
        self._history = history
        self._generation = generation
        self._launch_generation = launch_generation
        self._failed_steps = failed_steps
        self._failure_times: dict[int, float] = {}
        self._counters_at_failure: list[int] = []
        self._repeated_wait = 0.0
        self._store_outage_time = self._store_error_time = self._upload_time = -math.inf

    def diagnose_failure(
        self,
        now: float,
        reports: list[AgentReport],
        redo_seconds: float,
        is_uploading: bool = False,
    ) -> FailureDiagnosis | None:
        """reports is indexed by rank. redo_seconds is the age of the rollback point.

        is_uploading: an attempt commits or aborts without any further step.
        """
        generation = self._generation
        self.is_blocked_by_upload = (
            is_uploading
            and all(_is_blocked(r) and r.stalled_seconds >= MIN_STALL_SECONDS for r in reports)
            and any(map(_is_holding, reports))
            and any(map(_is_waiting, reports))
        )
        if self.is_blocked_by_upload:
            self._upload_time = now
        if any(r.generation != generation or r.failure or r.store_error for r in reports):
            failures = {
                rank: report.failure
                for rank, report in enumerate(reports)
                if report.failure and self._is_current_failure(report.failure)
            }
            if failures:
                return self._classify_failures(now, reports, failures)
            if any(report.generation != generation for report in reports):
                return self._check_unreachable(reports, redo_seconds)
            if any(report.store_error for report in reports):
                self._store_error_time = now
            if _is_store_down(reports):
                self._store_outage_time = now
        return self._check_stragglers(now, reports, redo_seconds) or self._check_links(now, reports)

    def _is_current_failure(self, failure: Failure) -> bool:
        if failure.cause == "replay":
            return failure.generation >= self._launch_generation
        return failure.generation == self._generation

    def _check_unreachable(
        self, reports: list[AgentReport], seconds: float
    ) -> FailureDiagnosis | None:
        """An agent whose reports arrive, but that hears no directive, never joins."""
        if seconds < 4 * self._config.failure_timeout:
            return None
        ranks = tuple(
            r for r, report in enumerate(reports) if report.generation != self._generation
        )
        self._history.evicted.update(reports[rank].info.process_id for rank in ranks)
        return FailureDiagnosis("unreachable", ranks, f"rank {join_names(ranks)} did not join")

    def _classify_failures(
        self, now: float, reports: list[AgentReport], failures: dict[int, Failure]
    ) -> FailureDiagnosis | None:
        for rank in failures:
            self._failure_times.setdefault(rank, now)
        self._counters_at_failure = self._counters_at_failure or [r.counter for r in reports]
        order = ("replay", "fatal", "input", "exit", "exception", "exchange")
        rank = min(
            failures,
            key=lambda r: (
                order.index(failures[r].cause),
                failures[r].cause == "replay" and failures[r].peer_rank != r,
                self._failure_times[r],
            ),
        )
        failure = failures[rank]
        message = f"rank {rank} at step {failure.step}: {failure.message}"
        is_settled = now - min(self._failure_times.values()) >= ATTRIBUTION_SECONDS
        if failure.cause not in ("fatal", "exit") and not is_settled:
            return None
        if failure.error_type == LIBRARY_MISMATCH:
            return FailureDiagnosis(
                "fatal", (rank,), message, True, is_evidence=False, error_type=LIBRARY_MISMATCH
            )
        if failure.cause in ("replay", "fatal"):
            return FailureDiagnosis(failure.cause, (rank,), message, stops_job=True)
        if failure.cause == "exchange":
            if self._may_be_dead(reports, failure.peer_rank):
                return None  # Its next reports, its disconnection or its timeout decide.
            return self._record_link_failure(now, reports, rank, failure.peer_rank, message)
        if any(report.store_error for report in reports):
            # The outage holds the job at one step, so a repeat there is no evidence of a bug.
            return FailureDiagnosis(failure.cause, (rank,), message, is_evidence=False)
        if failure.step in self._failed_steps and any(
            self._may_still_fail(reports, r) for r in range(len(reports)) if r not in failures
        ):
            return None  # Otherwise a bug of all ranks would seem to follow the fastest machine.
        similar = {r: other for r, other in failures.items() if other.cause == failure.cause}
        similar = {r: other for r, other in similar.items() if other.peer_rank == r} or similar
        return FailureDiagnosis(failure.cause, tuple(sorted(similar)), message, failures=similar)

    def _may_still_fail(self, reports: list[AgentReport], rank: int) -> bool:
        report = reports[rank]
        stall_timeout = TRANSIENT_STALL_TIMEOUTS * self._config.failure_timeout
        return self._may_be_dead(reports, rank) or (
            not _is_blocked(report)
            and min(report.idle_seconds, report.stalled_seconds) < stall_timeout
            and report.stalled_seconds < COMPUTE_TIMEOUT_SECONDS
        )

    def _may_be_dead(self, reports: list[AgentReport], rank: int) -> bool:
        """On a loaded machine, a killed agent's connection may close long after its worker's."""
        return (
            0 <= rank < len(reports)
            and reports[rank].counter - self._counters_at_failure[rank] < LIVENESS_REPORT_COUNT
        )

    def _check_stragglers(
        self, now: float, reports: list[AgentReport], redo_seconds: float
    ) -> FailureDiagnosis | None:
        config, history = self._config, self._history
        minimum_delay = min(MIN_STALL_SECONDS, (config.step_timeout or config.failure_timeout) / 2)
        waits = [
            report.stalled_seconds
            if report.progress.waiting_for != NOT_WAITING or report.progress.activity in _HOLDING
            else 0.0
            for report in reports
        ]
        waits.sort(reverse=True)
        # How long half of the ranks have waited. The wait of a minority is discounted.
        group_wait = max(waits[(len(waits) - 1) // 2], waits[0] / MINORITY_WAIT_FACTOR)
        if is_step_limited := len(reports) == 1 and config.step_timeout:
            group_wait = reports[0].stalled_seconds
        group_wait = min(group_wait, now - self._store_outage_time)
        lagging, suspected, overdue, repeated_wait = [], [], [], 0.0
        is_quiet = group_wait < minimum_delay and not history.counts
        for rank, report in self._list_stalled_ranks(reports, is_quiet):
            # Every rank moved at the rollback point, which may be newer than its progress sample.
            progress, stalled_seconds = report.progress, min(report.stalled_seconds, redo_seconds)
            if stalled_seconds < minimum_delay or _is_blocked(report):
                continue
            delay = report.suspended_seconds if progress.suspended else group_wait
            delay = min(delay, stalled_seconds)
            compute_seconds = 0.0 if is_step_limited else self._get_compute_seconds(report, delay)
            work_seconds = redo_seconds - max(delay, waits[0]) + compute_seconds
            timeout = self._get_timeout(report, work_seconds + history.recovery_seconds)
            timeout += compute_seconds
            is_stepping = progress.activity == "stepping" and not report.store_error
            if is_stepping and history.counts["straggler", progress.step]:
                repeated_wait = max(repeated_wait, delay)
            if delay >= minimum_delay:
                lagging.append(rank)
            if delay >= (timeout + compute_seconds) / 2:
                suspected.append(rank)
            limit = self._extend_timeout(ALL_RANKS_TIMEOUT_SECONDS, report)
            hung_seconds = min(stalled_seconds, now - self._store_error_time)
            if delay >= timeout or hung_seconds >= max(limit, self._get_timeout(report, 0.0)):
                overdue.append(rank)
        if not repeated_wait:  # A step that stalled again after an eviction has now ended.
            history.record_tolerated_wait(self._repeated_wait)
        # A peer may report its next, short wait before the slow rank reports its progress.
        self._repeated_wait = max(self._repeated_wait, repeated_wait) if repeated_wait else 0.0
        self.lagging_ranks, self.suspected_ranks = tuple(lagging), tuple(suspected)
        if not overdue:
            return None
        first = reports[overdue[0]]
        history.counts["straggler", first.progress.step] += 1
        history.evicted.update(reports[rank].info.process_id for rank in overdue)
        message = (
            f"rank {join_names(overdue)} made no progress for {first.stalled_seconds:.1f} s "
            f"at step {first.progress.step}"
        )
        return FailureDiagnosis("straggler", tuple(overdue), message)

    def _list_stalled_ranks(
        self, reports: list[AgentReport], is_quiet: bool
    ) -> list[tuple[int, AgentReport]]:
        """is_quiet: no rank has been waited for, so a long step alone is no delay."""
        limit = ALL_RANKS_TIMEOUT_SECONDS if is_quiet else 0.0
        return [
            (rank, report)
            for rank, report in enumerate(reports)
            if report.stalled_seconds >= limit or report.progress.suspended
        ]

    def _get_compute_seconds(self, report: AgentReport, delay: float) -> float:
        """Return the part of delay that counts as the rank's own work, and not as a stall."""
        limit = self._extend_timeout(COMPUTE_TIMEOUT_SECONDS, report)
        if report.progress.suspended or delay >= limit:
            return 0.0
        seconds = max(0.0, delay - report.idle_seconds)
        return 0.0 if self._config.step_timeout and seconds < CPU_SAMPLE_SECONDS else seconds

    def _extend_timeout(self, timeout: float, report: AgentReport) -> float:
        return self._history.extend_timeout(timeout, "straggler", report.progress.step)

    def _get_timeout(self, report: AgentReport, rollback_seconds: float) -> float:
        config, progress = self._config, report.progress
        shortest = config.failure_timeout * (1 if progress.suspended else 2)
        timeout = config.step_timeout or choose_stall_timeout(config, shortest, rollback_seconds)
        if progress.suspended:
            return timeout
        if progress.activity == "finishing":
            timeout = max(timeout, ALL_RANKS_TIMEOUT_SECONDS)
        elif progress.activity != "stepping":
            timeout = max(timeout, STARTUP_TIMEOUT_SECONDS)
        if report.store_error and not config.step_timeout:
            timeout = max(timeout, STORE_OUTAGE_TIMEOUTS * config.failure_timeout)
        timeout = self._extend_timeout(timeout, report)
        return max(timeout, 2 * self._history.longest_tolerated_wait)

    def _check_links(self, now: float, reports: list[AgentReport]) -> FailureDiagnosis | None:
        """When no rank is computing and none makes progress, a link between two has failed."""
        timeout = 2 * self._config.failure_timeout
        if now - self._upload_time < timeout:
            return None
        if not all(_is_blocked(r) and r.stalled_seconds >= timeout for r in reports):
            return None
        waiting = {rank: r.progress.waiting_for for rank, r in enumerate(reports) if _is_waiting(r)}
        if not waiting:
            return None
        if min(waiting.values()) < 0:  # An external collective reports no progress of its own.
            first = reports[0]
            limit = self._history.extend_timeout(timeout, "link", first.progress.step)
            if first.stalled_seconds < BACKOFF_FACTOR * limit:
                return None
            self._history.counts["link", first.progress.step] += 1
        rank = max(
            waiting, key=lambda r: (waiting.get(waiting[r]) == r, reports[r].stalled_seconds)
        )
        message = f"all ranks are blocked in the exchange; rank {rank} waits for {waiting[rank]}"
        return self._record_link_failure(now, reports, rank, waiting[rank], message)

    def _record_link_failure(
        self, now: float, reports: list[AgentReport], rank: int, peer_rank: int, message: str
    ) -> FailureDiagnosis:
        if not 0 <= peer_rank < len(reports):
            return FailureDiagnosis("link", (rank,), message)
        first, second = reports[rank].info, reports[peer_rank].info
        links, end_time = self._history.broken_links, now + BROKEN_LINK_SECONDS
        links[frozenset((first.process_id, second.process_id))] = end_time
        if first.machine != second.machine:
            links[frozenset((first.machine, second.machine))] = end_time
        return FailureDiagnosis("link", (rank, peer_rank), message)


def _is_store_down(reports: list[AgentReport]) -> bool:
    """Whether so many machines cannot reach the store that a spare is unlikely to reach it."""
    count = len({report.info.machine for report in reports if report.store_error})
    return count > 1 and 2 * count > len({report.info.machine for report in reports})


def _is_waiting(report: AgentReport) -> bool:
    return report.progress.waiting_for != NOT_WAITING


def _is_holding(report: AgentReport) -> bool:
    """Whether the rank waits for a checkpoint, which needs the snapshots of all ranks."""
    return report.progress.activity in _HOLDING


def _is_blocked(report: AgentReport) -> bool:
    """Whether the rank depends on a peer or on a commit for its progress."""
    progress = report.progress
    return not progress.suspended and (
        _is_waiting(report) or _is_holding(report) or progress.activity == "returned"
    )
