"""Decides whether failures are the job's or a machine's. See journal/bad-machines.md.

Each decision is a function of the failure log and the live agents, so every leader makes the same.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from functools import cached_property
from itertools import takewhile
from typing import NamedTuple

from msgspec.structs import replace

from stepmark.coordinator.scheduling.assignment import MachineHealth
from stepmark.protocol.agent import EXTERNAL_KILL, AgentReport
from stepmark.protocol.config import JobConfig
from stepmark.protocol.text import format_count
from stepmark.quorum.failure_log import FailedRank, FailureEntry, FailureLog

RETRIED_CAUSES = ("exit", "exception", "input")
"""The failures that either the job or a machine may have caused."""
EXIT_LIMIT_FACTOR = 4
RESTART_LIMIT_FACTOR = 8
QUARANTINE_TIMEOUTS = 12
"""Each failure after a machine's first adds this many failure timeouts to its quarantine."""
BLOCKING_FAILURE_COUNT = 4
"""One more than the intervals need to adapt, so shorter intervals have not helped."""


class Quarantine(NamedTuple):
    remaining_seconds: float
    is_blocking: bool
    """The job makes no progress with the machine, so it waits if no spare replaces it."""
    last_failure: FailedRank


class Attribution:
    def __init__(
        self,
        config: JobConfig,
        log: FailureLog,
        agents: Collection[AgentReport],
        committed_step: int,
    ) -> None:
        """Failures of ended launches are left out, because an operator may have fixed them."""
        launch_ids = _find_live_launch_ids(log, agents)
        self._entries = [
            replace(entry, ranks=ranks, cause="exit" if _is_agent_kill(entry) else entry.cause)
            for entry in log.entries
            if (ranks := tuple(failed for failed in entry.ranks if failed.launch_id in launch_ids))
        ]
        self._retried = [entry for entry in self._entries if entry.cause in RETRIED_CAUSES]
        self._agents = agents
        self._config = config
        self._log = log
        self._committed_step = committed_step
        self._is_single_host = is_single_host(agents)

    @cached_property
    def _machines(self) -> set[str]:
        return {report.info.machine for report in self._agents}

    def get_input_fingerprint(self) -> dict[str, str]:
        """Without it, a retry before the first checkpoint would omit a shard that has vanished."""
        return next((e.input_fingerprint for e in self._retried if e.input_fingerprint), {})

    def count_launcher_failures(self) -> Counter[str]:
        """Count, by machine, the failures of its current launcher."""
        return count_failures(self._entries)

    def list_failed_steps(self) -> set[int]:
        """Return the steps at which it matters whether all ranks fail or only some."""
        entries = () if self._is_single_host else self._retried
        return {failed.step for entry in entries for failed in entry.ranks}

    def describe_job_failure(self, rank_machines: Collection[str]) -> str | None:
        """Return why the newest failure is the job's, if it is."""
        if not self._entries or (newest := self._entries[-1]).cause not in RETRIED_CAUSES:
            return None
        for failed in newest.ranks:
            attempts = self._list_attempts(failed)
            if self._is_reproducible(newest.cause, failed, attempts, rank_machines):
                return f"{format_count(len(attempts), 'failure')} at the same step"
        # A crash that depends on the clock occurs at another step each time.
        return self._describe_lack_of_progress(self._retried)

    def describe_agent_failure(self) -> str | None:
        """Like describe_job_failure. Only its return tells a lost agent from a lost machine."""
        if not self._entries:
            return None
        newest, logged = self._entries[-1], self._log.entries[-1]
        is_current = (newest.elapsed_seconds, newest.committed_step) == (
            logged.elapsed_seconds,
            self._committed_step,
        )
        if logged.cause != "lost" or not is_current:
            return None
        failed = newest.ranks[0]
        if _is_agent_kill(logged):
            reason = self.describe_job_failure(self._machines)
            problem = "its agent was killed, or its worker got SIGTERM"
        else:
            reason = self._describe_lack_of_progress(
                entry
                for entry in self._entries
                if entry.cause == "lost" and any(f.rank == failed.rank for f in entry.ranks)
            )
            problem = "its agent was silent, as when its machine lacks memory"
        location = f"rank {failed.rank} at step {failed.step}"
        return reason and f"{reason}; the last on {location}: {problem}"

    def get_retry_delay(self) -> float:
        """Return the seconds until a failed step may run again. Its cause may be a short outage.

        The attempts span one failure timeout for each of restart_limit. The first retry has no
        delay, and neither has any retry of a job that has never completed a step.
        """
        if not self._entries or (newest := self._entries[-1]).cause not in RETRIED_CAUSES:
            return 0.0
        if not any(other.step for entry in self._retried for other in entry.ranks):
            return 0.0
        failed, config = newest.ranks[0], self._config
        key = (failed.step, failed.error_type)
        entries = [e for e in self._retried if any((f.step, f.error_type) == key for f in e.ranks)]
        ranks = {other.rank for entry in entries for other in entry.ranks}
        if len(count_failures(entries)) == 1 < len(ranks) and self._can_swap_ranks():
            return 0.0  # The failures stay on one machine, and lead to its quarantine instead.
        limit = self._get_attempt_limit(newest.cause, failed)
        fraction = min(1.0, (len(entries) - 1) / (limit - 2)) if limit > 2 else 1.0
        span_seconds = fraction * config.restart_limit * config.failure_timeout
        return max(0.0, entries[0].elapsed_seconds + span_seconds - self._log.elapsed_seconds)

    def describe_retry_delay(self) -> str:
        failed, config = self._entries[-1].ranks[0], self._config
        return (
            f"rank {failed.rank} failed at step {failed.step}: {failed.error_type}; "
            f"retrying within {config.restart_limit * config.failure_timeout:g} s"
        )

    def list_quarantines(self) -> dict[str, Quarantine]:
        quarantines = {}
        for machine, entries in self._find_bad_machines().items():
            seconds = (len(entries) - 1) * QUARANTINE_TIMEOUTS * self._config.failure_timeout
            if (remaining := entries[-1].elapsed_seconds + seconds - self._log.elapsed_seconds) > 0:
                uncommitted_count = sum(
                    entry.cause in RETRIED_CAUSES and entry.committed_step == self._committed_step
                    for entry in entries
                )
                quarantines[machine] = Quarantine(
                    remaining,
                    uncommitted_count >= BLOCKING_FAILURE_COUNT and self._can_swap_ranks(),
                    next(failed for failed in entries[-1].ranks if failed.machine == machine),
                )
        return quarantines

    def assess_machines(self) -> MachineHealth:
        """A first crash displaces no rank: it is common, and the machine holds the snapshot."""
        quarantines, counts = self.list_quarantines(), count_failures(self._log.entries)
        if not self._retried:
            return MachineHealth(quarantines, counts)
        newest = self._retried[-1]
        similar_counts = count_failures([e for e in self._retried if e.cause == newest.cause])
        displaced = {
            failed.rank: failed.machine
            for failed in sorted(newest.ranks, key=lambda failed: -len(self._list_repeats(failed)))
            if newest.cause != "exit" or similar_counts[failed.machine] > 1
        }
        return MachineHealth(quarantines, counts, displaced, similar_counts, self._can_swap_ranks())

    def _describe_lack_of_progress(self, entries: Iterable[FailureEntry]) -> str | None:
        bad_machines = self._find_bad_machines() if self._can_swap_ranks() else {}
        count = sum(
            any(failed.machine not in bad_machines for failed in entry.ranks)
            for entry in entries
            if entry.committed_step == self._committed_step
        )
        is_over_limit = count >= RESTART_LIMIT_FACTOR * self._config.restart_limit
        return f"{count} failures without a new checkpoint" if is_over_limit else None

    def _can_swap_ranks(self) -> bool:
        """A swap cannot fix an input error that precedes the first index."""
        has_input_error = any(entry.cause == "input" for entry in self._retried[-1:])
        is_dataset_fixed = bool(self._committed_step or self.get_input_fingerprint())
        return not self._is_single_host and (is_dataset_fixed or not has_input_error)

    def _list_attempts(self, failed: FailedRank) -> list[dict[int, str]]:
        """Return, for each failure with this step and type, the machine of each failed rank."""
        key = (failed.step, failed.error_type)
        attempts = (
            {
                other.rank: other.machine
                for other in e.ranks
                if (other.step, other.error_type) == key
            }
            for e in self._retried
        )
        return list(filter(None, attempts))

    def _get_attempt_limit(self, cause: str, failed: FailedRank) -> int:
        limit, can_swap = self._config.restart_limit, self._can_swap_ranks()
        if failed.error_type == EXTERNAL_KILL or (cause == "exit" and not can_swap):
            limit *= EXIT_LIMIT_FACTOR
        return max(2, limit) if can_swap else limit

    def _is_reproducible(
        self,
        cause: str,
        failed: FailedRank,
        attempts: list[dict[int, str]],
        rank_machines: Collection[str],
    ) -> bool:
        limit = self._get_attempt_limit(cause, failed)
        if not self._can_swap_ranks():
            return len(attempts) >= limit
        last = attempts[-limit:]
        machines = {attempt.get(failed.rank) for attempt in last}
        follows_rank = None not in machines and len(machines) > 1
        is_on_all_machines = not set(rank_machines).difference(
            *(attempt.values() for attempt in last)
        )
        return len(last) == limit and (follows_rank or is_on_all_machines)

    def _list_repeats(self, failed: FailedRank) -> list[tuple[FailureEntry, str]]:
        """Return the newest failures of this type that all had the rank, with its machine."""
        failures = (
            (entry, {f.rank: f.machine for f in entry.ranks if f.error_type == failed.error_type})
            for entry in reversed(self._retried)
        )
        repeats = takewhile(lambda pair: failed.rank in pair[1], (p for p in failures if p[1]))
        return [(entry, machines[failed.rank]) for entry, machines in repeats]

    def _find_bad_machines(self) -> dict[str, list[FailureEntry]]:
        """Return the failures of the machines that fail far more often than the median machine.

        These are at most half of the machines. Failures that follow a rank count for none.
        """
        excluded_ids = set[int]()
        for failed in self._retried[-1].ranks if self._retried else ():
            repeats = self._list_repeats(failed)
            if len({machine for _, machine in repeats}) > 1:
                excluded_ids.update(id(entry) for entry, _ in repeats)
        by_machine = defaultdict[str, list[FailureEntry]](list)
        for entry in self._entries:
            for machine in count_failures([entry]) if id(entry) not in excluded_ids else ():
                by_machine[machine].append(entry)
        counts = [len(by_machine.get(machine, ())) for machine in self._machines.union(by_machine)]
        threshold = 2 * (1 + statistics.median_low(counts or [0]))
        return {machine: e for machine, e in by_machine.items() if len(e) >= threshold}


def _is_agent_kill(entry: FailureEntry) -> bool:
    return entry.cause == "lost" and entry.ranks[0].error_type == EXTERNAL_KILL


def is_single_host(agents: Collection[AgentReport]) -> bool:
    """Whether no other machine could tell a bad machine from a bad job."""
    hosts = ("" if report.info.is_in_local_cluster else report.info.machine for report in agents)
    first = next(hosts, "")
    return all(host == first for host in hosts)


def _find_live_launch_ids(log: FailureLog, agents: Collection[AgentReport]) -> set[int]:
    """Return those of the failed ranks that an agent still has."""
    failed_ids = {failed.launch_id for entry in log.entries for failed in entry.ranks}
    return failed_ids and failed_ids.intersection([report.info.launch_id for report in agents])


def count_failures(entries: Collection[FailureEntry]) -> Counter[str]:
    """Count, by machine, the entries that name it."""
    return Counter(
        machine
        for entry in entries
        for machine in dict.fromkeys(failed.machine for failed in entry.ranks)
    )
