"""A job's status as Prometheus metrics."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector, CollectorRegistry

from stepmark.errors import StepmarkError
from stepmark.protocol.config import Role
from stepmark.protocol.control import JobState, JobStatus, TimeProfile

_STATUS_GAUGES = {
    "step": ("step", "Completed steps."),
    "committed_step": ("committed_step", "Steps in the newest committed checkpoint."),
    "planned_steps": ("step_count", "Steps of the whole job."),
    "generation": ("generation", "The current generation."),
    "workers": ("workers", "Ranks of the job."),
    "last_commit_age_seconds": ("last_commit_age_seconds", "Age of the newest checkpoint."),
    "checkpoint_interval_seconds": ("checkpoint_interval_seconds", "Time between checkpoints."),
    "redundancy": ("redundancy", "Storage nodes that may still be lost without losing data."),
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
    "failure": "Failures that ended a generation.",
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
    for name, (field, description) in _STATUS_GAUGES.items():
        if (value := getattr(status, field)) is not None:
            yield _create_gauge(name, description, value)
    lagging_count = len(status.waiting_for_ranks)
    yield _create_gauge("lagging_ranks", "Ranks that others wait for.", lagging_count)
    quarantined_count = len(status.quarantined)
    yield _create_gauge("quarantined_machines", "Machines that get no rank.", quarantined_count)
    states = GaugeMetricFamily("stepmark_state", "1 for the job's state.", labels=["state"])
    for state in get_args(JobState):
        states.add_metric([state], state == status.state)
    yield states
    nodes = GaugeMetricFamily("stepmark_live_nodes", "Live nodes by role.", labels=["role"])
    counts = Counter(node.role for node in status.nodes)
    for role in get_args(Role):
        nodes.add_metric([role], counts[role])
    yield nodes
    for name, description in _COMMIT_GAUGES.items():
        if name in status.counters:
            yield _create_gauge(name, description, status.counters[name])
    if status.profile:
        yield from _convert_profile(status.profile)
    if status.is_leader:
        for event, description in _EVENT_COUNTERS.items():
            count = status.counters.get(f"{event}_count", 0)
            yield CounterMetricFamily(f"stepmark_{event}s", description, count)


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
    delays = GaugeMetricFamily(
        "stepmark_machine_delay_seconds",
        "Work per step of the slowest machines beyond that of the median rank.",
        labels=["machine"],
    )
    for slow in profile.slowest_machines:
        delays.add_metric([slow.machine], slow.delay_seconds)
    yield delays
    fraction = max((slow.delay_fraction for slow in profile.slowest_machines), default=0.0)
    yield _create_gauge("delay_ratio", "Share of a step lost to the slowest machine.", fraction)


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"stepmark_{name}", description, value)
