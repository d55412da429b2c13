"""The options and fingerprints that a launch requires of its agents.

The record fixes them before the launch's first step. From then on, neither a new leader's command
nor an edited file changes them.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from stepmark.coordinator.context import CoordinatorContext
from stepmark.coordinator.scheduling.launches import is_launch_recorded, list_accepted_changes
from stepmark.protocol.agent import AgentReport
from stepmark.protocol.fingerprint import (
    ARITHMETIC_SETTING,
    LIBRARY_PREFIX,
    MIXED_ARITHMETIC,
    omit_libraries,
    select_code_fingerprint,
    select_libraries,
)
from stepmark.protocol.launch import LaunchRequirements, extract_options, inherit_options
from stepmark.quorum.launch_options import LaunchOptions
from stepmark.quorum.record import ControlRecord


def get_requirements(
    context: CoordinatorContext, record: ControlRecord
) -> LaunchRequirements | None:
    """Return None unless the record has fixed those of the launch that this coordinator leads."""
    options, environment, outcome = record.launch.options, record.launch.environment, record.outcome
    is_other_launch = outcome is not None and context.info.launch_id not in outcome.launch_ids
    if options is None or environment is None or is_other_launch:
        return None
    return LaunchRequirements(options, environment) if is_launch_recorded(context, record) else None


def choose_requirements(
    context: CoordinatorContext, record: ControlRecord, agents: Collection[AgentReport]
) -> LaunchRequirements:
    """Return the fixed requirements, or else those that the launch would fix now."""
    requirements = get_requirements(context, record) or LaunchRequirements(
        _choose_options(context, record, agents),
        _choose_environment(record, agents, list_accepted_changes(context, record)),
    )
    return allow_mixed_arithmetic(record, requirements, agents)


def allow_mixed_arithmetic(
    record: ControlRecord, requirements: LaunchRequirements, agents: Collection[AgentReport]
) -> LaunchRequirements:
    """Return requirements itself, unless agents differ in an arithmetic that may change.

    A new job has no arithmetic to change from, so there the option can only mean mixed machines.
    """
    expected = requirements.environment.get(ARITHMETIC_SETTING, MIXED_ARITHMETIC)
    if expected == MIXED_ARITHMETIC or not _may_change_arithmetic(
        record, record.launch.allowed_changes
    ):
        return requirements
    environment = requirements.environment | {ARITHMETIC_SETTING: MIXED_ARITHMETIC}
    mixed = replace(requirements, environment=environment)
    is_mixed = not record.checkpoints or any(
        report.environment.get(ARITHMETIC_SETTING) != expected and not find_refusal(report, mixed)
        for report in agents
        if report.environment
    )
    return mixed if is_mixed else requirements


def find_refusal(report: AgentReport, requirements: LaunchRequirements) -> str | None:
    """Return why the agent may not run the job. Fingerprints count once its worker has loaded."""
    if report.load_error:
        return f"{report.info.name} cannot load the job: {report.load_error}"
    differences = requirements.describe_option_differences(report.options)
    if not differences and report.environment is not None:
        differences = requirements.describe_environment_differences(report.environment)
    return f"{report.info.name} differs from the job: {differences}" if differences else None


def find_refusals(
    reports: Iterable[AgentReport], requirements: LaunchRequirements
) -> dict[int, str]:
    """Return find_refusal by process id. Most agents equal the last one that was accepted."""
    refusals, accepted_values = {}, None
    for report in reports:
        if (values := (report.load_error, report.options, report.environment)) != accepted_values:
            if refusal := find_refusal(report, requirements):
                refusals[report.info.process_id] = refusal
            else:
                accepted_values = values
    return refusals


def list_refusals(
    context: CoordinatorContext, record: ControlRecord, reports: Iterable[AgentReport] | None = None
) -> dict[int, str]:
    """Return find_refusal by process id, for the agents that a launch in progress refuses.

    With reports, only those are examined.
    """
    if get_requirements(context, record) is None:
        return {}
    agents = context.registry.agents
    requirements = choose_requirements(context, record, agents.values())
    return find_refusals(agents.values() if reports is None else reports, requirements)


def _choose_options(
    context: CoordinatorContext, record: ControlRecord, agents: Collection[AgentReport]
) -> LaunchOptions:
    """Return those of most agents. The leader's own decide a tie."""
    previous = record.launch.options or LaunchOptions(keep_checkpoints=record.get_keep_count())
    counts = Counter({inherit_options(extract_options(context.config), previous): 0})
    for options, count in Counter(report.options for report in agents).items():
        counts[inherit_options(options, previous)] += count
    return counts.most_common(1)[0][0]


def _choose_environment(
    record: ControlRecord, agents: Collection[AgentReport], allowed_changes: Collection[str]
) -> dict[str, str]:
    """Return the checkpoint's environment; where it is free, that of most agents."""
    counts = Counter(
        tuple(sorted(select_code_fingerprint(report.environment, record.index.environment).items()))
        for report in agents
        if report.environment is not None and report.load_error is None
    )
    common = dict(counts.most_common(1)[0][0]) if counts else {}
    if not record.checkpoints:
        return common
    if _may_change_arithmetic(record, allowed_changes):
        allowed_changes = {*allowed_changes, ARITHMETIC_SETTING}
    fixed = {
        name: value
        for name, value in record.index.environment.items()
        if name not in allowed_changes
    }
    changed = {name: value for name, value in common.items() if name in allowed_changes}
    # The ranks compare the libraries with the checkpoint's, so prefer the machines that have those.
    libraries = select_libraries(record.index.environment)
    count = sum(n for items, n in counts.items() if select_libraries(dict(items)) == libraries)
    is_upgrade = any(LIBRARY_PREFIX + name in libraries for name in allowed_changes)
    if is_upgrade or count < record.world_size:
        libraries = select_libraries(common)
    return omit_libraries(fixed | changed) | libraries


def _may_change_arithmetic(record: ControlRecord, allowed_changes: Collection[str]) -> bool:
    """A format before version 4 omits the fingerprint if the job has ever allowed a change."""
    is_unknown = bool(record.checkpoints) and ARITHMETIC_SETTING not in record.index.environment
    return is_unknown or ARITHMETIC_SETTING in allowed_changes
