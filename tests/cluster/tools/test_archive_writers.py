"""Writers that meet in one archive, in a directory and on an S3 server."""

import random
import shutil

import pytest
from msgspec.structs import replace

from stepmark.agent import archive_tasks
from stepmark.errors import CorruptionError, UsageError
from stepmark.parts.archive import Archive, CopyId, get_object_name, read_archive_record
from stepmark.parts.archive_update import ArchiveUpdate, read_archive_owner
from stepmark.parts.blocks import BlockView, combine_digests
from stepmark.parts.external_directory import open_external_directory
from stepmark.parts.transfer import Gating, Transfer
from stepmark.protocol.agent import ArchiveTask
from stepmark.protocol.archive import (
    ArchiveTaskId,
    CopyObject,
    OpenCopy,
    PublishCopy,
    create_origin_state,
)
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.record import (
    ArchiveState,
    Checkpoint,
    ObjectKey,
    Part,
    StoredObject,
    Version,
)
from tests.records import build_record

KEY = ObjectKey(1, 1, 0, "part")
VERSION_VECTOR = {1: 1}


@pytest.fixture(
    params=["directory", pytest.param("s3", marks=pytest.mark.xdist_group("s3_server"))]
)
def directory(request, tmp_path):
    if request.param == "directory":
        return open_external_directory(str(tmp_path))
    request.getfixturevalue("proxy")
    bucket = request.getfixturevalue("s3_server").bucket
    return open_external_directory(f"s3://{bucket}/{tmp_path.name}")


def describe_bytes(data):
    digest = combine_digests(BlockView(memoryview(data)).compute_block_digests())
    return StoredObject(KEY, len(data), digest, 1, ())


def start_copy(directory, job_id, step, state=None, reused_step=None):
    """Write the objects of a checkpoint, and return the function that publishes it."""
    update = ArchiveUpdate(directory, CopyId(0, job_id, 1, step))
    version, state, data = (
        Version(1, step),
        replace(state or ArchiveState(), version_vector=VERSION_VECTOR),
        b"step %d" % (reused_step or step),
    )
    inventory, stored = update.open_copy(OpenCopy(version, state)), describe_bytes(data)
    if reused_step:
        stored = replace(stored, archive_suffix=inventory.objects[stored.digest][1])
    else:
        stored = update.write_object(stored, 1, lambda: [data])
    checkpoint = Checkpoint(step, 1, step, 0.0, (Part(stored.size, stored.digest, stored),))
    addition = build_record(job_id, version, 1, (), checkpoints=(checkpoint,), archive=state)
    return lambda: update.publish_copy(PublishCopy(addition, state))


def list_files(directory):
    return directory.list_sizes().keys() | directory.list_sizes("objects").keys()


def list_steps(directory):
    steps = [checkpoint.step for checkpoint in Archive(directory).read_newest_record().checkpoints]
    return [read_archive_record(directory.url, step).get_committed_step() for step in steps]


def test_interrupted_and_superseded_copies_are_invisible(directory):
    publish_first = start_copy(directory, 7, 1)
    with pytest.raises(UsageError, match="not a complete archive"):
        list_steps(directory)
    start_copy(directory, 7, 2)()
    start_copy(directory, 7, 3)
    with pytest.raises(UsageError, match="newer writer"):
        publish_first()
    assert list_steps(directory) == [2]
    directory.write("objects/notes.1-2-3-4", b"a file of the user")
    for step in (4, 5):
        start_copy(directory, 7, step)()
    assert list_steps(directory) == [4, 5] and len(directory.list_sizes("objects")) == 3


def test_writer_that_pauses_before_its_record_prunes_nothing_that_is_reused(directory):
    def write_after_next_copy(name, data):
        del directory.write
        start_copy(directory, 7, 4, reused_step=1)()
        directory.write(name, data)

    for step in (1, 2):
        start_copy(directory, 7, step)()
    publish, directory.write = start_copy(directory, 7, 3), write_after_next_copy
    with pytest.raises(UsageError, match="newer writer"):
        publish()
    assert list_steps(directory) == [2, 4]
    assert [name for name in directory.list_sizes() if "record" in name] == ["record.1-7-1-4"]


def test_only_a_job_created_from_the_newest_checkpoint_continues_an_archive(directory):
    for step in (1, 2):
        start_copy(directory, 7, step)()
    files = list_files(directory)
    record = Archive(directory).read_newest_record()
    other_part = Part((stored := describe_bytes(b"another history")).size, stored.digest, stored)
    sibling = record.replace_index(
        checkpoints=(replace(record.checkpoints[-1], parts=(other_part,)),)
    )
    older_state, sibling_state = map(create_origin_state, (record.truncate_history(1), sibling))
    for job_id, state in [(6, None), (8, None), (8, older_state), (8, sibling_state)]:
        with pytest.raises(UsageError, match="archive of another job"):
            start_copy(directory, job_id, 3, state)
    assert list_files(directory) == files
    publish_old = start_copy(directory, 7, 4)
    publish_new = start_copy(directory, 6, 3, create_origin_state(record))
    with pytest.raises(UsageError, match="newer writer"):
        publish_old()
    publish_new()
    with pytest.raises(UsageError, match="archive of another job"):
        start_copy(directory, 7, 5)
    assert list_steps(directory) == [2, 3]


def test_job_of_format_3_without_an_origin_digest_continues_its_origin(directory):
    start_copy(directory, 7, 1)()
    start_copy(directory, 6, 2, ArchiveState(origin=(7, Version(1, 1), 1)))()
    assert list_steps(directory) == [1, 2]


def write_command_record(directory, state):
    stored = describe_bytes(b"step 3")
    directory.write(get_object_name(stored), b"step 3")
    checkpoint = Checkpoint(3, 1, 3, 300.0, (Part(stored.size, stored.digest, stored),))
    record = build_record(7, Version(1, 3), 1, (), checkpoints=(checkpoint,), archive=state)
    directory.write("record", encode_envelope(record))
    return record


def test_job_continues_its_own_backup_after_a_rollback_behind_it(directory):
    write_command_record(directory, ArchiveState(version_vector=VERSION_VECTOR))
    start_copy(directory, 7, 5, ArchiveState(rollbacks=((4, 1),)))()
    assert list_steps(directory) == [5]


def test_backup_without_a_version_vector_is_continued_only_from_its_checkpoint(directory):
    record = write_command_record(directory, ArchiveState())
    update, owner = ArchiveUpdate(directory, CopyId(0, 7, 2, 1)), read_archive_owner(directory)
    with pytest.raises(UsageError, match="may have rolled back"):
        update.open_copy(OpenCopy(Version(2, 9), ArchiveState(), (100.0,)))
    assert "may have rolled back" in owner.find_refusal(record.truncate_history(1), "url")
    assert update.open_copy(OpenCopy(Version(2, 9), ArchiveState(), (300.0,))).objects
    assert not owner.find_refusal(record, "url")


def test_job_that_loses_the_race_for_an_empty_url_does_not_fence_the_other(tmp_path):
    """Job 7 writes its record just after job 8 has opened its copy."""
    start_copy(open_external_directory(str(tmp_path / "winner")), 7, 1)()
    publish = start_copy(directory := open_external_directory(str(tmp_path / "shared")), 8, 1)
    shutil.copytree(tmp_path / "winner", tmp_path / "shared", dirs_exist_ok=True)
    with pytest.raises(UsageError, match="archive of another job"):
        publish()
    start_copy(directory, 7, 2)()
    assert list_steps(directory) == [1, 2]


def test_refused_copy_leaves_no_writer_file_if_deletion_is_forbidden(directory):
    start_copy(directory, 7, 2)()
    files, directory.delete = list_files(directory), lambda name: None
    with pytest.raises(UsageError, match="newer state of this job"):
        ArchiveUpdate(directory, CopyId(0, 7, 9, 1)).open_copy(
            OpenCopy(Version(9, 1), ArchiveState(version_vector=VERSION_VECTOR))
        )
    assert list_files(directory) == files


def test_record_is_not_published_until_the_object_directory_is_synced(tmp_path, monkeypatch):
    def sync_directory(path):
        if path.name == "objects":
            raise OSError("cannot sync")

    directory = open_external_directory(str(tmp_path))
    publish = start_copy(directory, 7, 1)
    monkeypatch.setattr("stepmark.parts.external_directory.sync_directory", sync_directory)
    with pytest.raises(OSError, match="cannot sync"):
        publish()
    assert not list(tmp_path.glob("record*"))


def test_partial_files_of_a_killed_writer_are_pruned(directory):
    for stem in ("writer", "record"):
        directory.write(f"{stem}.1-7-1-1.partial", b"\n")
    start_copy(directory, 7, 2)()
    assert directory.list_sizes().keys() == {"objects", "writer.1-7-1-2", "record.1-7-1-2"}


def test_written_object_is_read_back(directory):
    update = ArchiveUpdate(directory, CopyId(1, 7, 1, 1))
    with pytest.raises(CorruptionError, match="does not match its digest"):
        update.write_object(describe_bytes(b"intact"), 1, lambda: [b"damage"])


@pytest.mark.parametrize("suffix", ["/../../secret", ".1-7-1-1-1/x", ".1-7-1-1-1\n"])
def test_record_cannot_name_a_file_outside_the_archive(tmp_path, suffix):
    stored = replace(describe_bytes(b"data"), archive_suffix=suffix)
    checkpoint = Checkpoint(1, 1, 1, 0.0, (Part(stored.size, stored.digest, stored),))
    record = build_record(7, Version(1, 1), 1, (), checkpoints=(checkpoint,))
    (tmp_path / "record").write_bytes(encode_envelope(record))
    with pytest.raises(CorruptionError, match="is not the id of a copy"):
        Archive(open_external_directory(str(tmp_path))).read_newest_record()


def test_damaged_record_stops_the_copies_instead_of_their_pruning_its_objects(directory):
    start_copy(directory, 7, 1)()
    directory.write("record.1-7-1-1", b"damaged")
    with pytest.raises(CorruptionError, match="is damaged"):
        start_copy(directory, 7, 2)
    assert len(directory.list_sizes("objects")) == 1


@pytest.mark.parametrize("damage", ["is missing", "bytes, expected", "does not match"])
def test_verification_in_chunks_finds_damage_in_the_last(directory, damage, monkeypatch):
    monkeypatch.setattr("stepmark.parts.archive.VERIFY_BUFFER_BYTES", 1 << 18)
    data = random.Random(0).randbytes(600_000)
    name = get_object_name(stored := describe_bytes(data))
    directory.write(name, data)
    Archive(directory).verify_object(stored)
    directory.write(name, data[:-1] + bytes([data[-1] ^ 1]) * (damage == "does not match"))
    if damage == "is missing":
        directory.delete(name)
    with pytest.raises(CorruptionError, match=damage):
        Archive(directory).verify_object(stored)


def test_copy_aborts_only_the_multipart_uploads_of_earlier_copies(s3_server, proxy):
    filesystem, bucket = s3_server.create_filesystem(), s3_server.bucket
    earlier, later = ("0" * 32 + f"{CopyId(1, 7, 1, n).format_suffix()}-1" for n in (1, 3))
    names = (later, "notes", f"nested/objects/{earlier}")
    expected = {f"killed/objects/{name}" for name in names} | {f"killed-2/objects/{earlier}"}
    for key in (*expected, f"killed/objects/{earlier}"):
        filesystem.call_s3("create_multipart_upload", Bucket=bucket, Key=key)
    start_copy(open_external_directory(f"s3://{bucket}/killed"), 7, 2)()
    keys = {upload["Key"] for upload in filesystem.list_multipart_uploads(bucket)}
    assert {key for key in keys if key.startswith("killed")} == expected


def test_multipart_upload_is_aborted_if_its_last_part_fails(s3_server, proxy):
    directory = open_external_directory(f"s3://{s3_server.bucket}/aborted")
    proxy.faults.extend([None, None, 403])
    with pytest.raises(PermissionError):
        directory.write_chunks("file", lambda: [bytes(1 << 20)] * 9, 9 << 20)
    uploads = s3_server.create_filesystem().list_multipart_uploads(s3_server.bucket)
    assert not [upload for upload in uploads if "aborted" in upload["Key"]]


@pytest.mark.parametrize("changed_access", [None, 1, 75])
def test_part_is_downloaded_only_if_the_worker_overwrites_its_buffer(directory, changed_access):
    """The part has 40 blocks, so access 75 follows the first part of a multipart upload."""
    data = random.Random(0).randbytes(10 << 20)
    buffer, source, downloads, accesses = bytearray(data), describe_bytes(data), [], []

    class Gate:
        def wait_until_open(self, seconds):
            accesses.append(seconds)
            buffer[-1] ^= len(accesses) == changed_access

    def download_object(rewrite, _transfer):
        downloads.append(directory.list_sizes("objects"))
        return BlockView(memoryview(data)), source.digest

    update = ArchiveUpdate(directory, CopyId(0, 7, 1, 1))
    epoch = update.open_copy(OpenCopy(Version(1, 1), ArchiveState())).epoch
    work = CopyObject(KEY, (source,), (source.size,))
    task = ArchiveTask(ArchiveTaskId(1, 1, 1), directory.url, epoch, work, ())
    transfer = Transfer(7, gating=Gating(Gate(), 0.0))
    runner = archive_tasks.ArchiveTaskRunner(task, transfer, download_object, memoryview(buffer))
    result, copy = runner.run_task(), bytearray(len(data))
    Archive(directory).read_object(result.stored, BlockView(memoryview(copy)))
    assert copy == data and downloads == ([{}] if changed_access else [])
    assert len(accesses) >= 80 and max(accesses) <= archive_tasks.MAX_PAUSE_SECONDS + 1e-6

    tail = replace(task, work=replace(work, start=300_001))
    stored = archive_tasks.ArchiveTaskRunner(tail, transfer, download_object).run_task().stored
    Archive(directory).verify_object(stored)
    assert stored.digest == describe_bytes(data[300_001:]).digest

    other_store = replace(task, url=f"{directory.url}/on-another-machine")
    result = archive_tasks.ArchiveTaskRunner(other_store, transfer, download_object).run_task()
    assert result.is_other_store and "the same store on every machine" in result.error


def test_file_that_the_store_cannot_read_is_not_intact_unless_the_whole_store_fails(tmp_path):
    def read_into(name, *arguments):
        if name.startswith(failing_prefix):
            raise PermissionError(f"cannot read {name}")
        return read_file(name, *arguments)

    directory = open_external_directory(str(tmp_path))
    update = ArchiveUpdate(directory, CopyId(0, 7, 1, 1))
    update.open_copy(OpenCopy(Version(1, 1), ArchiveState()))
    stored = update.write_object(describe_bytes(b"data"), 1, lambda: [b"data"])
    read_file, directory.read_into, failing_prefix = directory.read_into, read_into, "objects/"
    assert not update.is_intact(stored)
    failing_prefix = ""
    with pytest.raises(PermissionError, match="cannot read writer"):
        update.is_intact(stored)


def test_reader_follows_an_overwrite_that_lengthens_the_record(directory):
    def overwrite_and_read(*arguments):
        del directory.read_into
        write_command_record(directory, ArchiveState(version_vector=VERSION_VECTOR))
        return directory.read_into(*arguments)

    write_command_record(directory, ArchiveState())
    directory.read_into = overwrite_and_read
    assert Archive(directory).read_newest_record().archive.version_vector == VERSION_VECTOR


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/archive-trust.md")
def test_archive_that_was_changed_with_valid_checksums_is_refused(tmp_path):
    directory = open_external_directory(str(tmp_path))
    record = write_command_record(directory, ArchiveState())
    stored = describe_bytes(b"forged")
    directory.write(get_object_name(stored), b"forged")
    checkpoint = replace(record.checkpoints[0], parts=(Part(stored.size, stored.digest, stored),))
    directory.write("record", encode_envelope(record.replace_index(checkpoints=(checkpoint,))))
    with pytest.raises(CorruptionError):
        read_archive_record(directory.url)
