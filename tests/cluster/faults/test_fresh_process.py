from tests.cluster.faults.held_lock_job import STEP_COUNT


def test_lock_that_a_survivor_holds_does_not_reach_the_next_generation(cluster, tmp_path):
    fault_path = tmp_path / "fault"
    options = {"workers": 2, "storage_nodes": 3, "checkpoint_steps": 2, "failure_timeout": 1.5}
    cluster.start("tests.cluster.faults.held_lock_job:train", fault_path, **options)
    cluster.wait_for_status(lambda status: status.committed_step == 2)
    fault_path.with_suffix(".gate").touch()
    cluster.wait()
    failures = [(event["cause"], event["ranks"]) for event in cluster.read_events("failure")]
    assert failures == [("exception", [1])]
    assert cluster.read_output() == 2 * b"".join(b"%d\n" % step for step in range(STEP_COUNT))
