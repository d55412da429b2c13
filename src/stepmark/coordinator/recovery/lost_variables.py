"""Records the variables whose values a recovery has lost. See journal/launches.md.

Invariant: a rank that has lost a variable runs no step until the committed record names it.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from stepmark.protocol.agent import AgentReport, VariableReport
from stepmark.quorum.record import ControlRecord, LostVariable


def record_lost_variables(record: ControlRecord, reports: Sequence[AgentReport]) -> ControlRecord:
    """reports is indexed by rank. A name is never removed."""
    ranks = _list_variable_reports(record, reports)
    if len(ranks) < record.world_size or not record.checkpoints:
        return record
    lost = {name for rank in ranks for name in rank.lost}
    declared = {name for rank in ranks for name in rank.declared} - lost
    steps = dict.fromkeys(lost, record.checkpoints[-1].step)
    steps |= {variable.name: variable.step for variable in record.lost_variables}
    variables = tuple(LostVariable(name, steps[name], name in declared) for name in sorted(steps))
    is_unchanged = variables == record.lost_variables
    return record if is_unchanged else replace(record, lost_variables=variables)


def are_variables_recorded(record: ControlRecord, reports: Sequence[AgentReport]) -> bool:
    """Whether every rank has reported its variables, and record holds the result."""
    is_complete = len(_list_variable_reports(record, reports)) == record.world_size
    return is_complete and record_lost_variables(record, reports) is record


def _list_variable_reports(
    record: ControlRecord, reports: Sequence[AgentReport]
) -> list[VariableReport]:
    generation = record.version.generation
    return [r.variables for r in reports if r.variables and r.variables.generation == generation]
