"""`verify` divides the reads of many objects among the storage nodes."""

import random
from contextlib import closing
from types import SimpleNamespace

import pytest

from stepmark.parts import object_health
from stepmark.parts.object_health import verify_object
from stepmark.quorum.record import NO_VERSION, OutputSegment
from stepmark.reader import verify
from stepmark.reader.view import CommittedView
from tests.records import build_record
from tests.unit.storage.fragment_cluster import JOB_ID, FragmentCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(object_health, "MIN_DELEGATED_OBJECTS", 8)
    monkeypatch.setattr(object_health, "MAX_BATCH_OBJECTS", 2)
    with closing(FragmentCluster(tmp_path, 4)) as cluster:
        yield cluster


def upload_objects(cluster):
    contents = (random.Random(seed).randbytes(600_000) for seed in range(8))
    return [cluster.upload_object(content, cluster.holders, 2) for content in contents]


def run_verify(monkeypatch, source, objects):
    """Return the results, and the objects that the command has read itself."""
    outputs = {0: tuple(OutputSegment(0, stored.size, stored) for stored in objects)}
    view = CommittedView(build_record(JOB_ID, NO_VERSION, 1, (), outputs=outputs), source)
    local_objects, original = [], verify._verify_object
    monkeypatch.setattr(
        verify, "_verify_object", lambda *a: local_objects.append(a[1]) or original(*a)
    )
    job = SimpleNamespace(local_dir=None, get_view=lambda refresh=False: view)
    return verify.verify_job(job), set(local_objects)


def test_nodes_find_the_same_damage_as_the_command(cluster, monkeypatch):
    objects, source = upload_objects(cluster), cluster.create_source()
    for path in [cluster.list_paths(objects[1])[0], *cluster.list_paths(objects[6])[1:]]:
        path.unlink()
    expected = [verify_object(source, JOB_ID, stored) for stored in objects]
    results, local_objects = run_verify(monkeypatch, source, objects)
    assert [health.redundancy for health in results] == [2, 1, 2, 2, 2, 2, -1, 2]
    assert (results, local_objects) == (expected, {objects[6]})


def test_objects_that_fit_one_batch_are_divided_among_all_nodes(cluster, monkeypatch):
    monkeypatch.setattr(object_health, "MAX_BATCH_OBJECTS", 64)
    delegates, original = [], object_health._request_results
    monkeypatch.setattr(
        object_health, "_request_results", lambda *a: delegates.append(a[1]) or original(*a)
    )
    results, local_objects = run_verify(
        monkeypatch, cluster.create_source(), upload_objects(cluster)
    )
    assert ([health.redundancy for health in results], local_objects) == ([2] * 8, set())
    assert sorted(delegates) == sorted(holder.node_id for holder in cluster.holders)


def test_command_reads_the_objects_of_a_node_that_has_failed(cluster, monkeypatch):
    objects, source = upload_objects(cluster), cluster.create_source()
    cluster.servers[2].close()
    results, local_objects = run_verify(monkeypatch, source, objects)
    assert {(health.redundancy, health.unreachable_count) for health in results} == {(1, 1)}
    assert (len(results), local_objects) == (8, set(objects[2:4]))
