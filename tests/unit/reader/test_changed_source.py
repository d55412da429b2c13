"""Readers of an archive whose record is replaced while they read it."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stepmark.errors import StepmarkError
from stepmark.export.checkpoint_reader import CheckpointReader
from stepmark.parts.archive import get_object_name, open_archive, read_archive_object
from stepmark.parts.blocks import BlockView, combine_digests
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import (
    ArchiveState,
    Checkpoint,
    ObjectKey,
    OutputSegment,
    Part,
    StoredObject,
    Version,
)
from stepmark.reader.archive import ArchiveJob
from stepmark.reader.output import follow_views, iterate_job_output
from stepmark.reader.verify import verify_job
from stepmark.reader.view import CommittedView
from tests.cluster.harness import read_command_output
from tests.records import build_record

STATE = ArchiveState(version_vector={1: 5})
CONTINUED = ArchiveState(version_vector={1: 5, 2: 8})


def write_archive(path, segments, step=4, job_id=7, sequence=6, state=STATE):
    """Replace every file. The part holds the output too."""
    directory = open_archive(str(path)).directory
    for name in directory.list_sizes("objects"):
        directory.delete(f"objects/{name}")

    def store_object(data, kind):
        digest = combine_digests(BlockView(memoryview(data)).compute_block_digests())
        stored = StoredObject(ObjectKey(0, 0, 0, kind), len(data), digest, 1, ())
        directory.write(get_object_name(stored), data)
        return stored

    output = [OutputSegment(2 * i, 2, store_object(s, "output")) for i, s in enumerate(segments)]
    base = store_object(b"part " + b"".join(segments), "part")
    part = Part(base.size, base.digest, base, output_size=2 * len(segments))
    record = build_record(job_id, Version(1, sequence), 1, (), outputs={0: tuple(output)})
    record = record.replace_index(
        checkpoints=(Checkpoint(step, 1, 1, 0.0, (part,)),), archive=state
    )
    directory.write("record", encode_envelope(record))
    return record


OTHER_HISTORIES = [
    ({"job_id": 8}, "replaced by another job"),
    ({"sequence": 9, "state": ArchiveState(version_vector={1: 4, 2: 8})}, "by a copy of its run"),
    ({"sequence": 9, "state": replace(CONTINUED, rollbacks=((6, 1),))}, "rolled back to step 1"),
]


@pytest.mark.parametrize(("changes", "message"), OTHER_HISTORIES)
def test_output_and_parts_never_come_from_another_history(tmp_path, changes, message, monkeypatch):
    monkeypatch.setattr("stepmark.reader.output.MAX_PENDING_BYTES", 1)
    write_archive(tmp_path, [b"a1", b"a2"])
    job = ArchiveJob(str(tmp_path))
    chunks, reader = (
        iterate_job_output(job, job.get_view().record, [0]),
        CheckpointReader(job, None),
    )
    assert next(chunks) == b"a1"
    write_archive(tmp_path, [b"b1", b"b2"], **changes)
    for read_data in (lambda: next(chunks), lambda: reader.read_part(0)):
        with pytest.raises(StepmarkError, match=message):
            read_data()


@pytest.mark.parametrize(("changes", "message"), OTHER_HISTORIES)
def test_follow_ends_at_another_history_that_is_past_its_step(
    tmp_path, changes, message, monkeypatch
):
    def follow_views(job):
        yield job.get_view()
        write_archive(tmp_path, [b"b1", b"b2", b"b3"], step=6, **changes)
        yield job.get_view(refresh=True)

    write_archive(tmp_path, [b"a1", b"a2"])
    monkeypatch.setattr("stepmark.reader.output.follow_views", follow_views)
    with pytest.raises(StepmarkError, match=message):
        read_command_output("output", "--archive", tmp_path, "--follow")


@pytest.mark.parametrize("rollback", [(5, 1), (7, 4)])
def test_rollback_before_the_read_or_after_its_step_does_not_end_it(tmp_path, rollback):
    write_archive(tmp_path, [b"a1", b"a2"])
    job = ArchiveJob(str(tmp_path))
    state = replace(CONTINUED, rollbacks=(rollback,))
    record = job.get_view().record
    write_archive(tmp_path, [b"a1", b"a2", b"b3"], step=6, sequence=9, state=state)
    job.get_view(refresh=True)
    assert b"".join(iterate_job_output(job, record, [0])) == b"a1a2"


def test_read_continues_when_a_job_that_was_created_from_the_archive_takes_it_over(tmp_path):
    write_archive(tmp_path, [b"a1", b"a2"])
    job = ArchiveJob(str(tmp_path))
    reader = CheckpointReader(job, None)
    write_archive(tmp_path, [b"a1", b"a2"], job_id=8, sequence=2, state=ArchiveState())
    job.get_view(refresh=True)
    assert b"".join(reader.iterate_output(0)) == b"a1a2"


def test_verify_reads_the_objects_that_replace_pruned_ones(tmp_path):
    write_archive(tmp_path, [b"a1"])
    job = ArchiveJob(str(tmp_path))
    job.get_view()
    record = write_archive(tmp_path, [b"a1", b"a2"], step=6, sequence=9, state=CONTINUED)
    damaged = record.checkpoints[0].parts[0].base
    (tmp_path / get_object_name(damaged)).write_bytes(bytes(damaged.size))
    results = verify_job(job)
    assert {health.stored for health in results} == set(record.iterate_objects())
    assert [health.stored for health in results if health.is_lost] == [damaged]


def test_verify_refuses_a_file_with_trailing_bytes(tmp_path):
    stored = write_archive(tmp_path, [b"a1"]).outputs[0][0].stored
    (tmp_path / get_object_name(stored)).write_bytes(b"a1\0")
    (health,) = (health for health in verify_job(ArchiveJob(str(tmp_path))) if health.is_lost)
    assert "has 3 bytes, expected 2" in health.problems[0]


def test_follow_waits_for_the_end_of_an_import(tmp_path, monkeypatch):
    importing = write_archive(tmp_path, [b"a1"]).replace_index(archive_url="archive")
    imported = importing.replace_objects(
        {stored.key: replace(stored, holders=(1,)) for stored in importing.iterate_objects()}
    )
    job, records = ArchiveJob(str(tmp_path)), iter([importing, importing, imported, imported])
    statuses = iter([("starting", 0), ("running", 4), ("finished", 4)])

    def get_status(_timeout_seconds):
        state, step = next(statuses)
        return SimpleNamespace(state=state, committed_step=step)

    job._fetch_view, job.wait_for_status = lambda: CommittedView(next(records), None), get_status
    monkeypatch.setattr("stepmark.reader.output.POLL_SECONDS", 0)
    assert [view.record for view in follow_views(job)] == [imported, imported]


def test_import_finds_output_that_a_later_copy_has_moved_to_other_files(tmp_path):
    def import_bytes(data):
        digest = combine_digests(BlockView(memoryview(data)).compute_block_digests())
        stored, buffer = StoredObject(ObjectKey(0, 0, 0, "output"), 3, digest, 1, ()), bytearray(3)
        read_archive_object(str(tmp_path), stored, BlockView(memoryview(buffer)), 1)
        return buffer

    write_archive(tmp_path, [b"a1", b"a2", b"a3"])
    assert import_bytes(b"1a2") == b"1a2"
    with pytest.raises(StepmarkError, match="is missing"):
        import_bytes(b"1b2")


def test_import_finds_a_part_that_a_later_copy_has_written_again(tmp_path):
    stored = write_archive(tmp_path, [b"a1"]).checkpoints[0].parts[0].base
    deleted, buffer = replace(stored, archive_suffix=".1-7-1-1-1"), bytearray(stored.size)
    read_archive_object(str(tmp_path), deleted, BlockView(memoryview(buffer)))
    assert buffer == b"part a1"
