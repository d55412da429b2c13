"""Refuses an imported checkpoint that names code. An archive is not authenticated."""

from stepmark.errors import UsageError
from stepmark.protocol.archive import IMPORTED_GENERATION
from stepmark.protocol.text import join_names
from stepmark.state.loop_state import LoopState
from stepmark.state.snapshot.format import decode_structure
from stepmark.worker.session import Session


def check_archive_trust(session: Session, state: LoopState, snapshot: memoryview) -> None:
    """Call it before the restore. It ignores Checkpoint.named_code, which the archive supplies."""
    is_imported = session.assignment.checkpoint_generation == IMPORTED_GENERATION
    if not is_imported or session.config.job.trust_archive:
        return
    if names := state.code_finder.list_names(decode_structure(snapshot)):
        raise UsageError(
            f"the archived checkpoint of step {session.step} names classes or functions that the "
            f"initial `state` lacks: {join_names(names)}. A resume would run their code. If you "
            "trust everyone who can write to the archive, add --trust-archive on every machine"
        )
