"""Waits for a silent agent whose process still exists, if that is cheaper than a rollback."""

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.recovery.failures import choose_stall_timeout
from stepmark.protocol.agent import AgentReport, Assignment


class StoppedAgents:
    def __init__(self, context: CoordinatorContext, assignments: dict[int, Assignment]) -> None:
        self.ranks: tuple[int, ...] = ()
        """The ranks that are waited for."""
        self._config = context.config
        self._registry = context.registry
        self._assignments = assignments
        self._observation_times: dict[int, float] = {}
        """When each agent's process was last known to exist."""
        self._stopped_times: dict[int, float] = {}
        """When each agent was last known to be stopped."""

    def list_silent_agents(self, now: float) -> list[int]:
        """Call observe_process for these every retry_seconds."""
        silent = self._registry.list_silent_processes(now - self._config.failure_timeout / 3)
        return [key for key in silent if key in self._assignments and self._is_silent(now, key)]

    def observe_process(self, process_id: int, existence_time: float) -> None:
        if process_id in self._assignments:
            known_time = self._observation_times.get(process_id, existence_time)
            self._observation_times[process_id] = max(known_time, existence_time)

    def choose_awaited_agents(self, now: float, rollback_seconds: float) -> list[int]:
        """rollback_seconds is the age of the rollback point plus the duration of a recovery."""
        config, registry, awaited = self._config, self._registry, []
        for key, existence_time in self._observation_times.items():
            if now - existence_time < config.failure_timeout / 2 and self._is_silent(now, key):
                silence = registry.get_silence_seconds(now, key)
                # Without a spare, the job would wait for this agent and then roll back too.
                has_spare = len(registry.agents) > len(self._assignments)
                shortest = config.failure_timeout if has_spare else float("inf")
                timeout = choose_stall_timeout(config, shortest, rollback_seconds - silence)
                # A long step does not silence an agent, so step_timeout can only shorten the wait.
                if silence < min(timeout, config.step_timeout or timeout):
                    awaited.append(key)
                    self._stopped_times[key] = now
        self.ranks = tuple(self._assignments[key].rank for key in awaited)
        return awaited

    def discount_pauses(self, now: float, reports: list[AgentReport]) -> list[AgentReport]:
        """An agent that wakes may report its whole pause as a stall before its worker runs."""
        reports = list(reports)
        for key, stopped_time in self._stopped_times.items():
            rank = self._assignments[key].rank
            if reports[rank].stalled_seconds > now - stopped_time:
                reports[rank] = replace(reports[rank], stalled_seconds=now - stopped_time)
        return reports

    def _is_silent(self, now: float, process_id: int) -> bool:
        registry = self._registry
        return (
            process_id in registry.agents
            and registry.get_silence_seconds(now, process_id) > self._config.failure_timeout / 3
        )
