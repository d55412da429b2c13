"""The commands that run the synthetic job. They import NumPy only when called."""

import json
import math
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer
from msgspec.structs import replace
from typer import Argument, Option

from stepmark.bench.settings import BenchSettings, FaultKind
from stepmark.bench.spec import JobSpec
from stepmark.bench.timing import Fault
from stepmark.cli.help_panels import CLUSTER, INJECTED_FAULTS, MEASUREMENT, WORKLOAD
from stepmark.cli.options import (
    DEFAULTS,
    MAX_WORKERS,
    create_job_config,
    create_positive_option,
    use_options,
)
from stepmark.errors import UsageError
from stepmark.protocol.config import MAX_COORDINATORS, MINIMUM_VOTERS, JobConfig

SPEC_DEFAULTS = JobSpec()


def create_spec(
    state_mb: Annotated[
        float, Option(help="Mean state per rank, in 10^6 bytes.")
    ] = SPEC_DEFAULTS.state_mb,
    state_skew: Annotated[
        float,
        Option(
            help="States range from 1 - this to 1 + this times the mean.", rich_help_panel=WORKLOAD
        ),
    ] = 0.0,
    arrays: Annotated[
        int, Option(help="Number of arrays in a rank's state.", rich_help_panel=WORKLOAD)
    ] = SPEC_DEFAULTS.arrays,
    frozen_fraction: Annotated[
        float, Option(help="Share of the state that no step changes.", rich_help_panel=WORKLOAD)
    ] = 0.0,
    exchange_mb: Annotated[
        float, Option(help="Size of each step's float32 all_reduce.", rich_help_panel=WORKLOAD)
    ] = SPEC_DEFAULTS.exchange_mb,
    records: Annotated[
        int, Option(help="Records in the dataset.", rich_help_panel=WORKLOAD)
    ] = SPEC_DEFAULTS.records,
    shards: Annotated[
        int, Option(help="Shards in the dataset.", rich_help_panel=WORKLOAD)
    ] = SPEC_DEFAULTS.shards,
    batch_size: Annotated[
        int, Option(help="Records per rank and step.", rich_help_panel=WORKLOAD)
    ] = SPEC_DEFAULTS.batch_size,
    seed: Annotated[
        int, Option(help="Selects the data, the state and the faults.", rich_help_panel=WORKLOAD)
    ] = 0,
    near_end: Annotated[
        bool,
        Option("--near-end", help="End with the dataset's last batches.", rich_help_panel=WORKLOAD),
    ] = False,
) -> JobSpec:
    return JobSpec(**locals())


def create_settings(
    step_seconds: Annotated[float, create_positive_option("CPU time of a step's work.")] = 2.0,
    setup_seconds: Annotated[
        float,
        Option(
            min=0,
            max=3600,
            help="CPU time of rank-independent work before the loop.",
            rich_help_panel=WORKLOAD,
        ),
    ] = 0.0,
    steps: Annotated[
        int | None, Option(min=1, help="Default: enough for the checkpoints and the faults.")
    ] = None,
    hash_rounds: Annotated[
        int | None,
        Option(
            min=1,
            help="Work per step. Default: calibrated to --step-seconds.",
            rich_help_panel=WORKLOAD,
        ),
    ] = None,
    control_plane_sleep: Annotated[
        bool,
        Option(
            "--control-plane-sleep",
            help="Sleep in each step; gives no lost time.",
            rich_help_panel=WORKLOAD,
        ),
    ] = False,
    checkpoint_count: Annotated[
        int,
        Option(
            min=0, help="Checkpoints to measure, after the warm-up.", rich_help_panel=MEASUREMENT
        ),
    ] = 6,
    automatic_interval: Annotated[
        bool,
        Option(
            "--automatic-interval",
            help="Use sqrt(2CM), not one checkpoint in 6 steps.",
            rich_help_panel=MEASUREMENT,
        ),
    ] = False,
    bare_loop: Annotated[
        bool,
        Option(
            "--bare-loop",
            help="Compare steps without checkpoints with a bare loop.",
            rich_help_panel=MEASUREMENT,
        ),
    ] = False,
    spares: Annotated[
        int, Option(min=0, max=MAX_WORKERS, help="Agents without a rank.", rich_help_panel=CLUSTER)
    ] = 1,
    coordinators: Annotated[
        int,
        Option(
            min=1,
            max=MAX_COORDINATORS,
            help="One leader; the others stand by.",
            rich_help_panel=CLUSTER,
        ),
    ] = 1,
    cores_per_worker: Annotated[
        int,
        Option(
            min=0,
            help="Pin each worker and its agent; 0 does not pin.",
            rich_help_panel=MEASUREMENT,
        ),
    ] = 1,
    storage_cores: Annotated[
        int,
        Option(
            min=0,
            help="Extra cores for the storage nodes; 0 shares the workers' cores.",
            rich_help_panel=MEASUREMENT,
        ),
    ] = 0,
    first_core: Annotated[
        int, Option(min=0, help="The lowest core to use.", rich_help_panel=MEASUREMENT)
    ] = 0,
    faults: Annotated[
        list[FaultKind] | None, Option("--fault", help="A kind of fault to inject. Repeatable.")
    ] = None,
    fault_count: Annotated[
        int, Option(min=1, help="Faults of each kind.", rich_help_panel=INJECTED_FAULTS)
    ] = 1,
    fault_ranks: Annotated[
        int,
        Option(min=1, help="Ranks that a fault strikes at once.", rich_help_panel=INJECTED_FAULTS),
    ] = 1,
    mean_fault_seconds: Annotated[
        float | None,
        create_positive_option("Time faults exponentially, for the whole run.", INJECTED_FAULTS),
    ] = None,
    stall_seconds: Annotated[
        float, create_positive_option("Length of a stop or a hang.", INJECTED_FAULTS)
    ] = 40.0,
) -> BenchSettings:
    options = dict(locals())
    options["faults"] = tuple(kind for kind in faults or () if kind is not FaultKind.NONE)
    return BenchSettings(**options)


@use_options(spec=create_spec, settings=create_settings, job=create_job_config)
def run_benchmark(
    spec: JobSpec,
    settings: BenchSettings,
    job: JobConfig,
    workers: Annotated[int, Option(min=1, max=MAX_WORKERS, help="Number of ranks.")] = 8,
    storage_nodes: Annotated[
        int,
        Option(
            min=MINIMUM_VOTERS,
            max=MAX_WORKERS,
            help="Processes that store the checkpoints.",
            rich_help_panel=CLUSTER,
        ),
    ] = 5,
    parent_directory: Annotated[
        Path,
        Option("--dir", exists=True, file_okay=False, help="Holds a temporary run directory."),
    ] = Path(),
    keep_files: Annotated[
        bool,
        Option(
            "--keep-files",
            help="Keep the run directory and the timing files.",
            rich_help_panel=MEASUREMENT,
        ),
    ] = False,
) -> None:
    """Measure the synthetic job on this machine and print JSON. Exit 1 if its output is wrong."""
    from stepmark.bench import runner

    job = replace(job, workers=workers, storage_nodes=storage_nodes)
    directory = Path(tempfile.mkdtemp(prefix="stepmark-bench-", dir=parent_directory))
    try:
        report = runner.run_benchmark(directory, spec, job, settings)
    finally:
        if not keep_files:
            shutil.rmtree(directory)
    _print_report(report | {"directory": str(directory) if keep_files else None})


def run_demo() -> None:
    """Run a small job through a kill and a pause, and compare it with a failure-free run."""
    from stepmark.bench import demo

    with tempfile.TemporaryDirectory(prefix="stepmark-demo-") as directory:
        has_passed = demo.run_demo(Path(directory))
    raise typer.Exit(0 if has_passed else 1)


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
    from stepmark.bench.report import round_metrics

    print(json.dumps(round_metrics(report), indent=2))
    raise typer.Exit(0 if report["correct"] else 1)


COMMANDS: dict[str, Callable[..., None]] = {
    "demo": run_demo,
    "bench": run_benchmark,
    "bench-report": report_benchmark,
}
