import mmap
from pathlib import Path

import numpy as np

from stepmark.state.memory.ranges import get_address
from stepmark.worker.prefault import prefault_state

ARRAY_BYTES = 4 << 20


def count_private_pages(array):
    """Bit 56 of a page map entry marks a page that only this process maps."""
    with Path("/proc/self/pagemap").open("rb") as page_map:
        page_map.seek(8 * (get_address(array) // mmap.PAGESIZE))
        entries = np.frombuffer(page_map.read(8 * (array.nbytes // mmap.PAGESIZE)), np.uint64)
    return np.count_nonzero(entries & np.uint64(1 << 56))


def test_untouched_arrays_are_mapped_and_no_value_changes():
    untouched = np.frombuffer(mmap.mmap(-1, ARRAY_BYTES, mmap.MAP_PRIVATE), np.uint8)
    read_only = np.frombuffer(mmap.mmap(-1, ARRAY_BYTES, prot=mmap.PROT_READ), np.uint8)
    filled = np.arange(ARRAY_BYTES, dtype=np.uint32)
    assert count_private_pages(untouched) == 0
    prefault_state({"read_only": read_only, "nested": [untouched], "filled": filled[1:]})
    assert count_private_pages(untouched) == ARRAY_BYTES // mmap.PAGESIZE
    assert not untouched.any()
    assert np.array_equal(filled, np.arange(ARRAY_BYTES))
