"""Refuses an imported checkpoint that names code. An archive is not authenticated."""

from stepmark.errors import UsageError
from stepmark.protocol.archive import IMPORTED_GENERATION
from stepmark.protocol.text import join_names
from stepmark.state.loop_state import LoopState
from stepmark.state.snapshot.format import Structure, StructureV1, decode_structure
from stepmark.worker.session import Session


def check_archive_trust(session: Session, state: LoopState, snapshot: memoryview) -> None:
    """Call it before the restore. It ignores Checkpoint.named_code, which the archive supplies."""
    if _is_untrusted(session):
        check_structure_trust(session, state, decode_structure(snapshot))


def check_structure_trust(
    session: Session, state: LoopState, structure: Structure | StructureV1
) -> None:
    if _is_untrusted(session) and (names := state.code_finder.list_names(structure)):
        raise UsageError(
            f"the archived checkpoint of step {session.step} names classes or functions that the "
            f"initial `state` lacks: {join_names(names)}. A resume would run their code. If you "
            "trust everyone who can write to the archive, add --trust-archive on every machine"
        )


def _is_untrusted(session: Session) -> bool:
    is_imported = session.assignment.checkpoint_generation == IMPORTED_GENERATION
    return is_imported and not session.config.job.trust_archive
