"""Runs seeds in parallel, or replays one: python -m tests.simulation.sweep --help."""

import argparse
import random
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass
from functools import partial
from unittest.mock import patch

import xxhash

from stepmark.quorum.manifests import catalog
from tests.simulation.checker import Violation
from tests.simulation.cluster import Event
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.prestart_model import PRESTART_SEED_OFFSET
from tests.simulation.random_faults import MANIFEST_SEEDS, create_faulty_cluster

END_TIMEOUT_SECONDS = 400.0


@dataclass(frozen=True)
class Result:
    seed: int
    error: str | None
    events: list[Event]
    cpu_seconds: float

    def compute_digest(self) -> str:
        return xxhash.xxh3_64_hexdigest(repr((self.error, self.events)).encode())


def run_seed(seed: int, planted_bug: str | None = None) -> Result:
    start_time, error = time.process_time(), None
    has_prestart, base_seed = divmod(seed, PRESTART_SEED_OFFSET)
    with (
        PLANTED_BUGS[planted_bug]() if planted_bug else nullcontext(),
        patch.object(catalog, "MIN_OVERLAID_BYTES", 0)
        if base_seed in MANIFEST_SEEDS
        else nullcontext(),
    ):
        cluster = create_faulty_cluster(base_seed)
        if has_prestart:
            cluster.prestart_model.enable_prestart(random.Random(seed))
        cluster.log_event("simulator", "settings", **vars(cluster.settings))
        try:
            cluster.run_to_end(END_TIMEOUT_SECONDS)
        except Violation as violation:
            error = str(violation)
        except Exception:
            error = f"exception: {traceback.format_exc(limit=-3)}"
    cluster.log_event("simulator", "end")
    return Result(seed, error, cluster.events, time.process_time() - start_time)


def replay_seed(seed: int, planted_bug: str | None) -> int:
    result = run_seed(seed, planted_bug)
    for event in result.events:
        print(f"{event.time:8.3f} {event.source} {event.name} {event.fields}")
    print(f"{result.error or 'passed'}\ndigest {result.compute_digest()}")
    return int(result.error is not None)


def run_sweep(seeds: range, process_count: int, planted_bug: str | None) -> int:
    event_counts, operator_counts, failure_count = Counter(), Counter(), 0
    cpu_seconds = simulated_seconds = 0.0
    with ProcessPoolExecutor(process_count) as executor:
        for result in executor.map(partial(run_seed, planted_bug=planted_bug), seeds, chunksize=2):
            event_counts.update(event.name for event in result.events)
            causes = [e.fields["cause"] for e in result.events if e.name == "bare_majority"]
            operator_counts.update(causes[:1])
            cpu_seconds += result.cpu_seconds
            simulated_seconds += result.events[-1].time
            if result.error:
                failure_count += 1
                print(f"seed {result.seed}: {result.error}", flush=True)
    print("events:", ", ".join(f"{name} {n}" for name, n in sorted(event_counts.items())))
    print(f"{operator_counts.total()} seeds needed an operator: {dict(operator_counts)}")
    print(
        f"{failure_count} of {len(seeds)} seeds failed; a seed took {cpu_seconds / len(seeds):.3f}"
        f" s of CPU time for {simulated_seconds / len(seeds):.1f} simulated seconds"
    )
    return int(failure_count > 0)


def main() -> int:
    parser = argparse.ArgumentParser(description="Run the job under seeded random faults.")
    parser.add_argument("--seeds", type=int, default=1000, help="how many seeds to run")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, help="default: one for each core")
    parser.add_argument("--replay", type=int, metavar="SEED", help="print the events of one seed")
    parser.add_argument("--plant", choices=PLANTED_BUGS, help="patch a bug into the system")
    options = parser.parse_args()
    if options.seeds < 1:
        parser.error(f"--seeds must be at least 1, got {options.seeds}")
    if options.replay is not None:
        return replay_seed(options.replay, options.plant)
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    return run_sweep(seeds, options.processes, options.plant)


if __name__ == "__main__":
    sys.exit(main())
