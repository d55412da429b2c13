"""Converts a control record of formats 1 to 5, which had no sections."""

from msgspec import Raw, msgpack
from msgspec.structs import replace

from stepmark.arguments import digest_arguments
from stepmark.quorum.record import Checkpoint, ControlRecord

FIRST_VERSION_WITH_SECTIONS = 6
_RENAMED_LAUNCH_FIELDS = {
    "launch_generation": "first_generation",
    "launch_options": "options",
    "launch_environment": "environment",
    "launch_file_lists": "file_lists",
}


def decode_flat_record(body: bytes) -> ControlRecord:
    """Each section takes its own fields from body, and ignores the others."""
    fields = msgpack.decode(body, type=dict[str, Raw])
    launch = {_RENAMED_LAUNCH_FIELDS.get(k, k): v for k, v in fields.items() if k != "environment"}
    sections = {"membership": fields, "launch": launch, "index": fields, "diagnostics": fields}
    record = msgpack.decode(msgpack.encode(fields | sections), type=ControlRecord)
    return _add_version_4_fields(record, has_input_step="input_step" in fields)


def _add_version_4_fields(record: ControlRecord, has_input_step: bool) -> ControlRecord:
    if _has_time_of_other_archive(record):
        archive = replace(record.archive, unix_time=0.0, published_sequence=0)
        record = record.replace_index(archive=archive)
    if "args" in (environment := record.index.environment):
        digest = digest_arguments(environment["args"])
        record = record.replace_index(environment=environment | {"args": digest})
    if not has_input_step:
        record = record.replace_index(input_step=_find_input_step(record))
    if environment and record.checkpoints and not record.checkpoints[0].environment:
        checkpoints = tuple(_add_fingerprints(record, each) for each in record.checkpoints)
        record = record.replace_index(checkpoints=checkpoints)
    return record


def _has_time_of_other_archive(record: ControlRecord) -> bool:
    """If the last copy followed the last rollback, only a new URL has cleared archive.step."""
    state = record.archive
    if state.step is not None or not (state.rollbacks and state.unix_time):
        return False
    _, target_step = state.rollbacks[-1]
    return state.unix_time in (c.unix_time for c in record.checkpoints if c.step > target_step)


def _find_input_step(record: ControlRecord) -> int:
    """The input is fixed within a generation."""
    if (newest := record.get_newest_checkpoint()) is None:
        return 0
    # An archive or a rollback may have dropped the checkpoints of a later generation.
    if newest.generation != record.version.generation:
        return newest.step + 1
    return min(c.step for c in record.checkpoints if c.generation == newest.generation)


def _add_fingerprints(record: ControlRecord, checkpoint: Checkpoint) -> Checkpoint:
    index = record.index
    has_input = checkpoint.step >= index.input_step
    return replace(
        checkpoint,
        environment=checkpoint.environment or index.environment,
        input_fingerprint=index.input_fingerprint if has_input else checkpoint.input_fingerprint,
    )
