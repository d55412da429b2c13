"""Ranks that have common content divide its upload."""

from stepmark.coordinator.checkpoint import sharing
from stepmark.protocol.agent import AgentReport
from tests.simulation.cluster import Cluster, Settings
from tests.simulation.planted_bugs import plant_equal_unit_ids
from tests.simulation.scenario_steps import find_agent, start_cluster


def test_common_content_is_stored_once():
    cluster = start_cluster(workers=6, has_common_content=True)
    cluster.run_until_step(10)
    checkpoint = cluster.checker.newest.checkpoints[-1]
    indexes = [{reference.content_index for reference in part.shared} for part in checkpoint.parts]
    assert set.intersection(*indexes) == {0}
    assert (indexes[1] & indexes[3] & indexes[5]) - indexes[2]
    assert len({share.base.key.rank for share in checkpoint.shared[0]}) == 5
    # The frozen content is not uploaded again.
    assert all(share.base.key.attempt < checkpoint.attempt for share in checkpoint.shared[0])


def test_plan_that_takes_a_differing_block_for_common_is_never_committed():
    with plant_equal_unit_ids():
        cluster = Cluster(Settings(workers=5, has_common_content=True))
        cluster.run_for(5)
    messages = [event.fields["message"] for event in cluster.events if event.name == "abort"]
    assert messages
    assert all("the shared objects differ from the snapshot" in text for text in messages)
    assert not cluster.checker.newest.checkpoints


def test_ranks_without_common_content_do_not_wait_for_the_last_seal(monkeypatch):
    monkeypatch.setattr(sharing, "find_similar_ranks", lambda samples: [])
    cluster = start_cluster(workers=4, has_common_content=True)
    late_agent, leader = find_agent(cluster, 0), cluster.find_leader().machine.leader
    next_attempt = leader.record.checkpoints[-1].attempt + 2

    def is_late_seal(source, _, message):
        upload = source is late_agent and isinstance(message, AgentReport) and message.upload
        return upload and upload.snapshot.attempt >= next_attempt

    cluster.network.filters.append(is_late_seal)
    cluster.run_until(lambda: leader.record.checkpoints[-1].attempt == next_attempt - 1)
    cluster.run_until(
        lambda: all(
            (upload := report.upload)
            and upload.prepared
            and upload.snapshot.attempt == next_attempt
            for report in leader.group.reports[1:]
        )
    )
    assert leader.group.checkpoints.attempt.sharing.has_similar_ranks is None


def test_content_that_becomes_common_is_shared_from_the_next_checkpoint_on(monkeypatch):
    monkeypatch.setattr(sharing, "find_similar_ranks", lambda samples: [])
    cluster = start_cluster(workers=4, has_common_content=True)
    unshared = cluster.checker.newest.checkpoints[-1]
    assert not unshared.shared
    monkeypatch.undo()
    cluster.run_until(
        lambda: cluster.checker.newest.checkpoints[-1].attempt >= unshared.attempt + 2
    )
    assert cluster.checker.newest.checkpoints[-1].shared
