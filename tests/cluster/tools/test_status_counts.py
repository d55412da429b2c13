"""The nouns that follow counts in `status`."""

from tests.cluster.harness import read_command_output
from tests.cluster.tools.test_background_archive import TARGET


def test_count_of_one_has_a_singular_noun(cluster, tmp_path):
    (tmp_path / "pause-6").touch()
    cluster.start(TARGET, 8, tmp_path, workers=1, spares=1, storage_nodes=3, checkpoint_steps=2)
    cluster.wait_for_status(lambda status: status.committed_step)
    cluster.wait_for_status(lambda status: sum(n.role == "agent" for n in status.nodes) == 2)
    text = read_command_output("status", "--dir", cluster.run_dir).decode()
    assert "redundancy: 1 more storage node may be lost" in text
    assert "live: 1 of 1 rank, 1 spare, 3 storage nodes, 1 coordinator (" in text
