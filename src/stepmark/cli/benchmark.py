"""The commands that run the synthetic job. They import NumPy only when called."""

import json
import math
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer
from typer import Argument, Option

from stepmark.bench.timing import Fault
from stepmark.cli.options import DEFAULTS, create_positive_option
from stepmark.errors import UsageError


def report_benchmark(
    directory: Annotated[
        Path, Argument(exists=True, file_okay=False, help="Holds timing files and event logs.")
    ],
    output: Annotated[
        Path, Option(exists=True, dir_okay=False, help="What `stepmark output` wrote.")
    ],
    fault: Annotated[
        list[str] | None, Option(help="KIND:UNIX_TIME of a fault. Repeatable.")
    ] = None,
    start_time: Annotated[
        float | None, create_positive_option("Unix time at which the nodes were started.")
    ] = None,
    seconds_between_failures: Annotated[
        float, create_positive_option("M in the projection of lost time.")
    ] = DEFAULTS.seconds_between_failures,
) -> None:
    """Check and summarize a run of the synthetic job. Exit 1 if its output is wrong."""
    from stepmark.bench.report import create_report
    from stepmark.bench.run_log import read_run_log

    log = read_run_log(directory, [_parse_fault(text) for text in fault or ()])
    _print_report(create_report(log, output.read_bytes(), seconds_between_failures, start_time))


def _parse_fault(text: str) -> Fault:
    kind, _, time_text = text.rpartition(":")
    try:
        fault_time = float(time_text)
    except ValueError:
        fault_time = math.nan
    if not math.isfinite(fault_time):
        raise UsageError(f"--fault {text!r} must be KIND:UNIX_TIME")
    return Fault(kind or "unknown", fault_time)


def _print_report(report: dict[str, Any]) -> None:
    from stepmark.bench.report import round_figures

    print(json.dumps(round_figures(report), indent=2))
    raise typer.Exit(0 if report["correct"] else 1)


COMMANDS: dict[str, Callable[..., None]] = {"bench-report": report_benchmark}
