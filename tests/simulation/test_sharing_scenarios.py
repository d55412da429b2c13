"""Ranks that have common content divide its upload."""

from tests.simulation.cluster import Cluster, Settings
from tests.simulation.planted_bugs import plant_equal_unit_ids
from tests.simulation.scenario_steps import start_cluster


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
