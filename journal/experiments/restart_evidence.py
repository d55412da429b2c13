"""Counts the simulated runs that need an operator, with each kind of evidence alone.

python -m journal.experiments.restart_evidence VARIANT SEED_COUNT PROCESS_COUNT
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

from stepmark.quorum.electorate import Electorate
from tests.simulation import random_faults
from tests.simulation.storage_node import StorageNode
from tests.simulation.sweep import run_seed

VARIANTS = ("none", "shutdown", "witnesses", "both", "witness_majority")


def apply_variant(variant):
    draw_settings, has_quorum = random_faults.draw_settings, Electorate.has_quorum

    def has_witness_majority(electorate, votes):
        present = tuple(witness for witness in electorate.witnesses if witness in votes)
        absent = tuple(witness for witness in electorate.witnesses if witness not in votes)
        return has_quorum(Electorate(electorate.voters, max(absent, present, key=len)), votes)

    if variant in ("none", "shutdown"):
        random_faults.draw_settings = lambda rng: replace(draw_settings(rng), has_witnesses=False)
    if variant in ("none", "witnesses"):
        StorageNode.shut_down = StorageNode.kill
    if variant == "witness_majority":
        Electorate.has_quorum = has_witness_majority


def classify_seed(seed):
    result = run_seed(seed)
    causes = (event.fields["cause"] for event in result.events if event.name == "bare_majority")
    return result.error.partition(":")[0] if result.error else next(causes, "unattended")


if __name__ == "__main__":
    variant, seed_count, process_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    if variant not in VARIANTS:
        sys.exit(f"VARIANT must be one of {VARIANTS}")
    with ProcessPoolExecutor(process_count, initializer=apply_variant, initargs=(variant,)) as pool:
        print(variant, dict(Counter(pool.map(classify_seed, range(seed_count), chunksize=10))))
