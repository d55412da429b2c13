"""In each agent: logs the changes to the job's archive, and injects the requested faults."""

import os
import time
from contextlib import suppress
from pathlib import Path

from tests.audit.probes import DIRECTORY_VARIABLE, log_probe, observe_method, precede_method


def install_archive_probes():
    from stepmark.agent.archive_tasks import ArchiveTaskRunner
    from stepmark.parts.archive import get_object_name
    from stepmark.parts.archive_update import ArchiveUpdate
    from stepmark.parts.external_directory import _LocalDirectory, _RemoteDirectory

    audit_directory = Path(os.environ[DIRECTORY_VARIABLE])

    def block_on_request(operation):
        """The fault interrupt_archive_writer deletes the renamed file."""
        claimed_path = audit_directory / f"blocked-writer-{operation}-{os.getpid()}"
        with suppress(FileNotFoundError):
            (audit_directory / f"block-writer-{operation}").rename(claimed_path)
            while claimed_path.exists():
                time.sleep(0.005)

    def fail_during_outage(store, *_arguments):
        if "scheduled" in store.url and any(audit_directory.glob("archive-outage-*")):
            raise OSError("the audit made the archive unreachable")

    def log_deletion(_result, store, name):
        log_probe("archive_deletion", url=store.url, name=name)

    precede_method(ArchiveUpdate, "_read_base")(lambda *_: block_on_request("base"))
    precede_method(ArchiveUpdate, "write_object")(lambda *_: block_on_request("object"))
    precede_method(ArchiveUpdate, "_write_record")(lambda *_: block_on_request("record"))
    for name in ("write_chunks", "delete"):
        precede_method(_LocalDirectory, name)(fail_during_outage)
    for store_type in (_LocalDirectory, _RemoteDirectory):
        observe_method(store_type, "delete")(log_deletion)

    @observe_method(ArchiveTaskRunner, "_write_view")
    def log_partial_segment(_result, _runner, _update, work, *_arguments):
        if work.start:
            log_probe("path", name="output archived from within a segment")

    @precede_method(ArchiveUpdate, "_delete_files")
    def block_pruning(_update, names):
        if any(name.startswith("record") for name in names):
            block_on_request("pruning")

    @observe_method(ArchiveUpdate, "_write_record")
    def log_record(_result, update, record):
        log_probe(
            "archive_record",
            url=update._directory.url,
            copy_id=update._id,
            steps=[checkpoint.step for checkpoint in record.checkpoints],
            milestones=[c.step for c in record.checkpoints if c.is_milestone],
            files=[
                f"record{update._id.format_suffix()}",
                *map(get_object_name, record.iterate_objects()),
            ],
        )
        block_on_request("listing")
