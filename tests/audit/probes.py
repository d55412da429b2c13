"""Logs the fast paths that no command shows. A probe calls the original and changes no result."""

import os
from pathlib import Path

from tests.audit.history import EventLog

DIRECTORY_VARIABLE = "AUDIT_DIRECTORY"


def log_probe(kind, generation=None, **fields):
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    if generation is not None:
        fields["generation"] = generation + int((directory / "generation_offset").read_text())
    EventLog(directory / "probes.jsonl").append(kind, **fields)


def observe_method(owner, name):
    """The decorated function gets the result of each call, and then the call's arguments."""

    def install(observe):
        original = getattr(owner, name)

        def call_observed(*arguments, **options):
            result = original(*arguments, **options)
            observe(result, *arguments)
            return result

        setattr(owner, name, call_observed)

    return install


def install_agent_probes():
    from stepmark.agent.actions import Cancel, StartRestore, StartUpload
    from stepmark.agent.node import AgentNode
    from stepmark.agent.transfers import Transfers
    from stepmark.agent.workspaces import RESIDENT_BYTES, BufferWorkspace

    @observe_method(AgentNode, "_execute")
    def log_actions(_result, node, actions):
        directive = node._machine.directive
        for action in actions:
            if isinstance(action, StartUpload) and action.snapshot.error:
                snapshot = action.snapshot
                log_probe("void_snapshot", snapshot.generation, attempt=snapshot.attempt)
            elif action == Cancel("upload") and directive.is_last:
                log_probe("path", name="upload cancelled before the election")
            elif isinstance(action, StartRestore) and action.download and not directive.assignment:
                time = "before the election" if directive.is_last else "before the assignment"
                log_probe("path", name=f"download started {time}")

    @observe_method(Transfers, "rewrite")
    def log_rewrite(result, *_arguments):
        if result.stored and result.stored.size >= RESIDENT_BYTES:
            log_probe("path", name="repair or import streamed")

    @observe_method(BufferWorkspace, "get_parity_buffer")
    def log_parity(*_arguments):
        log_probe("path", name="parity received in the idle buffer")


def install_coordinator_probes():
    """The event log itself has Unix times, which jump when the clock is set."""
    from stepmark.coordinator.context import Context

    @observe_method(Context, "log_event")
    def log_event(_result, context, name):
        fields = context.actions[-1].fields
        log_probe("logged", event=name, **{key: fields[key] for key in fields if key != "kind"})


def install_worker_probes():
    from stepmark.worker.background_copy import BackgroundCopier

    @observe_method(BackgroundCopier, "_copy")
    def log_copy(error, *_arguments):
        log_probe("path", name=f"background copy {'voided' if error else 'completed'}")
