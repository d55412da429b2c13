"""Compares a resume's input with the checkpoint's, and states what accepting a change does."""

import sys
from collections.abc import Collection

from stepmark.data.index.shard_index import load_changes
from stepmark.data.loader import Loader
from stepmark.data.resizing import PHASES_SETTING
from stepmark.errors import MismatchError
from stepmark.protocol.fingerprint import describe_differences
from stepmark.worker.session import Session

# For any other change, a Loader applies each remaining record once or refuses to start.
_LOADER_CONSEQUENCES = {
    "dataset": (
        "With --allow-change dataset, the job continues with the ids that remain in its epoch, so "
        "a record whose id has changed may be skipped or repeated."
    ),
    "skip_steps": "A higher skip_steps skips batches, and a lower one repeats batches.",
}
_UNKNOWN_INPUT_CONSEQUENCE = (
    "A later launch may have changed the input, and this checkpoint does not record its own. "
    "Restore the dataset and the loader's arguments that it had, and confirm them with "
    "--allow-change dataset. With any others, records may be skipped or repeated."
)


def check_input(
    session: Session,
    source: object,
    fingerprint: dict[str, str],
    saved: dict[str, str],
    is_rolled_back: bool,
) -> None:
    """`is_rolled_back`: the checkpoint precedes the input that the control record describes."""
    accepted = session.accepted_changes
    changed = {name for name, _ in saved.items() ^ fingerprint.items()} - {PHASES_SETTING}
    differences = describe_differences(saved, fingerprint, accepted)
    if differences and "dataset" in changed:
        files = load_changes(session.cache_directory, fingerprint.get("dataset", ""))
        differences += f"; {files}" if files else ""
    if is_rolled_back and not changed:
        changed = {"dataset"}
        if "dataset" not in accepted:
            differences = (
                "the job was rolled back to before a change of its input (--allow-change dataset "
                "accepts this)"
            )
    consequence = _describe_consequence(source, changed, session.step) if changed else ""
    if session.assignment.may_precede_input and not session.assignment.reference:
        consequence = _describe_consequence(source, changed, session.step)
        changed.add("dataset")
        consequence = f"{consequence} {_UNKNOWN_INPUT_CONSEQUENCE}".lstrip()
        if not differences and "dataset" not in accepted:
            raise MismatchError(f"the loader may differ from the checkpoint's. {consequence}")
    if differences:
        message = f"the loader differs from the checkpoint's: {differences}. {consequence}"
        raise MismatchError(message.rstrip())
    if changed and consequence and session.assignment.rank == 0:
        print(f"the input has changed at step {session.step}. {consequence}", file=sys.stderr)


def _describe_consequence(source: object, changed: Collection[str], step: int) -> str:
    if isinstance(source, Loader):
        return " ".join(text for name, text in _LOADER_CONSEQUENCES.items() if name in changed)
    return (
        f"With --allow-change, the job continues at batch {step} of the changed input, so records "
        "of the current epoch may be skipped or repeated."
    )
