"""A crawler's Bloom filter writes through a memoryview. URLs repeat after 110 steps."""

# changed_names = ["seen.bits"]

import zlib

from project.regression import emit_values


class BloomFilter:
    def __init__(self):
        self.bits = memoryview(bytearray(4096)).cast("Q")

    def add_key(self, key):
        is_new = False
        for seed in range(3):
            word, bit = divmod(zlib.crc32(key, seed) % 32768, 64)
            is_new |= not self.bits[word] >> bit & 1
            self.bits[word] |= 1 << bit
        return is_new


def train(worker):
    seen = BloomFilter()
    state = {"page_count": 0}
    for step in worker.steps(state, range(140)):
        state["page_count"] += seen.add_key(f"/page/{step % 110}".encode())
        emit_values(worker, state["page_count"])
