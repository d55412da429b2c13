"""Simulates losses and notices in a large job. See journal/fragment-repairs.md.

python -m journal.experiments.large_repairs MACHINES SPARES UPLOAD_SECONDS LOSSES NOTICES [SEED]
The notices last for 30 s. After a loss, they arrive while the job repairs it.
"""

import random
import sys
from collections import Counter
from unittest.mock import patch

from tests.simulation.links import PART_BYTES, Links
from tests.simulation.notice_checker import count_spare_fragments, list_resume_objects
from tests.simulation.packing_model import PackingModel
from tests.simulation.reclaim_cluster import LargeJobConfig, ReclaimCluster, create_settings

NOTICE_SECONDS = 30.0
OBSERVED_SECONDS = 120.0
moved_bytes = Counter()
run_transfer = Links.run_transfer


def count_transfer(links, task, flows, get_limit):
    flows, previous = list(flows), 0.0
    total_bytes = sum(size for _, _, size in flows)
    for delay, fraction in run_transfer(links, task, flows, get_limit):
        yield delay, fraction
        moved_bytes[task] += (fraction - previous) * total_bytes
        previous = fraction


def run_case(machine_count, spare_count, upload_seconds, loss_count, notice_count, seed=0):
    workers, rng = machine_count - spare_count, random.Random(seed)
    settings = create_settings(
        machine_count,
        workers,
        upload_seconds / 1.3,
        config_type=LargeJobConfig,
        step_seconds=3.0,
        options={"trial_restore_seconds": None},
    )
    cluster = ReclaimCluster(settings, seed)
    PackingModel(cluster)
    cluster.run_until(lambda: cluster.list_events("running"), 120.0)
    cluster.commit_checkpoint()
    cluster.commit_checkpoint()
    results = {"upload_seconds": cluster.list_events("commit")[-1]["commit_latency_seconds"]}
    ranks = [a.host for a in cluster.list_nodes("agent") if a.machine.directive.assignment]
    hosts = rng.sample(ranks, loss_count + notice_count)
    moved_bytes.clear()
    first_event, start_time = len(cluster.events), cluster.loop.now
    for host in hosts[:loss_count]:
        cluster.lose_host(host)
    if notice_count:
        cluster.run_for(25.0 if loss_count else 1.0)
        first_event, start_time = len(cluster.events), cluster.loop.now
        for host in hosts[loss_count:]:
            cluster.signal_host(host, NOTICE_SECONDS)
    absent = cluster.notices.list_leaving_nodes()
    while (seconds := cluster.loop.now - start_time) < OBSERVED_SECONDS:
        record = cluster.checker.newest
        redundancy = count_spare_fragments(list_resume_objects(record), absent)
        if redundancy >= record.membership.parity_count:
            results.setdefault("newest_seconds", seconds)
        if seconds > 65 and "newest_seconds" in results and moved_bytes == previous_bytes:  # noqa: F821
            break
        previous_bytes = moved_bytes.copy()  # noqa: F841
        cluster.run_for(1.0)
    results["lowest_redundancy"] = count_spare_fragments(record.iterate_objects(), absent)
    results |= {f"{task}_parts": size / PART_BYTES for task, size in moved_bytes.items()}
    print(sys.argv[1:], {name: round(value, 1) for name, value in results.items()})
    counts, names = Counter(), ("commit", "drain", "assignment", "running", "failure", "abort")
    for event in cluster.events[first_event:]:
        fields, seconds = event.fields, event.time - start_time
        if event.name in names:
            print(f"  {seconds:5.1f} s {event.name}", fields.get("step"), fields.get("message", ""))
        elif event.name == "reclaimed":
            counts[f"{'drained' if fields['message'] else 'expired'} at {seconds:.0f} s"] += 1
        elif event.name.startswith("rewrite"):
            counts[f"{event.name} by {seconds // 5 * 5 + 5:.0f} s"] += 1
    print(" ", dict(counts), flush=True)


if __name__ == "__main__":
    with patch.object(Links, "run_transfer", count_transfer):
        run_case(*map(int, sys.argv[1:]))
