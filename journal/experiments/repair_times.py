"""Simulates the time from a silent loss until the output and the newest state are redundant again.

Run it from the repository's root: python -m journal.experiments.repair_times
"""

import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

from tests.simulation.packing_model import PackingModel
from tests.simulation.test_reclaim_scenarios import measure_repair, start_fleet

MACHINE_COUNT = 12


def measure_case(case: tuple[int, str, int, float]) -> str:
    spare_count, first_role, loss_count, setup_seconds = case
    cluster = start_fleet(MACHINE_COUNT, MACHINE_COUNT - spare_count, segment_bytes=8)
    cluster.settings = replace(cluster.settings, setup_seconds=setup_seconds)
    PackingModel(cluster)
    cluster.run_for(3.0)
    leader = cluster.find_leader().host
    agents = cluster.list_nodes("agent")
    hosts = [a.host for a in agents if a.machine.directive.assignment and a.host is not leader]
    hosts += [leader] if first_role == "leader" else []
    output_seconds, newest_seconds = measure_repair(cluster, hosts[-loss_count:])
    return f"{case}: output {output_seconds:.1f} s, newest state {newest_seconds:.1f} s"


if __name__ == "__main__":
    cases = itertools.product((0, 1, 6), ("rank", "leader"), (1, 2), (0.0, 90.0))
    with ProcessPoolExecutor(4) as executor:
        print(*executor.map(measure_case, cases), sep="\n")
