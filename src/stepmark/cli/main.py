"""Entry point of the stepmark command."""

import gc
import io
import os
import sys
from contextlib import suppress
from typing import Annotated

import typer

from stepmark.cli import benchmark, inspect, logs, metrics, operate, records, run, tools
from stepmark.cli.display import escape_controls
from stepmark.cli.help_panels import PanelCommand, PanelGroup
from stepmark.errors import StepmarkError, UsageError, redact_credentials
from stepmark.protocol.limits import describe_limit
from stepmark.protocol.process import restore_working_directory

app = typer.Typer(
    cls=PanelGroup,
    help="Consistent checkpoints and bit-exact restarts for lockstep jobs.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
COMMANDS = {
    "Run a job": {"run": run.run_local_job, "node": run.run_machine, "check": tools.check_job},
    "Read a job": {
        "status": inspect.show_status,
        "output": inspect.write_output,
        "export": tools.export_checkpoint,
        "checkpoints": inspect.list_checkpoints,
        "archive": tools.archive_checkpoint,
        "records": records.list_records,
        "audit": records.audit_input,
    },
    "Change a job": {
        "checkpoint": operate.save_checkpoint,
        "stop": operate.stop_job,
        "drain": operate.drain_machine,
        "pin": operate.pin_checkpoint,
        "rollback": operate.roll_back,
    },
    "Monitor a job": {
        "verify": inspect.verify_storage,
        "logs": logs.show_logs,
        "metrics": metrics.write_metrics,
        "report": tools.write_report,
    },
    "Evaluate Stepmark": benchmark.COMMANDS,
}
for panel, commands in COMMANDS.items():
    for name, command in commands.items():
        app.command(name, cls=PanelCommand, rich_help_panel=panel)(command)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version  # Slow to import.

        print(f"stepmark {version('stepmark')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
    _version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    pass


def _open_missing_streams() -> None:
    """The next file that is opened would otherwise get the number of a closed standard stream."""
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:
            setattr(sys, name, open(os.devnull, mode, errors="backslashreplace"))  # noqa: SIM115


def _buffer_standard_output() -> None:
    """With PYTHONUNBUFFERED, sys.stdout discards whatever a short write leaves over."""
    if isinstance((stream := sys.stdout).buffer, io.RawIOBase):
        buffer = io.BufferedWriter(io.FileIO(stream.fileno(), "wb", closefd=False))
        sys.stdout = io.TextIOWrapper(buffer, stream.encoding, stream.errors, line_buffering=True)


def _escape_unencodable_output() -> None:
    """As sys.stderr does. A job's text or a path may have any character."""
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")


def _discard_unwritable_output() -> None:
    """If the interpreter's own flush failed, the exit code would become 120."""
    try:
        print(end="", flush=True)
    except OSError:
        with suppress(OSError):
            sys.stdout.close()


def _fix_hash_seed() -> None:
    """An export has the same bytes each time only if sets have the same order."""
    if sys.argv[1:2] == ["export"] and os.environ.get("PYTHONHASHSEED") != "0":
        os.execve(
            sys.executable,
            [sys.executable, *sys.orig_argv[1:]],
            os.environ | {"PYTHONHASHSEED": "0"},
        )


def main() -> None:
    directory_error = restore_working_directory()
    _fix_hash_seed()
    _open_missing_streams()
    _buffer_standard_output()
    _escape_unencodable_output()
    gc.freeze()  # The collections at interpreter exit need not visit imported modules.
    try:
        try:
            app(prog_name="stepmark")
        except SystemExit as request:  # Every command ends this way.
            if not request.code:
                sys.stdout.flush()
            _discard_unwritable_output()
            raise
    except BrokenPipeError:
        _discard_unwritable_output()
        sys.exit(1)
    except Exception as error:
        if not (isinstance(error, StepmarkError | OSError | MemoryError) or describe_limit(error)):
            raise
        message = escape_controls(redact_credentials(str(error) or repr(error)))
        if directory_error and isinstance(error, FileNotFoundError) and not error.filename:
            message = escape_controls(directory_error)
        print(f"error: {message}{describe_limit(error)}", file=sys.stderr)
        _discard_unwritable_output()
        sys.exit(2 if isinstance(error, UsageError) else 1)
