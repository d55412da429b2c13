"""A sum that is checked slice by slice gives the digests and findings of one checked at its end."""

import numpy as np
import pytest
import torch

from stepmark.exchange import shares
from stepmark.exchange.shares import ShareGroup
from stepmark.worker.finiteness import FinitenessMonitor
from stepmark.worker.hashers import StepHashers
from stepmark.worker.sum_checks import SumChecks
from tests.unit.exchange.harness import LocalRanks

WORLD_SIZE = 5
CONVERSIONS = {
    "float32": lambda values: values.astype("f4"),
    "big-endian": lambda values: values.astype(">f8"),
    "transposed": lambda values: values.astype("f2").T,
    "long double": lambda values: values.astype("g"),
    "complex": lambda values: values.astype("c8"),
    "bfloat16": lambda values: torch.from_numpy(values).bfloat16(),
}


def run_sum(group, term, is_observed):
    hashers, monitor = StepHashers(True), FinitenessMonitor(group.rank, group.world_size)
    monitor.begin_step(0, None)
    checks = SumChecks(hashers, monitor)
    total, _ = group.all_reduce(term, 0, 0, checks if is_observed else None)
    assert checks._is_observing == is_observed
    checks.finish(term, total)
    return hashers.compute_digests(), monitor.list_values()


@pytest.mark.parametrize("conversion", CONVERSIONS)
@pytest.mark.parametrize("element", [1.0, np.nan, -np.inf, 60_000.0])
def test_slices_give_the_digests_and_findings_of_the_whole_array(conversion, element, monkeypatch):
    monkeypatch.setattr(shares, "CHUNK_BYTES", 256)
    terms = np.random.default_rng(0).normal(size=(WORLD_SIZE, 37, 41))
    terms[3:, 20, 7] = element

    def compare_checks(group):
        term = CONVERSIONS[conversion](terms[group.rank])
        digests, findings = run_sum(group, term, is_observed=True)
        assert (digests, findings) == run_sum(group, term, is_observed=False)
        return bool(findings)

    with LocalRanks(WORLD_SIZE) as ranks:
        findings = ranks.connect_all(group_class=ShareGroup).run_all(compare_checks)
    is_finite, overflows = np.isfinite(element), element > 1 and conversion == "transposed"
    assert findings == [rank >= 3 and (overflows or not is_finite) for rank in range(WORLD_SIZE)]
