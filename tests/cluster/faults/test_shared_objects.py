"""Objects that several ranks need are committed on demand, repaired and drained like any other."""

import os
import signal

from tests.cluster.faults.scenario import flip_bit, get_worker_pid
from tests.cluster.harness import run_command


def test_local_snapshots_are_committed_with_shares_that_are_repaired_and_drained(scenario):
    scenario.configure_job(state_bytes=1 << 14, frozen_bytes=12 << 20)
    options = {"checkpoint_steps": None, "checkpoint_seconds": 3600, "snapshot_seconds": 0.2}
    scenario.launch(storage_nodes=6, **options).wait_for_event("snapshot")
    os.kill(get_worker_pid(scenario.find_node(rank=1)), signal.SIGKILL)
    assert scenario.wait_for_event("commit", on_demand=True)["stored_bytes"] < 19 << 20
    scenario.wait_for_status(lambda status: status.state == "running")
    ((share, _),) = scenario.read_record().checkpoints[-1].shared
    for path in scenario.list_fragment_paths(share.base)[:2]:
        flip_bit(path)
    assert scenario.run_verify_command()[1]["redundancy"] == 0
    scenario.wait_for_event("rewrite", kind="share")
    scenario.wait_for_redundancy(2)
    run_command("drain", "storage-0", "--dir", scenario.run_dir)
    record = scenario.read_record()
    holders = {
        record.membership.node_names[n]
        for stored in record.iterate_objects()
        for n in stored.holders
    }
    assert "storage-0" not in holders
    step = scenario.stop_and_check(redundancy=2)
    scenario.launch_and_commit(checkpoint_steps=5, checkpoint_seconds=None)
    assert scenario.read_events("running")[-1]["step"] == step
    scenario.stop_and_check(redundancy=2)
