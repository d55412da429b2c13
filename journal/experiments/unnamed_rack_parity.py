"""Simulates the loss of 32 neighbours in fleets below 150 machines, with more parity.

See journal/holder-sets.md. Usage: python -m journal.experiments.unnamed_rack_parity
"""

from unittest.mock import patch

from journal.experiments.unnamed_racks import measure_risk
from stepmark.quorum.tolerance import PARITY_BY_NODE_COUNT

MACHINE_COUNTS = (80, 96, 112, 128, 144)
CODES = ((14, None), (12, None), (8, None), (24, 12), (16, 12), (16, 16))
"""The data and parity fragments. None keeps the default parity."""


def main() -> None:
    print("code", *MACHINE_COUNTS, sep=" | ")
    for data_count, parity_count in CODES:
        parities = {64: parity_count, 128: parity_count} if parity_count else {}
        cells = []
        with patch.dict(PARITY_BY_NODE_COUNT, parities):
            for count in MACHINE_COUNTS:
                risks = [measure_risk(count, data_count, True, seed) for seed in range(4)]
                cells.append(f"{min(risks):.0%} to {max(risks):.0%}")
        print(f"{data_count}+{parity_count or 'default'}", *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
