"""Seeded mutations for the fuzz tests of parsers."""

import random


def iterate_mutations(data, count=2000):
    """Yield every truncation, every single-bit error, and count random splices of data."""
    for offset in range(len(data)):
        yield data[:offset]
        for bit in range(8):
            yield data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :]
    rng = random.Random(len(data))
    for _ in range(count):
        start = rng.randrange(len(data))
        mutated = data[:start] + rng.randbytes(rng.randrange(9)) + data[start + rng.randrange(9) :]
        if not mutated.startswith(data):
            yield mutated
