"""Plain-text help, grouped by `rich_help_panel`.

Typer groups only its Rich output, whose tables truncate option names at 80 columns.
"""

from typing import Any

from typer.core import TyperCommand, TyperGroup

WORKLOAD = "Workload"
MEASUREMENT = "Measurement"
INJECTED_FAULTS = "Injected faults"
ARCHIVE = "Archive"
CLUSTER = "Cluster"
FAILURES = "Failures"
RESUME = "Resume"
SECURITY = "Security"
TUNING = "Tuning"
_PARAMETER_PANELS = (
    *("Arguments", "Options", WORKLOAD, MEASUREMENT, INJECTED_FAULTS),
    *(ARCHIVE, CLUSTER, FAILURES, RESUME, SECURITY, TUNING),
)


class PanelCommand(TyperCommand):
    def format_options(self, ctx: Any, formatter: Any) -> None:
        panels: dict[str, list[tuple[str, str]]] = {title: [] for title in _PARAMETER_PANELS}
        for parameter in self.get_params(ctx):
            default = "Arguments" if parameter.param_type_name == "argument" else "Options"
            title = getattr(parameter, "rich_help_panel", None) or default
            if row := parameter.get_help_record(ctx):
                panels.setdefault(title, []).append(row)
        _write_panels(formatter, panels)


class PanelGroup(TyperGroup):
    def format_commands(self, ctx: Any, formatter: Any) -> None:
        panels: dict[str, list[tuple[str, str]]] = {}
        for name, command in self.commands.items():
            title = getattr(command, "rich_help_panel", None) or "Commands"
            panels.setdefault(title, []).append((name, command.get_short_help_str(limit=200)))
        _write_panels(formatter, panels)


def _write_panels(formatter: Any, panels: dict[str, list[tuple[str, str]]]) -> None:
    for title, rows in panels.items():
        if rows:
            with formatter.section(title):
                formatter.write_dl(rows)
