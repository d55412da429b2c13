"""Repairs that keep an object's key, on a cluster with more storage nodes than holders."""

from contextlib import closing

import pytest

from stepmark.reader.job import Job
from tests.cluster.faults.scenario import flip_bit
from tests.cluster.faults.test_repair_and_restore import commit_one_checkpoint
from tests.cluster.harness import wait_until


@pytest.mark.parametrize("fault", ["wipe", "corruption"])
def test_repair_replaces_one_fragment_and_keeps_the_older_manifest_readable(scenario, fault):
    """With a parity of 4, one loss leaves the part out of risk, so its repair is paced."""
    scenario.configure_job(state_bytes=4 << 20)
    options = {"storage_nodes": 9, "parity_fragments": 4, "data_fragments": 3, "spares": 2}
    checkpoint = commit_one_checkpoint(
        scenario, scrub_seconds=0.1, no_trial_restore=True, **options
    )
    before = checkpoint.parts[0].base
    with closing(Job.open_directory(scenario.run_dir)) as job:
        view = job.get_view()
        expected = bytes(view.read_part(0))
        if fault == "wipe":
            scenario.replace_machine(view.record.membership.node_names[before.holders[1]])
        else:
            flip_bit(scenario.list_fragment_paths(before)[1])

        def find_repaired():
            stored = scenario.read_record().checkpoints[0].parts[0].base
            return stored != before and stored

        after = wait_until(find_repaired, scenario.read_log)
        assert after == before.replace_holders({1: after.holders[1]})
        assert bytes(view.read_part(0)) == expected
    scenario.wait_for_redundancy(4)
    assert scenario.read_events("rewrite_failed") == []
    scenario.stop_and_check(redundancy=4)
