from itertools import accumulate

from tests.cluster.faults import voided_digests_job as job


def test_snapshot_one_step_before_a_milestone_commits(cluster):
    options = {"workers": 1, "storage_nodes": 3, "checkpoint_steps": 9, "milestone_steps": 10}
    cluster.run(f"{job.__name__}:train", **options)
    totals = accumulate(range(job.STEP_COUNT))
    assert cluster.read_output() == b"".join(b"%d\n" % total for total in totals)
    assert {9, 10} <= {event["step"] for event in cluster.read_events("commit")}
