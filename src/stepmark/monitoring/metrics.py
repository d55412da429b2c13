"""A job's status as Prometheus metrics."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector, CollectorRegistry

from stepmark.errors import StepmarkError
from stepmark.protocol.config import Role
from stepmark.protocol.control import ArchiveStatus, JobState, JobStatus, LostTime, TimeProfile

_STATUS_GAUGES = {
    "step": ("step", "Completed steps."),
    "committed_step": ("committed_step", "Steps in the newest committed checkpoint."),
    "planned_steps": ("step_count", "Steps of the whole job."),
    "generation": ("generation", "The current generation."),
    "workers": ("workers", "Ranks of the job."),
    "last_commit_age_seconds": ("last_commit_age_seconds", "Age of the newest checkpoint."),
    "checkpoint_interval_seconds": ("checkpoint_interval_seconds", "Time between checkpoints."),
    "redundancy": ("redundancy", "Failure domains that may still be lost without losing the job."),
    "newest_redundancy": ("newest_redundancy", "The redundancy without older checkpoints."),
    "storage_nodes_per_disk": ("storage_nodes_per_disk", "Most storage nodes on one disk."),
}
_COMMIT_GAUGES = {
    "pause_seconds": "Snapshot pause of the median rank in the last commit.",
    "max_pause_seconds": "Snapshot pause of the slowest rank in the last commit.",
    "digest_pause_seconds": "Pause of the median rank for the previous reference digests.",
    "max_digest_pause_seconds": "Pause of the slowest rank for the previous reference digests.",
    "checkpoint_cost_seconds": "Estimated delay that one checkpoint causes.",
    "commit_latency_seconds": "Time from the snapshot to the commit in the last commit.",
    "slow_machine_count": "Machines on which the next checkpoint stores no fragments of others.",
    "part_bytes": "Size of all parts of the last commit.",
    "sent_bytes": "Bytes sent to other machines for the last commit.",
    "stored_bytes": "Bytes stored for the last commit, parity included.",
}
_EVENT_COUNTERS = {
    "commit": "Committed checkpoints.",
    "abort": "Aborted checkpoint attempts.",
    "move": "Batches of slow ranks that moved to spares.",
}


def create_registry(get_status: Callable[[], JobStatus]) -> CollectorRegistry:
    """Each scrape calls get_status once."""
    registry = CollectorRegistry()
    registry.register(_JobCollector(get_status))
    return registry


class _JobCollector(Collector):
    def __init__(self, get_status: Callable[[], JobStatus]) -> None:
        self._get_status = get_status

    def collect(self) -> Iterator[Metric]:
        try:
            status = self._get_status()
        except (StepmarkError, OSError):
            status = None
        yield _create_gauge("up", "Whether the job's status could be read.", status is not None)
        if status:
            yield from _convert_status(status)


def _convert_status(status: JobStatus) -> Iterator[Metric]:
    """A value that is unknown has no sample."""
    states = {state: state == status.state for state in get_args(JobState)}
    yield _create_family("state", "1 for the job's state.", "state", states)
    if not status.generation:
        return
    for name, (field, description) in _STATUS_GAUGES.items():
        if (value := getattr(status, field)) is not None:
            yield _create_gauge(name, description, value)
    lagging_count = len(status.waiting_for_ranks)
    yield _create_gauge("lagging_ranks", "Ranks that others wait for.", lagging_count)
    quarantined_count = len(status.quarantined)
    yield _create_gauge("quarantined_machines", "Machines that get no rank.", quarantined_count)
    yield _create_gauge("dead_machines", "Machines that are silent.", len(status.dead_machines))
    dead = dict.fromkeys(status.dead_machines, 1)
    yield _create_family("machine_dead", "1 for a machine that is silent.", "machine", dead)
    yield _create_family(
        "machine_quarantine_seconds", "Remaining quarantine.", "machine", status.quarantined
    )
    counts = Counter(node.role for node in status.nodes)
    nodes = {role: counts[role] for role in get_args(Role)}
    yield _create_family("live_nodes", "Live nodes by role.", "role", nodes)
    for name, description in _COMMIT_GAUGES.items():
        if name in status.counters:
            yield _create_gauge(name, description, status.counters[name])
    if status.archive:
        yield from _convert_archive(status.archive)
    if status.profile:
        yield from _convert_profile(status.profile)
    if status.lost_time:
        yield from _convert_failures(status, status.lost_time)
    if status.is_leader:
        for event, description in _EVENT_COUNTERS.items():
            count = status.counters.get(f"{event}_count", 0)
            yield CounterMetricFamily(f"stepmark_{event}s", description, count)


def _convert_failures(status: JobStatus, lost: LostTime) -> Iterator[Metric]:
    """Lost times are gauges: a rollback moves time from checkpoints to repeated steps."""
    description = "Failures that ended a generation."
    yield CounterMetricFamily("stepmark_failures", description, status.failure_count)
    yield _create_family(
        "machine_failures", description, "machine", status.failures_by_machine, CounterMetricFamily
    )
    yield _create_gauge("active_seconds", "Duration of all launches.", lost.active_seconds)
    yield _create_family("lost_seconds", "Lost time by cause.", "cause", lost.by_cause)
    yield _create_family(
        "machine_lost_seconds", "Time lost to a machine's failures.", "machine", lost.by_machine
    )


def _convert_archive(archive: ArchiveStatus) -> Iterator[Metric]:
    yield _create_gauge("archive_failing", "1 if the last copy failed.", bool(archive.error))
    if archive.step is not None and archive.age_seconds is not None:
        yield _create_gauge("archive_step", "The newest archived step.", archive.step)
        yield _create_gauge("archive_age_seconds", "Age of that checkpoint.", archive.age_seconds)


def _convert_profile(profile: TimeProfile) -> Iterator[Metric]:
    yield _create_gauge("step_seconds", "Mean duration of a recent step.", profile.step_seconds)
    ranks = GaugeMetricFamily(
        "stepmark_rank_step_seconds",
        "Mean time of a rank in each phase of a recent step.",
        labels=["rank", "machine", "phase"],
    )
    for times in profile.ranks:
        for phase in ("compute", "input", "exchange"):
            seconds = getattr(times, f"{phase}_seconds")
            ranks.add_metric([str(times.rank), times.machine, phase], seconds)
    yield ranks
    yield _create_family(
        "machine_delay_seconds",
        "Work per step of the slowest machines beyond that of the median rank.",
        "machine",
        {slow.machine: slow.delay_seconds for slow in profile.slowest_machines},
    )
    fraction = max((slow.delay_fraction for slow in profile.slowest_machines), default=0.0)
    yield _create_gauge("delay_ratio", "Share of a step lost to the slowest machine.", fraction)


def _create_family(
    name: str,
    description: str,
    label: str,
    values: Mapping[str, float],
    family_type: type[GaugeMetricFamily | CounterMetricFamily] = GaugeMetricFamily,
) -> Metric:
    family = family_type(f"stepmark_{name}", description, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"stepmark_{name}", description, value)
