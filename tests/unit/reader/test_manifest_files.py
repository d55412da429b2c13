"""Readers resolve a replicated record, from storage nodes and from their directories."""

import random
from contextlib import closing

import pytest
from msgspec.structs import replace

from stepmark.errors import CorruptionError
from stepmark.protocol.control import RecordReply
from stepmark.quorum.acceptor import AcceptorState
from stepmark.quorum.envelope import encode_envelope
from stepmark.quorum.manifests import files
from stepmark.quorum.manifests.catalog import EMPTY_CATALOG, build_catalog
from stepmark.reader import job as job_module
from stepmark.reader.disk import find_committed_record
from stepmark.reader.job import Job, UnreachableError
from stepmark.storage.control_files import write_state
from stepmark.storage.manifest_directory import ManifestDirectory
from tests.unit.quorum.synthetic_records import add_checkpoint, create_record
from tests.unit.storage.fragment_cluster import CREDENTIALS, JOB_ID, FragmentCluster

RECORD = replace(
    add_checkpoint(create_record(3), random.Random(0)), job_id=JOB_ID
).replace_membership(voters=(1, 2))
CATALOG = build_catalog(RECORD, EMPTY_CATALOG)
ENCODED = encode_envelope(CATALOG.create_replicated_record(RECORD))


@pytest.fixture
def job(tmp_path, monkeypatch):
    """Node 1 has only the catalog intact, and node 2 only the other files."""
    monkeypatch.setattr(files, "BATCH_BYTES", 1)
    with closing(FragmentCluster(tmp_path, 2)) as cluster:
        for node_id, server in cluster.servers.items():
            contents = {
                digest: content if (digest == CATALOG.digest) == (node_id == 1) else b"corrupt"
                for digest, content in CATALOG.files.items()
            }
            data_dir = server.store.data_dir
            ManifestDirectory(data_dir, data_dir).write_files(contents)
            write_state(data_dir, AcceptorState(node_id, JOB_ID, 1, 1, RECORD.version, ENCODED))
        with closing(Job((), CREDENTIALS, None)) as job:
            job._client.get_records = lambda: [RecordReply(ENCODED, tuple(cluster.holders), True)]
            yield job


def test_reader_combines_the_intact_files_of_several_nodes(job, tmp_path):
    assert job.get_view().record == find_committed_record(tmp_path) == RECORD


def test_reader_names_a_file_that_no_node_has(job, tmp_path, monkeypatch):
    monkeypatch.setattr(job_module, "READ_TIMEOUT_SECONDS", 0.0)
    name = f"manifests/{CATALOG.digest.hex()}"
    (tmp_path / "storage-1" / name).unlink()
    with pytest.raises(UnreachableError, match=name):
        job.get_view()
    with pytest.raises(CorruptionError, match=name):
        find_committed_record(tmp_path)


def test_reader_asks_again_if_the_job_has_retired_the_catalog(job):
    (reply,) = job._client.get_records()
    retired = build_catalog(RECORD.replace_index(outputs={}), EMPTY_CATALOG)
    encoded = encode_envelope(retired.create_replicated_record(RECORD))
    job._client.get_records = iter([[replace(reply, encoded_record=encoded)], [reply]]).__next__
    assert job.get_view().record == RECORD
