"""Stored parity is a fixed format, which an update of pyeclib or ISA-L must not change."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from stepmark.parts.blocks import BlockView
from stepmark.parts.coding import CHUNK_BYTES, ErasureCode
from tests.unit.parts.test_erasure_coding import encode_parity_fragments

POLYNOMIAL = 0x11D
SHARE_BYTES = 3 * CHUNK_BYTES


def create_product_table():
    """Return the multiplication table of GF(2^8)."""
    table, term = np.zeros((256, 256), int), np.arange(256)
    for bit in range(8):
        table ^= np.outer(np.arange(256) >> bit & 1, term)
        term = term << 1 ^ (term >> 7) * POLYNOMIAL
    return table.astype(np.uint8)


PRODUCTS = create_product_table()
INVERSES = (PRODUCTS == 1).argmax(axis=1)


def check_code(data_count, parity_count, seed):
    """Fragment i is the sum over data fragments j of share j divided by (i XOR j)."""
    shares = np.random.default_rng(seed).integers(256, size=(data_count, SHARE_BYTES), dtype="u1")
    expected = {
        i: np.bitwise_xor.reduce([PRODUCTS[INVERSES[i ^ j]][row] for j, row in enumerate(shares)])
        for i in range(data_count, data_count + parity_count)
    }
    buffer = shares.copy()
    code = ErasureCode(BlockView(memoryview(buffer.reshape(-1))), data_count, parity_count)
    for range_bytes in (CHUNK_BYTES, 2 * CHUNK_BYTES, SHARE_BYTES):
        parity = encode_parity_fragments(code, range_bytes)
        assert parity == [row.tobytes() for row in expected.values()]
    buffer[:parity_count] = 0
    code.reconstruct_fragments(
        list(range(parity_count)), {i: row.data for i, row in expected.items()}
    )
    assert np.array_equal(buffer, shares)


@pytest.mark.parametrize(("data_count", "parity_count"), [(2, 1), (3, 2), (8, 2), (24, 2)])
def test_parity_equals_the_cauchy_code(data_count, parity_count):
    check_code(data_count, parity_count, seed=0)


def test_threads_share_a_driver():
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda seed: check_code(4, 2, seed), range(64)))
