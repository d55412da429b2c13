from tests.cluster.faults.reused_process_job import STEP_COUNT


def test_reused_worker_that_blocks_before_its_first_step_is_restarted(cluster, tmp_path):
    fault_path = tmp_path / "fault"
    options = {"workers": 2, "storage_nodes": 3, "checkpoint_steps": 2, "failure_timeout": 1.5}
    cluster.start("tests.cluster.faults.reused_process_job:train", fault_path, **options)
    cluster.wait_for_status(lambda status: status.committed_step == 2)
    fault_path.with_suffix(".gate").touch()
    log = cluster.wait().read_log()
    failures = [(event["cause"], event["ranks"]) for event in cluster.read_events("failure")]
    assert failures == [("exception", [1]), ("exit", [0])]
    assert "[rank-0] the job's function was blocked for" in log
    assert 'reused_process_job.py", line 14 in train' in log
    assert cluster.read_output() == 2 * b"".join(b"%d\n" % step for step in range(STEP_COUNT))
